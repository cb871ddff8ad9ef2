capsule_add_library(capsule_allocator
  SOURCES administration.cc admission_queue.cc allocation_index.cc
          cell.cc cell_state.cc change_handler.cc context.cc election.cc
          encoded_layout.cc eviction_store.cc follower.cc group_moves.cc leader.cc ledger.cc
          ledger_format.cc failure_detection.cc leader_requests.cc lifecycle.cc
          maintenance.cc managed_allocation.cc move_coordinator.cc placer.cc policy_barrier.cc policy_table.cc
          publisher.cc request_identity.cc spec_limits.cc
          queries.cc records.cc relocator.cc request_log.cc resize_merger.cc result_store.cc
          report_barrier.cc rollback_detector.cc scheduler.cc switch_filler.cc switch_monitor.cc
          switch_session.cc traffic.cc usage_meter.cc validation.cc verifier.cc voter_set.cc
          retired_switches.cc voter_config.cc grantor_sets.cc leases.cc
  DEPENDS capsule_base capsule_fleet capsule_placement capsule_proto capsule_requests)
