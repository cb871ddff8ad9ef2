capsule_add_test(fleet_test
  SOURCES child_process_test.cc fault_target_test.cc fleet_file_test.cc toml_reader_test.cc
  DEPENDS capsule_launcher)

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
