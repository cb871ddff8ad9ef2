#include "loadgen/models.h"

#include <algorithm>

namespace capsule::loadgen {

void CacheModel::AcknowledgeWrite(uint32_t key, uint32_t version) {
  if (key < keys_.size()) keys_[key].min_version.RaiseTo(version);
}

const char* CacheModel::CheckRead(uint32_t key, uint32_t min_version,
                                  std::optional<std::string_view> value) {
  if (!value) return "a read found no value for a key that exists";
  if (value->size() != value_bytes_) return "a read returned a value of the wrong length";
  const uint32_t version = CacheValue::ReadVersion(*value);
  if (version > (key < keys_.size() ? keys_[key].sent_version.load() : 0) ||
      !IsValue(*value, key, version)) {
    return "a read returned a value that was never written to its key";
  }
  if (version < min_version) return "a read returned a value that had been overwritten";
  AcknowledgeWrite(key, version);
  return nullptr;
}

const char* CounterModel::CheckCount(uint64_t min_count, uint64_t count) {
  uint64_t sent_count = 0;
  for (const SharedValue<uint64_t>& client_count : sent_counts_) sent_count += client_count.Load();
  if (count > sent_count) return "a count exceeds the number of capsules sent";
  if (count < min_count) return "a count omits capsules that had been answered";
  min_count_.RaiseTo(std::max(count, acknowledged_count_.Add(1)));
  return nullptr;
}

const char* SketchModel::CheckAdd(uint32_t key, Bounds bounds, uint64_t estimate, uint64_t total) {
  if (const char* error = total_.CheckCount(bounds.min_total, total)) return error;
  if (key < counts_.size()) counts_[key].Add(1);
  if (estimate < bounds.min_estimate) return "an estimate is below the count of its key";
  return estimate > total ? "an estimate exceeds the total of all keys" : nullptr;
}

void BalancerModel::BeginPoolChange(uint8_t pool) {
  ++pool_count_;
  for (uint32_t backend = 0; backend < pool_ends_.size(); ++backend) {
    if ((pool >> backend & 1) != 0) pool_ends_[backend].Store(pool_count_);
  }
}

void BalancerModel::EndShrink(std::span<const uint32_t> evicted_flows) {
  for (const uint32_t flow : evicted_flows) flows_[flow].Store({});
  ++shrink_sequence_;
}

bool BalancerModel::IsInPools(uint32_t backend, uint32_t oldest_pool_index) const {
  return backend < pool_ends_.size() && pool_ends_[backend].Load() > oldest_pool_index;
}

const char* BalancerModel::CheckPacket(uint32_t flow, const Expectation& expectation,
                                       uint32_t backend, Pin pin, uint32_t now_ms) {
  if (!IsInPools(backend, pin == Pin::kExisting ? 0 : expectation.oldest_pool_index)) {
    return "a packet reached a backend outside the pool";
  }
  if (expectation.shrink_sequence != shrink_sequence_ || shrink_sequence_ % 2 != 0) return nullptr;
  if (now_ms < expectation.pinned_until_ms) {
    if (backend != expectation.backend) return "a pinned flow changed its backend";
    if (pin != Pin::kExisting) return "a pinned flow lost its row";
  }
  const uint32_t pinned_until_ms = expectation.sent_ms + min_idle_ms_;
  if (pin != Pin::kNone && flow < flows_.size() &&
      pinned_until_ms > flows_[flow].Load().pinned_until_ms) {
    flows_[flow].Store({pinned_until_ms, static_cast<uint8_t>(backend)});
  }
  return nullptr;
}

}  // namespace capsule::loadgen
