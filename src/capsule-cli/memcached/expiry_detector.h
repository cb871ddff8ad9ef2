// Tells an item that never expires from one that is about to. The origin's `me` command prints
// `exp=-1` for both, but for the second only until the origin's clock advances.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "capsule/limits.h"

namespace capsule::memcached {

// Thread-safe.
class ExpiryDetector {
 public:
  // Equal only if the item's expiry time is equal.
  struct ItemVersion {
    Word key_hash = 0;
    uint64_t cas = 0;
    // Coherence::GetGlobalGeneration and GetGeneration.
    uint32_t global_generation = 0;
    uint32_t generation = 0;

    bool operator==(const ItemVersion&) const = default;
  };

  // Takes readings of the origin's clock that do not overlap. A tick is a change between two.
  void RecordOriginTime(int64_t time_s) {
    if (origin_time_s_.exchange(time_s) != time_s) ++tick_count_;
  }
  uint32_t GetTickCount() const { return tick_count_; }

  // Records a reply with `exp=-1` to a request that followed `request_tick_count`. Returns whether
  // an earlier such reply proves that the item never expires.
  bool ConfirmNoExpiry(const ItemVersion& item, uint32_t request_tick_count) {
    has_replies_ = true;
    const std::scoped_lock lock(mutex_);
    Reply& reply = replies_[item.key_hash % replies_.size()];
    // Writes of other keys raise the generation too. One of this key would have erased the proof.
    if (reply.is_confirmed) reply.item.generation = item.generation;
    if (reply.item == item) {
      reply.is_confirmed |= request_tick_count >= reply.tick_count + kRequiredTickCount;
      return reply.is_confirmed;
    }
    if (reply.item.key_hash == item.key_hash || reply.item == ItemVersion() ||
        tick_count_ > reply.tick_count + 2 * kRequiredTickCount) {
      reply = {item, tick_count_};
    }
    return false;
  }
  // Call after Coherence::BeginWrite.
  void RecordWrite(Word key_hash) {
    if (!has_replies_) return;
    const std::scoped_lock lock(mutex_);
    Reply& reply = replies_[key_hash % replies_.size()];
    if (reply.item.key_hash == key_hash) reply = {};
  }

 private:
  // The reading of the first tick after a reply may precede the reply, and that of the second may
  // equal the reply's time.
  static constexpr uint32_t kRequiredTickCount = 3;
  struct Reply {
    ItemVersion item;
    uint32_t tick_count = 0;
    bool is_confirmed = false;
  };

  std::atomic<int64_t> origin_time_s_ = 0;
  std::atomic<uint32_t> tick_count_ = 0;
  std::atomic<bool> has_replies_ = false;
  std::mutex mutex_;
  // By key hash.
  std::array<Reply, size_t{1} << 17> replies_{};
};

}  // namespace capsule::memcached
