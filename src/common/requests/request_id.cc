#include "requests/request_id.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "base/status.h"

namespace capsule::requests {

std::string MakeRequestId(int64_t time_ms) {
  std::random_device random("getentropy");
  const uint32_t bits = random();
  return fmt::format("{:08x}-{:04x}-7{:03x}-{:04x}-{:04x}{:08x}", (time_ms >> 16) & 0xffffffff,
                     time_ms & 0xffff, bits >> 20, 0x8000 | (bits & 0x3fff), random() & 0xffff,
                     random());
}

std::optional<int64_t> ParseRequestTime(std::string_view request_id) {
  constexpr std::string_view kPattern = "xxxxxxxx-xxxx-7xxx-xxxx-xxxxxxxxxxxx";
  const auto matches = [](char actual, char expected) {
    return expected == 'x' ? absl::ascii_isxdigit(actual) : actual == expected;
  };
  if (!std::ranges::equal(request_id, kPattern, matches)) return std::nullopt;
  const std::string digits = std::string(request_id.substr(0, 8)).append(request_id.substr(9, 4));
  return std::stoll(digits, nullptr, 16);
}

// FNV-1a.
uint64_t ComputeDigest(std::string_view bytes) {
  uint64_t digest = 0xcbf29ce484222325;
  for (const char byte : bytes) digest = (digest ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return digest | 1;
}

absl::Status MakeExpiredRequestError() {
  return absl::UnknownError(
      "request_id is older than the stored results, so the request may have run and was not run "
      "now; check the state, then repeat the call with a new request_id");
}

absl::Status MakeDeletedHistoryError() {
  return absl::UnknownError(
      "the allocation has been deleted, and an earlier copy of the request may have run");
}

absl::Status MakeDroppedSnapshotError() {
  return absl::UnknownError(
      "the request has already changed the memory, and its snapshot is no longer stored");
}

bool IsDroppedResultError(const absl::Status& status) {
  return absl::IsUnknown(status) && (status.message() == MakeExpiredRequestError().message() ||
                                     status.message() == MakeDeletedHistoryError().message() ||
                                     status.message() == MakeDroppedSnapshotError().message());
}

absl::Status MakeAmbiguousRefusalError(const absl::Status& refusal) {
  return MakeError(absl::StatusCode::kUnknown,
                   "{}; this attempt did not run, but an earlier one with its request_id may have",
                   GetMessage(refusal));
}

absl::Status MakeReusedIdError() {
  return absl::InvalidArgumentError(
      "request_id was already used for a different request; use a new ID");
}

}  // namespace capsule::requests
