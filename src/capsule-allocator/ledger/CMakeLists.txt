capsule_add_library(capsule_ledger
  SOURCES allocation_index.cc context.cc elastic_tables.cc election.cc encoded_layout.cc
          follower.cc grantor_sets.cc job_queue.cc loss_records.cc
          ledger.cc ledger_format.cc ledger_state.cc policy_table.cc publisher.cc records.cc
          spec_limits.cc switch_records.cc switch_session.cc takeover_index.cc traffic.cc
          validation.cc
  DEPENDS capsule_base capsule_fleet capsule_placement capsule_proto capsule_requests)
