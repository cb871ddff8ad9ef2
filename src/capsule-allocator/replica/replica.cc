#include "replica/replica.h"

#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <asio/signal_set.hpp>
#include <asio/use_future.hpp>

#include "allocator_limits/limits.h"
#include "replica/crash_detector.h"
#include "replica/default_networks.h"
#include "replica/ledger_progress.h"
#include "replica/request_times.h"
#include "replica/standby_connections.h"

namespace capsule::replica {

absl::StatusOr<std::unique_ptr<store::StoreClient>> ConnectToStore(
    asio::io_context& io_context, const Fleet& fleet, const AllocatorSecrets& secrets,
    uint32_t own_id, const std::filesystem::path& data_directory) {
  std::vector<Address> endpoints;
  size_t own_index = 0;
  for (const AllocatorConfig& allocator : fleet.allocators) {
    if (allocator.id == own_id) own_index = endpoints.size();
    endpoints.push_back(allocator.etcd_client_address);
  }
  std::optional<store::LocalMember> local_member;
  if (fleet.external_etcd) {
    endpoints = fleet.external_etcd->endpoints;
  } else if (!data_directory.empty()) {
    local_member = {own_index, data_directory / store::kMemberSocketName};
  }
  const TlsFiles& tls = fleet.external_etcd ? fleet.external_etcd->tls : secrets.etcd;
  CAPSULE_ASSIGN_OR_RETURN(auto channels,
                           store::CreateEtcdChannels(io_context, endpoints, tls, local_member));
  // An external etcd can have a quorum while only one of the listed endpoints answers.
  return std::make_unique<store::StoreClient>(io_context, std::move(channels),
                                              own_index % endpoints.size(),
                                              /*confirms_reads=*/!fleet.external_etcd);
}

absl::Status Replica::Start() {
  const Fleet& fleet = options_.fleet;
  CAPSULE_ASSIGN_OR_RETURN(const AllocatorConfig config, fleet.FindAllocator(options_.id));
  CAPSULE_ASSIGN_OR_RETURN(const NodeSecrets node_secrets,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kAllocator));
  CAPSULE_ASSIGN_OR_RETURN(secrets_, LoadAllocatorSecrets(fleet.secrets_directory));
  certificate_expiry_unix_s_ = node_secrets.tls.expiry_unix_s;
  if (!fleet.external_etcd) {
    CAPSULE_ASSIGN_OR_RETURN(const TlsIdentity etcd_identity, LoadTlsIdentity(secrets_.etcd));
    certificate_expiry_unix_s_ = std::min(certificate_expiry_unix_s_, etcd_identity.expiry_unix_s);
  }
  std::optional<absl::StatusOr<BackupFile>> backup;
  if (!options_.restore_path.empty()) {
    backup = LoadBackup(options_.restore_path);
    // An allocator that has run before may have completed the restore.
    if (!std::filesystem::exists(options_.data_directory / "audit.jsonl")) {
      CAPSULE_RETURN_IF_ERROR(backup->status());
    }
  }
  CAPSULE_RETURN_IF_ERROR(LockDataDirectory());
  spdlog::info("allocator starting: ID {}, control API {}", options_.id,
               config.api_address.ToString());
  CAPSULE_ASSIGN_OR_RETURN(audit_log_, AuditLog::Open(options_.data_directory / "audit.jsonl"));
  CAPSULE_ASSIGN_OR_RETURN(message_bus_,
                           MessageBus::Create(
                               bus_loop_.io_context(), config.node_address, node_secrets,
                               [this](Address sender, proto::NodeMessage message) {
                                 HandleNodeMessage(sender, std::move(message));
                               },
                               {}, &liveness_loop_.io_context()));
  CAPSULE_ASSIGN_OR_RETURN(const auto store,
                           ConnectToStore(store_loop_.io_context(), fleet, secrets_, options_.id,
                                          options_.data_directory));
  store_ = std::make_unique<store::StoreClient>(io_context_, *store);
  CreateComponents();
  OpenEventFile();
  for (size_t index = 0; index < kFrontEndThreadCount; ++index) {
    front_end_loops_.emplace_back(fmt::format("front-{}", index));
  }
  CAPSULE_ASSIGN_OR_RETURN(
      start_server_shutdown_,
      StartControlServer(
          config.api_address, node_secrets.tls,
          {io_context_, front_end_loops_, pool_, secrets_, *router_, *tenants_, *mirror_,
           *allocation_api_, *operator_api_, *observer_, *audit_log_, fleet, *clock_}));
  if (!fleet.external_etcd) CAPSULE_RETURN_IF_ERROR(StartSupervisor());
  CAPSULE_ASSIGN_OR_RETURN(
      monitor_server_,
      monitor::MonitorServer::Start(config.http_address, node_secrets.tls,
                                    monitor::DeriveMonitorPassword(secrets_), MakeFleetSource()));
  SpawnTask(io_context_, StartLedger(std::move(backup)));
  return absl::OkStatus();
}

