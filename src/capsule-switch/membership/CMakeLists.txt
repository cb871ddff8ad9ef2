capsule_add_library(capsule_membership
  SOURCES lease_grantor.cc lease_holder.cc
  DEPENDS capsule_base capsule_proto)
