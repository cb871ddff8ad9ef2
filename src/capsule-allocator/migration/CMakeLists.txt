capsule_add_library(capsule_migration
  SOURCES allocation_merge.cc cell_merge.cc merge_steps.cc result_merge.cc usage_merge.cc
  DEPENDS capsule_authority capsule_store)
