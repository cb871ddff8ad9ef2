capsule_add_library(capsule_switch_test_support
  SOURCES placement_builder.cc simulated_fleet.cc
  DEPENDS capsule_switch capsule_isa)
target_include_directories(capsule_switch_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)

capsule_add_test(switch_test
  SOURCES liveness_test.cc memory_command_test.cc move_test.cc policy_model_test.cc scenario_test.cc
          snapshot_store_test.cc allocation_time_test.cc token_deadline_test.cc
  DEPENDS capsule_switch_test_support)

# Serial, because its switches hold real leases.
capsule_add_test(switch_node_test SERIAL
  SOURCES packet_thread_starvation.cc switch_node_test.cc
  DEPENDS capsule_switch_test_support capsule_switch_node capsule_fleet
  LABEL threads)
target_link_options(switch_node_test PRIVATE LINKER:--wrap=poll,--wrap=pread,--wrap=sched_yield)

capsule_add_test(switch_program_test SOURCES program_test.cc DEPENDS capsule_fleet LABEL cluster)
add_dependencies(switch_program_test capsule-switch)
capsule_add_test(progress_check_test SOURCES progress_check_test.cc DEPENDS capsule_base)
