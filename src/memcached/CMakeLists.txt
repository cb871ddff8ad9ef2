capsule_add_library(capsule_memcached
  SOURCES coherence.cc command.cc front_end.cc item_cache.cc session.cc tcp_stream.cc
  DEPENDS capsule_services)
