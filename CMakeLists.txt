cmake_minimum_required(VERSION 3.25)
project(Capsule VERSION 0.3.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(CAPSULE_BUILD_TESTS "Build the tests and benchmarks" ON)
# Off because it needs DPDK, a network card and a core of its own. Turn it on for switches that get
# over 130,000 unbatched capsules a second from other hosts. See journal/dpdk-port.md.
option(CAPSULE_BUILD_DPDK "Build capsule-switch-dpdk and its package" OFF)
set(CAPSULE_SANITIZERS "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

include(GNUInstallDirs)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

add_subdirectory(proto)
capsule_add_subdirectories(src/*)
# Inlining on the packet path must not depend on which sources share a translation unit.
set_target_properties(capsule_channel capsule_dataplane capsule_isa capsule_pipeline capsule_port
                      capsule_wire PROPERTIES UNITY_BUILD OFF)
if(NOT CAPSULE_SANITIZERS)
  add_subdirectory(python)
endif()
capsule_add_subdirectories(examples)
include(cmake/Install.cmake)
if(CAPSULE_BUILD_TESTS)
  enable_testing()
  capsule_add_subdirectories(tests)
  capsule_add_subdirectories(bench)
endif()
