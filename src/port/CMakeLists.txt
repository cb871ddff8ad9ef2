capsule_add_library(capsule_port
  SOURCES kernel_watch.cc link.cc link_offers.cc link_table.cc local_socket.cc ring.cc socket.cc
  DEPENDS capsule_base capsule_wire PkgConfig::sodium)
