capsule_add_test(fleet_test
  SOURCES child_process_test.cc fleet_file_test.cc toml_reader_test.cc
  DEPENDS capsule_launcher)
