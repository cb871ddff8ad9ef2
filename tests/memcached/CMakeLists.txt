capsule_add_test(memcached_command_test SOURCES command_test.cc DEPENDS capsule_memcached)

capsule_add_test(memcached_cluster_test LABEL cluster
  SOURCES front_end_test.cc
  DEPENDS capsule_memcached capsule_test_support)
add_dependencies(memcached_cluster_test capsule)
