// Lets each numbered message of a peer through at most once, and keeps the answer to it until the
// peer acknowledges that answer. A switch uses it for request datagrams, and an endpoint for
// forwards. See journal/at-most-once.md.
//
// Each peer has a window, and each admitted message has an entry there until it is acknowledged or
// evicted. Invariant: an admitted number has an entry, or is among the latest kRecentCount released
// numbers of its window, or is at most the window's `highest_forgotten`. All three are refused,
// unless the window's SkippedRanges show that the number was never admitted.
//
// Windows and entries are charged to a tenant. A tenant at its limit displaces its own. When the
// whole cache is full, only a tenant that holds at least the mean loses any.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/timing.h"
#include "base/words.h"
#include "wire/id_generator.h"
#include "wire/index_set.h"
#include "wire/skipped_ranges.h"

namespace capsule::wire {

// Not thread-safe.
class ReplayCache {
 public:
  // A message that nobody waits for is acknowledged at once. It is still admitted after this many
  // later ones have overtaken it.
  static constexpr uint32_t kRecentCount = 256;
  static constexpr uint32_t kMaxWindowCount = 1 << 16;

  struct Limits {
    // At most kMaxWindowCount. A window takes about 1.3 KiB.
    uint32_t window_count = kMaxWindowCount;
    uint32_t tenant_window_count = 1 << 14;
    // A chunk takes 256 bytes, and an entry has at least one.
    uint32_t chunk_count = 1 << 18;
    uint32_t tenant_chunk_count = 1 << 16;
    // A window that has been unused for this long may be closed without need.
    Duration idle_timeout = std::chrono::seconds(60);
    // A gap of this many numbers stays open however many later ones overtake it.
    uint64_t min_skipped_count = 2;
  };

  // Names an entry. It may outlive it. The alignment lets it pass in one register.
  struct alignas(uint64_t) Handle {
    uint32_t index = UINT32_MAX;
    uint32_t generation = 0;
  };

  enum class Verdict : uint8_t {
    kNew,
    // Admitted before, and its entry is present.
    kDuplicate,
    // It may have been admitted before.
    kTooOld,
  };

  struct Admission {
    Verdict verdict;
    Handle handle{};
  };

  explicit ReplayCache(const Limits& limits);
  // Nothing is allocated afterwards. Pages are touched as they are needed.
  void ReserveMemory();

  // Returns the index of a new window, for which the caller sets a label. It may close others.
  uint32_t OpenWindow(uint32_t tenant_id, TimePoint now);

  // What the owner keeps in a window. Both are 0 while the window is closed.
  struct Label {
    uint64_t id = 0;
    uint64_t value = 0;
  };
  Label& GetLabel(uint32_t window_index) { return windows_[window_index].label; }
  bool IsOpen(uint32_t window_index, uint64_t id) const {
    return id != 0 && window_index < windows_.size() && windows_[window_index].label.id == id;
  }
  // Requires an open window.
  uint32_t GetTenantId(uint32_t window_index) const {
    return accounts_[windows_[window_index].account_index].tenant_id;
  }
  // These prefetch what AdmitMessage reads, and the second reads the window. Any index is allowed.
  void PrefetchWindow(uint32_t window_index) const {
    if (window_index < windows_.size()) Prefetch(&windows_[window_index]);
  }
  void PrefetchEntries(uint32_t window_index) const {
    if (window_index >= windows_.size() || windows_[window_index].entry_count == 0) return;
    PrefetchChunk(windows_[window_index].oldest_entry);
    PrefetchChunk(windows_[window_index].newest_entry);
  }
  // No window that has been closed admitted a message after this time.
  TimePoint latest_forgotten_time() const { return latest_forgotten_time_; }

  // Requires an open window. The peer needs no answer to a number below `first_unacknowledged`.
  // Numbers start at 1 or above, and may have gaps.
  Admission AdmitMessage(uint32_t window_index, uint64_t number, uint64_t first_unacknowledged,
                         TimePoint now);

  // Adds `words` to the answer of an entry, unless that is gone. It may evict entries. An answer
  // has fewer than 65,536 words.
  void AppendAnswer(Handle handle, std::span<const Word> words);
  // A faster AppendAnswer: returns where the caller writes the words. Returns null, and does
  // nothing, if they do not fit the entry's last chunk.
  Word* TryExtendAnswer(Handle handle, size_t word_count) {
    if (!IsPresent(handle)) return nullptr;
    Chunk& entry = chunks_[handle.index];
    const size_t used_count = (entry.word_count - 1) % int{kChunkWords} + 1;
    if (used_count + word_count > kChunkWords) return nullptr;
    entry.word_count += word_count;
    return chunks_[entry.last_chunk].words.data() + used_count;
  }
  // True if the entry is present and its answer is empty.
  bool IsUnanswered(Handle handle) const {
    return IsPresent(handle) && chunks_[handle.index].word_count == 0;
  }
  // Replaces `words` by the answer of an entry, or by nothing if that is gone.
  void CopyAnswer(Handle handle, std::vector<Word>& words) const;

