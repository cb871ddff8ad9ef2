capsule_add_library(capsule_membership
  SOURCES lease_holder.cc witness.cc
  DEPENDS capsule_base capsule_proto)
