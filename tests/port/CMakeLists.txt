capsule_add_test(event_loop_policy_test SOURCES event_loop_policy_test.cc
                 DEPENDS capsule_port)
capsule_add_test(lane_set_test SOURCES lane_set_test.cc DEPENDS capsule_port)
capsule_add_test(wait_policy_test SOURCES wait_policy_test.cc DEPENDS capsule_base)
