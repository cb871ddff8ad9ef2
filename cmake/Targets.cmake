# Compiler settings and the functions that every CMakeLists.txt declares its targets with.
add_compile_options(-Wall -Wextra -g1 -fno-semantic-interposition)
# Parsing the headers of Asio, Protocol Buffers and GoogleTest takes most of a source's time, so
# eight sources share a translation unit. File-local names must therefore be unique in a target.
# GCC takes those sources for headers, and would warn about their anonymous namespaces.
set(CMAKE_UNITY_BUILD ON CACHE BOOL "Compile several sources as one translation unit")
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
# Without separate-code, mold 1.10 starts RELRO in an unmapped page if the code ends just before a
# page boundary, and the program does not load. See journal/bugs/B620-program-does-not-load.md.
add_link_options(-fuse-ld=mold -Wl,--as-needed -Wl,-z,separate-code)
if(CAPSULE_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${CAPSULE_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # Instrumentation makes GCC 12 misreport std::optional, and it warns about each fence in Asio.
  add_compile_options(-Wno-maybe-uninitialized -Wno-tsan)
  add_link_options(-fsanitize=${CAPSULE_SANITIZERS})
  set(CMAKE_CXX_FLAGS_RELEASE "-DNDEBUG")
endif()
# src/<group>/<component>/x.h is included as "<component>/x.h".
file(GLOB source_groups CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*)
include_directories(${PROJECT_SOURCE_DIR}/include ${source_groups})

# Adds each directory directly below `parent`, a glob pattern, that has a CMakeLists.txt.
function(capsule_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# capsule_add_library(<name> SOURCES ... DEPENDS ...)
function(capsule_add_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  add_library(${name} STATIC ${ARG_SOURCES})
  target_link_libraries(${name} PUBLIC ${ARG_DEPENDS})
endfunction()

# capsule_add_executable(<name> SOURCES ... DEPENDS ...) builds bin/<name>.
function(capsule_add_executable name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS})
endfunction()

# capsule_add_test(<name> SOURCES ... DEPENDS ... [LABEL unit|threads|scale|cluster])
#
# `unit` (the default) also runs under ASan and UBSan. `threads` runs under those and TSan, and must
# not link gRPC. `scale` is a unit test that is too large for the sanitizers.
# `cluster` starts node processes and counts as two processors. `realtime` must also
# keep up with a clock, and gets cores of its own. The target <label>_tests builds every test with
# that label.
set(CAPSULE_REALTIME_PROPERTIES PROCESSORS 10 PROCESSOR_AFFINITY TRUE)
add_custom_target(unit_tests)
add_custom_target(threads_tests)
add_custom_target(scale_tests)
add_custom_target(cluster_tests)
add_custom_target(realtime_tests)
function(capsule_add_test name)
  cmake_parse_arguments(ARG "SERIAL" "LABEL" "SOURCES;DEPENDS" ${ARGN})
  if(NOT ARG_LABEL)
    set(ARG_LABEL unit)
  endif()
  set(processor_properties PROCESSORS 1)
  if(ARG_LABEL STREQUAL cluster)
    set(processor_properties PROCESSORS 2)
  elseif(ARG_LABEL STREQUAL realtime)
    set(processor_properties ${CAPSULE_REALTIME_PROPERTIES})
  elseif(ARG_LABEL STREQUAL threads)
    list(APPEND ARG_SOURCES ${PROJECT_SOURCE_DIR}/tests/support/initialize_logger.cc)
    list(APPEND ARG_DEPENDS spdlog::spdlog)
  endif()
  capsule_add_executable(${name} SOURCES ${ARG_SOURCES}
                         DEPENDS ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE CAPSULE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                             CAPSULE_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}/bin")
  add_dependencies(${ARG_LABEL}_tests ${name})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${ARG_LABEL} TIMEOUT 600 ${processor_properties}
                                  RUN_SERIAL ${ARG_SERIAL})
endfunction()

# The sanitizers replace malloc themselves.
function(capsule_link_jemalloc target)
  if(NOT CAPSULE_SANITIZERS)
    pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
    target_link_libraries(${target} PRIVATE PkgConfig::jemalloc)
  endif()
endfunction()

# For code that writes to lanes. A load that the compiler has merged from two recent stores waits
# until every earlier store has reached the cache. See journal/tenant-misses.md.
function(capsule_avoid_merged_loads target)
  target_compile_options(${target} PRIVATE -fno-tree-slp-vectorize)
endfunction()
