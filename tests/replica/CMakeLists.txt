capsule_add_test(call_limiter_test SOURCES call_limiter_test.cc DEPENDS capsule_base)
capsule_add_test(postponement_test SOURCES postponement_test.cc DEPENDS capsule_authority)
capsule_add_test(change_buffer_test SOURCES change_buffer_test.cc DEPENDS capsule_proto absl::flat_hash_map)
capsule_add_test(change_feed_test SOURCES change_feed_test.cc DEPENDS capsule_authority)
capsule_add_test(ledger_host_test SOURCES ledger_host_test.cc DEPENDS capsule_cell_host LABEL threads)
capsule_add_test(leader_judge_test SOURCES leader_judge_test.cc DEPENDS capsule_cell_host)
capsule_add_test(pending_calls_test SOURCES pending_calls_test.cc DEPENDS capsule_cell_host)
capsule_add_test(switch_reachability_test SOURCES switch_reachability_test.cc DEPENDS capsule_fleet capsule_proto)
capsule_add_test(silent_switches_test SOURCES silent_switches_test.cc DEPENDS capsule_base absl::flat_hash_map)
capsule_add_test(load_shedder_test SOURCES load_shedder_test.cc DEPENDS capsule_base absl::btree absl::flat_hash_map)
capsule_add_test(watch_stream_test SOURCES watch_stream_test.cc DEPENDS capsule_watch LABEL threads)
capsule_add_test(call_slots_test SOURCES call_slots_test.cc DEPENDS capsule_replica)
capsule_add_test(request_scan_test SOURCES request_scan_test.cc DEPENDS capsule_replica)
capsule_add_test(task_test SOURCES task_test.cc DEPENDS capsule_replica)
capsule_add_test(credentials_test SOURCES credentials_test.cc DEPENDS capsule_replica)
capsule_add_test(recovery_evidence_test SOURCES recovery_evidence_test.cc DEPENDS capsule_replica)
capsule_add_test(audit_log_test SOURCES audit_log_test.cc DEPENDS capsule_replica)
capsule_add_test(tenant_directory_test SOURCES tenant_directory_test.cc LABEL cluster
                 DEPENDS capsule_launcher capsule_replica)

capsule_add_library(capsule_control_fixture SOURCES control_fixture.cc
                    DEPENDS capsule_grpc capsule_test_support GTest::gmock)
foreach(name control_api_test watch_test multi_cell_test rolling_upgrade_test tenant_limits_test
             late_copy_test store_fault_test store_operations_test)
  capsule_add_test(${name} SOURCES ${name}.cc LABEL cluster
                   DEPENDS capsule_control_fixture capsule_store nlohmann_json::nlohmann_json)
endforeach()
capsule_add_test(event_log_test SOURCES event_log_test.cc DEPENDS capsule_cell_host)
