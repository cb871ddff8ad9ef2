capsule_add_library(capsule_launcher
  SOURCES core_balancer.cc core_placement.cc fault_target.cc local_cluster.cc local_fleet.cc
          node_process.cc partition_network.cc private_network.cc state_directory.cc
          switch_assignment.cc
  DEPENDS capsule_client capsule_exit_report capsule_store)
