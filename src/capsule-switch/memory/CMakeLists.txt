capsule_add_library(capsule_memory
  SOURCES access_job.cc delta.cc handover.cc layout.cc linear_hashing.cc relocation.cc
          resize_job.cc simple_jobs.cc
  DEPENDS capsule_base capsule_pipeline capsule_proto capsule_security)
