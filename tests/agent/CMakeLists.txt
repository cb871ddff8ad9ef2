capsule_add_test(relay_test
  SOURCES agent_test.cc frame_codec_test.cc link_connector_test.cc link_monitor_test.cc
          link_pacer_test.cc link_test.cc relay_test.cc segment_stream_test.cc
  DEPENDS capsule_agent)
target_link_options(relay_test PRIVATE -Wl,--wrap=send)
capsule_add_test(gateway_test LABEL threads SOURCES gateway_test.cc
                 DEPENDS capsule_dataplane)
capsule_add_test(agent_cluster_test LABEL cluster SOURCES cluster_test.cc
                 DEPENDS capsule_loadgen capsule_test_support)
add_dependencies(agent_cluster_test capsule capsule-agent faulty_tenant)
capsule_add_test(link_log_test SOURCES link_log_test.cc DEPENDS capsule_agent)
