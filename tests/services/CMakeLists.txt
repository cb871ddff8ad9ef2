capsule_add_library(capsule_service_test_support
  SOURCES cache_workload.cc count_workload.cc flow_workload.cc simulated_switch.cc
  DEPENDS capsule_services capsule_memory GTest::gtest absl::synchronization)
target_include_directories(capsule_service_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)

capsule_add_test(services_test
  SOURCES cache_origin_test.cc cache_overload_policy_test.cc cache_ownership_state_test.cc
          cache_takeover_test.cc cache_test.cc heavy_hitters_test.cc
          load_balancer_test.cc pool_update_priority_test.cc shards_test.cc stored_pool_test.cc
  DEPENDS capsule_service_test_support)

capsule_add_test(cache_simulation_test
  SOURCES cache_simulation_test.cc cache_transfers_test.cc cache_world.cc hit_ratio_test.cc
          simulated_origin.cc store_queue_test.cc
  DEPENDS capsule_services capsule_pipeline)
target_include_directories(cache_simulation_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)

capsule_add_test(services_cluster_test LABEL cluster
  SOURCES cluster_test.cc
  DEPENDS capsule_service_test_support capsule_test_support)