absl::Status Replica::LockDataDirectory() {
  const std::filesystem::path& directory = options_.data_directory;
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  lock_file_ = FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_file_.is_open()) return MakeErrnoError("cannot open {}", directory.string());
  if (flock(lock_file_.get(), LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "another allocator uses {}; give each its own --data-directory",
                   directory.string());
}

void Replica::CreateComponents() {
  const Fleet& fleet = options_.fleet;
  bus_.emplace(*message_bus_, fleet, options_.id);
  member_reports_.emplace(fleet, *bus_);
  std::set<uint32_t> replica_ids;
  for (const AllocatorConfig& config : fleet.allocators) replica_ids.insert(config.id);
  clock_.emplace(*store_, options_.id, std::move(replica_ids));
  allocator::LedgerOptions ledger_options;
  ledger_options.get_fleet_time_ms = [this] { return clock_->GetTimeMs(); };
  ledger_options.advance_fleet_time = [this](int64_t time_ms) { clock_->AdvanceTo(time_ms); };
  ledger_options.steady_clock = clock_->steady_clock();
  ledger_options.estimate_steady_time_ms = [this] { return clock_->EstimateSteadyTimeMs(); };
  ledger_store_.emplace(ledger_loop_.io_context(), *store_);
  host_.emplace(fleet, liveness_loop_.io_context(), *bus_, ledger_loop_.io_context(),
                *ledger_store_, std::bind_front(&Replica::PostChanges, this), ledger_options);
  command_relay_.emplace(*bus_);
  member_control_.emplace(*store_);
  balancer_.emplace(liveness_loop_.io_context(), fleet, *bus_, *host_, heartbeats_,
                    std::bind_front(&Replica::MakeHeartbeat, this),
                    member_control_->MakeStoreControl());
  router_.emplace(io_context_, fleet, *host_, *bus_);
  tenant_log_.emplace(fleet, secrets_, *bus_, *host_, *router_, *store_);
  evidence_collector_.emplace(fleet, *bus_, *store_, *tenant_log_);
  tenants_.emplace(io_context_, *store_, fleet);
  policy_reconciler_.emplace(*host_, *router_, *tenants_);
  orphan_collector_.emplace(io_context_, *router_, *tenants_);
  mirror_.emplace(io_context_, *router_, heartbeats_,
                  std::bind_front(&OrphanCollector::ScheduleCheck, &*orphan_collector_));
  relay_.emplace(*router_, *bus_);
  allocation_api_.emplace(*router_, *tenants_, *relay_, pool_);
  operator_api_.emplace(*router_, *tenants_, *evidence_collector_, *mirror_, secrets_, *clock_);
  observer_.emplace(FleetObserver::Dependencies{
      io_context_, pool_, *router_, *allocation_api_, *operator_api_, heartbeats_,
      host_->event_log(),
      [this] { return supervisor_ ? supervisor_->IsHealthy() : tenants_->IsStoreReachable(); }});
}

// A fault of the file does not stop the replica, because the other replicas have the events too.
void Replica::OpenEventFile() {
  event_file_.emplace(options_.data_directory / "events.pb", host_->event_log());
  if (const absl::Status status = event_file_->LoadEvents(); !status.ok()) {
    spdlog::warn("starting without the stored events: {}", GetMessage(status));
  }
  SpawnTask(event_file_loop_.io_context(),
            RepeatForever(kEventWriteInterval, [this] { StoreEvents(); }));
}

void Replica::StoreEvents() {
  const bool was_ok = std::exchange(event_file_status_, event_file_->StoreEvents()).ok();
  if (was_ok && !event_file_status_.ok()) {
    spdlog::warn("cannot store the events: {}", GetMessage(event_file_status_));
  }
}

