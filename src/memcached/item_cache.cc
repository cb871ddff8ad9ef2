#include "memcached/item_cache.h"

#include <absl/random/random.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "memcached/origin_lock.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// The tag of a lookup is its address.
constexpr uint64_t kFillTag = 0;
// Longer than a scheduler stall. It bounds the delay that a dead switch adds to a request.
constexpr std::chrono::milliseconds kSwitchTimeout{150};
constexpr std::chrono::milliseconds kSwitchRetryInterval{20};
constexpr std::chrono::milliseconds kAllocationCheckInterval{10};
// The origin's clock advances in whole seconds, and by two at once when its timer is late.
constexpr int64_t kExpiryMarginS = 2;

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
      random_state_(absl::BitGen()()) {}

void ItemCache::Refresh() {
  now_ = Clock::now();
  if (now_ < next_allocation_check_) return;
  next_allocation_check_ = now_ + kAllocationCheckInterval;
  is_switch_available_ = !shared_.allocation.GetNotice().has_value();
  row_count_ = std::clamp(shared_.allocation.GetInfo().spec.tables[0].row_count, 1U, kStageWords);
}

std::optional<services::CacheKey> ItemCache::EncodeKey(std::string_view key) const {
  if (key.size() > shared_.programs.GetShape().key_bytes) return std::nullopt;
  return shared_.programs.EncodeKey(key, shared_.salt);
}

std::atomic<uint16_t>& ItemCache::GetDirectoryEntry(Word key_hash) const {
  return shared_.directory[GetLinearHashRow(key_hash, row_count_)];
}

void ItemCache::PrepareLookup(Lookup& lookup) const {
  const std::optional<services::CacheKey> key = EncodeKey(lookup.key);
  if (!key || !is_switch_available_) return;
  lookup.cache_key = *key;
  shared_.coherence.Prefetch(key->hash);
  __builtin_prefetch(&GetDirectoryEntry(key->hash));
}

bool ItemCache::StartLookup(Lookup& lookup) {
  if (const Word hash = lookup.cache_key.hash; hash != 0) {
    lookup.is_admitted = admission_policy_.ShouldAdmit(hash, random_state_);
    if (GetDirectoryEntry(hash).load(std::memory_order_relaxed) ==
            MakeFingerprint(hash, shared_.coherence.GetGeneration(hash)) &&
        shared_.programs.MakeLookup(lookup.cache_key)
            .Submit(*channel_, shared_.allocation, std::bit_cast<uint64_t>(&lookup))) {
      return true;
    }
  }
  RecordMiss(lookup);
  return false;
}

void ItemCache::RecordMiss(Lookup& lookup) {
  ++miss_count_;
  if (!lookup.is_admitted) return;
  const std::optional<uint32_t> generation =
      shared_.coherence.GetFillGeneration(lookup.cache_key.hash, now_);
  lookup.is_admitted = generation.has_value();
  // Fill adds the item's lifetime.
  lookup.header = {.generation = generation.value_or(0),
                   .deadline_s = static_cast<uint32_t>(ToSeconds(now_))};
}

void ItemCache::Poll() {
  const std::span<const Completion> completions = channel_->Poll();
  // Later than the start of each of these reads, so an item that is valid now is a correct answer.
  now_ = Clock::now();
  const bool is_locked = lock_.IsHeld(now_);
  for (const Completion& completion : completions) {
    if (completion.tag == kFillTag) continue;
    Lookup& lookup = *std::bit_cast<Lookup*>(completion.tag);
    const bool has_reply = is_locked && completion.outcome == Outcome::kReplied;
    if (const auto data = has_reply ? AcceptHit(completion, lookup) : std::nullopt) {
      ++hit_count_;
      lookup.session->CompleteLookup(lookup, *data);
      continue;
    }
    if (has_reply) {
      GetDirectoryEntry(lookup.cache_key.hash).store(0, std::memory_order_relaxed);
    } else {
      // A switch that throttles or does not answer would not store the item either.
      lookup.is_admitted = false;
    }
    RecordMiss(lookup);
    lookup.session->ReadFromOrigin(lookup);
  }
}

std::optional<std::string_view> ItemCache::AcceptHit(const Completion& completion,
                                                     Lookup& lookup) const {
  const auto row = services::CacheRow::Parse(completion);
  const std::string_view value = row ? row->bytes.substr(0, row->GetValueSize()) : "";
  if (value.size() < sizeof(ItemHeader)) return std::nullopt;
  std::memcpy(&lookup.header, value.data(), sizeof(ItemHeader));
  if (lookup.header.generation != shared_.coherence.GetGeneration(lookup.cache_key.hash) ||
      ToSeconds(now_) >= lookup.header.deadline_s) {
    return std::nullopt;
  }
  return value.substr(sizeof(ItemHeader));
}

void ItemCache::Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s) {
  const int64_t max_age_s = shared_.max_age.count();
  const int64_t lifetime_s = ttl_s < 0 ? max_age_s : std::min(max_age_s, ttl_s - kExpiryMarginS);
  const size_t byte_count = sizeof(ItemHeader) + data.size();
  if (!lookup.is_admitted || lifetime_s <= 0 ||
      byte_count > shared_.programs.GetShape().value_bytes) {
    return;
  }
  ItemHeader header = lookup.header;
  header.deadline_s += lifetime_s;
  std::array<char, services::kMaxCacheValueBytes> value;
  std::memcpy(value.data(), &header, sizeof(header));
  data.copy(value.data() + sizeof(header), data.size());
  if (!shared_.programs.SubmitStore(*channel_, shared_.allocation, lookup.cache_key,
                                    std::string_view(value.data(), byte_count), shared_.salt,
                                    kFillTag)) {
    return;
  }
  const Word hash = lookup.cache_key.hash;
  GetDirectoryEntry(hash).store(MakeFingerprint(hash, header.generation),
                                std::memory_order_relaxed);
  ++shared_.fill_count;
}

void ItemCache::Flush() {
  channel_->Flush();
  if (hit_count_ > 0) shared_.hit_count += std::exchange(hit_count_, 0);
  if (miss_count_ > 0) shared_.miss_count += std::exchange(miss_count_, 0);
}

}  // namespace capsule::memcached
