capsule_add_library(capsule_placement
  SOURCES assignment.cc block_layout.cc consolidation.cc displacement.cc fleet_memory.cc planner.cc
          reservations.cc room_planner.cc shrinks.cc stage_fit.cc switch_choice.cc trial_memory.cc
  DEPENDS capsule_base absl::btree)
