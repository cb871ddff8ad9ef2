capsule_add_library(capsule_port
  SOURCES agent_link.cc bundle_codec.cc event_doorbell.cc kernel_watch.cc lane_set.cc link.cc
          link_offers.cc link_table.cc local_socket.cc program_dictionary.cc ring.cc socket.cc tunnel.cc
          tunnel_routes.cc
  DEPENDS capsule_base capsule_lane capsule_wire PkgConfig::sodium)
