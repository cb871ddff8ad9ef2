#include "services/known_pins.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <ctime>

#include "services/hash.h"

namespace capsule::services {
namespace {

constexpr int kBucketBits = 17;
constexpr size_t kSaltCount = 4096;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 16>>;
constexpr Word kRenewalTicks = 4;
// 194 days.
constexpr int kTimeBits = 28;
constexpr Word kTimeMask = (Word{1} << kTimeBits) - 1;

// All zero when empty.
struct Entry {
  Word fingerprint : 30;
  Word time_ticks : kTimeBits;
  Word backend : 6;
};
static_assert(kMaxEndpoints == 1 << 6);

struct alignas(64) Bucket {
  // Accessed only through std::atomic_ref.
  std::array<Word, 8> words;
};

// A page takes memory only once it is used.
std::array<Bucket, size_t{1} << kBucketBits> buckets;

// Part of the hash of each key, so a change makes the earlier entries unreachable.
std::atomic<Word>& GetSalt(uint32_t allocation_hash) {
  static constinit std::array<std::atomic<Word>, kSaltCount> salts{};
  return salts[allocation_hash % kSaltCount];
}

// Part of the fingerprint of each entry with that `backend`.
std::atomic<Word>& GetBackendSalt(uint32_t allocation_hash, uint32_t backend) {
  static constinit std::array<std::atomic<Word>, kSaltCount> salts{};
  return salts[(allocation_hash + backend) % kSaltCount];
}

void ChangeSalt(std::atomic<Word>& salt) { salt += MixWord(salt + 1); }

Entry LoadEntry(Word& word) {
  return std::bit_cast<Entry>(std::atomic_ref(word).load(std::memory_order_relaxed));
}

// The position of one key at the present time.
class PinPosition {
 public:
  explicit PinPosition(const PinKey& key)
      : allocation_hash_(key.allocation_hash),
        hash_(MixWord(key.flow_hash + (Word{key.allocation_hash} << 32 | key.epoch) +
                      GetSalt(key.allocation_hash))),
        bucket_(buckets[hash_ % buckets.size()]) {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    const Ticks fraction = std::chrono::duration_cast<Ticks>(std::chrono::nanoseconds(now.tv_nsec));
    time_ticks_ = (std::chrono::seconds(now.tv_sec) + fraction).count() & kTimeMask;
  }

  Entry MakeEntry(uint32_t backend) const {
    return {(hash_ ^ GetBackendSalt(allocation_hash_, backend)) >> 34 | 1, time_ticks_, backend};
  }
  bool IsOwnEntry(Entry entry) const {
    return entry.fingerprint == MakeEntry(entry.backend).fingerprint;
  }
  Word GetAgeTicks(Entry entry) const {
    return entry.fingerprint == 0 ? kTimeMask : (time_ticks_ - entry.time_ticks) & kTimeMask;
  }

  // The key's word, or else the one to replace.
  Word& FindWord() const {
    for (Word& word : bucket_.words) {
      if (IsOwnEntry(LoadEntry(word))) return word;
    }
    return *std::ranges::max_element(bucket_.words, {},
                                     [this](Word& word) { return GetAgeTicks(LoadEntry(word)); });
  }

 private:
  const uint32_t allocation_hash_;
  const Word hash_;
  Bucket& bucket_;
  Word time_ticks_ = 0;
};

}  // namespace

void RecordPin(const PinKey& key, std::optional<uint32_t> backend) {
  const PinPosition position(key);
  Word& word = position.FindWord();
  const Entry entry = LoadEntry(word);
  if (!backend && !position.IsOwnEntry(entry)) return;
  // Threads that share a flow then share its cache line.
  if (position.IsOwnEntry(entry) && backend == static_cast<uint32_t>(entry.backend) &&
      position.GetAgeTicks(entry) < kRenewalTicks) {
    return;
  }
  const Word desired = backend ? std::bit_cast<Word>(position.MakeEntry(*backend)) : 0;
  std::atomic_ref(word).store(desired, std::memory_order_relaxed);
}

std::optional<uint32_t> FindPin(const PinKey& key, std::chrono::milliseconds idle_timeout) {
  const PinPosition position(key);
  const Entry entry = LoadEntry(position.FindWord());
  const Ticks age(position.GetAgeTicks(entry));
  if (!position.IsOwnEntry(entry) || age + Ticks(1) > idle_timeout) {
    return std::nullopt;
  }
  return uint32_t{static_cast<uint8_t>(entry.backend)};
}

void InvalidatePins(uint32_t allocation_hash) { ChangeSalt(GetSalt(allocation_hash)); }

void InvalidateBackendPins(uint32_t allocation_hash, uint32_t backend) {
  ChangeSalt(GetBackendSalt(allocation_hash, backend));
}

}  // namespace capsule::services
