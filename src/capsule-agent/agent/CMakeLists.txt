capsule_add_library(capsule_agent SOURCES agent.cc link_log.cc
  DEPENDS capsule_logging capsule_relay)

capsule_add_executable(capsule-agent SOURCES main.cc
  DEPENDS capsule_agent capsule_logging CLI11::CLI11)
