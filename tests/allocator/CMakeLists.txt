capsule_add_library(capsule_allocator_test_support
  SOURCES memory_store.cc requests.cc test_fleet.cc
  DEPENDS capsule_authority capsule_switch_test_support)

capsule_add_test(allocator_test
  SOURCES  spec_limits_test.cc
          admission_test.cc change_test.cc detection_time_test.cc failover_test.cc
          failure_test.cc managed_allocation_test.cc partition_test.cc token_test.cc traffic_test.cc fleet_fixture.cc
          follower_test.cc ledger_test.cc move_test.cc operations_test.cc relocation_test.cc
          rebalancing_test.cc resize_merger_test.cc rollback_test.cc stored_format_test.cc switch_filler_test.cc
          expiry_test.cc known_issues_test.cc policy_test.cc recovery_test.cc usage_test.cc
          voter_config_test.cc voter_set_test.cc
          lost_reservation_test.cc move_group_test.cc
          lease_end_test.cc grantor_sets_test.cc fleet_query_test.cc shard_test.cc
          command_relay_test.cc committed_plan_test.cc consolidator_test.cc elastic_test.cc
          room_churn_test.cc room_plan_test.cc switch_choice_test.cc switch_session_test.cc
          large_configure_test.cc large_move_group_test.cc busy_member_test.cc
  DEPENDS capsule_allocator_test_support)

# Too slow for the sanitizers, under which the simulator runs the same jobs.
capsule_add_test(bounded_work_test
  SOURCES bounded_work_test.cc fleet_fixture.cc scale_known_issues_test.cc
  DEPENDS capsule_allocator_test_support
  LABEL scale)
