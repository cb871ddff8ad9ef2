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

// A fill that a cancelled flush should have limited has a generation that is discarded first.
void Coherence::ReplaceFlush(TimePoint start, TimePoint end) {
  const std::scoped_lock lock(mutex_);
  BeginFlush();
  flush_start_ = start;
  flush_end_ = end;
  EndFlush();
}

std::optional<uint32_t> Coherence::GetFillGeneration(Word key_hash, TimePoint now) const {
  const uint32_t generation = GetGeneration(key_hash);
  if (stripes_[key_hash % kStripeCount].write_count != 0 || flush_count_ != 0 ||
      now < suspension_deadline_.load() ||
      recache_offer_counts_[key_hash % kStripeCount] >= kUnrecordedOfferFlag ||
      FindRecacheOffer(key_hash)) {
    return std::nullopt;
  }
  return generation;
}

void Coherence::AddRecacheOffer(Word key_hash) {
  std::atomic<uint32_t>& offer_count = recache_offer_counts_[key_hash % kStripeCount];
  const std::scoped_lock lock(recache_mutex_);
  if (recache_offers_.size() == kMaxRecacheOfferCount && !recache_offers_.contains(key_hash)) {
    offer_count |= kUnrecordedOfferFlag;
  } else if (recache_offers_.insert_or_assign(key_hash, ++last_offer_number_).second) {
    ++offer_count;
  }
}

void Coherence::AddUnknownRecacheOffers() {
  const std::scoped_lock lock(recache_mutex_);
  unknown_offer_number_ = ++last_offer_number_;
}

std::optional<uint64_t> Coherence::FindUnknownOffer(Word key_hash) const {
  const uint64_t number = unknown_offer_number_;
  if (number == 0 || removed_unknown_offers_[key_hash % kStripeCount] == key_hash + number) {
    return std::nullopt;
  }
  return number;
}

std::optional<uint64_t> Coherence::FindRecacheOffer(Word key_hash) const {
  if (recache_offer_counts_[key_hash % kStripeCount] == 0) return std::nullopt;
  const std::scoped_lock lock(recache_mutex_);
  const auto offer = recache_offers_.find(key_hash);
  return offer == recache_offers_.end() ? std::nullopt : std::optional(offer->second);
}

std::optional<uint64_t> Coherence::FindCompletedRecacheOffer(Word key_hash) const {
  const std::optional<uint64_t> offer_number =
      std::max(FindRecacheOffer(key_hash), FindUnknownOffer(key_hash));
  return stripes_[key_hash % kStripeCount].write_count == 0 ? offer_number : std::nullopt;
}

void Coherence::RemoveRecacheOffer(Word key_hash, uint64_t offer_number) {
  if (const auto number = FindUnknownOffer(key_hash); number && *number <= offer_number) {
    removed_unknown_offers_[key_hash % kStripeCount] = key_hash + *number;
  }
  if (recache_offer_counts_[key_hash % kStripeCount] == 0) return;
  const std::scoped_lock lock(recache_mutex_);
  const auto offer = recache_offers_.find(key_hash);
  if (offer == recache_offers_.end() || offer->second > offer_number) return;
  recache_offers_.erase(offer);
  --recache_offer_counts_[key_hash % kStripeCount];
}

}  // namespace capsule::memcached
