capsule_add_library(capsule_history_checker
  SOURCES call_checks.cc capsule_checks.cc checker.cc fault_checks.cc history.cc linearizability.cc
  DEPENDS capsule_base nlohmann_json::nlohmann_json)
target_include_directories(capsule_history_checker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
capsule_add_executable(check_history SOURCES check_main.cc DEPENDS capsule_history_checker)

capsule_add_executable(record_history
  SOURCES fault_injector.cc library_client.cc monitors.cc raw_client.cc record_main.cc recorder.cc
          recording.cc scenarios.cc tenant_driver.cc
  DEPENDS capsule_history_checker capsule_launcher capsule_services CLI11::CLI11)
add_dependencies(record_history capsule-allocator capsule-switch check_history)