absl::Status Replica::StartSupervisor() {
  store::SupervisorOptions options;
  options.own_id = options_.id;
  options.allocators = options_.fleet.allocators;
  options.etcd.program = options_.etcd_program;
  options.etcd.tls = secrets_.etcd;
  options.etcd.data_directory = options_.data_directory;
  options.etcd.quota_mib = options_.store_quota_mib;
  options.trust_data_directory = options_.trust_data_directory;
  options.replace_successor = options_.replace_successor;
  options.collect_reports =
      std::bind_front(&MemberReportExchange::CollectReports, &*member_reports_);
  options.on_live_leader = [this] { store_->RepeatPendingCalls(); };
  const std::set<std::string> head_keys = ListConfirmableHeadKeys(options_.fleet);
  options.parse_progress = std::bind_front(ParseLedgerProgress, head_keys);
  options.read_ledger_state = std::bind_front(ReadLedgerState, head_keys);
  options.on_exit = [this](const absl::Status& status) {
    asio::post(io_context_, [this, status] {
      exit_status_ = status;
      io_context_.stop();
    });
  };
  CAPSULE_ASSIGN_OR_RETURN(supervisor_, store::Supervisor::Start(std::move(options)));
  if (options_.fleet.allocators.size() == 1) return absl::OkStatus();
  // Until the ledger runs, a store without commits is normal.
  const auto is_serving = [this] {
    return IsStoreMemberServing() && host_->GetLeader().replica_id.has_value();
  };
  return member_control_->Start(
      {options_.id, options_.fleet.allocators, secrets_.etcd, is_serving, nullptr}, heartbeats_);
}

Task<void> Replica::StartLedger(std::optional<absl::StatusOr<BackupFile>> backup) {
  const std::function<ResultTask<bool>()> may_upgrade = [this] {
    return release_gate_.CheckReleases(*store_, *message_bus_);
  };
  if (options_.fleet.external_etcd) exit_status_ = co_await CheckTransactionLimit(*store_);
  if (exit_status_.ok()) {
    exit_status_ = co_await InitializeStore(*store_, std::move(backup), may_upgrade);
  }
  if (!exit_status_.ok()) {
    io_context_.stop();
    co_return;
  }
  // A leader may need FleetClock::EstimateSteadyTimeMs.
  while (absl::IsUnavailable(co_await clock_->Synchronize()))
    co_await SleepFor(allocator::kTickInterval);
  spdlog::info("the store is ready");
  host_->runner().Start();
  tenants_->Start([this] { return host_->CheckConfirmation(); },
                  std::bind_front(&TenantChangeLog::Append, &*tenant_log_));
  SpawnTask(io_context_, DeleteStoredRequestTimes(*store_));
  SpawnTask(io_context_, clock_->SynchronizeForever());
  SpawnTask(io_context_, policy_reconciler_->RunForever());
  SpawnTask(io_context_,
            ApplyDefaultNetworksForever(options_.fleet, options_.id, *host_, heartbeats_, *store_));
  SpawnTask(io_context_, tenant_log_->RefillForever(*clock_));
  SpawnTask(io_context_, observer_->RefreshForever());
  SpawnTask(bus_loop_.io_context(), MaintainStandbyConnections(options_.fleet, *message_bus_));
  for (const AllocatorConfig& other : options_.fleet.allocators) {
    if (other.id == options_.id) continue;
    SpawnTask(liveness_loop_.io_context(), DetectCrashes(other.api_address, [this, id = other.id] {
                if (supervisor_) supervisor_->HandlePeerCrash(id);
                balancer_->HandleCrash(id);
              }));
  }
  SpawnTask(io_context_, RepeatForever(kStoreLeaderInterval, [this] { store_->LocateLeader(); }));
  SpawnTask(io_context_, RepeatForever(kCompactionInterval / 50, [this] {
              // Each compaction stalls etcd briefly, so only one replica asks for it.
              if (host_->GetLeader().replica_id == options_.id) store_->CompactHistoryIfDue();
            }));
}

