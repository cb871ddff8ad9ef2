capsule_add_library(capsule_dataplane
  SOURCES batch.cc flood_detector.cc flood_filter.cc flood_queues.cc io_threads.cc packet_thread.cc
          polling_policy.cc
  DEPENDS capsule_pipeline absl::inlined_vector spdlog::spdlog)
