capsule_add_test(ring_test SOURCES ring_test.cc DEPENDS capsule_port)
capsule_add_test(port_socket_test LABEL threads SOURCES event_loop_policy_test.cc socket_test.cc
                 DEPENDS capsule_port)

capsule_add_executable(faulty_tenant SOURCES faulty_tenant.cc DEPENDS capsule_client)
target_include_directories(faulty_tenant PRIVATE ${PROJECT_SOURCE_DIR}/tests)
capsule_add_test(ring_cluster_test LABEL cluster SOURCES cluster_test.cc
                 DEPENDS capsule_test_support)
add_dependencies(ring_cluster_test faulty_tenant)
capsule_add_test(wait_policy_test SOURCES wait_policy_test.cc DEPENDS capsule_base)