  uint32_t window_count() const { return total_.window_count; }
  uint32_t chunk_count() const { return total_.chunk_count; }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint32_t kNotHashed = UINT32_MAX - 1;
  static constexpr uint32_t kChunkWords = 28;
  // An entry with fewer before it in its window is found by walking the list, so that a peer with
  // few messages in flight never touches the hash table.
  static constexpr uint32_t kMaxUnhashedCount = 32;

  struct alignas(64) Window {
    Label label;
    uint64_t highest_admitted = 0;
    uint64_t highest_forgotten = 0;
    TimePoint last_use_time;
    // The entries, in order of arrival. These two require entry_count > 0.
    uint32_t oldest_entry = kNone;
    uint32_t newest_entry = kNone;
    uint32_t entry_count = 0;
    uint32_t chunk_count = 0;
    // In the account's circular list, or in the free list.
    uint32_t next_window = kNone;
    uint16_t account_index = 0;
    // Where the next released number goes. It wraps at kRecentCount.
    uint8_t recent_index = 0;
    // How many of the latest released numbers each followed the one before.
    uint8_t consecutive_count = 0;
  };
  static_assert(sizeof(Window) == 64 && kRecentCount == UINT8_MAX + 1);

  // The first chunk of an entry uses every field, and the others only `words`.
  struct alignas(64) Chunk {
    uint64_t number;
    // Rises when the entry is released.
    uint32_t generation;
    uint32_t last_chunk;
    // In the window, or on the free stack.
    uint32_t next_entry;
    // Or kNotHashed.
    uint32_t next_in_bucket;
    uint16_t window_index;
    uint16_t word_count;
    std::array<Word, kChunkWords> words;
  };
  static_assert(sizeof(Chunk) == 256);

  struct Usage {
    uint32_t window_count = 0;
    uint32_t chunk_count = 0;
  };

  // Free while it has no window.
  struct Account {
    uint32_t tenant_id = 0;
    Usage usage{};
    // The window before the one that an eviction considers first.
    uint32_t cursor = kNone;
  };

  static uint32_t GetChunkCount(size_t word_count) {
    return word_count <= kChunkWords ? 1 : (word_count + kChunkWords - 1) / kChunkWords;
  }
  // A typical answer ends in the second cache line.
  void PrefetchChunk(uint32_t index) const {
    Prefetch(&chunks_[index]);
    Prefetch(reinterpret_cast<const std::byte*>(&chunks_[index]) + alignof(Chunk));
  }
  bool IsPresent(Handle handle) const {
    return handle.index < chunks_.size() && chunks_[handle.index].generation == handle.generation;
  }

  // replay_cache.cc: entries.

  // Requires number <= highest_admitted. The handle is set for kDuplicate only.
  Admission ClassifyEarlierNumber(uint32_t window_index, uint64_t number);
  void ReleaseOldestEntry(uint32_t window_index);
  void RecordRecentNumber(uint32_t window_index, uint64_t number);
  // Evicts entries until the account of `window` may take a chunk.
  void MakeRoomForChunk(const Window& window);
  // Requires MakeRoomForChunk. Invalidates references to chunks.
  uint32_t AcquireChunk(Window& window, bool is_first);
  uint32_t& GetBucket(uint32_t window_index, uint64_t number);
  void HashEntry(uint32_t index);
  void UnhashEntry(uint32_t index);

  // replay_windows.cc: windows and eviction.

  uint32_t FindOrAddAccount(uint32_t tenant_id);
  // Returns an account that holds at least the mean of `resource`, and some of it.
  Account& SelectLargeAccount(uint32_t Usage::* resource);
  void EvictEntry(Account& account);
  void EvictWindow(Account& account);
  void CloseIdleWindows(TimePoint now);
  void CloseWindowAfterCursor(Account& account);

  std::vector<Window> windows_;
  // By window: the low halves of the latest released numbers.
  std::vector<std::array<uint32_t, kRecentCount>> recent_numbers_;
  // By window.
  std::vector<SkippedRanges> skipped_ranges_;
  std::vector<Chunk> chunks_;
  std::vector<Account> accounts_;
  // The first chunks of released entries: a stack, so that those in use stay in the processor's
  // caches.
  uint32_t free_chunk_ = kNone;
  Usage total_;
  const Limits limits_;

  // By chunk: the next one of its entry.
  std::vector<uint32_t> next_chunks_;
  // The other free chunks. Taking the lowest keeps long answers contiguous, which matters when they
  // exceed the processor's caches.
  IndexSet free_later_chunks_;
  // Empty, or a power of two.
  std::vector<uint32_t> buckets_;
  // Secret, because peers choose the numbers.
  const uint64_t hash_multiplier_ = IdGenerator().GenerateId() | 1;
  uint32_t free_window_ = kNone;
  // Those with a window.
  uint32_t used_account_count_ = 0;
  uint32_t eviction_account_index_ = 0;
  uint32_t expiry_account_index_ = 0;
  TimePoint latest_forgotten_time_;
};

}  // namespace capsule::wire
