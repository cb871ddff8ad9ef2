capsule_add_library(capsule_memcached
  SOURCES allocation_keeper.cc binary_protocol.cc client_table.cc coherence.cc command.cc front_end.cc
    item_cache.cc origin_connection.cc origin_lock.cc origin_probe.cc session.cc statistics.cc
    tcp_stream.cc tunnel.cc worker.cc
  DEPENDS capsule_services)
