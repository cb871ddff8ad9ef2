// Request IDs, which make a control call take effect at most once.
//
// Every copy of a request has the same ID and the same request time. The cell, switch or tenant
// record where it takes effect keeps recent results by ID, and refuses an unknown request unless it
// is newer than every request whose result was dropped. That is safe whatever the clocks say: a
// wrong time can only cause a refusal. journal/at-most-once-control.md has the alternatives.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace capsule::requests {

// A version 7 UUID (RFC 9562) with the low 48 bits of `time_ms` and 74 random bits.
std::string MakeRequestId(int64_t time_ms);

// The time in a version 7 UUID. Absent for any other string, which is no request ID.
std::optional<int64_t> ParseRequestTime(std::string_view request_id);

// Never 0. The value is stored, so it does not depend on the build or the process.
uint64_t ComputeDigest(std::string_view bytes);

// UNKNOWN, for a request that is not newer than every dropped result.
absl::Status MakeExpiredRequestError();
// INVALID_ARGUMENT, for a request whose body differs from the first one with its ID.
absl::Status MakeReusedIdError();
// UNKNOWN, for a clear or load of a deleted allocation whose results are not available.
absl::Status MakeDeletedHistoryError();
// UNKNOWN, for a repeated clear or load whose snapshot the switch has dropped.
absl::Status MakeDroppedSnapshotError();

// Whether `status` is one of the UNKNOWN errors above. After any other, such as a denial of one
// copy, a repeat can still get the result. Clients compare the messages, so those must not change.
bool IsDroppedResultError(const absl::Status& status);

// UNKNOWN, for a copy that got `refusal` without a lookup of its ID while another may have run.
absl::Status MakeAmbiguousRefusalError(const absl::Status& refusal);

}  // namespace capsule::requests
