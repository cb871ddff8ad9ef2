capsule_add_library(capsule_scheduling
  SOURCES admission_queue.cc change_handler.cc consolidator.cc group_mover.cc group_moves.cc
          lifecycle.cc maintenance.cc move_coordinator.cc placer.cc relocator.cc resize_merger.cc scheduler.cc
          shard_sets.cc switch_filler.cc
          elastic_reclaim.cc elastic_shares.cc elastic_sizer.cc
  DEPENDS capsule_request_handling)
