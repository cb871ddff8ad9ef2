capsule_add_library(capsule_services
  SOURCES cache.cc cache_answers.cc cache_control.cc cache_filler.cc cache_key.cc
          cache_operation.cc cache_origin.cc cache_origin_core.cc cache_origin_reads.cc
          cache_origin_writes.cc cache_ownership.cc cache_protocol.cc cache_row_planner.cc
          cache_server.cc cache_steps.cc cache_store.cc cache_transfers.cc heavy_hitters.cc
          load_balancer.cc local_origin.cc pool_assignment.cc pool_changes.cc pool_update.cc
          route_program.cc shards.cc store_locks.cc store_pool.cc store_releaser.cc
          stored_pool.cc tables.cc
          # Estimates of hit ratios.
          cache_model.cc cache_read_sampler.cc cache_sizer.cc hit_ratio_estimator.cc
  DEPENDS capsule_client capsule_hashing capsule_isa capsule_security PkgConfig::sodium)
capsule_avoid_merged_loads(capsule_services)
