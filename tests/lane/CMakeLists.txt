capsule_add_test(lane_test SOURCES connection_test.cc lane_ring_test.cc path_listener_test.cc
                 DEPENDS capsule_lane)

capsule_add_executable(faulty_tenant SOURCES faulty_tenant.cc DEPENDS capsule_client capsule_lane)
capsule_add_test(lane_cluster_test LABEL cluster SOURCES cluster_test.cc
                 DEPENDS capsule_test_support)
add_dependencies(lane_cluster_test faulty_tenant)
