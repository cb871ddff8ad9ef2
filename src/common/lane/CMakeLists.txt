capsule_add_library(capsule_lane
  SOURCES connection.cc mapping.cc path_listener.cc proof.cc ring.cc tenant_lane.cc
          unix_socket.cc
  DEPENDS capsule_base capsule_wire)
set_target_properties(capsule_lane PROPERTIES UNITY_BUILD OFF)
