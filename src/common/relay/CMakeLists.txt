capsule_add_library(capsule_relay
  SOURCES link.cc mirrored_lane.cc reach_proof.cc relay.cc relay_thread.cc relayed_lane.cc
          segment_stream.cc stall_detector.cc tunnel.cc watchdog.cc
  DEPENDS capsule_base capsule_lane capsule_wire PkgConfig::sodium)
# Its <linux/tcp.h> conflicts with <netinet/tcp.h>.
set_source_files_properties(stall_detector.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
