# The budget holds for the code that GCC generates for a release.
if(CMAKE_BUILD_TYPE STREQUAL Release AND CMAKE_CXX_FLAGS_RELEASE MATCHES -O3
   AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_test(NAME InstructionBudget
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/count_instructions.py
                   ${PROJECT_BINARY_DIR}/bin --files --check)
  set_tests_properties(InstructionBudget PROPERTIES LABELS realtime TIMEOUT 600
                       ${CAPSULE_REALTIME_PROPERTIES})
endif()
