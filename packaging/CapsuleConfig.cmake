# Defines Capsule::capsule: the client library, the assembler, the simulator and the services.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(absl)
include(${CMAKE_CURRENT_LIST_DIR}/CapsuleTargets.cmake)
