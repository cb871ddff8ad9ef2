capsule_add_test(migration_test SOURCES cell_merge_test.cc merge_steps_test.cc
                 DEPENDS capsule_migration nlohmann_json::nlohmann_json)
target_compile_definitions(migration_test PRIVATE
  FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/faults/upgrade/release_0.2.1")
