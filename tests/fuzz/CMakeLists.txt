# Each target runs briefly as an ordinary test. For coverage-guided fuzzing, install
# libclang-rt-19-dev and run:
#   CC=clang-19 CXX=clang++-19 cmake -B build-fuzz -DCAPSULE_SANITIZERS=address,undefined,fuzzer-no-link
#   cmake --build build-fuzz --target wire_fuzzer
#   mkdir corpus && build-fuzz/bin/wire_fuzzer corpus
foreach(name assembler lane wire)
  capsule_add_test(${name}_fuzz_test SOURCES ${name}_fuzzer.cc mutation_test.cc
                   DEPENDS capsule_pipeline)
  if(CAPSULE_SANITIZERS MATCHES fuzzer)
    capsule_add_executable(${name}_fuzzer SOURCES ${name}_fuzzer.cc write_seeds.cc
                           DEPENDS capsule_pipeline -fsanitize=fuzzer)
    target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  endif()
endforeach()
