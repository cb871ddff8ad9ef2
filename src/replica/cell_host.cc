#include "replica/cell_host.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using Outcome = allocator::StoreResult::Outcome;

constexpr Duration kAdmissionSlice = std::chrono::milliseconds(3);
constexpr Duration kMaxLoadingWait = std::chrono::milliseconds(1000);

allocator::CellOptions MakeCellOptions(const Fleet& fleet, uint32_t own_id, uint32_t cell) {
  allocator::CellOptions options;
  options.cell = cell;
  options.replica_id = own_id;
  options.election_rank = GetElectionRank(fleet, own_id, cell);
  for (const AllocatorConfig& config : fleet.allocators) {
    options.fleet_addresses.insert(options.fleet_addresses.end(),
                                   {config.api_address, config.node_address, config.http_address,
                                    config.etcd_client_address, config.etcd_peer_address});
  }
  for (const SwitchConfig& config : fleet.switches) {
    options.fleet_addresses.push_back(config.data_address);
    options.fleet_addresses.push_back(config.node_address);
    if (config.cell != cell) continue;
    proto::SwitchSpec& spec = options.initial_switches.emplace_back();
    spec.set_id(config.id);
    spec.set_cell(config.cell);
    spec.set_rack(config.rack);
    spec.set_data_address(config.data_address.ToString());
    spec.set_node_address(config.node_address.ToString());
  }
  options.generate_random = GenerateRandomUint64;
  options.get_unix_time_ms = [] { return absl::ToUnixMillis(absl::Now()); };
  return options;
}

}  // namespace

uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id, uint32_t cell) {
  const auto replica = std::ranges::find(fleet.allocators, replica_id, &AllocatorConfig::id);
  return (replica - fleet.allocators.begin() + cell) % fleet.allocators.size();
}

CellHost::CellHost(asio::io_context& io_context, const Fleet& fleet, const ReplicaBus& bus,
                   store::StoreClient& store,
                   std::function<void(const proto::ChangeBatch&)> on_changes)
    : io_context_(io_context),
      fleet_(fleet),
      bus_(bus),
      store_(store),
      on_changes_(std::move(on_changes)),
      effects_scheduled_(fleet.cell_count),
      waiting_requests_(fleet.cell_count) {}

void CellHost::Start() {
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    cells_.push_back(std::make_unique<allocator::Cell>(MakeCellOptions(fleet_, bus_.own_id(), cell),
                                                       Clock::now()));
  }
  SpawnTask(io_context_, RepeatForever(allocator::kTickInterval, [this] {
              for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
                cells_[cell]->Tick(Clock::now());
                ScheduleEffects(cell);
              }
            }));
}

LeaderHint CellHost::GetLeader(uint32_t cell) const {
  if (cell >= cells_.size()) return {};
  return {cells_[cell]->GetLeaderId(), cells_[cell]->GetTerm()};
}

std::vector<uint32_t> CellHost::ListLedCells() const {
  std::vector<uint32_t> led_cells;
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    if (cells_[cell]->IsLeader()) led_cells.push_back(cell);
  }
  return led_cells;
}

void CellHost::PostponeElection(uint32_t cell, uint32_t leader_id) {
  if (cell < cells_.size()) cells_[cell]->PostponeElection(Clock::now(), leader_id);
}

void CellHost::TransferLeadership(uint32_t cell, uint32_t replica_id) {
  cells_[cell]->TransferLeadership(Clock::now(), replica_id);
  ScheduleEffects(cell);
}

void CellHost::HandleRequest(proto::CellRequest request, ResponseCallback callback) {
  const uint32_t cell = request.cell();
  if (cell >= cells_.size()) {
    asio::post(io_context_, [callback = std::move(callback)] {
      proto::CellResponse response;
      response.set_status_code(static_cast<int32_t>(absl::StatusCode::kUnavailable));
      response.set_status_message("the replica is starting");
      callback(std::move(response));
    });
    return;
  }
  std::deque<WaitingRequest>& waiting = waiting_requests_[cell];
  // Behind a backlog, a status request would time out and report the cell as leaderless.
  const auto position = request.has_status() ? waiting.begin() : waiting.end();
  waiting.insert(position, {std::move(request), std::move(callback), Clock::now()});
  ScheduleEffects(cell);
}

void CellHost::AdmitRequests(uint32_t cell) {
  allocator::Cell& core = *cells_[cell];
  const bool is_loading = core.GetLeaderId() == bus_.own_id() && !core.IsLeader();
  const TimePoint start_time = Clock::now();
  for (auto& waiting = waiting_requests_[cell]; !waiting.empty(); waiting.pop_front()) {
    const TimePoint now = Clock::now();
    if (is_loading && now - waiting.front().arrival_time < kMaxLoadingWait) return;
    if (now - start_time > kAdmissionSlice) return ScheduleEffects(cell);
    callbacks_[++last_handle_] = std::move(waiting.front().callback);
    core.HandleRequest(now, last_handle_, std::move(waiting.front().request));
  }
}

