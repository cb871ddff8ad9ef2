capsule_add_library(capsule_pipeline
  SOURCES address_lease.cc allocation_table.cc bounds.cc egress.cc handover.cc ingress.cc
          interpreter.cc lane_table.cc lone_capsule.cc memory.cc memory_access.cc pipeline.cc
          program_summary.cc published_bounds.cc row_prefetch.cc simulator.cc token_notices.cc
          unexecuted_requests.cc
  DEPENDS capsule_lane capsule_wire absl::flat_hash_map absl::inlined_vector)
