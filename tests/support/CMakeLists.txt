capsule_add_library(capsule_test_support
  SOURCES cluster_fixture.cc
  DEPENDS capsule_launcher GTest::gtest)
target_include_directories(capsule_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(capsule_test_support
                           PRIVATE CAPSULE_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}/bin")
foreach(program capsule-allocator capsule-switch)
  if(TARGET ${program})
    add_dependencies(capsule_test_support ${program})
  endif()
endforeach()
