// The entries of a ReplayCache. replay_windows.cc has its windows and its eviction.
#include "wire/replay_cache.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace capsule::wire {
namespace {

constexpr uint32_t kChunksPerBucket = 4;

}  // namespace

ReplayCache::ReplayCache(const Limits& limits) : limits_(limits) {
  CAPSULE_CHECK(limits.window_count <= kMaxWindowCount &&
                    std::min({limits.window_count, limits.tenant_window_count, limits.chunk_count,
                              limits.tenant_chunk_count}) > 0,
                "a limit is 0, or window_count {} is too high", limits.window_count);
}

void ReplayCache::ReserveMemory() {
  windows_.reserve(limits_.window_count);
  recent_numbers_.reserve(limits_.window_count);
  skipped_ranges_.reserve(limits_.window_count);
  accounts_.reserve(limits_.window_count);
  chunks_.reserve(limits_.chunk_count);
  next_chunks_.reserve(limits_.chunk_count);
  free_later_chunks_.Reserve(limits_.chunk_count);
  buckets_.assign(std::bit_ceil(limits_.chunk_count / kChunksPerBucket), kNone);
}

inline void ReplayCache::MakeRoomForChunk(const Window& window) {
  Account& account = accounts_[window.account_index];
  if (account.usage.chunk_count == limits_.tenant_chunk_count) [[unlikely]] {
    EvictEntry(account);
  } else if (total_.chunk_count == limits_.chunk_count) [[unlikely]] {
    EvictEntry(SelectLargeAccount(&Usage::chunk_count));
  }
}

inline uint32_t ReplayCache::AcquireChunk(Window& window, bool is_first) {
  ++window.chunk_count;
  ++accounts_[window.account_index].usage.chunk_count;
  ++total_.chunk_count;
  if ((!is_first || free_chunk_ == kNone) && !free_later_chunks_.empty()) {
    const uint32_t index = free_later_chunks_.TakeLowest();
    PrefetchBytes(chunks_.data() + index + 1, sizeof(Chunk));
    return index;
  }
  if (free_chunk_ != kNone) [[likely]] {
    const uint32_t next_index = chunks_[free_chunk_].next_entry;
    if (next_index != kNone) PrefetchChunk(next_index);
    return std::exchange(free_chunk_, next_index);
  }
  chunks_.emplace_back();
  next_chunks_.emplace_back();
  free_later_chunks_.Reserve(chunks_.size());
  return chunks_.size() - 1;
}

[[gnu::flatten]] ReplayCache::Admission ReplayCache::AdmitMessage(uint32_t window_index,
                                                                  uint64_t number,
                                                                  uint64_t first_unacknowledged,
                                                                  TimePoint now) {
  Window& window = windows_[window_index];
  while (window.entry_count > 0 && chunks_[window.oldest_entry].number < first_unacknowledged) {
    ReleaseOldestEntry(window_index);
  }
  if (number > window.highest_admitted) [[likely]] {
    if (number - window.highest_admitted > limits_.min_skipped_count) [[unlikely]] {
      skipped_ranges_[window_index].AddRange(window.highest_admitted + 1, number, number);
    }
    window.highest_admitted = number;
  } else if (const Admission admission = ClassifyEarlierNumber(window_index, number);
             admission.verdict != Verdict::kNew) {
    return admission;
  }
  window.last_use_time = now;
  MakeRoomForChunk(window);
  const uint32_t index = AcquireChunk(window, /*is_first=*/true);
  Chunk& entry = chunks_[index];
  entry.number = number;
  entry.last_chunk = index;
  entry.next_in_bucket = kNotHashed;
  entry.window_index = window_index;
  entry.word_count = 0;
  (window.entry_count == 0 ? window.oldest_entry : chunks_[window.newest_entry].next_entry) = index;
  window.newest_entry = index;
  if (++window.entry_count > kMaxUnhashedCount) HashEntry(index);
  return {Verdict::kNew, {index, entry.generation}};
}

[[gnu::noinline]] ReplayCache::Admission ReplayCache::ClassifyEarlierNumber(uint32_t window_index,
                                                                            uint64_t number) {
  const Window& window = windows_[window_index];
  const auto find_entry = [&](uint32_t index, uint32_t max_count, uint32_t Chunk::* next) {
    for (; index != kNone && max_count > 0; index = chunks_[index].*next, --max_count) {
      const Chunk& entry = chunks_[index];
      if (entry.number == number && entry.window_index == window_index) return index;
    }
    return kNone;
  };
  uint32_t index = kNone;
  if (window.entry_count > kMaxUnhashedCount) {
    index = find_entry(GetBucket(window_index, number), UINT32_MAX, &Chunk::next_in_bucket);
  }
  if (index == kNone) {
    index = find_entry(window.oldest_entry, std::min(window.entry_count, kMaxUnhashedCount),
                       &Chunk::next_entry);
  }
  if (index != kNone) return {Verdict::kDuplicate, {index, chunks_[index].generation}};
  if (skipped_ranges_[window_index].TakeNumber(number, window.highest_admitted,
                                               limits_.min_skipped_count)) {
    return {Verdict::kNew};
  }
  const bool is_too_old =
      number <= window.highest_forgotten ||
      std::ranges::count(recent_numbers_[window_index], static_cast<uint32_t>(number)) > 0;
  return {is_too_old ? Verdict::kTooOld : Verdict::kNew};
}

