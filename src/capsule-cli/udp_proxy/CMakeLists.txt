capsule_add_library(capsule_udp_proxy
  SOURCES flow_table.cc health_checker.cc override_marker.cc packet_socket.cc pin_renewal.cc
          proxy.cc
  DEPENDS capsule_services)
target_include_directories(capsule_udp_proxy SYSTEM PUBLIC ${ASIO_INCLUDE_DIRECTORY})
