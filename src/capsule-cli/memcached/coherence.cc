#include "memcached/coherence.h"

// A writer first blocks fills and then raises the generation. A reader loads the generation first
// and then checks for blocks. So a fill that misses a block has a generation that is discarded.

namespace capsule::memcached {

void Coherence::BeginWrite(Word key_hash) {
  Stripe& stripe = stripes_[key_hash % kStripeCount];
  ++stripe.write_count;
  ++stripe.generation;
}

void Coherence::BeginFlush() {
  ++flush_count_;
  ++generation_;
}

void Coherence::SuspendFills(TimePoint deadline) {
  TimePoint current = suspension_deadline_;
  while (current < deadline && !suspension_deadline_.compare_exchange_weak(current, deadline)) {
  }
  ++generation_;
}

void Coherence::ScheduleFlush(TimePoint now, TimePoint start, TimePoint end) {
  const std::scoped_lock lock(mutex_);
  flush_start_ = std::min(start, GetDeadline(now));
  flush_end_ = std::max(end, flush_end_.load());
}

std::optional<uint32_t> Coherence::GetFillGeneration(Word key_hash, TimePoint now) const {
  const uint32_t generation = GetGeneration(key_hash);
  if (stripes_[key_hash % kStripeCount].write_count != 0 || flush_count_ != 0 ||
      now < suspension_deadline_.load() || recache_hashes_[key_hash % kStripeCount] == key_hash) {
    return std::nullopt;
  }
  return generation;
}

void Coherence::SetRecachePending(Word key_hash, bool is_pending) {
  std::atomic<Word>& entry = recache_hashes_[key_hash % kStripeCount];
  if (is_pending) {
    entry = key_hash;
  } else if (entry == key_hash) {
    entry = 0;
  }
}

}  // namespace capsule::memcached
