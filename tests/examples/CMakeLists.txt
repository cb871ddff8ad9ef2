capsule_add_test(examples_test LABEL cluster
  SOURCES tutorial_test.cc
  DEPENDS capsule_pipeline capsule_services capsule_test_support)
add_dependencies(examples_test capsule rate-limiter-example)
