capsule_add_library(capsule_scheduling
  SOURCES active_plan.cc admission_queue.cc change_handler.cc commitments.cc committed_plans.cc
          consolidation_pacer.cc
          consolidator.cc elastic_shares.cc elastic_shrinks.cc elastic_sizer.cc group_mover.cc
          group_moves.cc lifecycle.cc lost_placement.cc maintenance.cc move_coordinator.cc placer.cc
          relocation_choice.cc relocation_plans.cc relocator.cc resize_merger.cc room_maker.cc
          scheduler.cc shard_sets.cc switch_filler.cc
  DEPENDS capsule_request_handling)
