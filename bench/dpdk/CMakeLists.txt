if(CAPSULE_BUILD_DPDK)
  capsule_add_executable(dpdk_bench
    SOURCES load.cc main.cc swx_server.cc
    DEPENDS capsule_dpdk capsule_loadgen_core CLI11::CLI11)
  target_include_directories(dpdk_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  # DPDK 22.11 marks the SWX pipeline as experimental.
  target_compile_definitions(dpdk_bench PRIVATE ALLOW_EXPERIMENTAL_API)
endif()
