capsule_add_library(capsule_net
  SOURCES connection.cc datagram_socket.cc message_bus.cc tls_context.cc
  DEPENDS capsule_proto capsule_security OpenSSL::SSL spdlog::spdlog)
target_include_directories(capsule_net SYSTEM PUBLIC ${ASIO_INCLUDE_DIRECTORY})
