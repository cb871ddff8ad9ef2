# The parts that need no fleet.
capsule_add_library(capsule_loadgen_core
  SOURCES bystander.cc ledger_check.cc models.cc notice_checker.cc run_state.cc samplers.cc
          thread_plan.cc workload.cc
  DEPENDS capsule_base capsule_isa capsule_launcher)

capsule_add_library(capsule_loadgen
  SOURCES backend_host.cc balancer_driver.cc benchmark.cc cache_driver.cc churn.cc
          counter_drivers.cc environment.cc faults.cc final_checks.cc host_network.cc
          population.cc population_records.cc population_workers.cc process_exchange.cc
          rebalancer.cc report.cc report_text.cc request_engine.cc residence.cc resource_usage.cc
          sizing.cc socket_group.cc tenant_clients.cc tenant_processes.cc tenant_session.cc
          worker.cc
  DEPENDS capsule_loadgen_core capsule_client capsule_launcher capsule_services
          nlohmann_json::nlohmann_json)
capsule_avoid_merged_loads(capsule_loadgen)
