#include "replica/release_gate.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <map>
#include <vector>

#include "allocator_limits/limits.h"
#include "base/release.h"
#include "capsule/ledger.pb.h"
#include "replica/upgrade_check.h"

namespace capsule::replica {
namespace {

constexpr Duration kReleaseWaitLogInterval = std::chrono::seconds(5);

}  // namespace

// Of every cell.
struct ReleaseGate::StoredFleet {
  // By node address.
  std::map<Address, proto::SwitchRecord> switches;
  std::vector<proto::AllocationRecord> allocations;
};

ResultTask<ReleaseGate::StoredFleet> ReleaseGate::ReadFleet(store::StoreClient& store) {
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store, "capsule/cells/");
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  StoredFleet stored;
  for (const auto& [key, value] : range->entries) {
    if (absl::StrContains(key, "/switches/")) {
      CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::SwitchRecord>(key, value));
      CAPSULE_CO_ASSIGN_OR_RETURN(const Address address,
                                  Address::Parse(record.spec().node_address()));
      stored.switches[address] = record;
    } else if (absl::StrContains(key, "/allocations/")) {
      CAPSULE_CO_ASSIGN_OR_RETURN(stored.allocations.emplace_back(),
                                  ParseRecord<proto::AllocationRecord>(key, value));
    }
  }
  co_return stored;
}

ResultTask<bool> ReleaseGate::CheckReleases(store::StoreClient& store, MessageBus& bus) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const StoredFleet stored, co_await ReadFleet(store));
  std::set<Address> addresses;
  for (const SwitchConfig& config : fleet_.switches) addresses.insert(config.node_address);
  for (const auto& [address, record] : stored.switches) addresses.insert(address);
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
  wait_reason_.clear();
  if (has_refused_node) co_return false;
  wait_reason_ = DescribeSilentSwitches(stored);
  if (wait_reason_.empty()) wait_reason_ = DescribeUndrainableRacks(stored);
  if (wait_reason_.empty()) co_return true;
  if (Clock::now() >= next_log_time_) {
    spdlog::warn("{}", wait_reason_);
    next_log_time_ = Clock::now() + kReleaseWaitLogInterval;
  }
  co_return false;
}

std::string ReleaseGate::DescribeSilentSwitches(const StoredFleet& stored) const {
  std::set<SwitchId> silent_ids;
  for (const auto& [address, record] : stored.switches) {
    // A switch in any other state has no contents.
    if (record.state() == proto::SWITCH_STATE_UP && !protocol_versions_.contains(address) &&
        !abandoned_switch_ids_.contains(record.spec().id())) {
      silent_ids.insert(record.spec().id());
    }
  }
  if (silent_ids.empty()) return "";
  return fmt::format(
      "the upgrade of the store waits for the switches {0} to show their release. Make them "
      "reachable, or give up their contents with `--upgrade-without-switches {0}`. See {1}",
      fmt::join(silent_ids, ","), kUpgradeDocument);
}

std::string ReleaseGate::DescribeUndrainableRacks(const StoredFleet& stored) const {
  std::map<SwitchId, UpgradeSwitch> switches;
  const auto add_switch = [&](SwitchId switch_id, uint32_t rack, Address address) {
    const auto version = protocol_versions_.find(address);
    if (version == protocol_versions_.end()) return;
    switches.insert(
        {switch_id,
         {rack, version->second >= kProtocolVersion || abandoned_switch_ids_.contains(switch_id)}});
  };
  for (const auto& [address, record] : stored.switches) {
    add_switch(record.spec().id(), record.spec().rack(), address);
  }
  // The operator can register these after the upgrade.
  for (const SwitchConfig& config : fleet_.switches) {
    add_switch(config.id, config.rack, config.node_address);
  }
  const std::set<uint32_t> racks = FindUndrainableRacks(switches, stored.allocations);
  if (racks.empty()) return "";
  return fmt::format(
      "the upgrade of the store waits, because it could not finish: no switch of the racks {} is "
      "empty, or may move all of its allocations to a rack with an upgraded switch. Start the "
      "allocators with the earlier release again, and drain one switch in each of these racks. "
      "Or add a running switch to them in the fleet file. See {}",
      fmt::join(racks, ","), kUpgradeDocument);
}

void ReleaseGate::RecordHeartbeat(Address sender, uint32_t protocol_version) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < check_deadline_) protocol_versions_[sender] = protocol_version;
}

std::string ReleaseGate::DescribeWait() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < check_deadline_ ? wait_reason_ : "";
}

}  // namespace capsule::replica
