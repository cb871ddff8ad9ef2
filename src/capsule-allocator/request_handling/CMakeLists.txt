capsule_add_library(capsule_request_handling
  SOURCES eviction_store.cc managed_allocation.cc queries.cc request_identity.cc request_log.cc
          result_store.cc usage_load.cc usage_meter.cc
  DEPENDS capsule_hashing capsule_liveness)
