capsule_add_test(channel_test
  SOURCES backlog_test.cc bypass_test.cc channel_test.cc credits_test.cc endpoint_test.cc
          prober_test.cc refusal_test.cc
  DEPENDS capsule_channel
  LABEL threads)

capsule_add_test(client_lane_test
  SOURCES lane_channel_test.cc lane_endpoint_test.cc slow_path_test.cc
  DEPENDS capsule_channel
  LABEL threads)

capsule_add_library(capsule_emulated_network
  SOURCES emulated_network.cc
  DEPENDS capsule_channel capsule_pipeline)
target_include_directories(capsule_emulated_network PUBLIC ${PROJECT_SOURCE_DIR}/tests)

capsule_add_test(lossy_network_test
  SOURCES lossy_network_test.cc path_control_test.cc
  DEPENDS capsule_emulated_network)

# The sanitizers replace operator new themselves.
if(NOT CAPSULE_SANITIZERS)
  capsule_add_test(steady_state_test SOURCES steady_state_test.cc DEPENDS capsule_channel)
endif()

capsule_add_test(client_cluster_test
  SOURCES cluster_test.cc fork_test.cc
  DEPENDS capsule_services capsule_test_support
  LABEL cluster)

capsule_add_test(backlog_limit_test SOURCES backlog_limit_test.cc DEPENDS capsule_channel)
capsule_add_test(job_driver_test SOURCES job_driver_test.cc DEPENDS capsule_channel)
capsule_add_test(replica_chooser_test SOURCES replica_chooser_test.cc DEPENDS capsule_base)
capsule_add_test(silent_endpoint_test SOURCES silent_endpoint_test.cc DEPENDS capsule_channel)
capsule_add_test(udp_pacer_test SOURCES udp_pacer_test.cc DEPENDS capsule_base)
capsule_add_test(rpc_loop_test SOURCES rpc_loop_test.cc DEPENDS capsule_client capsule_grpc)
capsule_add_test(watcher_test SOURCES watcher_test.cc DEPENDS capsule_client capsule_grpc)
