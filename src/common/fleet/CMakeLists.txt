# Configuration files and child processes.
capsule_add_library(capsule_fleet
  SOURCES child_process.cc cores.cc fleet_file.cc profile.cc toml_reader.cc
  DEPENDS capsule_security tomlplusplus::tomlplusplus)

capsule_add_library(capsule_exit_report
  SOURCES exit_report.cc
  DEPENDS capsule_fleet capsule_net)

capsule_add_library(capsule_logging SOURCES logging.cc DEPENDS capsule_base spdlog::spdlog)
