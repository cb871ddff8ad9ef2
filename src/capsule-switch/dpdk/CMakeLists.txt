if(NOT CAPSULE_BUILD_DPDK)
  return()
endif()

pkg_check_modules(dpdk REQUIRED IMPORTED_TARGET GLOBAL libdpdk)
capsule_add_library(capsule_dpdk
  SOURCES device.cc dpdk_port.cc frame.cc tap_interface.cc
  DEPENDS capsule_dataplane PkgConfig::dpdk)

capsule_add_executable(capsule-switch-dpdk SOURCES main.cc
                       DEPENDS capsule_dpdk capsule_switch_command)
install(TARGETS capsule-switch-dpdk COMPONENT dpdk)
