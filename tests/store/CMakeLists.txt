capsule_add_test(etcd_process_test SOURCES etcd_process_test.cc DEPENDS capsule_store)
capsule_add_test(hedging_client_test SOURCES hedging_client_test.cc DEPENDS capsule_grpc capsule_store)
capsule_add_test(log_history_test SOURCES log_history_test.cc DEPENDS capsule_store)
capsule_add_test(operation_batcher_test SOURCES operation_batcher_test.cc DEPENDS capsule_store)
capsule_add_test(raft_log_test SOURCES raft_log_test.cc DEPENDS capsule_store)
capsule_add_test(record_checksums_test SOURCES record_checksums_test.cc DEPENDS capsule_store)
capsule_add_test(start_policy_test SOURCES start_policy_test.cc DEPENDS capsule_store)
capsule_add_test(store_client_test SOURCES store_client_test.cc
                 DEPENDS capsule_launcher capsule_store LABEL cluster)
