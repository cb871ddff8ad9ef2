if(NOT CAPSULE_SANITIZERS)
  add_test(NAME PackageTest.WorksOutsideTheCheckout
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(PackageTest.WorksOutsideTheCheckout
                       PROPERTIES LABELS cluster TIMEOUT 600 PROCESSORS 2)
endif()
