capsule_add_library(capsule_dataplane
  SOURCES overflow_threads.cc packet_thread.cc shared_pipeline.cc
  DEPENDS capsule_pipeline)
