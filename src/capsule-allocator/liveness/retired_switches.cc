#include "liveness/retired_switches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

namespace capsule::allocator {
namespace {

bool HasNodeAddress(const RetiredSwitches::Specs& specs, const std::string& node_address) {
  return std::ranges::any_of(
      specs, [&](const proto::SwitchSpec& spec) { return spec.node_address() == node_address; });
}

}  // namespace

void RetiredSwitches::RetireUnlisted(const Specs& fleet_switches) {
  Specs candidates = specs();
  for (const auto& [switch_id, record] : state_.switches()) *candidates.Add() = record.spec();
  proto::FleetRecord fleet = state_.fleet();
  fleet.clear_retired_switches();
  absl::flat_hash_set<std::string> addresses;
  for (const proto::SwitchSpec& spec : fleet_switches) addresses.insert(spec.node_address());
  for (const proto::SwitchSpec& spec : candidates) {
    if (addresses.insert(spec.node_address()).second) *fleet.add_retired_switches() = spec;
  }
  state_.StoreFleet(std::move(fleet));
}

std::optional<proto::SwitchSpec> RetiredSwitches::Find(SwitchId switch_id) const {
  const auto found = std::ranges::find(specs(), switch_id, &proto::SwitchSpec::id);
  return found == specs().end() ? std::nullopt : std::optional(*found);
}

void RetiredSwitches::Erase(const std::string& node_address, Mutation mutation) {
  proto::FleetRecord fleet = state_.fleet();
  fleet.clear_retired_switches();
  for (const proto::SwitchSpec& spec : specs()) {
    if (spec.node_address() != node_address) {
      *fleet.add_retired_switches() = spec;
    } else {
      context_.RecordEvent("switch_removed", "the former switch {} at {} was removed", spec.id(),
                           node_address);
    }
  }
  state_.StoreFleet(std::move(fleet), std::move(mutation));
}

void RetiredSwitches::Tick() {
  if (context_.now < probe_time_) return;
  probe_time_ = context_.now + kHeartbeatInterval;
  for (const proto::SwitchSpec& spec : specs()) {
    proto::NodeMessage message;
    message.mutable_probe()->set_term(ledger_.head().term());
    context_.Send(spec.node_address(), std::move(message));
  }
}

bool RetiredSwitches::HandleMessage(const proto::NodeMessage& message) {
  const std::string& address = message.sender();
  if (!HasNodeAddress(specs(), address)) return false;
  const proto::Heartbeat& heartbeat = message.heartbeat();
  const proto::Probe& probe =
      message.has_exit_report() ? message.exit_report().probe() : heartbeat.probe();
  if (probe.term() != ledger_.head().term() || state_.IsHalted()) return true;
  if (message.has_exit_report()) {
    // The reporter waits for this.
    proto::NodeMessage confirmation;
    *confirmation.mutable_probe() = probe;
    confirmation.mutable_probe()->set_is_fenced(true);
    Mutation mutation;
    mutation.commit_callbacks.emplace_back(
        [this, address, confirmation] { context_.Send(address, confirmation); });
    Erase(address, std::move(mutation));
  } else if (heartbeat.term() == probe.term()) {
    // No Configure of this term has had a placement, and the recovery outlasts the switch's lease.
    Erase(address);
  } else {
    SendEmptyConfigure(address, heartbeat.incarnation());
  }
  return true;
}

void RetiredSwitches::SendEmptyConfigure(const std::string& node_address, uint64_t incarnation) {
  proto::NodeMessage message;
  proto::Configure& configure = *message.mutable_configure();
  configure.set_incarnation(incarnation);
  configure.set_term(ledger_.head().term());
  configure.set_sequence(ledger_.first_sequence());
  configure.set_complete(true);
  context_.Send(node_address, std::move(message));
}

}  // namespace capsule::allocator
