# The data path.
capsule_add_library(capsule_channel
  SOURCES admission.cc allocation.cc allocation_registry.cc allocation_tracker.cc backlog_limit.cc
          bypass_gate.cc bypass_transport.cc channel.cc channel_answers.cc channel_impl.cc
          completion.cc credits.cc
          datagram_receive.cc datagram_retransmit.cc datagram_send.cc dispatcher.cc
          endpoint.cc endpoint_lanes.cc endpoint_receive.cc flow.cc forward_filter.cc
          handle_state.cc held_replies.cc job_driver.cc lane_transport.cc member_scanner.cc
          notice_queue.cc parked_capsules.cc pending_capsules.cc poller.cc prober.cc route.cc
          silent_endpoint_detector.cc
  DEPENDS capsule_base capsule_isa capsule_port)

capsule_add_library(capsule_client
  SOURCES allocation_lookup.cc client.cc client_notices.cc openssl_cleanup.cc
          operator_calls.cc proto_conversion.cc rpc_loop.cc
          replica_set.cc replica_stream.cc watcher.cc
  DEPENDS capsule_channel capsule_fleet capsule_proto capsule_requests capsule_rpc absl::time)
capsule_avoid_merged_loads(capsule_channel)
