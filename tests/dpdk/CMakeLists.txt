if(CAPSULE_BUILD_DPDK)
  capsule_add_test(dpdk_frame_test SOURCES frame_test.cc DEPENDS capsule_dpdk)
  capsule_add_test(dpdk_cluster_test LABEL cluster SOURCES cluster_test.cc
                   DEPENDS capsule_launcher)
  add_dependencies(dpdk_cluster_test capsule-allocator capsule-switch-dpdk)
endif()
