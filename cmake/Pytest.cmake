include_guard()

# capsule_add_pytest(<label> <file>...) adds one test for each pytest file. The files see the
# package in <build>/python and the programs in <build>/bin. Sanitizer builds have no package.
function(capsule_add_pytest label)
  if(NOT TARGET capsule_python)
    return()
  endif()
  add_dependencies(cluster_tests capsule_python capsule capsule-allocator capsule-switch)
  get_filename_component(directory_name ${CMAKE_CURRENT_SOURCE_DIR} NAME)
  set(environment PYTHONPATH=${PROJECT_BINARY_DIR}/python PYTHONDONTWRITEBYTECODE=1
                  CAPSULE_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/bin)
  foreach(file IN LISTS ARGN)
    add_test(NAME ${directory_name}/${file}
             COMMAND ${Python_EXECUTABLE} -m pytest -q -p no:cacheprovider
                     ${CMAKE_CURRENT_SOURCE_DIR}/${file})
    set_tests_properties(${directory_name}/${file} PROPERTIES LABELS ${label} TIMEOUT 1200
                         PROCESSORS 2 ENVIRONMENT "${environment}"
                         SKIP_REGULAR_EXPRESSION "\n([0-9]+ passed, )?[0-9]+ skipped")
  endforeach()
endfunction()
