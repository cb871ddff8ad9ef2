capsule_add_test(memory_test
  SOURCES ../dataplane/allocation_counter.cc job_test.cc layout_test.cc
  DEPENDS capsule_switch_test_support)
