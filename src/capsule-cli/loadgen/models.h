// What each service may answer, derived only from what the generator sent and received. The models
// use no code of the switch or of the services. The clients of a tenant may submit and check
// concurrently. Reset and the methods for a shrink need exclusive access.
//
// A Begin method runs when a capsule is submitted and returns what is known at that time. A Check
// method takes that value with the answer, and returns null or the description of the error.
// Capsules in flight together may execute in any order.
//
// Only keys below `tracked_key_count`, the most frequent ones, have state of their own. It comes
// from the default memory resource.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <memory_resource>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "loadgen/samplers.h"
#include "loadgen/shared_value.h"

namespace capsule::loadgen {

// Valid for an untracked key too: a prefetch of an unmapped address walks the page table each time.
template <typename State>
const void* GetPrefetchAddress(const std::pmr::vector<State>& states, uint32_t key) {
  return &states[std::min<size_t>(key, states.size() - 1)];
}

// The value of one version of a key. It differs between tenants, keys and versions.
class CacheValue {
 public:
  // `byte_count` is from 8 to 128.
  CacheValue(uint64_t tenant_salt, uint32_t key, uint32_t version, uint32_t byte_count)
      : byte_count_(byte_count) {
    const uint64_t hash = GetHash(tenant_salt, key, version);
    for (size_t index = 1; index * sizeof(hash) < byte_count; ++index) {
      words_[index] = hash * (2 * index + 1);
    }
    words_[0] = GetFirstWord(hash, version);
  }

  // Whether `value`, of 8 to 128 bytes, is the CacheValue of these parameters and its length.
  static bool IsValue(std::string_view value, uint64_t tenant_salt, uint32_t key,
                      uint32_t version) {
    if (value.size() % sizeof(uint64_t) != 0) {
      return value == CacheValue(tenant_salt, key, version, value.size()).GetBytes();
    }
    const uint64_t hash = GetHash(tenant_salt, key, version);
    uint64_t difference = ReadWord(value, 0) ^ GetFirstWord(hash, version);
    for (size_t index = 1; index < value.size() / sizeof(uint64_t); ++index) {
      difference |= ReadWord(value, index) ^ hash * (2 * index + 1);
    }
    return difference == 0;
  }

  // `value` has at least 8 bytes.
  static uint32_t ReadVersion(std::string_view value) { return ReadWord(value, 0); }

  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(words_.data()), byte_count_};
  }

 private:
  static uint64_t GetHash(uint64_t tenant_salt, uint32_t key, uint32_t version) {
    return MixBits(tenant_salt + (uint64_t{key} << 32 | version));
  }
  static uint64_t GetFirstWord(uint64_t hash, uint32_t version) {
    return hash >> 32 << 32 | version;
  }
  static uint64_t ReadWord(std::string_view value, size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, value.data() + index * sizeof(word), sizeof(word));
    return word;
  }

  std::array<uint64_t, 16> words_;
  uint32_t byte_count_;
};

// Each key is a register of increasing versions, from 0. An untracked key stays at version 0.
class CacheModel {
 public:
  CacheModel(uint64_t tenant_salt, uint32_t value_bytes, uint32_t tracked_key_count)
      : tenant_salt_(tenant_salt), value_bytes_(value_bytes), keys_(tracked_key_count) {}

  CacheValue MakeValue(uint32_t key, uint32_t version) const {
    return {tenant_salt_, key, version, value_bytes_};
  }

  bool IsValue(std::string_view value, uint32_t key, uint32_t version) const {
    return value.size() == value_bytes_ && CacheValue::IsValue(value, tenant_salt_, key, version);
  }

  // Returns the version to write.
  uint32_t BeginWrite(uint32_t key) { return key < keys_.size() ? ++keys_[key].sent_version : 0; }
  void AcknowledgeWrite(uint32_t key, uint32_t version);

  // Returns the highest version that an acknowledged write or a completed read has shown.
  uint32_t BeginRead(uint32_t key) const {
    return key < keys_.size() ? keys_[key].min_version.Load() : 0;
  }
  const char* CheckRead(uint32_t key, uint32_t min_version, std::optional<std::string_view> value);

  // The origin's store, which no check reads. It is here to share the key's cache line.
  uint32_t GetStoredVersion(uint32_t key) const {
    return key < keys_.size() ? keys_[key].stored_version.Load() : 0;
  }
  void StoreVersion(uint32_t key, uint32_t version) {
    if (key < keys_.size()) keys_[key].stored_version.RaiseTo(version);
  }

  const void* GetKeyState(uint32_t key) const { return GetPrefetchAddress(keys_, key); }

 private:
  struct alignas(16) KeyState {
    SharedValue<uint32_t> min_version;
    std::atomic<uint32_t> sent_version = 0;
    SharedValue<uint32_t> stored_version;
  };

