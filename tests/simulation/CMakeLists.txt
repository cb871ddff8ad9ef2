capsule_add_library(capsule_simulation
  SOURCES elastic_checker.cc fault_injector.cc ledger_checker.cc memory_checker.cc mirror_checker.cc
          placement_checker.cc retry_checker.cc simulation.cc workload.cc
  DEPENDS capsule_allocator_test_support)
target_include_directories(capsule_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
capsule_add_executable(simulate_fleet SOURCES main.cc DEPENDS capsule_simulation CLI11::CLI11)
capsule_add_test(simulation_test SOURCES simulation_test.cc DEPENDS capsule_simulation)
