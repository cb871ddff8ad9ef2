capsule_add_test(pipeline_test
  SOURCES address_lease_test.cc allocation_table_test.cc at_most_once_test.cc
          bounds_change_test.cc group_test.cc ingress_test.cc lane_test.cc
          rate_limiter_test.cc short_capsule_test.cc simulator_test.cc slow_endpoint_test.cc
          token_notice_test.cc
  DEPENDS capsule_pipeline)
capsule_add_test(pipeline_model_test
  SOURCES generators.cc model_test.cc reference_model.cc
  DEPENDS capsule_pipeline rapidcheck)
