#include "client/forward_filter.h"

#include <algorithm>

namespace capsule::client {

inline const uint32_t* ForwardFilter::FindWindow(uint64_t stream_id) const {
  const auto found = window_indexes_.find(stream_id);
  const bool is_open = found != window_indexes_.end() && cache_.IsOpen(found->second, stream_id);
  return is_open ? &found->second : nullptr;
}

ForwardFilter::Admission ForwardFilter::AdmitForward(const wire::ForwardHeader& header,
                                                     TimePoint now) {
  const uint32_t* index = FindWindow(header.stream_id);
  if (index == nullptr || header.execution_time_ns < cache_.GetLabel(*index).value) [[unlikely]] {
    return {Verdict::kNeedsClock};
  }
  const auto [verdict, handle] =
      cache_.AdmitMessage(*index, header.number, header.GetFirstUnacknowledged(), now);
  using CacheVerdict = wire::ReplayCache::Verdict;
  return {verdict == CacheVerdict::kNew         ? Verdict::kNew
          : verdict == CacheVerdict::kDuplicate ? Verdict::kDuplicate
                                                : Verdict::kTooOld,
          handle};
}

void ForwardFilter::OpenStream(uint64_t stream_id, uint32_t tenant_id, TimePoint now) {
  if (FindWindow(stream_id) != nullptr) return;
  const uint32_t index = cache_.OpenWindow(tenant_id, now);
  cache_.GetLabel(index) = {.id = stream_id, .value = UINT64_MAX};
  stream_ids_.resize(std::max<size_t>(stream_ids_.size(), index + 1));
  const uint64_t previous_id = std::exchange(stream_ids_[index], stream_id);
  if (FindWindow(previous_id) == nullptr) window_indexes_.erase(previous_id);
  window_indexes_[stream_id] = index;
}

void ForwardFilter::RecordClock(uint64_t stream_id, uint32_t tenant_id, uint64_t clock_ns,
                                TimePoint query_time, TimePoint now) {
  // Before a window is opened, which may forget other streams but not this one.
  const TimePoint history_start = std::max(start_time_, cache_.latest_forgotten_time());
  if (query_time < history_start) return;
  OpenStream(stream_id, tenant_id, now);
  const uint64_t history_ns =
      std::chrono::nanoseconds(ShortenByClockDrift(query_time - history_start)).count();
  uint64_t& earliest_time_ns = cache_.GetLabel(window_indexes_[stream_id]).value;
  earliest_time_ns = std::min(earliest_time_ns, clock_ns - std::min(clock_ns, history_ns));
}

}  // namespace capsule::client
