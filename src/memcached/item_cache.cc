#include "memcached/item_cache.h"

#include <absl/random/random.h>

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace capsule::memcached {
namespace {

using services::CacheKey;

constexpr uint64_t kFillTag = UINT64_MAX;
// Longer than a scheduler stall. It bounds the delay that a dead switch adds to a request.
constexpr std::chrono::milliseconds kSwitchTimeout{150};
constexpr std::chrono::milliseconds kSwitchRetryInterval{20};
// The origin's clock advances in whole seconds, and by two at once when its timer is late.
constexpr int64_t kExpiryMarginS = 2;

int64_t ToSeconds(TimePoint time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

}  // namespace

absl::StatusOr<std::unique_ptr<ItemCache>> ItemCache::Open(SharedCache& shared) {
  CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open({.timeout = kSwitchTimeout,
                                                        .retry_interval = kSwitchRetryInterval}));
  return std::unique_ptr<ItemCache>(new ItemCache(shared, std::move(channel)));
}

ItemCache::ItemCache(SharedCache& shared, std::unique_ptr<Channel> channel)
    : shared_(shared), channel_(std::move(channel)), random_state_(absl::BitGen()()) {}

bool ItemCache::IsSwitchAvailable() const { return !shared_.allocation.GetNotice().has_value(); }

bool ItemCache::FitsSwitch(std::string_view key) const {
  return key.size() <= shared_.programs.GetShape().key_bytes;
}

template <typename Handler>
void ItemCache::AwaitCompletions(Handler handle) {
  while (channel_->GetPendingCount() > 0) {
    for (const Completion& completion : channel_->Poll(kSwitchTimeout)) {
      if (completion.tag != kFillTag) handle(completion);
    }
  }
}

void ItemCache::LookUp(std::span<Lookup> lookups) {
  const services::CachePrograms& programs = shared_.programs;
  const bool available = IsSwitchAvailable();
  for (size_t index = 0; available && index < lookups.size(); ++index) {
    Lookup& lookup = lookups[index];
    if (!FitsSwitch(lookup.key)) continue;
    lookup.cache_key = CacheKey::Encode(lookup.key);
    const bool admit = shared_.admission_policy.ShouldAdmit(lookup.cache_key.hash(), random_state_);
    if (!programs.SubmitLookup(*channel_, shared_.allocation, lookup.cache_key, admit, index))
      break;
  }
  const TimePoint start_time = Clock::now();
  AwaitCompletions([&](const Completion& completion) {
    if (completion.outcome != Outcome::kReplied) return;
    Lookup& lookup = lookups[completion.tag];
    const auto hit = services::CachePrograms::ParseHit(completion.results);
    if (!hit) {
      lookup.lease = completion.results[0];
    } else if (!AcceptHit(hit->value.value_or(""), start_time, lookup)) {
      // The reply is a lease, like that of a miss. Without one the key is just not filled.
      std::ignore = programs.SubmitInvalidation(*channel_, shared_.allocation, lookup.cache_key,
                                                completion.tag);
    }
  });

  const TimePoint now = Clock::now();
  size_t hit_count = 0;
  for (Lookup& lookup : lookups) {
    hit_count += lookup.hit ? 1 : 0;
    const std::optional<uint32_t> generation =
        services::IsLease(lookup.lease)
            ? shared_.coherence.GetFillGeneration(lookup.cache_key.hash(), now)
            : std::nullopt;
    if (!generation) {
      lookup.lease = 0;
      continue;
    }
    // Fill adds the item's lifetime.
    lookup.header = {.generation = *generation,
                     .deadline_s = static_cast<uint32_t>(ToSeconds(now))};
  }
  shared_.hit_count += hit_count;
  shared_.miss_count += lookups.size() - hit_count;
}

bool ItemCache::AcceptHit(std::string_view value, TimePoint now, Lookup& lookup) const {
  if (value.size() < sizeof(ItemHeader)) return false;
  std::memcpy(&lookup.header, value.data(), sizeof(ItemHeader));
  lookup.hit =
      lookup.header.generation == shared_.coherence.GetGeneration(lookup.cache_key.hash()) &&
      ToSeconds(now) < lookup.header.deadline_s;
  lookup.data_size = value.copy(lookup.data.data(), lookup.data.size(), sizeof(ItemHeader));
  return lookup.hit;
}

void ItemCache::Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s) {
  const int64_t max_age_s = shared_.max_age.count();
  const int64_t lifetime_s = ttl_s < 0 ? max_age_s : std::min(max_age_s, ttl_s - kExpiryMarginS);
  const size_t byte_count = sizeof(ItemHeader) + data.size();
  if (lookup.lease == 0 || lifetime_s <= 0 ||
      byte_count > shared_.programs.GetShape().value_bytes) {
    return;
  }
  ItemHeader header = lookup.header;
  header.deadline_s += lifetime_s;
  std::array<char, services::kMaxCacheValueBytes> value;
  std::memcpy(value.data(), &header, sizeof(header));
  data.copy(value.data() + sizeof(header), data.size());
  if (shared_.programs.SubmitFill(*channel_, shared_.allocation, lookup.cache_key, lookup.lease,
                                  std::string_view(value.data(), byte_count), kFillTag)) {
    ++shared_.fill_count;
  }
}

void ItemCache::Flush() {
  if (channel_->GetPendingCount() > 0) channel_->Flush();
}

void ItemCache::BeginWrites(std::span<const std::string_view> keys) {
  const bool available = IsSwitchAvailable();
  for (const std::string_view key : keys) {
    if (!FitsSwitch(key)) continue;
    const CacheKey cache_key = CacheKey::Encode(key);
    shared_.coherence.BeginWrite(cache_key.hash());
    if (!available || !shared_.programs.SubmitInvalidation(*channel_, shared_.allocation, cache_key,
                                                           written_hashes_.size())) {
      shared_.coherence.DiscardItem(cache_key.hash());
    }
    written_hashes_.push_back(cache_key.hash());
  }
  AwaitCompletions([&](const Completion& completion) {
    if (completion.outcome == Outcome::kReplied) return;
    shared_.coherence.DiscardItem(written_hashes_[completion.tag]);
  });
}

void ItemCache::EndWrites() {
  for (const Word hash : written_hashes_) shared_.coherence.EndWrite(hash);
  written_hashes_.clear();
}

}  // namespace capsule::memcached
