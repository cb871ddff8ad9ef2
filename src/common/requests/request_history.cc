#include "requests/request_history.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "requests/request_id.h"

namespace capsule::requests {
namespace {

bool Precedes(const HistoryEntry& left, const HistoryEntry& right) {
  return std::pair(left.time_ms(), left.id_digest()) <
         std::pair(right.time_ms(), right.id_digest());
}

int FindInsertionIndex(const proto::RequestHistory& history, const HistoryEntry& entry) {
  const auto& entries = history.entries();
  return static_cast<int>(std::lower_bound(entries.begin(), entries.end(), entry, Precedes) -
                          entries.begin());
}

}  // namespace

HistoryEntry MakeHistoryEntry(std::string_view request_id, int64_t time_ms, uint64_t body_digest) {
  HistoryEntry entry;
  entry.set_time_ms(time_ms);
  entry.set_id_digest(ComputeDigest(request_id));
  entry.set_body_digest(body_digest);
  return entry;
}

void SetError(const absl::Status& error, HistoryEntry& entry) {
  entry.set_status_code(error.raw_code());
  entry.set_result(GetMessage(error));
}

absl::Status GetStatus(const HistoryEntry& entry) {
  return {static_cast<absl::StatusCode>(entry.status_code()), entry.result()};
}

absl::StatusOr<const HistoryEntry*> FindEarlierCopy(const proto::RequestHistory& history,
                                                    const HistoryEntry& request) {
  const int index = FindInsertionIndex(history, request);
  if (index == history.entries_size() || Precedes(request, history.entries(index))) {
    if (index == 0 && history.has_dropped_entries()) return MakeExpiredRequestError();
    return nullptr;
  }
  if (history.entries(index).body_digest() != request.body_digest()) return MakeReusedIdError();
  return &history.entries(index);
}

void AddToHistory(HistoryEntry entry, int capacity, proto::RequestHistory& history) {
  const int index = FindInsertionIndex(history, entry);
  auto& entries = *history.mutable_entries();
  entries.Add(std::move(entry));
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
  if (entries.size() <= capacity) return;
  entries.DeleteSubrange(0, 1);
  history.set_has_dropped_entries(true);
}

}  // namespace capsule::requests
