capsule_add_library(capsule_wire
  SOURCES outbox.cc send_buffer.cc udp_socket.cc
  DEPENDS capsule_isa)
