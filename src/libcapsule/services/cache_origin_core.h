// The origin of one cache, as a state machine without I/O. See journal/cache-origin-core.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "base/hot_memory.h"
#include "base/prefetch.h"
#include "services/cache_answers.h"
#include "services/cache_filler.h"
#include "services/cache_ownership.h"
#include "services/cache_pending_operations.h"
#include "services/cache_sizer.h"

namespace capsule::services {

// Follows the two rules of cache_protocol.h, with any number of store calls in progress.
//
//   write: waiting for a slot -> registering -> in the store -> [invalidating again] -> answered
//   read:  [waiting for the key's read] -> in the store -> answered, or invalidating and again
//
// A write of an earlier origin can change the store at any time, so its key is not filled. If it is
// overdue or its key is unknown, a value is returned only once the switch holds no other, and that
// origin invalidates again before it replies. Not thread-safe.
class OriginCore {
 public:
  // `io` must outlive it. The low bits of `tag_prefix` are zero, as for CacheOrigin::Open.
  OriginCore(OriginIo& io, Allocation allocation, const CacheLayout& layout, Takeover takeover,
             uint64_t tag_prefix, const CacheOriginOptions& options);

  void HandleForward(const Forward& forward);
  void HandleCompletion(const Completion& completion);
  // Must receive the result of every call for which OriginIo::CallStore returned none. It uses no
  // view of `call`.
  void HandleStoreResult(const StoreCall& call, const StoreResult& result);
  void Maintain(TimePoint now);
  void Close() { ownership_.Close(); }

  // Loads what a miss without a fill uses, and reads nothing.
  void PrefetchFields() const {
    PrefetchBytes(this, kCacheLineBytes);
    PrefetchRange(&pending_reads_, answers_.GetLastHotField());
    PrefetchRange(&ownership_, ownership_.GetLastHotField());
    PrefetchRange(&filler_, filler_.GetLastHotField());
  }
  // The key of a forwarded read, unless it is long. It points into `buffer`.
  std::optional<std::string_view> FindReadKey(const Forward& forward,
                                              CacheKey::Bytes& buffer) const;

  const CacheOriginCounters& counters() const { return counters_; }

 private:
  enum class FenceState : uint8_t { kUnfenced, kPending, kFenced };

  // One call of the store for some misses of a key.
  struct StoreRead {
    // The miss whose lease the value may fill. Absent if none has one.
    std::optional<size_t> filling_index{};
    // Why it must not, as of now.
    ReadCounter skip_reason = nullptr;
  };
  // A key has at most one read in the store. So the values that it returns are in the store's
  // order.
  struct PendingRead {
    std::string key_text;
    StoreRead read;
    std::vector<CacheMiss> misses;
    // They arrived after the call had begun.
    std::vector<CacheMiss> later_misses;
  };

  void CallStore(const StoreCall& call);
  void FinishFence(const StoreResult& result);

  // In cache_origin_reads.cc.
  bool HandleRead(const Forward& forward);
  void StartRead(const CacheMiss& miss, std::string_view key_text);
  // Returns false if the key has no PendingRead.
  bool JoinPendingRead(const CacheMiss& miss);
  void AddPendingRead(StoreRead read, std::span<const CacheMiss> misses, std::string_view key_text);
  // Requires that the key has no PendingRead.
  void ReadStore(std::span<const CacheMiss> misses, std::string_view key_text);
  ReadCounter FindSkipReason(const CacheKey& key) const;
  void FinishPendingRead(const CacheKey& key, const StoreResult& result);
  // Returns the class of a read that has the lease of `read`. Null if none could fill.
  ReadCounter FinishRead(const StoreRead& read, std::span<const CacheMiss> misses,
                         std::string_view key_text, const StoreResult& result);
  // Whether `later_miss` would have been a hit, had the fill for `filling_miss` come before it.
  bool MayShareResult(const CacheMiss& filling_miss, const CacheMiss& later_miss,
                      const StoreResult& result) const;
  bool HasOwnGeneration(const CacheMiss& miss) const;
  bool MayReturn(const CacheMiss& miss, const StoreResult& result) const;
  // For a miss that may not get the value that the store has returned.
  void InvalidateOrRefuse(const CacheMiss& miss, std::string_view key_text, TimePoint now);
  // Returns whether a client got the value. The caller then counts the read in its class.
  bool AnswerRead(const CacheMiss& miss, const StoreResult& result, TimePoint now);
  void RefuseOverdueMisses(TimePoint now);

  // In cache_origin_writes.cc.
  bool HandleWrite(const Forward& forward);
  // Returns the operation's index, or refuses it.
  std::optional<uint32_t> AddOperation(const ReplyTarget& target, const RequestTiming& timing,
                                       std::string_view key_text, bool is_read);
  const PendingOperation& ReleaseOperation(uint32_t index);
  void StartOperation(uint32_t index);
  // Sends the operation's first invalidation. Returns false if it must wait for a completion.
  bool RegisterOrAbort(uint32_t index);
  // Aborts them all unless `status` is OK.
  void ResumeWaitingOperations(const absl::Status& status);
  void HandleInvalidation(uint32_t index, const Completion& completion);
  CacheMiss MakeMiss(const PendingOperation& operation) const;
  void FinishStoreWrite(uint32_t index, const StoreResult& result);
  // Invalidates until `completion` is an acknowledgement. A successor that did not find the write's
  // registration may have filled the old value.
  void ConfirmLateWrite(uint32_t index, const Completion& completion);
  void FinishWrite(uint32_t index);
  void AbortOperation(uint32_t index, const absl::Status& reason);
  void RefuseRequest(const ReplyTarget& target, bool is_read, const absl::Status& reason);

  // A miss without a fill uses only the first counters and the starts of the next three members.
  OriginIo& io_;
  const CachePrograms& programs_;
  CacheOriginCounters counters_;
  absl::flat_hash_map<CacheKey, PendingRead> pending_reads_;
  CacheAnswers answers_{io_, transfers_};
  CacheOwnership ownership_;
  CacheFiller filler_;
  const uint64_t tag_prefix_;
  PendingOperations operations_;
  // Operations that wait for a slot or for the channel.
  std::deque<uint32_t> waiting_indexes_;
  CacheTransfers transfers_{io_, ownership_.generation()};
  FenceState fence_state_ = FenceState::kUnfenced;
  CacheSizer sizer_;
};

}  // namespace capsule::services
