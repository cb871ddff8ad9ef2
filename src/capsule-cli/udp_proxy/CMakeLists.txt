capsule_add_library(capsule_udp_proxy
  SOURCES flow_router.cc flow_table.cc health_checker.cc health_reporter.cc packet_socket.cc
          pool_view.cc proxy.cc
  DEPENDS capsule_services)
target_include_directories(capsule_udp_proxy SYSTEM PUBLIC ${ASIO_INCLUDE_DIRECTORY})
