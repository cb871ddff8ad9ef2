#include "services/pin_history.h"

#include <algorithm>

#include "client_limits/limits.h"
#include "services/known_pins.h"
#include "services/stored_pool.h"

namespace capsule::services {

void PinHistory::ApplyRecord(const AllocationInfo& info) {
  const std::pair earlier_target(epoch_, pool_version_);
  bool has_changed_memory = false;
  // A restored ledger can have a lower revision, but then has a later epoch.
  if (std::pair(info.epoch, info.revision) > std::pair(epoch_, revision_)) {
    ApplyLayout(info);
    const uint64_t change_count = info.spec.memory_change_count;
    has_changed_memory = std::exchange(memory_change_count_, change_count) != change_count;
  }
  ApplyPool(info);
  if (has_changed_memory && has_switch_) {
    DiscardPins();
    assumed_pool_version_ = pool_version_;
  }
  if (std::pair(epoch_, pool_version_) != earlier_target) ++scan_number_;
}

void PinHistory::ApplyLayout(const AllocationInfo& info) {
  revision_ = info.revision;
  has_switch_ = info.state != AllocationState::kLost || info.switch_address.port != 0;
  const uint32_t earlier_version = std::exchange(layout_version_, info.version);
  const std::vector<TableSpec> earlier_tables = std::exchange(tables_, info.spec.tables);
  const bool has_all_rows = std::ranges::equal(earlier_tables, tables_, std::less_equal(),
                                               &TableSpec::row_count, &TableSpec::row_count);
  // A version that this process has not received may have been a shrink.
  if (!may_be_shrinking_ && has_all_rows && layout_version_ <= earlier_version + 1) return;
  may_be_shrinking_ =
      info.state == AllocationState::kResizing || info.state == AllocationState::kMoving;
  if (may_be_shrinking_ || info.epoch != epoch_) return;
  InvalidatePins(allocation_hash_);
  for (auto& [flow_hash, pin] : scanned_pins_) pin.earliest_expiry_time = {};
  needs_scan_ |= !scanned_pins_.empty();
  shrink_end_time_ = Clock::now();
}

void PinHistory::ApplyPool(const AllocationInfo& info) {
  const AllocationSpec& spec = info.spec;
  if (std::pair(info.epoch, spec.metadata_version) <= std::pair(epoch_, metadata_version_)) return;
  const uint64_t next_version = epoch_ == 0 ? 0 : metadata_version_ + 1;
  metadata_version_ = spec.metadata_version;
  std::string metadata = spec.metadata;
  const bool had_override_mark =
      std::exchange(has_override_mark_, metadata.ends_with(kOverrideMark));
  if (has_override_mark_) metadata.pop_back();
  may_have_overrides_ |= has_override_mark_;
  if (std::exchange(epoch_, info.epoch) != info.epoch) {
    removed_backends_.reset();
    ResetCandidates();
  }
  // A version that this process has not received may have added or removed any backend.
  if (spec.metadata_version > next_version) {
    DiscardPins();
    assumed_pool_version_ = pool_version_ = spec.metadata_version;
  } else if (had_override_mark || has_override_mark_) {
    may_have_overrides_ = true;
    if (!has_override_mark_) {
      RestartScan();
      needs_scan_ = true;
    }
  } else if (spec.metadata_version == next_version && slots_ && metadata == metadata_ &&
             spec.endpoints == endpoints_) {
    needs_second_scan_ = std::exchange(needs_scan_, true);
  }
  const std::optional<Pool> pool = ParseStoredPool(spec.metadata);
  if (pool && std::exchange(metadata_, metadata) != metadata) {
    slots_ = AssignPoolSlots(pool->weights);
    pool_version_ = spec.metadata_version;
  }
  AddCurrentPool();
  if (!has_switch_) ResetCandidates();
  RecordRemovals(spec, pool.value_or(Pool()));
}

void PinHistory::RestartScan() {
  InvalidatePins(allocation_hash_);
  ++scan_number_;
  // The second half is for a pin that is on its way to the switch.
  earliest_scan_time_ = Clock::now() + 2 * kOverrideLeaseDuration;
}

void PinHistory::DiscardPins() {
  RestartScan();
  scanned_pins_.clear();
  candidates_.fill(BackendSet().set());
  AddCurrentPool();
}

void PinHistory::ResetCandidates() {
  scanned_pins_.clear();
  candidates_.fill({});
  needs_scan_ = false;
  may_have_overrides_ = has_override_mark_;
  AddCurrentPool();
}

void PinHistory::AddCurrentPool() {
  if (!slots_) return;
  for (uint32_t slot = 0; slot < kPoolSlotCount; ++slot) {
    needs_scan_ |= candidates_[slot].set((*slots_)[slot]).count() > 1;
  }
}

void PinHistory::RecordRemovals(const AllocationSpec& spec, const Pool& pool) {
  BackendSet removed;
  for (const uint32_t backend : pool.removed_backends) removed.set(backend);
  for (uint32_t backend = 0; backend < endpoints_.size(); ++backend) {
    const std::string& endpoint = endpoints_[backend];
    if (!endpoint.empty() && endpoint != GetEndpoint(spec, backend)) removed.set(backend);
  }
  endpoints_ = spec.endpoints;
  if (removed.none()) return;
  removed_backends_ |= removed;
  for (auto& [flow_hash, pin] : scanned_pins_) {
    if (removed[pin.backend]) pin.earliest_expiry_time = {};
  }
}

void PinHistory::ApplyScan(const ScannedPins& pins) {
  for (uint32_t backend = 0; backend < kMaxEndpoints; ++backend) {
    if (removed_backends_[backend]) InvalidateBackendPins(allocation_hash_, backend);
  }
  removed_backends_.reset();
  ResetCandidates();
  needs_scan_ = std::exchange(needs_second_scan_, false);
  for (const auto& [flow_hash, pin] : pins) {
    const PinKey key = {allocation_hash_, epoch_, flow_hash};
    if (FindPin(key, kMaxIdleTimeout) != pin.backend) RecordPin(key, std::nullopt);
    if (candidates_[flow_hash >> kPoolSlotShift][pin.backend]) continue;
    ScannedPin& stored_pin = scanned_pins_[flow_hash] = pin;
    if (pin.read_time < shrink_end_time_) {
      stored_pin.earliest_expiry_time = {};
      needs_scan_ = true;
    }
  }
}

std::optional<uint32_t> PinHistory::FindBackend(Word flow_hash, uint32_t hashed_backend,
                                                BackendSet backends,
                                                std::chrono::milliseconds idle_timeout,
                                                bool ignores_overrides) const {
  BackendSet candidates = candidates_[flow_hash >> kPoolSlotShift];
  const auto scanned = scanned_pins_.find(flow_hash);
  if (scanned != scanned_pins_.end()) candidates.set(scanned->second.backend);
  const bool may_be_overridden = may_have_overrides_ && !ignores_overrides;
  if (may_be_overridden && has_switch_) candidates.set();
  candidates &= backends;
  candidates.set(hashed_backend);

  const PinKey key = {allocation_hash_, epoch_, flow_hash};
  std::optional<uint32_t> backend = FindPin(key, idle_timeout);
  if (backend && removed_backends_[*backend]) backend.reset();
  // A known pin that differs from the scanned one is newer, because ApplyScan discards the others.
  if (!backend && !may_be_overridden && scanned != scanned_pins_.end() &&
      Clock::now() < scanned->second.earliest_expiry_time) {
    backend = scanned->second.backend;
  }
  if (!backend || !backends[*backend] || may_be_shrinking_ ||
      (has_override_mark_ && !ignores_overrides)) {
    return candidates.count() == 1 ? std::optional(hashed_backend) : std::nullopt;
  }
  // The flow is not idle, although the switch does not see its packets.
  if (!ignores_overrides) RecordPin(key, backend);
  return backend;
}

}  // namespace capsule::services
