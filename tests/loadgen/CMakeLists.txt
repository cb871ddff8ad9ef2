capsule_add_test(loadgen_core_test
  SOURCES bystander_test.cc ledger_check_test.cc models_test.cc notice_checker_test.cc
          samplers_test.cc workload_test.cc
  DEPENDS capsule_loadgen_core)
