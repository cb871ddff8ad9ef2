capsule_add_test(wire_test
  SOURCES record_test.cc replay_cache_test.cc udp_socket_test.cc
  DEPENDS capsule_pipeline)
