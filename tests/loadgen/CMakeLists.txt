capsule_add_test(loadgen_core_test
  SOURCES bystander_test.cc ledger_check_test.cc memory_history_test.cc models_test.cc
          notice_checker_test.cc samplers_test.cc service_gaps_test.cc thread_plan_test.cc
          workload_test.cc
  DEPENDS capsule_loadgen_core)

capsule_add_test(bench_command_test
  SOURCES bench_command_test.cc
  DEPENDS capsule_services capsule_test_support nlohmann_json::nlohmann_json
  LABEL realtime)
add_dependencies(bench_command_test capsule capsule-agent)

capsule_add_test(biased_lock_test SOURCES biased_lock_test.cc LABEL threads)
capsule_add_test(loadgen_test SOURCES final_checks_test.cc request_engine_test.cc worker_test.cc
  DEPENDS capsule_loadgen LABEL cluster)
target_link_options(loadgen_test PRIVATE LINKER:--wrap=recvmmsg)
capsule_add_test(balancer_driver_test SOURCES balancer_driver_test.cc
  DEPENDS capsule_loadgen capsule_service_test_support LABEL cluster)
