#include "replica/release_gate.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <map>

#include "allocator_limits/limits.h"
#include "base/release.h"
#include "capsule/ledger.pb.h"

namespace capsule::replica {
namespace {

constexpr Duration kReleaseWaitLogInterval = std::chrono::seconds(5);

// Of every cell, by node address. Any other switch has no contents.
ResultTask<std::map<Address, SwitchId>> ReadRunningSwitches(store::StoreClient& store) {
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store, "capsule/cells/");
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  std::map<Address, SwitchId> switches;
  for (const auto& [key, value] : range->entries) {
    if (!absl::StrContains(key, "/switches/")) continue;
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::SwitchRecord>(key, value));
    if (record.state() != proto::SWITCH_STATE_UP) continue;
    CAPSULE_CO_ASSIGN_OR_RETURN(const Address address,
                                Address::Parse(record.spec().node_address()));
    switches[address] = record.spec().id();
  }
  co_return switches;
}

}  // namespace

ResultTask<bool> ReleaseGate::CheckReleases(store::StoreClient& store, MessageBus& bus) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto switches, co_await ReadRunningSwitches(store));
  std::set<Address> addresses;
  for (const SwitchConfig& config : fleet_.switches) addresses.insert(config.node_address);
  for (const auto& [address, switch_id] : switches) addresses.insert(address);
  // Allocators send heartbeats unasked. No leader has term 0, so a switch only answers this probe.
  proto::NodeMessage message;
  message.mutable_probe();
  const TimePoint start_time = Clock::now();
  // Counts rounds, so that a pause of this process is not silence.
  for (int64_t round = 0; round < kReplicaHeartbeatLifetime / kHeartbeatInterval; ++round) {
    {
      const std::lock_guard lock(mutex_);
      check_deadline_ = Clock::now() + kReplicaHeartbeatLifetime;
    }
    for (const Address address : addresses) bus.Send(address, message);
    co_await SleepFor(kHeartbeatInterval);
  }
  const bool has_refused_node = bus.GetLastReleaseRefusal().time >= start_time;

  const std::lock_guard lock(mutex_);
  std::set<SwitchId> silent_ids;
  for (const auto& [address, switch_id] : switches) {
    if (!answered_addresses_.contains(address) && !abandoned_switch_ids_.contains(switch_id)) {
      silent_ids.insert(switch_id);
    }
  }
  wait_reason_.clear();
  if (has_refused_node || silent_ids.empty()) co_return !has_refused_node;
  wait_reason_ = fmt::format(
      "the upgrade of the store waits for the switches {0} to show their release. Make them "
      "reachable, or give up their contents with `--upgrade-without-switches {0}`. See {1}",
      fmt::join(silent_ids, ","), kUpgradeDocument);
  if (Clock::now() >= next_log_time_) {
    spdlog::warn("{}", wait_reason_);
    next_log_time_ = Clock::now() + kReleaseWaitLogInterval;
  }
  co_return false;
}

void ReleaseGate::RecordHeartbeat(Address sender) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < check_deadline_) answered_addresses_.insert(sender);
}

std::string ReleaseGate::DescribeWait() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < check_deadline_ ? wait_reason_ : "";
}

}  // namespace capsule::replica
