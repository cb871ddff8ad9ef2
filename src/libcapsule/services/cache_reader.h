// Reads an origin's store and sends the answers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <tuple>

#include "base/timing.h"
#include "capsule/services/cache_origin.h"
#include "services/cache_protocol.h"

namespace capsule::services {

using StoreResult = absl::StatusOr<std::optional<std::string_view>>;

// A client executes a read anew while it waits, and each attempt would occupy a slow store again.
// So the answer to a slow read is kept for the other attempts of that capsule. It is valid for
// them, because the store was read while the capsule was pending. Not thread-safe.
class CacheReader {
 public:
  // `store` must outlive the reader.
  explicit CacheReader(CacheStore& store) : store_(store) {}

  StoreResult ReadStore(std::string_view key);
  void SendAnswer(const ReplyTarget& target, const StoreResult& value, Endpoint& endpoint);
  // Returns false unless the answer to another attempt of the capsule was kept.
  bool RepeatAnswer(const ReplyTarget& target, Endpoint& endpoint) const;
  void RemoveOldAnswers(TimePoint now);

 private:
  using CapsuleKey = std::tuple<uint32_t, uint16_t, uint64_t>;
  struct Answer {
    OriginCode code;
    std::string payload;
  };

  static CapsuleKey MakeKey(const ReplyTarget& target) {
    return {target.client.ip, target.client.port, target.GetCapsuleId()};
  }

  CacheStore& store_;
  // Since the last answer.
  bool has_slow_read_ = false;
  absl::flat_hash_map<CapsuleKey, Answer> answers_;
  // The keys of answers_ with their expiry times, oldest first.
  std::deque<std::pair<CapsuleKey, TimePoint>> expiries_;
};

}  // namespace capsule::services
