capsule_add_library(capsule_services
  SOURCES cache.cc cache_control.cc cache_key.cc cache_read_queue.cc
          cache_origin.cc cache_ownership.cc
          cache_protocol.cc cache_read_operation.cc cache_reader.cc cache_row_planner.cc
          cache_server.cc cache_store.cc heavy_hitters.cc
          load_balancer.cc pool_assignment.cc
          pool_changes.cc pool_update.cc route_program.cc stored_pool.cc tables.cc
  DEPENDS capsule_client capsule_hashing capsule_isa absl::random_random absl::synchronization PkgConfig::sodium)