[[gnu::noinline]] void ReplayCache::RecordRecentNumber(uint32_t window_index, uint64_t number) {
  Window& window = windows_[window_index];
  std::array<uint32_t, kRecentCount>& low_halves = recent_numbers_[window_index];
  if (low_halves[static_cast<uint8_t>(window.recent_index - 1)] !=
      static_cast<uint32_t>(number - 1)) {
    window.consecutive_count = 0;
  } else if (++window.consecutive_count == 0) {
    // Every missing lower number has been overtaken by more than kRecentCount.
    window.highest_forgotten = std::max(window.highest_forgotten, number);
  }
  const uint32_t displaced_low_half = std::exchange(low_halves[window.recent_index++], number);
  // The highest admitted number that can have this low half.
  const uint64_t displaced_number =
      window.highest_admitted - static_cast<uint32_t>(window.highest_admitted - displaced_low_half);
  window.highest_forgotten = std::max(window.highest_forgotten, displaced_number);
}

void ReplayCache::ReleaseOldestEntry(uint32_t window_index) {
  Window& window = windows_[window_index];
  const uint32_t index = window.oldest_entry;
  Chunk& entry = chunks_[index];
  // A peer whose numbers have no gap never touches its recent numbers.
  if (entry.number == window.highest_forgotten + 1) {
    window.highest_forgotten = entry.number;
  } else {
    RecordRecentNumber(window_index, entry.number);
  }

  if (entry.next_in_bucket != kNotHashed) UnhashEntry(index);
  window.oldest_entry = entry.next_entry;
  --window.entry_count;
  const uint32_t chunk_count = GetChunkCount(entry.word_count);
  window.chunk_count -= chunk_count;
  accounts_[window.account_index].usage.chunk_count -= chunk_count;
  total_.chunk_count -= chunk_count;
  ++entry.generation;
  for (uint32_t chunk_index = index; chunk_index != entry.last_chunk;) {
    chunk_index = next_chunks_[chunk_index];
    free_later_chunks_.Insert(chunk_index);
  }
  entry.next_entry = std::exchange(free_chunk_, index);
}

void ReplayCache::AppendAnswer(Handle handle, std::span<const Word> words) {
  while (IsPresent(handle)) {
    Chunk& entry = chunks_[handle.index];
    const size_t free_count = GetChunkCount(entry.word_count) * kChunkWords - entry.word_count;
    if (words.size() <= free_count) {
      CopyWords(words, chunks_[entry.last_chunk].words.data() + kChunkWords - free_count);
      entry.word_count += words.size();
      return;
    }
    Window& window = windows_[entry.window_index];
    MakeRoomForChunk(window);
    if (!IsPresent(handle)) return;
    const size_t count = std::min(words.size(), free_count + kChunkWords);
    entry.word_count += count;
    const uint32_t next_index = AcquireChunk(window, /*is_first=*/false);
    const uint32_t index = std::exchange(chunks_[handle.index].last_chunk, next_index);
    next_chunks_[index] = next_index;
    Chunk& chunk = chunks_[index];
    CopyWords(words.first(free_count), chunk.words.data() + kChunkWords - free_count);
    CopyWords(words.first(count).subspan(free_count), chunks_[next_index].words.data());
    words = words.subspan(count);
  }
}

void ReplayCache::CopyAnswer(Handle handle, std::vector<Word>& words) const {
  words.clear();
  if (!IsPresent(handle)) return;
  const size_t word_count = chunks_[handle.index].word_count;
  for (uint32_t index = handle.index; words.size() < word_count; index = next_chunks_[index]) {
    const Word* start = chunks_[index].words.data();
    words.insert(words.end(), start,
                 start + std::min<size_t>(kChunkWords, word_count - words.size()));
  }
}

uint32_t& ReplayCache::GetBucket(uint32_t window_index, uint64_t number) {
  // Consecutive numbers share a cache line.
  constexpr uint64_t kRunLength = 16;
  const uint64_t hash = ((number / kRunLength) ^ uint64_t{window_index} << 48) * hash_multiplier_;
  const uint64_t run_start = hash >> 32 >> (32 - std::countr_zero(buckets_.size()));
  return buckets_[(run_start ^ number % kRunLength) & (buckets_.size() - 1)];
}

[[gnu::noinline]] void ReplayCache::HashEntry(uint32_t index) {
  const auto insert_entry = [this](uint32_t entry_index) {
    Chunk& entry = chunks_[entry_index];
    entry.next_in_bucket = std::exchange(GetBucket(entry.window_index, entry.number), entry_index);
  };
  const size_t bucket_count =
      std::bit_ceil(std::min<size_t>(chunks_.size(), limits_.chunk_count / kChunksPerBucket));
  if (buckets_.size() < bucket_count) [[unlikely]] {
    for (uint32_t next : std::exchange(buckets_, std::vector(bucket_count, kNone))) {
      while (next != kNone) insert_entry(std::exchange(next, chunks_[next].next_in_bucket));
    }
  }
  insert_entry(index);
}

[[gnu::noinline]] void ReplayCache::UnhashEntry(uint32_t index) {
  const Chunk& entry = chunks_[index];
  uint32_t* link = &GetBucket(entry.window_index, entry.number);
  while (*link != index) link = &chunks_[*link].next_in_bucket;
  *link = entry.next_in_bucket;
}

}  // namespace capsule::wire
