capsule_add_library(capsule_wire
  SOURCES format.cc outbox.cc receive_buffer.cc send_buffer.cc udp_socket.cc
  DEPENDS capsule_isa PkgConfig::sodium)
