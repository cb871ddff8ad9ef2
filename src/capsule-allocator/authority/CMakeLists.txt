capsule_add_library(capsule_authority
  SOURCES administration.cc authority.cc leader.cc leader_requests.cc verifier.cc
  DEPENDS capsule_scheduling)
