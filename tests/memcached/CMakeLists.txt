capsule_add_test(memcached_command_test
  SOURCES command_test.cc tcp_stream_test.cc
  DEPENDS capsule_memcached)

capsule_add_test(memcached_cluster_test LABEL cluster
  SOURCES connection_test.cc front_end_test.cc
  DEPENDS capsule_memcached capsule_service_test_support capsule_test_support)
add_dependencies(memcached_cluster_test capsule)
