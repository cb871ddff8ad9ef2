capsule_add_library(capsule_dataplane
  SOURCES batch.cc fair_scheduler.cc flood_detector.cc flood_filter.cc flood_queues.cc
          gateway.cc io_threads.cc lane_port.cc lane_server.cc link_listener.cc link_table.cc
          packet_thread.cc polling_policy.cc route_watcher.cc traffic_server.cc tunnel_server.cc
          udp_port.cc
  DEPENDS capsule_pipeline capsule_port absl::inlined_vector spdlog::spdlog)
