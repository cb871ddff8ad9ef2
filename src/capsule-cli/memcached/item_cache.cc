#include "memcached/item_cache.h"

#include <absl/random/random.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "cli_limits/limits.h"
#include "memcached/origin_lock.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// The tag of a lookup is its address.
constexpr uint64_t kFillTag = 0;
constexpr uint32_t kHitsPerSample = 16;

int64_t ToSeconds(TimePoint time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

uint16_t MakeFingerprint(Word key_hash, uint32_t generation) {
  return (key_hash >> 40) + generation;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Channel>> ItemCache::OpenChannel() {
  return Channel::Open(
      {.max_batch = 256, .timeout = kSwitchTimeout, .retry_interval = kSwitchRetryInterval});
}

ItemCache::ItemCache(SharedCache& shared, const OriginLock& lock, std::unique_ptr<Channel> channel)
    : shared_(shared),
      lock_(lock),
      channel_(std::move(channel)),
      admission_policy_(shared.options),
      random_state_(absl::BitGen()()),
      uses_planner_(services::UsesRowPlanner(shared.programs.GetShape(), shared.options)) {}

void ItemCache::Refresh() {
  now_ = Clock::now();
  if (now_ < next_allocation_check_) return;
  next_allocation_check_ = now_ + kAllocationCheckInterval;
  allocation_ = shared_.allocation.Get();
  is_switch_available_ = allocation_ && allocation_.IsSwitchAvailable();
  if (!allocation_) return;
  const uint32_t row_count =
      std::clamp(allocation_.GetInfo().spec.tables.back().row_count, 1U, kStageWords);
  if (std::exchange(row_count_, row_count) != row_count && uses_planner_) {
    shared_.planner.SetRowCount(row_count);
  }
}

std::atomic<uint16_t>& ItemCache::GetDirectoryEntry(Word key_hash) const {
  return shared_.directory[GetLinearHashRow(key_hash, row_count_)];
}

void ItemCache::PrepareLookup(Lookup& lookup) const {
  if (!is_switch_available_) return;
  lookup.cache_key = EncodeKey(lookup.key);
  shared_.coherence.Prefetch(lookup.cache_key.hash);
  __builtin_prefetch(&GetDirectoryEntry(lookup.cache_key.hash));
}

bool ItemCache::StartLookup(Lookup& lookup) {
  if (!is_switch_available_) {
    ++counts_[kUnavailableMisses];
    return false;
  }
  const Word hash = lookup.cache_key.hash;
  lookup.is_admitted = uses_planner_ || admission_policy_.ShouldAdmit(hash, random_state_);
  if (GetDirectoryEntry(hash).load(std::memory_order_relaxed) ==
          MakeFingerprint(hash, shared_.coherence.GetGeneration(hash)) &&
      shared_.programs.MakeLookup(lookup.cache_key)
          .Submit(*channel_, allocation_, std::bit_cast<uint64_t>(&lookup))) {
    return true;
  }
  RecordMiss(lookup);
  return false;
}

// Fill counts the misses that stay admitted.
void ItemCache::RecordMiss(Lookup& lookup) {
  if (const Word hash = lookup.cache_key.hash;
      oversized_hashes_[hash % oversized_hashes_.size()] == hash) {
    lookup.is_admitted = false;
    ++counts_[kOversizedMisses];
    return;
  }
  if (uses_planner_) lookup.is_admitted = shared_.planner.RecordMiss(lookup.cache_key.hash);
  if (!lookup.is_admitted) {
    ++counts_[kUnadmittedMisses];
    return;
  }
  lookup.tick_count = shared_.monitor.GetExpiryDetector().GetTickCount();
  const std::optional<uint32_t> generation =
      shared_.coherence.GetFillGeneration(lookup.cache_key.hash, now_);
  lookup.is_admitted = generation.has_value();
  if (!generation) ++counts_[kContendedMisses];
  // Without the lock, another front end may have served since the last takeover.
  lookup.may_be_stale =
      !lock_.IsHeld(now_) || shared_.coherence.MayHaveUnknownOffer(lookup.cache_key.hash);
  // Fill adds the item's lifetime.
  lookup.header = {.generation = generation.value_or(0),
                   .deadline_s = static_cast<uint32_t>(ToSeconds(now_))};
}

void ItemCache::Poll() {
  const std::span<const Completion> completions = channel_->Poll();
  // Later than the start of each of these reads, so an item that is valid now is a correct answer.
  now_ = Clock::now();
  for (const Completion& completion : completions) {
    if (completion.tag == kFillTag) continue;
    if (completion.outcome == Outcome::kTimeout || completion.outcome == Outcome::kUnavailable) {
      // Otherwise a request's next batch waits again. The handle notices a silence within this
      // time.
      is_switch_available_ = false;
      next_allocation_check_ = now_ + kSwitchTimeout;
    }
    HandleCompletion(completion, *std::bit_cast<Lookup*>(completion.tag));
  }
}

void ItemCache::HandleCompletion(const Completion& completion, Lookup& lookup) {
  if (const auto entry = wide_lookups_.find(&lookup); entry != wide_lookups_.end()) {
    auto& [assembler, pending_count] = entry->second;
    assembler.AddChunk(completion);
    if (--pending_count > 0) return;
    FinishLookup(lookup, assembler.IsComplete() ? assembler.value() : std::string_view());
    wide_lookups_.erase(entry);
  } else if (completion.outcome != Outcome::kReplied) {
    // A switch that throttles or does not answer would not store the item either.
    lookup.is_admitted = false;
    ++counts_[kUnavailableMisses];
    lookup.session->ReadFromOrigin(lookup);
  } else if (const auto row = services::CacheRow::Parse(completion); row && row->IsHead()) {
    StartChunkLookups(lookup, *row);
  } else {
    FinishLookup(lookup, row ? row->bytes.substr(0, row->GetValueSize()) : "");
  }
}

void ItemCache::StartChunkLookups(Lookup& lookup, const services::CacheRow& head) {
  WideLookup wide;
  wide.assembler.Start(lookup.cache_key.hash, head);
  while (wide.pending_count < wide.assembler.GetChunkCount() &&
         shared_.programs.MakeLookup(wide.assembler.GetChunkKey(wide.pending_count))
             .Submit(*channel_, allocation_, std::bit_cast<uint64_t>(&lookup))) {
    ++wide.pending_count;
  }
  if (wide.pending_count == 0) return FinishLookup(lookup, "");
  wide_lookups_.emplace(&lookup, std::move(wide));
}

void ItemCache::FinishLookup(Lookup& lookup, std::string_view value) {
  if (value.size() >= sizeof(ItemHeader) && lock_.IsHeld(now_)) {
    std::memcpy(&lookup.header, value.data(), sizeof(ItemHeader));
    if (lookup.header.generation == shared_.coherence.GetGeneration(lookup.cache_key.hash) &&
        ToSeconds(now_) < lookup.header.deadline_s) {
      ++counts_[lookup.header.exists != 0 ? kItemHits : kAbsenceHits];
      random_state_ += services::kHashIncrement;
      if (uses_planner_ && random_state_ < UINT64_MAX / kHitsPerSample) {
        shared_.planner.RecordHits(lookup.cache_key.hash, kHitsPerSample);
      }
      lookup.session->StoreItem(lookup, value.substr(sizeof(ItemHeader)));
      return lookup.session->CompleteRequest();
    }
  }
  GetDirectoryEntry(lookup.cache_key.hash).store(0, std::memory_order_relaxed);
  RecordMiss(lookup);
  lookup.session->ReadFromOrigin(lookup);
}

void ItemCache::Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s) {
  const Word hash = lookup.cache_key.hash;
  if (Word& entry = oversized_hashes_[hash % oversized_hashes_.size()];
      lookup.data_size > kMaxCachedDataBytes) {
    entry = hash;
  } else if (entry == hash) {
    entry = 0;
  }
  if (lookup.is_admitted) ++counts_[SubmitFill(lookup, data, ttl_s)];
}

bool ItemCache::ConfirmNoExpiry(const Lookup& lookup) {
  return shared_.monitor.GetExpiryDetector().ConfirmNoExpiry(
      {lookup.cache_key.hash, lookup.header.cas, shared_.coherence.GetGlobalGeneration(),
       lookup.header.generation},
      lookup.tick_count);
}

void ItemCache::CancelFill(Lookup& lookup) {
  if (std::exchange(lookup.is_admitted, false)) ++counts_[kContendedMisses];
}

Counter ItemCache::SubmitFill(const Lookup& lookup, std::string_view data, int64_t ttl_s) {
  const uint32_t value_bytes = shared_.programs.GetShape().value_bytes;
  const size_t byte_count = sizeof(ItemHeader) + lookup.data_size;
  if ((value_bytes > services::kMaxCacheRowBytes ? lookup.data_size : byte_count) > value_bytes) {
    return kOversizedMisses;
  }
  ItemHeader header = lookup.header;
  const std::chrono::seconds read_time(int64_t{header.deadline_s});
  const int64_t max_age_s = shared_.max_age.count();
  const int64_t lifetime_s =
      std::min({max_age_s, ttl_s < 0 ? max_age_s : ttl_s - kOriginClockError.count(),
                ToSeconds(shared_.coherence.GetDeadline(TimePoint(read_time)) - read_time)});
  if (lifetime_s <= 0) return kExpiringMisses;
  const Word hash = lookup.cache_key.hash;
  const std::optional<uint32_t> placement =
      uses_planner_ ? shared_.planner.AdmitItem(hash, byte_count) : 0;
  if (!placement) return kUnadmittedMisses;
  header.deadline_s += lifetime_s;
  std::array<char, sizeof(ItemHeader) + kMaxCachedDataBytes> value;
  std::memcpy(value.data(), &header, sizeof(header));
  data.copy(value.data() + sizeof(header), data.size());
  services::ChannelSink sink(*channel_, allocation_);
  if (!shared_.programs.SubmitStore(sink, lookup.cache_key,
                                    std::string_view(value.data(), byte_count), shared_.salt,
                                    *placement, kFillTag)) {
    return kUnavailableMisses;
  }
  GetDirectoryEntry(hash).store(MakeFingerprint(hash, header.generation),
                                std::memory_order_relaxed);
  return kFills;
}

void ItemCache::PublishCounts() {
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index] == 0) continue;
    shared_.statistics.Add(static_cast<Counter>(index), std::exchange(counts_[index], 0));
  }
}

}  // namespace capsule::memcached