void CellHost::HandleNodeMessage(const proto::NodeMessage& message) {
  const TimePoint now = Clock::now();
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    cells_[cell]->HandleNodeMessage(now, message);
    // The effects of a heartbeat can wait for the next tick.
    if (!message.has_heartbeat() && cells_[cell]->IsLeader()) ScheduleEffects(cell);
  }
}

void CellHost::HandleCellMessage(const proto::CellMessage& message) {
  if (message.to_cell() >= cells_.size()) return;
  cells_[message.to_cell()]->HandleCellMessage(Clock::now(), message);
  ScheduleEffects(message.to_cell());
}

void CellHost::ScheduleEffects(uint32_t cell) {
  if (effects_scheduled_[cell]) return;
  effects_scheduled_[cell] = true;
  asio::post(io_context_, [this, cell] {
    effects_scheduled_[cell] = false;
    AdmitRequests(cell);
    PerformEffects(cell);
  });
}

void CellHost::PerformEffects(uint32_t cell) {
  allocator::Effects effects = cells_[cell]->TakeEffects(Clock::now());
  for (auto& [node_address, message] : effects.node_messages) {
    bus_.SendToNode(node_address, std::move(message));
  }
  for (allocator::StoreWrite& write : effects.store_writes) StartWrite(cell, std::move(write));
  for (const allocator::StoreRead& read : effects.store_reads) StartRead(cell, read);
  for (proto::CellMessage& message : effects.cell_messages) SendCellMessage(std::move(message));
  for (proto::ChangeBatch& batch : effects.change_batches) {
    on_changes_(batch);
    proto::ReplicaMessage message;
    *message.mutable_changes() = std::move(batch);
    bus_.SendToOtherReplicas(std::move(message));
  }
  for (auto& [handle, response] : effects.responses) {
    auto node = callbacks_.extract(handle);
    CAPSULE_CHECK(!node.empty(), "cell {} answered request {} twice", cell, handle);
    node.mapped()(std::move(response));
  }
  for (const proto::FleetEvent& event : effects.events) {
    spdlog::info("cell {}: {}: {}", cell, event.kind(), event.description());
  }
}

void CellHost::SendCellMessage(proto::CellMessage message) {
  const std::optional<uint32_t> leader_id = GetLeader(message.to_cell()).replica_id;
  if (!leader_id) return;
  if (*leader_id == bus_.own_id()) return HandleCellMessage(message);
  proto::ReplicaMessage wrapped;
  *wrapped.mutable_cell_message() = std::move(message);
  bus_.SendToReplica(*leader_id, std::move(wrapped));
}

void CellHost::StartRead(uint32_t cell, const allocator::StoreRead& read) {
  if (!read.is_prefix) {
    return store_.Read(read.key, [this, cell, read](store::ReadResult value) {
      allocator::StoreResult result{
          read.call_id, value.ok() ? Outcome::kOk : Outcome::kUnknown, {}};
      if (value.ok() && *value) result.entries.push_back({read.key, **std::move(value)});
      DeliverStoreResult(cell, result);
    });
  }
  store_.ReadPrefix(read.key, [this, cell, read](absl::StatusOr<store::KeyRange> range) {
    allocator::StoreResult result{read.call_id, range.ok() ? Outcome::kOk : Outcome::kUnknown, {}};
    if (range.ok()) {
      for (auto& [key, value] : range->entries) {
        result.entries.push_back({std::move(key), std::move(value)});
      }
    }
    DeliverStoreResult(cell, result);
  });
}

void CellHost::StartWrite(uint32_t cell, allocator::StoreWrite write) {
  store::Transaction transaction{
      write.compare_key, std::move(write.expected_value), {}, std::move(write.deletes)};
  for (auto& [key, value] : write.puts) {
    transaction.puts.push_back({std::move(key), std::move(value)});
  }
  store_.Commit(transaction, [this, cell, call_id = write.call_id,
                              key = write.compare_key](store::CommitResult commit) {
    allocator::StoreResult result{call_id, Outcome::kUnknown, {}};
    if (commit.outcome == store::CommitOutcome::kCommitted) result.outcome = Outcome::kOk;
    if (commit.outcome == store::CommitOutcome::kConflict) result.outcome = Outcome::kConflict;
    if (commit.guard_value) result.entries.push_back({key, *std::move(commit.guard_value)});
    DeliverStoreResult(cell, result);
  });
}

void CellHost::DeliverStoreResult(uint32_t cell, const allocator::StoreResult& result) {
  has_store_success_ |= result.outcome != Outcome::kUnknown;
  cells_[cell]->HandleStoreResult(Clock::now(), result);
  ScheduleEffects(cell);
}

}  // namespace capsule::replica
