capsule_add_library(capsule_memcached
  SOURCES allocation_keeper.cc binary_protocol.cc client_table.cc coherence.cc command.cc
    connection_pool.cc front_end.cc item_cache.cc origin_connection.cc origin_lock.cc
    origin_monitor.cc origin_probe.cc origin_read.cc session.cc statistics.cc tcp_stream.cc
    tunnel.cc worker.cc
  DEPENDS capsule_services absl::random_random absl::synchronization)
