include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
if(NOT TARGET capsule_python)
  return()
endif()

# programs/NAME.cc becomes test-bin/fault_NAME, which uses the shared library as a tenant does.
file(GLOB program_sources CONFIGURE_DEPENDS programs/*.cc)
foreach(source IN LISTS program_sources)
  get_filename_component(name ${source} NAME_WE)
  capsule_add_executable(fault_${name} SOURCES ${source} DEPENDS capsule_shared)
  set_target_properties(fault_${name} PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()

add_library(fault_busy_client MODULE plugins/busy_client.cc)
target_link_libraries(fault_busy_client PRIVATE capsule_shared)
add_library(fault_wall_clock MODULE plugins/wall_clock.cc)
set_target_properties(fault_busy_client fault_wall_clock PROPERTIES PREFIX "" SUFFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

file(GLOB_RECURSE test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
capsule_add_pytest(faults ${test_files})
list(TRANSFORM test_files PREPEND faults/ OUTPUT_VARIABLE test_names)
set_tests_properties(${test_names} PROPERTIES
                     PROCESSORS 4 PROCESSOR_AFFINITY TRUE SKIP_RETURN_CODE 77)
set_property(TEST ${test_names} APPEND PROPERTY
             ENVIRONMENT CAPSULE_TEST_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/test-bin)
