# Configuration files and child processes.
capsule_add_library(capsule_fleet
  SOURCES child_process.cc cores.cc fleet_file.cc profile.cc switch_assignment.cc toml_reader.cc
  DEPENDS capsule_security tomlplusplus::tomlplusplus)

capsule_add_library(capsule_exit_report
  SOURCES exit_report.cc
  DEPENDS capsule_fleet capsule_net)

capsule_add_library(capsule_launcher
  SOURCES core_placement.cc fault_target.cc local_cluster.cc local_fleet.cc node_process.cc
          partition_network.cc private_network.cc state_directory.cc
  DEPENDS capsule_client capsule_exit_report capsule_store)
