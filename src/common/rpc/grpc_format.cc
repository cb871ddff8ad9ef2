#include "rpc/grpc_format.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

namespace capsule::rpc {
namespace {

// A timeout has at most eight digits.
constexpr int64_t kMaxTimeoutValue = 99'999'999;
// A client drops trailers above 8 KiB, and escaping can triple the message.
constexpr size_t kMaxStatusMessageBytes = 2048;
constexpr std::array<std::pair<char, Duration>, 6> kTimeoutUnits = {
    {{'H', std::chrono::hours(1)},
     {'M', std::chrono::minutes(1)},
     {'S', std::chrono::seconds(1)},
     {'m', std::chrono::milliseconds(1)},
     {'u', std::chrono::microseconds(1)},
     {'n', std::chrono::nanoseconds(1)}}};

template <typename Integer>
std::optional<Integer> ParseInteger(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

std::string EncodePercentEscapes(std::string_view text) {
  std::string encoded;
  for (const char& character : text) {
    // HTTP/2 forbids a space at either end of a value.
    const bool is_outer = &character == &text.front() || &character == &text.back();
    if (character >= (is_outer ? '!' : ' ') && character <= '~' && character != '%') {
      encoded.push_back(character);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

// An invalid escape stays as it is, as gRPC's specification requires.
std::string DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const auto byte = text.size() >= 3 && text[0] == '%'
                          ? ParseInteger<uint8_t>(text.substr(1, 2), 16)
                          : std::nullopt;
    decoded.push_back(byte ? static_cast<char>(*byte) : text[0]);
    text.remove_prefix(byte ? 3 : 1);
  }
  return decoded;
}

}  // namespace

std::optional<std::string_view> FindMetadata(const Metadata& metadata, std::string_view name) {
  const auto entry = std::ranges::find(metadata, name, &Metadata::value_type::first);
  if (entry == metadata.end()) return std::nullopt;
  return entry->second;
}

std::string EncodeMessage(const google::protobuf::MessageLite& message) {
  std::string encoded(kMessagePrefixBytes, '\0');
  message.AppendToString(&encoded);
  const uint32_t length = htonl(encoded.size() - kMessagePrefixBytes);
  std::memcpy(&encoded[1], &length, sizeof(length));
  return encoded;
}

size_t DecodeMessageLength(std::string_view body) {
  uint32_t length = 0;
  std::memcpy(&length, &body[1], sizeof(length));
  return ntohl(length);
}

std::optional<std::string_view> TakeMessage(std::string_view& body) {
  if (body.size() < kMessagePrefixBytes) return std::nullopt;
  const size_t length = DecodeMessageLength(body);
  if (body.size() - kMessagePrefixBytes < length) return std::nullopt;
  const std::string_view message = body.substr(kMessagePrefixBytes, length);
  body.remove_prefix(kMessagePrefixBytes + length);
  return message;
}

std::string EncodeTimeout(Duration timeout) {
  const int64_t count = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (count <= kMaxTimeoutValue) return fmt::format("{}m", std::max<int64_t>(count, 1));
  return fmt::format("{}S", std::min(count / 1000 + 1, kMaxTimeoutValue));
}

std::optional<Duration> DecodeTimeout(std::string_view text) {
  const auto count = ParseInteger<uint32_t>(text.substr(0, text.size() - 1));
  for (const auto& [suffix, unit] : kTimeoutUnits) {
    if (count && text.ends_with(suffix) && *count <= std::chrono::years(1) / unit) {
      return *count * unit;
    }
  }
  return std::nullopt;
}

void AppendStatus(const absl::Status& status, Metadata& trailers) {
  trailers.emplace_back("grpc-status", std::to_string(static_cast<int>(status.code())));
  if (status.ok()) return;
  const size_t byte_count = std::min(status.message().size(), kMaxStatusMessageBytes);
  trailers.emplace_back("grpc-message",
                        EncodePercentEscapes({status.message().data(), byte_count}));
}

absl::Status DecodeStatus(const Metadata& trailers) {
  const std::optional<std::string_view> code = FindMetadata(trailers, "grpc-status");
  if (!code) return absl::UnavailableError("the stream ended without a gRPC status");
  const std::optional<uint8_t> number = ParseInteger<uint8_t>(*code);
  const bool is_known = number && *number <= static_cast<int>(absl::StatusCode::kUnauthenticated);
  return {is_known ? static_cast<absl::StatusCode>(*number) : absl::StatusCode::kUnknown,
          DecodePercentEscapes(FindMetadata(trailers, "grpc-message").value_or(""))};
}

}  // namespace capsule::rpc
