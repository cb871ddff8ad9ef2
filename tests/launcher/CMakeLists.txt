capsule_add_test(fault_target_test SOURCES fault_target_test.cc DEPENDS capsule_launcher)

capsule_add_test(local_cluster_test
  SOURCES cluster_command_test.cc local_cluster_test.cc
  DEPENDS capsule_services capsule_test_support nlohmann_json::nlohmann_json
  LABEL cluster)
add_dependencies(local_cluster_test capsule)

# Serial, because other tests may reserve the cores that it needs.
capsule_add_test(core_placement_test SERIAL
  SOURCES core_placement_test.cc
  DEPENDS capsule_test_support
  LABEL cluster)
