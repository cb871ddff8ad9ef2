#include "replica/ledger_host.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/dispatch.hpp>

#include "allocator_limits/limits.h"
#include "rpc/grpc_format.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

constexpr Duration kRelayLogInterval = std::chrono::seconds(5);

allocator::LedgerOptions MakeLedgerOptions(const Fleet& fleet, uint32_t own_id,
                                           allocator::LedgerOptions options) {
  options.replica_id = own_id;
  options.election_rank = GetElectionRank(fleet, own_id);
  for (const AllocatorConfig& config : fleet.allocators) {
    options.fleet_addresses.insert(options.fleet_addresses.end(),
                                   {config.api_address, config.node_address, config.http_address,
                                    config.etcd_client_address, config.etcd_peer_address});
  }
  for (const SwitchConfig& config : fleet.switches) {
    options.fleet_addresses.push_back(config.data_address);
    options.fleet_addresses.push_back(config.node_address);
    if (config.public_data_address) options.fleet_addresses.push_back(*config.public_data_address);
    options.initial_switches.push_back(MakeSwitchSpec(config));
  }
  options.generate_random = GenerateRandomUint64;
  options.get_work_time = Clock::now;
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

uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id) {
  return std::ranges::find(fleet.allocators, replica_id, &AllocatorConfig::id) -
         fleet.allocators.begin();
}

LedgerHost::LedgerHost(const Fleet& fleet, asio::io_context& datagram_context, ReplicaBus& bus,
                       asio::io_context& ledger_context, LedgerStore& store,
                       ChangeCallback on_changes, const allocator::LedgerOptions& base_options)
    : datagram_context_(datagram_context),
      bus_(bus),
      on_changes_(std::move(on_changes)),
      runner_(ledger_context, MakeLedgerOptions(fleet, bus.own_id(), base_options), store, *this) {}

absl::Status LedgerHost::CheckConfirmation() const {
  const proto::LedgerHead::Confirmation confirmation = runner_.GetConfirmation();
  if (confirmation == proto::LedgerHead::CONFIRMATION_GIVEN) return absl::OkStatus();
  return rpc::MarkDiscarded(
      confirmation == proto::LedgerHead::CONFIRMATION_DENIED
          ? absl::FailedPreconditionError(
                "the ledger is halted: the store has lost writes; see `capsule status`")
          : absl::UnavailableError("the store has no quorum, or the switches have not confirmed it "
                                   "since its cold start; see `capsule status`"));
}

void LedgerHost::HandleForwardedRequest(proto::ReplicaMessage message) {
  const RequestOrigin origin(message.sender_id(), message.call_id());
  runner_.HandleForwardedRequest(origin, std::move(*message.mutable_request()),
                                 [this, origin](proto::LedgerResponse response) {
                                   proto::ReplicaMessage reply;
                                   reply.set_call_id(origin.second);
                                   *reply.mutable_response() = std::move(response);
                                   bus_.SendToReplica(origin.first, std::move(reply));
                                 });
}

void LedgerHost::SendToSwitches(std::vector<allocator::OutgoingMessage> messages) {
  // Only probes go to the datagram thread, so that no command waits there for a round of them.
  std::vector<allocator::OutgoingMessage> probes;
  for (allocator::OutgoingMessage& outgoing : messages) {
    if (outgoing.message.has_probe()) {
      probes.push_back(std::move(outgoing));
      continue;
    }
    auto& [node_address, message, route_number] = outgoing;
    if (message.has_configure()) {
      const std::optional<uint32_t> relay_id = bus_.SetRoute(node_address, route_number);
      if (relay_id && Clock::now() >= next_relay_log_time_) {
        next_relay_log_time_ = Clock::now() + kRelayLogInterval;
        spdlog::info("the switch at {} is late to confirm a command; allocator {} relays the next",
                     node_address.ToString(), *relay_id);
      }
    }
    bus_.SendToNode(node_address, std::move(message));
  }
  if (probes.empty()) return;
  asio::dispatch(datagram_context_, [this, probes = std::move(probes)]() mutable {
    for (auto& probe : probes) bus_.SendDirectly(probe.node_address, std::move(probe.message));
  });
}

void LedgerHost::PublishEvents(const std::vector<proto::FleetEvent>& events) {
  proto::ReplicaMessage message;
  message.mutable_events()->mutable_events()->Assign(events.begin(), events.end());
  event_log_.AddEvents(message.events());
  bus_.SendToOtherReplicas(message);
}

void LedgerHost::HandleEventDigest(uint32_t replica_id, uint64_t digest) {
  TimePoint& next_time = next_event_log_times_[replica_id];
  if (digest == event_log_.GetDigest() || Clock::now() < next_time) return;
  next_time = Clock::now() + kMinEventLogInterval;
  proto::ReplicaMessage message;
  *message.mutable_events() = event_log_.ListEvents();
  bus_.SendToReplica(replica_id, std::move(message));
}

void LedgerHost::AnnounceHead(proto::HeadAnnouncement announcement) {
  proto::ReplicaMessage message;
  *message.mutable_head_announcement() = std::move(announcement);
  bus_.SendToOtherReplicas(message);
}

void LedgerHost::PublishChanges(proto::EncodedChangeBatch batch) {
  proto::ReplicaMessage message;
  *message.mutable_changes() = std::move(batch);
  bus_.SendToOtherReplicas(message);
  on_changes_(std::move(*message.mutable_changes()));
}

}  // namespace capsule::replica
