capsule_add_library(capsule_placement
  SOURCES block_layout.cc consolidation.cc eviction.cc fleet_memory.cc planner.cc stage_fit.cc
          switch_choice.cc
  DEPENDS capsule_base absl::btree)
