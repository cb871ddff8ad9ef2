// What one process can prove about the pins in a load balancer's switch, for packets that bypass
// it. A flow can be pinned to the backend that its pool slot had in any pool of the epoch. A scan
// of the switch (see pin_scanner.h) replaces the earlier pools by the pins that they have left.
// While the pool has the override mark (see stored_pool.h), a flow can be pinned to any backend.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>

#include "base/timing.h"
#include "capsule/allocation.h"
#include "services/pool_assignment.h"

namespace capsule::services {

using BackendSet = std::bitset<kMaxEndpoints>;

struct ScannedPin {
  uint32_t backend = 0;
  // Afterwards the pin may have been renewed, or have expired.
  TimePoint earliest_expiry_time;
  // Not after the switch has read the pin.
  TimePoint read_time;
};
// By flow hash.
using ScannedPins = absl::flat_hash_map<Word, ScannedPin>;

// Not thread-safe.
class PinHistory {
 public:
  // `allocation_hash` is that of the known pins.
  explicit PinHistory(uint32_t allocation_hash = 0) : allocation_hash_(allocation_hash) {}

  // Ignores a record that is older than an applied one.
  void ApplyRecord(const AllocationInfo& info);
  // Whether a pool slot may have pins to more than one backend, or a scan has been requested.
  bool NeedsScan() const { return needs_scan_; }
  // Until then a proxy may still rely on an override mark that has been removed.
  TimePoint earliest_scan_time() const { return earliest_scan_time_; }
  // `pins` are all that the switch had during scan_number(), after the update to pool_version() had
  // completed.
  void ApplyScan(const ScannedPins& pins);

  // Returns the flow's pin, or `hashed_backend` if it has no pin to another of `backends`. Returns
  // nothing if neither is certain. With `ignores_overrides`, assumes that no proxy has overridden
  // the flow's pin since the last scan.
  std::optional<uint32_t> FindBackend(Word flow_hash, uint32_t hashed_backend, BackendSet backends,
                                      std::chrono::milliseconds idle_timeout,
                                      bool ignores_overrides = false) const;

  // Whether a known pin to `backend` may be older than a removal of that index.
  bool MayHaveBeenRemoved(uint32_t backend) const { return removed_backends_[backend]; }

  uint32_t epoch() const { return epoch_; }
  uint64_t memory_change_count() const { return memory_change_count_; }
  // Rises when the rows that a scan has read so far may be outdated.
  uint64_t scan_number() const { return scan_number_; }
  // The metadata_version from which the stored pool is known not to have changed.
  uint64_t pool_version() const { return pool_version_; }
  // Whether pool_version() may have no writer, as after a missed version, a clear or a load.
  bool IsPoolVersionAssumed() const { return pool_version_ == assumed_pool_version_; }

 private:
  void ApplyPool(const AllocationInfo& info);
  // A shrink evicts pins, after which their flows can be pinned to other backends.
  void ApplyLayout(const AllocationInfo& info);
  // Discards the known pins, and makes the next scan find every override made so far.
  void RestartScan();
  // Until the next scan, any flow may be pinned to any backend.
  void DiscardPins();
  // Leaves the backends of the current pool as the only candidates.
  void ResetCandidates();
  void AddCurrentPool();
  void RecordRemovals(const AllocationSpec& spec, const Pool& pool);

  const uint32_t allocation_hash_;
  uint32_t epoch_ = 0;
  uint64_t metadata_version_ = 0;
  uint64_t pool_version_ = 0;
  std::optional<uint64_t> assumed_pool_version_;
  uint64_t scan_number_ = 0;
  // Of the latest record.
  uint64_t revision_ = 0;
  uint64_t memory_change_count_ = 0;
  uint32_t layout_version_ = 0;
  std::vector<TableSpec> tables_;
  // No pin is known to be alive meanwhile.
  bool may_be_shrinking_ = false;
  // A pin that a scan has read before this time may have been evicted.
  TimePoint shrink_end_time_;
  // An epoch that has not had a switch has no pin.
  bool has_switch_ = false;
  bool has_override_mark_ = false;
  // From the override mark until the first scan after its removal.
  bool may_have_overrides_ = false;
  TimePoint earliest_scan_time_;
  std::vector<std::string> endpoints_;
  // Without the override mark.
  std::string metadata_;
  // Of the current pool. Absent before the first pool.
  std::optional<PoolSlots> slots_;
  // By pool slot: the backends that a flow can be pinned to, apart from its entry in scanned_pins_.
  std::array<BackendSet, kPoolSlotCount> candidates_;
  ScannedPins scanned_pins_;
  // A reply does not show whether its pin is older than a removal, so the known pins (see
  // known_pins.h) to these indexes prove nothing until the next scan.
  BackendSet removed_backends_;
  bool needs_scan_ = false;
  // A scan was requested during the current one, which may have passed the new pins.
  bool needs_second_scan_ = false;
};

}  // namespace capsule::services
