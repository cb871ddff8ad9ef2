foreach(name dashboard.html dashboard.css dashboard.js elements.js table.js tenant.js)
  file(READ dashboard/${name} ${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/${name})
endforeach()
configure_file(dashboard_files.h.in generated/monitor/dashboard_files.h @ONLY)

capsule_add_library(capsule_monitor
  SOURCES alarms.cc dashboard_api.cc fleet_view.cc http_listener.cc metrics.cc monitor_server.cc
          redaction.cc tenant_document.cc tenant_history.cc
  DEPENDS capsule_proto capsule_security prometheus-cpp::core PkgConfig::httplib OpenSSL::SSL
          PkgConfig::libre2 absl::flat_hash_map absl::time spdlog::spdlog nlohmann_json::nlohmann_json)
target_include_directories(capsule_monitor SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
# Asio 1.22 does not detect Clang's coroutines.
target_compile_definitions(capsule_monitor PRIVATE ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)
