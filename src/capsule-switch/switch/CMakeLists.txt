# The control core, without I/O.
capsule_add_library(capsule_switch
  SOURCES allocation_driver.cc allocation_redirect.cc
          block_owners.cc conversions.cc effects.cc former_switches.cc
          liveness.cc memory_commands.cc move_destination.cc move_source.cc removed_histories.cc
          snapshot_sender.cc snapshot_store.cc switch_core.cc
  DEPENDS capsule_membership capsule_memory capsule_requests)

capsule_add_library(capsule_switch_node
  SOURCES liveness_thread.cc switch_node.cc
  DEPENDS capsule_switch capsule_dataplane capsule_net capsule_security spdlog::spdlog)

capsule_add_library(capsule_switch_command
  SOURCES starvation_monitor.cc switch_command.cc
  DEPENDS capsule_switch_node capsule_exit_report capsule_logging CLI11::CLI11)

capsule_add_executable(capsule-switch SOURCES main.cc DEPENDS capsule_switch_command)
