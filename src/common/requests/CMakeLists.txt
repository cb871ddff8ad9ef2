capsule_add_library(capsule_requests
  SOURCES request_history.cc request_id.cc
  DEPENDS capsule_base capsule_proto)
