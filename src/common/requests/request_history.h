// The results of the newest requests that concern one tenant record or one allocation's memory.
//
// A full history drops the request with the lowest (time, ID), so every dropped request precedes
// its first entry.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string_view>

#include "capsule/types.pb.h"

namespace capsule::requests {

using HistoryEntry = proto::RequestHistory::Entry;

// An entry for a request that succeeds.
HistoryEntry MakeHistoryEntry(std::string_view request_id, int64_t time_ms, uint64_t body_digest);
void SetError(const absl::Status& error, HistoryEntry& entry);
absl::Status GetStatus(const HistoryEntry& entry);

// Returns the entry of an earlier copy of `request`, or null if no copy has run. Fails if that
// cannot be told, or if the ID belongs to another request.
absl::StatusOr<const HistoryEntry*> FindEarlierCopy(const proto::RequestHistory& history,
                                                    const HistoryEntry& request);

// Requires that FindEarlierCopy returns null for `entry`.
void AddToHistory(HistoryEntry entry, int capacity, proto::RequestHistory& history);

}  // namespace capsule::requests
