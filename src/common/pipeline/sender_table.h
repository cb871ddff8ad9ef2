// The senders that a switch knows. A sender is one channel's conversation with this switch process.
#pragma once

#include <algorithm>
#include <optional>

#include "wire/format.h"
#include "wire/id_generator.h"
#include "wire/replay_cache.h"

namespace capsule::pipeline {

// Allocates nothing after construction. Not thread-safe.
class SenderTable {
 public:
  explicit SenderTable(const wire::ReplayCache::Limits& limits) : cache_(limits) {
    cache_.ReserveMemory();
  }

  // Only the first call counts. No earlier process on the switch's address runs from then on.
  void RecordStartTime(TimePoint now) { start_time_ = std::min(start_time_, now); }

  // Returns a sender ID: the index of the window, under 48 bits that nobody can guess.
  uint64_t OpenSender(uint32_t tenant_id, TimePoint now) {
    const uint32_t index = cache_.OpenWindow(tenant_id, now);
    const uint64_t secret = std::max<uint64_t>(ids_.GenerateId() / kIndexCount, 1);
    cache_.GetLabel(index) = {.id = secret * kIndexCount + index, .value = next_stream_id_++};
    return cache_.GetLabel(index).id;
  }

  struct Admission {
    wire::ReplayCache::Verdict verdict;
    wire::ReplayCache::Handle handle;
    // Names the sender to endpoints, which must not learn its ID.
    uint64_t stream_id;
  };

  // Returns nothing if the sender is unknown.
  std::optional<Admission> AdmitDatagram(const wire::SenderRecord& sender, TimePoint now) {
    const uint32_t index = sender.sender_id % kIndexCount;
    if (!cache_.IsOpen(index, sender.sender_id)) return std::nullopt;
    const auto [verdict, handle] =
        cache_.AdmitMessage(index, sender.sequence, sender.GetFirstUnacknowledged(), now);
    return Admission{verdict, handle, cache_.GetLabel(index).value};
  }

  std::optional<uint32_t> FindTenantId(uint64_t sender_id) const {
    const uint32_t index = sender_id % kIndexCount;
    if (!cache_.IsOpen(index, sender_id)) return std::nullopt;
    return cache_.GetTenantId(index);
  }

  void PrefetchSender(uint64_t sender_id) const { cache_.PrefetchWindow(sender_id % kIndexCount); }
  void PrefetchAnswers(uint64_t sender_id) const {
    cache_.PrefetchEntries(sender_id % kIndexCount);
  }

  // For forwards that are never repeated, and so need no sender.
  uint64_t OpenStream() { return next_stream_id_++; }
  bool HasIssuedStream(uint64_t stream_id) const {
    return stream_id >= first_stream_id_ && stream_id < next_stream_id_;
  }

  // For this long before `now`, this address executed nothing for a sender that is now unknown.
  Duration GetHistoryDuration(TimePoint now) const {
    return now - std::min(now, std::max(start_time_, cache_.latest_forgotten_time()));
  }

  wire::ReplayCache& cache() { return cache_; }

 private:
  static constexpr uint64_t kIndexCount = wire::ReplayCache::kMaxWindowCount;

  wire::ReplayCache cache_;
  wire::IdGenerator ids_;
  const uint64_t first_stream_id_ = ids_.GenerateId() / 2 + 1;
  uint64_t next_stream_id_ = first_stream_id_;
  TimePoint start_time_ = TimePoint::max();
};

}  // namespace capsule::pipeline
