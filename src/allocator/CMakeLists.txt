capsule_add_library(capsule_allocator
  SOURCES ledger_format.cc
  DEPENDS capsule_base capsule_placement capsule_proto)
