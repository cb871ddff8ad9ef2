// What the workers of a front end share to keep the switch cache coherent with the origin.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule::memcached {

// Every cached item records the generation of its key, and is served only while that is current. So
// a write discards an item without a capsule, and a lost, late or repeated fill is only a miss.
// Thread-safe.
class Coherence {
 public:
  // Discards the item of the key with `key_hash`, and prevents fills of it until EndWrite.
  void BeginWrite(Word key_hash);
  void EndWrite(Word key_hash) { --stripes_[key_hash % kStripeCount].write_count; }

  // The same for every key.
  void BeginFlush();
  void EndFlush() { --flush_count_; }

  // Discards the cache and prevents fills before `deadline`, while the origin may change by itself.
  void SuspendFills(TimePoint deadline);

  // The origin may drop every item between `start` and `end`. This limits later fills only.
  void ScheduleFlush(TimePoint now, TimePoint start, TimePoint end);
  // The same for a flush that has cancelled every earlier one. Also discards the cache, whose items
  // have deadlines from before this flush was known.
  void ReplaceFlush(TimePoint start, TimePoint end);
  // An item whose origin read started after `read_time` must not be served from the result on.
  TimePoint GetDeadline(TimePoint read_time) const {
    return read_time < flush_end_.load() ? flush_start_.load() : TimePoint::max();
  }

  // The generation for a fill from an origin read that starts after this call. Absent when the key
  // must not be filled.
  std::optional<uint32_t> GetFillGeneration(Word key_hash, TimePoint now) const;
  uint32_t GetGeneration(Word key_hash) const {
    return generation_ + stripes_[key_hash % kStripeCount].generation;
  }
  // The part of it that writes of single keys do not raise.
  uint32_t GetGlobalGeneration() const { return generation_; }
  void Prefetch(Word key_hash) const { __builtin_prefetch(&stripes_[key_hash % kStripeCount]); }

  // Records, after BeginWrite, that the item may be stale in the sense of `md KEY I`, with a
  // recache token that no client has taken. A fill would take it, so the key is not filled.
  void AddRecacheOffer(Word key_hash);
  // Records that another front end may have made such an offer for any key.
  void AddUnknownRecacheOffers();
  // Whether that applies to the key still. Its fill must then not use a meta get.
  bool MayHaveUnknownOffer(Word key_hash) const { return FindUnknownOffer(key_hash).has_value(); }
  // The number of the key's latest offer, if a command that starts now reaches the origin after it.
  std::optional<uint64_t> FindCompletedRecacheOffer(Word key_hash) const;
  // Does nothing if the key has had a later offer than `offer_number`.
  void RemoveRecacheOffer(Word key_hash, uint64_t offer_number);

 private:
  // Keys that share a stripe only cost each other fills.
  struct Stripe {
    std::atomic<uint32_t> write_count;
    std::atomic<uint32_t> generation;
  };
  static constexpr size_t kStripeCount = size_t{1} << 17;
  // A further offer prevents the fills of its whole stripe, for good.
  static constexpr size_t kMaxRecacheOfferCount = 3'000'000;
  static constexpr uint32_t kUnrecordedOfferFlag = uint32_t{1} << 31;

  std::optional<uint64_t> FindRecacheOffer(Word key_hash) const;
  std::optional<uint64_t> FindUnknownOffer(Word key_hash) const;

  std::atomic<uint32_t> generation_ = 0;
  std::atomic<uint32_t> flush_count_ = 0;
  std::atomic<TimePoint> suspension_deadline_;
  // Serializes changes of the interval, which covers every estimate of the pending flush.
  std::mutex mutex_;
  std::atomic<TimePoint> flush_start_;
  std::atomic<TimePoint> flush_end_;
  std::array<Stripe, kStripeCount> stripes_{};
  // By stripe, so that few keys need `recache_mutex_`. It may include kUnrecordedOfferFlag.
  std::array<std::atomic<uint32_t>, kStripeCount> recache_offer_counts_{};
  mutable std::mutex recache_mutex_;
  // The number of the latest offer, by key hash.
  absl::flat_hash_map<Word, uint64_t> recache_offers_;
  uint64_t last_offer_number_ = 0;
  // Of the latest AddUnknownRecacheOffers, or 0.
  std::atomic<uint64_t> unknown_offer_number_ = 0;
  // By stripe: the hash of the last key whose unknown offer was removed, plus that offer's number.
  std::array<std::atomic<Word>, kStripeCount> removed_unknown_offers_{};
};

}  // namespace capsule::memcached
