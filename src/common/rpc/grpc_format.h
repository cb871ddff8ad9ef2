// How gRPC encodes messages, timeouts and statuses in HTTP/2 streams.
#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/timing.h"

namespace capsule::rpc {

// A trailer, or a payload of a status. This copy of the request will not run, but no refusal is
// stored, so another copy may. A change therefore gets UNAVAILABLE. The trailer's value is the
// numeric status code of the refusal.
inline constexpr char kDiscardedKey[] = "capsule-discarded";

inline absl::Status MarkDiscarded(absl::Status error) {
  error.SetPayload(kDiscardedKey, {});
  return error;
}

inline constexpr std::string_view kContentType = "application/grpc";

// Headers or trailers, by their names in lower case.
using Metadata = std::vector<std::pair<std::string, std::string>>;

std::optional<std::string_view> FindMetadata(const Metadata& metadata, std::string_view name);

// A compression flag and a big-endian 32-bit length.
inline constexpr size_t kMessagePrefixBytes = 5;

// The serialized message after its prefix.
std::string EncodeMessage(const google::protobuf::MessageLite& message);

template <typename Message>
absl::StatusOr<Message> DecodeMessage(std::string_view serialized) {
  Message message;
  if (message.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())))
    return message;
  return absl::InternalError("the message is not a valid " + message.GetTypeName());
}

// The size that the prefix of the first message states. `body` must hold that prefix.
size_t DecodeMessageLength(std::string_view body);

// Removes the first message from `body` and returns it without its prefix. Absent: it is
// incomplete.
std::optional<std::string_view> TakeMessage(std::string_view& body);

// The value of the grpc-timeout header, rounded up.
std::string EncodeTimeout(Duration timeout);
// Absent: `text` is invalid, or longer than a year.
std::optional<Duration> DecodeTimeout(std::string_view text);

// Adds the trailers grpc-status and grpc-message. The message is cut to 2 KiB.
void AppendStatus(const absl::Status& status, Metadata& trailers);
// UNAVAILABLE if `trailers` has no status, as when the stream was reset.
absl::Status DecodeStatus(const Metadata& trailers);

}  // namespace capsule::rpc
