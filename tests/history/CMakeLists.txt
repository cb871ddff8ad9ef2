capsule_add_library(capsule_history_checker
  SOURCES admission_checks.cc call_checks.cc capsule_checks.cc checker.cc fault_checks.cc history.cc
          latency_checks.cc linearizability.cc memory_checks.cc tenant_checks.cc
  DEPENDS capsule_base nlohmann_json::nlohmann_json)
target_include_directories(capsule_history_checker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
capsule_add_executable(check_history SOURCES check_main.cc DEPENDS capsule_history_checker)

capsule_add_executable(record_history
  SOURCES datagram_faults.cc drain_driver.cc expensive_tenant.cc fault_injector.cc library_client.cc
          host_agent.cc memory_driver.cc monitors.cc operator_driver.cc packet_filter.cc raw_client.cc
          record_main.cc recorder.cc recording.cc scenarios.cc tenant_driver.cc
  DEPENDS capsule_history_checker capsule_launcher capsule_services CLI11::CLI11 absl::synchronization)
add_dependencies(record_history capsule-agent capsule-allocator capsule-switch check_history)

capsule_add_test(history_checker_test
  SOURCES admission_checks_test.cc checker_test.cc control_checks_test.cc latency_checks_test.cc
          linearizability_test.cc
  DEPENDS capsule_history_checker)

# Every scenario of scenarios.cc, on the two transports in turn. A scenario is skipped if the machine
# refuses its faults, or if every answer was right and the machine's own stalls explain each missed
# time limit.
set(transports auto udp)
set(scenarios
    switch_kill rack_kill short_pause long_pause hung_packet_thread minority_partition leader_kill
    leader_pause no_quorum all_allocators_down wiped_disk old_disk cluster_kill full_memory
    move_faults cells_move_faults cells_random queue tenant_races repeated_commands
    late_tenant_calls late_commands tenants_wiped_disk lossy_network oversized_calls fanout
    bystander_latency switch_exit firewall_reject one_way_partition no_fault rack_and_leader_exit
    near_limit_pause switch_partition leader_partition late_leader_kill move_exits random
    drain_faults cells_drain_faults cells_drain_random cells_quota flood cell_kill duplicates
    tenants_old_disk restart_wiped_disk lossy_leader_pause lossy_one_way_partition shards
    consolidation)
function(add_history_test name scenario transport)
  add_test(NAME History.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --build ${PROJECT_BINARY_DIR}
                   --transport ${transport} ${scenario})
  set_tests_properties(History.${name} PROPERTIES
                       LABELS history ${CAPSULE_REALTIME_PROPERTIES} SKIP_RETURN_CODE 77 TIMEOUT 600
                       SKIP_REGULAR_EXPRESSION "0 passed, 1 inconclusive, 0 unsupported, 0 failed")
endfunction()
foreach(scenario IN LISTS scenarios)
  list(GET transports 0 transport)
  list(REVERSE transports)
  add_history_test(${scenario} ${scenario} ${transport})
endforeach()
# Through an agent: with lost and repeated datagrams, and with faults of the agent and a switch.
add_history_test(agent.lossy_network lossy_network agent)
add_history_test(faulty_agent.duplicates duplicates faulty_agent)
# It resolves 1 ms, which a neighbor on other cores can still disturb.
set_tests_properties(History.bystander_latency PROPERTIES RUN_SERIAL TRUE)
add_test(NAME History.EveryScenarioIsATest
         COMMAND bash -c "diff <($0 --list | sort) <(printf '%s\\n' $@ | sort)"
                 $<TARGET_FILE:record_history> ${scenarios})
set_tests_properties(History.EveryScenarioIsATest PROPERTIES LABELS history)
