// Sends the answers to reads, and recognizes the further attempts of a read.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <tuple>

#include "services/cache_miss.h"
#include "services/cache_transfers.h"

namespace capsule::services {

// A client executes a read anew while it waits, and each attempt would occupy a slow store again.
// So the answer to a slow read is kept for the other attempts of that capsule. It is valid for
// them, because the store was read while the capsule was pending. Not thread-safe.
class CacheAnswers {
 public:
  // Both must outlive it.
  CacheAnswers(OriginIo& io, CacheTransfers& transfers) : io_(io), transfers_(transfers) {}

  // Returns false if the client gets an error.
  bool SendAnswer(const CacheMiss& miss, const StoreResult& result, TimePoint now);
  // Returns false unless the answer to another attempt of the capsule was kept.
  bool RepeatAnswer(const ReplyTarget& target) {
    return !answers_.empty() && RepeatKeptAnswer(target);
  }
  void RemoveOldAnswers(TimePoint now);

  // A miss is waiting between these calls. An attempt through the switch and a bypass are both
  // answered, because either path may be dead.
  void BeginWait(const CacheMiss& miss) { waiting_attempts_.insert(MakeAttemptKey(miss)); }
  void EndWait(const CacheMiss& miss) { waiting_attempts_.erase(MakeAttemptKey(miss)); }
  bool HasWaitingAttempt(const CacheMiss& miss) const {
    return !waiting_attempts_.empty() && waiting_attempts_.contains(MakeAttemptKey(miss));
  }
  size_t GetWaitingCount() const { return waiting_attempts_.size(); }
  const void* GetLastHotField() const { return &expiries_; }

 private:
  using CapsuleKey = std::tuple<uint32_t, uint16_t, uint64_t>;
  using AttemptKey = std::pair<CapsuleKey, CacheMiss::Source>;
  struct Answer {
    std::vector<Word> results;
    std::string payload;
  };

  static CapsuleKey MakeKey(const ReplyTarget& target) {
    return {target.client.ip, target.client.port, target.GetCapsuleId()};
  }
  static AttemptKey MakeAttemptKey(const CacheMiss& miss) {
    return {MakeKey(miss.target), miss.source};
  }
  bool RepeatKeptAnswer(const ReplyTarget& target);
  // An error, or a large value.
  bool SendOtherAnswer(const CacheMiss& miss, const StoreResult& result, TimePoint now);
  void KeepAnswer(const CacheMiss& miss, std::span<const Word> results, std::string_view payload,
                  TimePoint now);
  void Send(const CacheMiss& miss, std::span<const Word> results, std::string_view payload,
            TimePoint now);

  OriginIo& io_;
  CacheTransfers& transfers_;
  absl::flat_hash_set<AttemptKey> waiting_attempts_;
  absl::flat_hash_map<CapsuleKey, Answer> answers_;
  // The keys of answers_ with their expiry times, oldest first.
  std::deque<std::pair<CapsuleKey, TimePoint>> expiries_;
};

}  // namespace capsule::services