  uint64_t tenant_salt_;
  uint32_t value_bytes_;
  std::pmr::vector<KeyState> keys_;
};

// A counter that each capsule increments exactly once and returns.
class alignas(64) CounterModel {
 public:
  explicit CounterModel(uint32_t client_count = 1) : sent_counts_(client_count) {}

  // Returns the lowest valid answer.
  uint64_t BeginIncrement(uint32_t client_index = 0) {
    sent_counts_[client_index].Add(1);
    return min_count_.Load() + 1;
  }
  // For a capsule that is known not to have executed.
  void CancelIncrement(uint32_t client_index = 0) { sent_counts_[client_index].Add(-1); }
  const char* CheckCount(uint64_t min_count, uint64_t count);
  // For a new epoch.
  void Reset() { *this = CounterModel(sent_counts_.size()); }
  // Every client writes the model, so it is usually in the cache of another core.
  void Prefetch() const { PrefetchForWrite(this); }

 private:
  SharedValue<uint64_t> acknowledged_count_;
  SharedValue<uint64_t> min_count_;
  // By client. Four fit the cache line.
  absl::InlinedVector<SharedValue<uint64_t>, 4> sent_counts_;
};

// A count-min sketch with an exact total.
class SketchModel {
 public:
  struct Bounds {
    uint64_t min_total;
    uint64_t min_estimate;
  };

  explicit SketchModel(uint32_t tracked_key_count, uint32_t client_count = 1)
      : total_(client_count), counts_(tracked_key_count) {}

  Bounds BeginAdd(uint32_t key, uint32_t client_index = 0) {
    return {total_.BeginIncrement(client_index),
            (key < counts_.size() ? counts_[key].Load() : 0) + 1};
  }
  void CancelAdd(uint32_t client_index = 0) { total_.CancelIncrement(client_index); }
  const char* CheckAdd(uint32_t key, Bounds bounds, uint64_t estimate, uint64_t total);
  // For a new epoch.
  void Reset() {
    total_.Reset();
    std::ranges::fill(counts_, SharedValue<uint64_t>());
  }

  void PrefetchTotal() const { total_.Prefetch(); }
  const void* GetKeyState(uint32_t key) const { return GetPrefetchAddress(counts_, key); }

 private:
  CounterModel total_;
  std::pmr::vector<SharedValue<uint64_t>> counts_;
};

// Flow affinity and pool membership, for up to 8 backends. A pool is a mask of backends.
class BalancerModel {
 public:
  static constexpr uint8_t kNoBackend = 0xff;

  enum class Pin : uint8_t { kExisting, kNew, kNone };

  struct Expectation {
    // The flow keeps `backend` at least until then.
    uint32_t pinned_until_ms;
    uint32_t sent_ms;
    uint32_t oldest_pool_index;
    uint16_t shrink_sequence;
    uint8_t backend;
  };

  // A flow is expected to stay pinned for `min_idle_ms` after each packet.
  BalancerModel(uint32_t tracked_key_count, uint32_t min_idle_ms)
      : min_idle_ms_(min_idle_ms), flows_(tracked_key_count) {}

  // One client makes all pool changes.
  void BeginPoolChange(uint8_t pool);
  // The latest change is complete.
  void EndPoolChange() { oldest_pool_index_.Store(pool_count_ - 1); }

  // Affinity is not checked for packets that overlap a shrink. Afterwards it is checked for every
  // flow that the shrink did not report.
  void BeginShrink() { ++shrink_sequence_; }
  void EndShrink(std::span<const uint32_t> evicted_flows);

  Expectation BeginPacket(uint32_t flow, uint32_t now_ms) const {
    const FlowState state = flow < flows_.size() ? flows_[flow].Load() : FlowState{};
    return {state.pinned_until_ms, now_ms, oldest_pool_index_.Load(), shrink_sequence_,
            state.backend};
  }
  const char* CheckPacket(uint32_t flow, const Expectation& expectation, uint32_t backend, Pin pin,
                          uint32_t now_ms);
  // For a new epoch.
  void Reset() { std::ranges::fill(flows_, SharedValue<FlowState>()); }

  const void* GetKeyState(uint32_t flow) const { return GetPrefetchAddress(flows_, flow); }

 private:
  struct FlowState {
    uint32_t pinned_until_ms = 0;
    uint8_t backend = kNoBackend;
  };

  bool IsInPools(uint32_t backend, uint32_t oldest_pool_index) const;

  uint32_t min_idle_ms_;
  SharedValue<uint32_t> oldest_pool_index_;
  // Odd during a shrink.
  uint16_t shrink_sequence_ = 0;
  uint32_t pool_count_ = 0;
  std::pmr::vector<SharedValue<FlowState>> flows_;
  // For each backend, 1 plus the index of the last pool that has it, or 0.
  std::array<SharedValue<uint32_t>, 8> pool_ends_;
};

}  // namespace capsule::loadgen
