capsule_add_test(tunnel_test SOURCES tunnel_test.cc DEPENDS capsule_agent capsule_launcher)
capsule_add_test(agent_cluster_test LABEL cluster SOURCES cluster_test.cc
                 DEPENDS capsule_test_support)
add_dependencies(agent_cluster_test capsule capsule-agent faulty_tenant)