Task<void> Replica::StopOnSignal() {
  asio::signal_set signals(io_context_, SIGINT, SIGTERM);
  co_await signals.async_wait(asio::use_awaitable);
  spdlog::info("allocator stopping");
  co_await asio::co_spawn(liveness_loop_.io_context(), balancer_->HandOverLeadership(),
                          asio::use_awaitable);
  start_server_shutdown_();
  // The event loop finishes the calls in progress while etcd hands over its own leadership.
  const auto stop_supervisor = [this] {
    if (supervisor_) supervisor_->Stop();
    return true;
  };
  co_await RunOnPool(pool_, stop_supervisor);
  io_context_.stop();
}

absl::Status Replica::Run() {
  SpawnTask(io_context_, StopOnSignal());
  bus_loop_.Start();
  liveness_loop_.Start();
  event_file_loop_.Start();
  store_loop_.Start();
  ledger_loop_.Start();
  for (EventLoop& loop : front_end_loops_) loop.Start();
  io_context_.run();
  for (EventLoop& loop : front_end_loops_) loop.Stop();
  store_loop_.Stop();
  ledger_loop_.Stop();
  liveness_loop_.Stop();
  bus_loop_.Stop();
  event_file_loop_.Stop();
  StoreEvents();
  audit_log_.reset();
  if (supervisor_) supervisor_->Stop();
  return exit_status_;
}

void Replica::PostChanges(proto::EncodedChangeBatch batch) {
  asio::post(io_context_, [this, batch = std::move(batch)]() mutable {
    mirror_->ApplyChanges(std::move(batch));
  });
}

proto::ReplicaHeartbeat Replica::MakeHeartbeat() {
  proto::ReplicaHeartbeat heartbeat;
  heartbeat.set_is_ready_to_lead(IsStoreMemberServing());
  heartbeat.set_is_member_joining(!heartbeat.is_ready_to_lead());
  if (supervisor_) heartbeat.set_store_problem(supervisor_->GetProblem());
  if (const absl::Status error = store_->GetRecentError();
      !error.ok() && heartbeat.store_problem().empty()) {
    heartbeat.set_store_problem(fmt::format(
        "calls to the store fail ({}); a majority of its members must run and have space",
        GetMessage(error)));
  }
  if (const absl::Status error = audit_log_->CheckWritable();
      !error.ok() && heartbeat.store_problem().empty()) {
    heartbeat.set_store_problem(GetMessage(error));
  }
  if (std::string wait = release_gate_.DescribeWait(); !wait.empty()) {
    heartbeat.set_store_problem(std::move(wait));
  }
  if (const ReleaseRefusal refusal = message_bus_->GetLastReleaseRefusal();
      !refusal.reason.empty() && Clock::now() < refusal.time + kReplicaHeartbeatLifetime) {
    heartbeat.set_store_problem(refusal.reason);
  }
  heartbeat.set_default_networks_digest(ComputeDefaultNetworksDigest(options_.fleet));
  heartbeat.set_certificate_expiry_unix_s(certificate_expiry_unix_s_);
  heartbeat.set_event_digest(host_->event_log().GetDigest());
  if (const auto time_ms = clock_->steady_clock()->FindTimeMs(Clock::now())) {
    heartbeat.set_steady_time_ms(*time_ms);
  }
  heartbeat.set_wall_time_ms(absl::ToUnixMillis(absl::Now()));
  heartbeats_.RecordHeartbeat(options_.id, heartbeat);
  return heartbeat;
}

void Replica::HandleNodeMessage(Address sender, proto::NodeMessage message) {
  if (message.heartbeat().incarnation() != 0) {
    release_gate_.RecordHeartbeat(sender, message.protocol_version());
    tenant_log_->RecordHeartbeat(sender, message.heartbeat());
  }
  if (message.has_probe()) return balancer_->HandleReplicaProbe(sender, message.probe());
  if (message.has_replica_message()) {
    proto::ReplicaMessage body;
    if (!body.ParseFromString(message.replica_message())) return;
    bus_->RecordSender(body.sender_id(), sender);
    return HandleReplicaMessage(std::move(body));
  }
  if (CommandRelay::IsAnswer(message)) {
    command_relay_->RelayAnswer(sender, message, host_->runner().IsLeading());
  }
  HandleSwitchMessage(sender, std::move(message));
}

