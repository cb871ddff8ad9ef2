capsule_add_test(placement_test
  SOURCES ageing_test.cc consolidation_test.cc planner_test.cc refusal_oracle_test.cc
          room_planner_test.cc stage_fit_test.cc
  DEPENDS capsule_placement capsule_placement_comparison)
