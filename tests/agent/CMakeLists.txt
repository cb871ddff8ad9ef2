capsule_add_test(tunnel_test SOURCES tunnel_test.cc DEPENDS capsule_agent capsule_launcher)
capsule_add_test(agent_cluster_test LABEL cluster SOURCES cluster_test.cc
                 DEPENDS capsule_test_support)
capsule_add_executable(faulty_agent_tenant SOURCES faulty_agent_tenant.cc DEPENDS capsule_client)
target_include_directories(faulty_agent_tenant PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(agent_cluster_test capsule capsule-agent faulty_agent_tenant)
