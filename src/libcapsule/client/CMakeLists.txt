# The data path.
capsule_add_library(capsule_channel
  SOURCES allocation.cc allocation_registry.cc allocation_tracker.cc channel.cc channel_receive.cc
          channel_refusal.cc channel_retransmit.cc channel_send.cc completion.cc endpoint.cc
          endpoint_receive.cc forward_filter.cc parked_capsules.cc prober.cc
          channel_bypass.cc route.cc
  DEPENDS capsule_base capsule_isa capsule_port)

capsule_add_library(capsule_client
  SOURCES allocation_lookup.cc client.cc openssl_cleanup.cc
          operator_calls.cc proto_conversion.cc rpc_loop.cc
          replica_set.cc watcher.cc
  DEPENDS capsule_channel capsule_fleet capsule_proto capsule_requests capsule_rpc absl::time)
