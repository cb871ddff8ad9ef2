capsule_add_library(capsule_port
  SOURCES kernel_watch.cc lane_set.cc socket.cc
  DEPENDS capsule_base capsule_lane capsule_relay capsule_wire PkgConfig::sodium)
