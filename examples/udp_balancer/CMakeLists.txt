capsule_add_executable(udp-balancer-example
  SOURCES backend_agent.cc gateway.cc main.cc
  DEPENDS capsule_services CLI11::CLI11)
target_include_directories(udp-balancer-example SYSTEM PRIVATE ${ASIO_INCLUDE_DIRECTORY})
