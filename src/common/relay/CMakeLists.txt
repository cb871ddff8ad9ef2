capsule_add_library(capsule_relay
  SOURCES frame_codec.cc link.cc link_connector.cc link_monitor.cc link_pacer.cc mirrored_lane.cc
          reach_proof.cc relay.cc relay_thread.cc relayed_lane.cc segment_stream.cc
          switch_connection.cc switch_prober.cc tunnel.cc watchdog.cc
  DEPENDS capsule_base capsule_lane capsule_wire PkgConfig::sodium)
