capsule_add_library(capsule_fleet
  SOURCES child_process.cc fleet_file.cc profile.cc toml_reader.cc
  DEPENDS capsule_security tomlplusplus::tomlplusplus)
