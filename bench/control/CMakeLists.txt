capsule_add_executable(control_bench SOURCES control_bench.cc
                       DEPENDS capsule_launcher capsule_store CLI11::CLI11)
add_dependencies(control_bench capsule-allocator capsule-switch)
target_include_directories(control_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
capsule_add_executable(initialize_segments SOURCES initialize_segments.cc
                       DEPENDS capsule_store CLI11::CLI11)
