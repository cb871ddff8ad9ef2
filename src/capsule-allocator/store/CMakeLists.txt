capsule_add_library(capsule_store
  SOURCES cluster_admin.cc database_check.cc database_copy.cc member_process.cc page_vote.cc
          hash_confirmer.cc member_monitor.cc record_checksums.cc sync_meter.cc
          etcd_process.cc etcd_transport.cc hedging_client.cc lineage.cc log_history.cc
          operation_batcher.cc peer_client.cc raft_campaign.cc raft_log.cc start_planner.cc
          start_policy.cc store_client.cc stream_limiter.cc supervisor.cc
  DEPENDS capsule_base capsule_fleet capsule_proto capsule_rpc absl::flat_hash_set
          nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::httplib)
