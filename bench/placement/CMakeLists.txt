capsule_add_library(capsule_placement_comparison
  SOURCES block_map_allocator.cc contiguous_allocator.cc growth.cc replay.cc trace.cc
  DEPENDS capsule_placement)
target_include_directories(capsule_placement_comparison PUBLIC ${PROJECT_SOURCE_DIR}/bench)
capsule_add_executable(placement_benchmark
  SOURCES main.cc
  DEPENDS capsule_placement_comparison CLI11::CLI11)
capsule_add_executable(consolidation_benchmark
  SOURCES consolidation_main.cc
  DEPENDS capsule_placement_comparison CLI11::CLI11)
capsule_add_executable(refusal_benchmark
  SOURCES refusal_main.cc
  DEPENDS capsule_placement)
capsule_add_executable(aging_benchmark
  SOURCES aging_main.cc
  DEPENDS capsule_allocator_test_support capsule_placement_comparison CLI11::CLI11)
