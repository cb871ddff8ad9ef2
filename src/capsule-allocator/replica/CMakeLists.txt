# The code that several threads use. Its tests run under TSan.
capsule_add_library(capsule_cell_host
  SOURCES ledger_host.cc ledger_router.cc ledger_runner.cc event_file.cc event_log.cc
          leader_balancer.cc leader_judge.cc pending_calls.cc
  DEPENDS capsule_authority capsule_fleet capsule_net absl::time)

# What the front-end threads run. Its tests run under TSan.
capsule_add_library(capsule_watch
  SOURCES watch_stream.cc watch_table.cc
  DEPENDS capsule_cell_host capsule_rpc absl::btree)

capsule_add_library(capsule_replica
  SOURCES allocation_api.cc allocation_mirror.cc audit_file.cc audit_log.cc
          backup.cc control_server.cc
          credentials.cc default_tenant.cc
          etcd_ledger_store.cc fleet_clock.cc member_report_exchange.cc memory_relay.cc
          operator_api.cc orphan_collector.cc replica.cc request_scan.cc request_times.cc
          fleet_observer.cc tenant_cache.cc tenant_change_log.cc tenant_directory.cc
          authorization.cc fleet_recovery.cc tenant_deletion.cc tenant_recovery.cc
          evidence_collector.cc recovery_evidence.cc release_gate.cc tenant_log_record.cc
          upgrade_check.cc default_networks.cc tenant_rewrite.cc
  DEPENDS capsule_hashing capsule_migration capsule_monitor capsule_store capsule_watch
          nlohmann_json::nlohmann_json)

capsule_add_executable(capsule-allocator SOURCES main.cc
  DEPENDS capsule_replica capsule_logging CLI11::CLI11)

# Asio 1.22 does not detect Clang's coroutines.
target_compile_definitions(capsule_cell_host PUBLIC ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)

# glibc's malloc took a quarter of a busy leader's event loop. See journal/control-front-end.md.
capsule_link_jemalloc(capsule-allocator)
