#include "replica/cell_host.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <asio/dispatch.hpp>

#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

allocator::CellOptions MakeCellOptions(const Fleet& fleet, uint32_t own_id, uint32_t cell,
                                       allocator::CellOptions options) {
  options.cell = cell;
  options.cell_count = fleet.cell_count;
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
    if (config.public_data_address) options.fleet_addresses.push_back(*config.public_data_address);
    if (config.cell == cell) options.initial_switches.push_back(MakeSwitchSpec(config));
  }
  options.generate_random = GenerateRandomUint64;
  options.get_unix_time_ms = [] { return absl::ToUnixMillis(absl::Now()); };
  return options;
}

}  // namespace

proto::SwitchSpec MakeSwitchSpec(const SwitchConfig& config) {
  proto::SwitchSpec spec;
  spec.set_id(config.id);
  spec.set_cell(config.cell);
  spec.set_rack(config.rack);
  spec.set_data_address(config.GetPublicDataAddress().ToString());
  spec.set_node_address(config.node_address.ToString());
  return spec;
}

uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id, uint32_t cell) {
  const auto replica = std::ranges::find(fleet.allocators, replica_id, &AllocatorConfig::id);
  const uint32_t replica_count = fleet.allocators.size();
  const uint32_t rank = (replica - fleet.allocators.begin() + cell) % replica_count;
  // The order of the others rotates, so that they share the cells of a replica that fails.
  return rank == 0 ? 0 : 1 + (rank - 1 + cell / replica_count) % (replica_count - 1);
}

CellHost::CellHost(const Fleet& fleet, asio::io_context& bus_context, const ReplicaBus& bus,
                   const std::vector<CellThread>& threads, ChangeCallback on_changes,
                   const allocator::CellOptions& base_options)
    : bus_context_(bus_context), bus_(bus), on_changes_(std::move(on_changes)) {
  CellRunner::Output& output = *this;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    const CellThread& thread = threads[cell % threads.size()];
    cells_.push_back(std::make_unique<CellRunner>(
        *thread.io_context, MakeCellOptions(fleet, bus.own_id(), cell, base_options), *thread.store,
        output));
  }
}

void CellHost::Start() {
  for (const auto& cell : cells_) cell->Start();
}

bool CellHost::TakeStoreSuccess() {
  bool has_success = false;
  for (const auto& cell : cells_) has_success |= cell->TakeStoreSuccess();
  return has_success;
}

std::vector<uint32_t> CellHost::ListLedCells() const {
  std::vector<uint32_t> led_cells;
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    if (cells_[cell]->IsLeading()) led_cells.push_back(cell);
  }
  return led_cells;
}

void CellHost::HandleForwardedRequest(proto::ReplicaMessage message) {
  const uint32_t cell = message.request().cell();
  if (cell >= cells_.size()) return;
  const RequestOrigin origin(message.sender_id(), message.call_id());
  cells_[cell]->HandleForwardedRequest(origin, std::move(*message.mutable_request()),
                                       [this, origin](proto::CellResponse response) {
                                         proto::ReplicaMessage reply;
                                         reply.set_call_id(origin.second);
                                         *reply.mutable_response() = std::move(response);
                                         bus_.SendToReplica(origin.first, std::move(reply));
                                       });
}

void CellHost::HandleCellMessage(proto::CellMessage message) {
  const uint32_t cell = message.to_cell();
  if (cell < cells_.size()) cells_[cell]->HandleCellMessage(std::move(message));
}

void CellHost::HandleHeadAnnouncement(const proto::HeadAnnouncement& announcement) {
  const uint32_t cell = announcement.cell();
  if (cell < cells_.size()) cells_[cell]->HandleHeadAnnouncement(announcement);
}

void CellHost::HandleNodeMessage(Address sender, proto::NodeMessage message) {
  // A follower keeps these for its takeover, and may not know the switch's cell.
  if (message.probe_request().has_starvation()) {
    for (const auto& cell : cells_) cell->HandleNodeMessage(message);
    return;
  }
  const auto cell = cells_by_address_.find(sender);
  if (cell != cells_by_address_.end()) cells_[cell->second]->HandleNodeMessage(std::move(message));
}

void CellHost::SendToSwitches(uint32_t cell, std::vector<allocator::OutgoingMessage> messages) {
  asio::dispatch(bus_context_, [this, cell, messages = std::move(messages)]() mutable {
    for (auto& [node_address, message] : messages) {
      cells_by_address_[node_address] = cell;
      bus_.SendToNode(node_address, std::move(message));
    }
  });
}

void CellHost::SendCellMessage(proto::CellMessage message) {
  if (message.to_cell() >= cells_.size()) return;
  const std::optional<uint32_t> leader_id = GetLeader(message.to_cell()).replica_id;
  if (!leader_id) return;
  if (*leader_id == bus_.own_id()) return HandleCellMessage(std::move(message));
  proto::ReplicaMessage wrapped;
  *wrapped.mutable_cell_message() = std::move(message);
  bus_.SendToReplica(*leader_id, std::move(wrapped));
}

void CellHost::PublishEvents(const std::vector<proto::FleetEvent>& events) {
  proto::ReplicaMessage message;
  message.mutable_events()->mutable_events()->Assign(events.begin(), events.end());
  event_log_.AddEvents(message.events());
  bus_.SendToOtherReplicas(message);
}

void CellHost::HandleEventDigest(uint32_t replica_id, uint64_t digest) {
  TimePoint& next_time = next_event_log_times_[replica_id];
  if (digest == event_log_.GetDigest() || Clock::now() < next_time) return;
  next_time = Clock::now() + kMinEventLogInterval;
  proto::ReplicaMessage message;
  *message.mutable_events() = event_log_.ListEvents();
  bus_.SendToReplica(replica_id, std::move(message));
}

void CellHost::AnnounceHead(proto::HeadAnnouncement announcement) {
  proto::ReplicaMessage message;
  *message.mutable_head_announcement() = std::move(announcement);
  bus_.SendToOtherReplicas(message);
}

void CellHost::PublishChanges(proto::EncodedChangeBatch batch) {
  proto::ReplicaMessage message;
  *message.mutable_changes() = std::move(batch);
  bus_.SendToOtherReplicas(message);
  on_changes_(std::move(*message.mutable_changes()));
}

}  // namespace capsule::replica