void Replica::HandleSwitchMessage(Address sender, proto::NodeMessage message) {
  if (message.has_memory_result()) {
    asio::post(io_context_, [this, message = std::move(message)]() mutable {
      relay_->HandleResult(std::move(*message.mutable_memory_result()));
    });
  } else if (message.has_tenant_log()) {
    asio::post(io_context_, [this, sender, message = std::move(message)] {
      tenant_log_->HandleLog(sender, message.tenant_log());
      evidence_collector_->HandleTenantLog(sender, message.tenant_log());
    });
  } else if (!message.has_heartbeat() ||
             !balancer_->HandleSwitchHeartbeat(sender, message.heartbeat())) {
    host_->runner().HandleNodeMessage(std::move(message));
  }
}

void Replica::HandleReplicaMessage(proto::ReplicaMessage message) {
  switch (message.body_case()) {
    case proto::ReplicaMessage::kRequest:
      return host_->HandleForwardedRequest(std::move(message));
    case proto::ReplicaMessage::kResponse:
      return router_->HandleResponse(message.call_id(), std::move(*message.mutable_response()));
    case proto::ReplicaMessage::kChanges:
      return PostChanges(std::move(*message.mutable_changes()));
    case proto::ReplicaMessage::kMemberReportRequest:
      host_->runner().HandleMemberStart(message.sender_id(), options_.fleet.allocators.size());
      if (supervisor_) {
        member_reports_->HandleReportRequest(*supervisor_, message.sender_id(), message.call_id());
      }
      return;
    case proto::ReplicaMessage::kMemberReport:
      return member_reports_->HandleReport(message);
    case proto::ReplicaMessage::kHeartbeat:
      heartbeats_.RecordHeartbeat(message.sender_id(), message.heartbeat());
      if (message.heartbeat().has_steady_time_ms()) {
        clock_->steady_clock()->ObserveReplicaTime(Clock::now(),
                                                   message.heartbeat().steady_time_ms());
      }
      if (message.heartbeat().has_wall_time_ms())
        clock_->ObserveWallTime(message.sender_id(), message.heartbeat().wall_time_ms());
      if (message.heartbeat().has_event_digest()) {
        host_->HandleEventDigest(message.sender_id(), message.heartbeat().event_digest());
      }
      return asio::post(liveness_loop_.io_context(), [this, message = std::move(message)] {
        balancer_->HandleHeartbeat(message.sender_id(), message.heartbeat());
      });
    case proto::ReplicaMessage::kHeadAnnouncement:
      return host_->runner().HandleHeadAnnouncement(message.head_announcement());
    case proto::ReplicaMessage::kEvents:
      return host_->event_log().AddEvents(message.events());
    case proto::ReplicaMessage::kTenantLog:
      return asio::post(io_context_, [this, message = std::move(message)] {
        const auto sender = Address::Parse(message.tenant_log().node_address());
        if (sender.ok()) tenant_log_->ConfirmAppend(*sender, message.tenant_log());
      });
    case proto::ReplicaMessage::kFleetFileRequest:
    case proto::ReplicaMessage::kFleetFileReport:
      return asio::post(io_context_, [this, message = std::move(message)] {
        evidence_collector_->HandleReplicaMessage(message);
      });
    case proto::ReplicaMessage::kRelayedCommand:
      return command_relay_->RelayCommand(message.sender_id(),
                                          std::move(*message.mutable_relayed_command()));
    case proto::ReplicaMessage::kRelayedAnswer:
      if (const auto sender = Address::Parse(message.relayed_answer().sender());
          sender.ok() && CommandRelay::IsAnswer(message.relayed_answer())) {
        HandleSwitchMessage(*sender, std::move(*message.mutable_relayed_answer()));
      }
      return;
    case proto::ReplicaMessage::BODY_NOT_SET:
      return;
  }
}

monitor::FleetSource Replica::MakeFleetSource() {
  const auto run_task = [this](auto task) {
    return asio::co_spawn(io_context_, std::move(task), asio::use_future).get();
  };
  monitor::FleetSource source;
  source.get_view = [this, run_task] { return run_task(observer_->GetMonitorView()); };
  source.list_allocations = [this, run_task](const proto::ListAllocationsRequest& request) {
    return run_task(allocation_api_->List(MakeOperatorCaller(), request));
  };
  source.get_allocation = [this, run_task](const proto::GetAllocationRequest& request) {
    return run_task(allocation_api_->Get(MakeOperatorCaller(), request));
  };
  return source;
}

}  // namespace capsule::replica
