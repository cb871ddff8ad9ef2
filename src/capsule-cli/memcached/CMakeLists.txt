capsule_add_library(capsule_memcached
  SOURCES allocation_keeper.cc binary_protocol.cc coherence.cc command.cc front_end.cc
    item_cache.cc origin_connection.cc origin_lock.cc session.cc statistics.cc tcp_stream.cc worker.cc
  DEPENDS capsule_services)
