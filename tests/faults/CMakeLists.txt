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

target_link_libraries(fault_limited_tenant PRIVATE capsule_c)

add_library(fault_busy_client MODULE plugins/busy_client.cc)
target_link_libraries(fault_busy_client PRIVATE capsule_shared)
add_library(fault_wall_clock MODULE plugins/wall_clock.cc)
add_library(fault_audit_disk MODULE plugins/audit_disk.cc)
add_library(fault_resource_limit MODULE plugins/resource_limit.cc)
set_target_properties(fault_audit_disk fault_busy_client fault_resource_limit fault_wall_clock
                      PROPERTIES PREFIX "" SUFFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

file(GLOB_RECURSE python_files CONFIGURE_DEPENDS *.py)
add_custom_command(
  OUTPUT cases.cmake
  COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_BINARY_DIR}/python
          CAPSULE_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/bin
          CAPSULE_TEST_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/test-bin
          ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/write_ctest_file.py
          ${PROJECT_BINARY_DIR} cases.cmake
  DEPENDS capsule_python ${python_files}
  VERBATIM)
add_custom_target(fault_cases ALL DEPENDS cases.cmake)
# ctest must also work after a build of other targets only.
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/include_cases.cmake
     "include(\"${CMAKE_CURRENT_BINARY_DIR}/cases.cmake\" OPTIONAL)\n")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/include_cases.cmake)
