// One allocator replica: its etcd member, its copy of the ledger and the control API.
//
// Six kinds of event loop share the work, and exchange messages:
// - front-end threads: the clients' connections and watches;
// - the main thread: the handlers of other calls, tenants, routing and the mirror;
// - the bus: TLS to switches and replicas;
// - liveness: datagrams to switches, and the replica's own heartbeats;
// - the ledger's thread;
// - the store: the connections to etcd, and the merging of transactions.
//
// A replica is crash-only. It keeps nothing that needs an orderly shutdown, so the process ends
// after Run() without destroying it.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "base/file.h"
#include "monitor/monitor_server.h"
#include "net/event_loop.h"
#include "replica/backup.h"
#include "replica/command_relay.h"
#include "replica/control_server.h"
#include "replica/etcd_ledger_store.h"
#include "replica/event_file.h"
#include "replica/leader_balancer.h"
#include "replica/member_control.h"
#include "replica/member_report_exchange.h"
#include "replica/orphan_collector.h"
#include "replica/policy_reconciler.h"
#include "replica/release_gate.h"

namespace capsule::replica {

struct ReplicaOptions {
  Fleet fleet;
  uint32_t id = 0;
  std::filesystem::path data_directory;
  std::string etcd_program = "etcd";
  uint32_t store_quota_mib = store::kDefaultQuotaMib;
  // See SupervisorOptions.
  bool trust_data_directory = false;
  bool replace_successor = false;
  // See ReleaseGate.
  std::set<SwitchId> abandoned_switch_ids;
  // Empty: no restore.
  std::filesystem::path restore_path;
};

// A client of the fleet's own or external etcd that starts with the member of allocator `own_id`.
// With `data_directory` it reaches that member through its Unix socket.
absl::StatusOr<std::unique_ptr<store::StoreClient>> ConnectToStore(
    asio::io_context& io_context, const Fleet& fleet, const AllocatorSecrets& secrets,
    uint32_t own_id, const std::filesystem::path& data_directory = {});

class Replica {
 public:
  explicit Replica(ReplicaOptions options) : options_(std::move(options)) {}

  // Loads the secrets, locks the data directory and binds the addresses.
  absl::Status Start();

  // Runs the main event loop on this thread until SIGINT, SIGTERM or a fatal error. After a signal
  // it hands over its leadership. Then it stops the etcd member and completes the audit log.
  absl::Status Run();

 private:
  absl::Status LockDataDirectory();
  void CreateComponents();
  absl::Status StartSupervisor();
  void OpenEventFile();
  // Runs on `event_file_loop_`, or after it has stopped.
  void StoreEvents();
  // The control API in process, as the operator. Its functions block until the event loop answers.
  monitor::FleetSource MakeFleetSource();
  Task<void> StartLedger(std::optional<absl::StatusOr<BackupFile>> backup);
  Task<void> StopOnSignal();
  // These two are thread-safe.
  bool IsStoreMemberServing() const { return !supervisor_ || supervisor_->is_serving(); }
  void PostChanges(proto::EncodedChangeBatch batch);
  // On `liveness_loop_`.
  proto::ReplicaHeartbeat MakeHeartbeat();
  // On `liveness_loop_` for a datagram, and otherwise on `bus_loop_`.
  void HandleNodeMessage(Address sender, proto::NodeMessage message);
  void HandleSwitchMessage(Address sender, proto::NodeMessage message);
  void HandleReplicaMessage(proto::ReplicaMessage message);

  const ReplicaOptions options_;
  // The main thread's.
  asio::io_context io_context_{1};
  std::deque<EventLoop> front_end_loops_;
  EventLoop bus_loop_{"bus"};
  // No probe or heartbeat waits behind a handshake, a report or a batch of changes.
  EventLoop liveness_loop_{"liveness"};
  // Waits for the disk, so it runs nothing else.
  EventLoop event_file_loop_{"events"};
  EventLoop ledger_loop_{"ledger"};
  EventLoop store_loop_{"store"};
  std::optional<EtcdLedgerStore> ledger_store_;
  asio::thread_pool pool_{2};
  absl::Status exit_status_;
  FileDescriptor lock_file_;
  AllocatorSecrets secrets_;
  std::unique_ptr<AuditLog> audit_log_;
  std::unique_ptr<MessageBus> message_bus_;
  std::unique_ptr<store::StoreClient> store_;
  // Null with an external etcd.
  std::unique_ptr<store::Supervisor> supervisor_;
  std::unique_ptr<monitor::MonitorServer> monitor_server_;
  std::optional<ReplicaBus> bus_;
  std::optional<MemberReportExchange> member_reports_;
  HeartbeatTable heartbeats_{options_.fleet};
  ReleaseGate release_gate_{options_.fleet, options_.abandoned_switch_ids};
  int64_t certificate_expiry_unix_s_ = 0;
  std::optional<FleetClock> clock_;
  std::optional<LedgerHost> host_;
  std::optional<EventFile> event_file_;
  absl::Status event_file_status_;
  std::optional<LeaderBalancer> balancer_;
  std::optional<CommandRelay> command_relay_;
  std::optional<MemberControl> member_control_;
  std::optional<LedgerRouter> router_;
  std::optional<OrphanCollector> orphan_collector_;
  std::optional<AllocationMirror> mirror_;
  std::optional<TenantChangeLog> tenant_log_;
  std::optional<EvidenceCollector> evidence_collector_;
  std::optional<TenantDirectory> tenants_;
  std::optional<PolicyReconciler> policy_reconciler_;
  std::optional<MemoryRelay> relay_;
  std::optional<AllocationApi> allocation_api_;
  std::optional<OperatorApi> operator_api_;
  std::optional<FleetObserver> observer_;
  std::function<void()> start_server_shutdown_;
};

}  // namespace capsule::replica
