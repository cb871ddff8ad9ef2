capsule_add_library(capsule_agent
  SOURCES agent.cc overflow_queues.cc ring_port.cc socket_registry.cc
  DEPENDS capsule_dataplane)
capsule_add_executable(capsule-agent SOURCES main.cc
  DEPENDS capsule_agent capsule_logging CLI11::CLI11)
