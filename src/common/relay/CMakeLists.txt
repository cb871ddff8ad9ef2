capsule_add_library(capsule_relay
  SOURCES link.cc mirrored_lane.cc reach_proof.cc relay.cc relay_thread.cc relayed_lane.cc
          watchdog.cc
  DEPENDS capsule_base capsule_lane capsule_wire PkgConfig::sodium)
