capsule_add_library(capsule_wire
  SOURCES format.cc id_generator.cc outbox.cc reassembler.cc replay_cache.cc replay_windows.cc
          receive_buffer.cc send_buffer.cc udp_socket.cc
  DEPENDS capsule_isa PkgConfig::sodium)
