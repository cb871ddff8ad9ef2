capsule_add_library(capsule_base
  SOURCES address.cc check.cc fork.cc hot_memory.cc loopback_subnet.cc neighbor_table.cc
          output_queue.cc send_admission.cc signal_mask.cc thread.cc
  DEPENDS absl::status absl::statusor absl::strings absl::flat_hash_map absl::flat_hash_set
          absl::btree fmt::fmt Threads::Threads)
