foreach(extension html css js)
  file(READ dashboard/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/dashboard.${extension})
endforeach()
configure_file(dashboard_files.h.in generated/monitor/dashboard_files.h @ONLY)

capsule_add_library(capsule_monitor
  SOURCES metrics.cc monitor_server.cc
  DEPENDS capsule_proto capsule_security prometheus-cpp::core PkgConfig::httplib OpenSSL::SSL)
target_include_directories(capsule_monitor SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
