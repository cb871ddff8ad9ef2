#include "capsule/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/status.h"

namespace capsule {
namespace {

std::optional<uint32_t> ParseIp(std::string_view text) {
  in_addr parsed{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(AF_INET, std::string(text).c_str(), &parsed) != 1) {
    return std::nullopt;
  }
  return ntohl(parsed.s_addr);
}

// Parses the decimal number that follows text[separator].
std::optional<uint16_t> ParseSuffix(std::string_view text, size_t separator) {
  if (separator == std::string_view::npos) return std::nullopt;
  uint16_t value = 0;
  const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// The resolver would read a mistyped address, such as 10.0.1 or 0x7f.1, as another address.
bool IsHostName(const std::string& text) {
  in_addr parsed{};
  return text.find_first_not_of("0123456789.") != std::string::npos &&
         text.find_first_of(std::string_view(" /[\0", 4)) == std::string::npos &&
         inet_aton(text.c_str(), &parsed) == 0;
}

}  // namespace

absl::StatusOr<Address> Address::Parse(std::string_view text) {
  const size_t colon = text.find(':');
  const std::optional<uint32_t> ip = ParseIp(text.substr(0, colon));
  const std::optional<uint16_t> port = ParseSuffix(text, colon);
  if (!ip || !port) {
    return MakeInvalidArgument("address '{}' is not IPv4:port, such as 127.0.0.1:7000", text);
  }
  return Address{*ip, *port};
}

absl::StatusOr<std::vector<Address>> Address::ResolveAll(std::string_view text) {
  if (const absl::StatusOr<Address> address = Parse(text); address.ok()) {
    return std::vector{*address};
  }
  const size_t colon = text.find(':');
  const std::string host(text.substr(0, colon));
  const std::optional<uint16_t> port = ParseSuffix(text, colon);
  if (!port || !IsHostName(host)) {
    return MakeInvalidArgument("address '{}' is not IPv4:port or host:port, such as 127.0.0.1:7000",
                               text);
  }
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    // Not kNotFound, which a caller would take for the absence of the backend that it removes.
    return MakeError(
        error == EAI_AGAIN ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
        "cannot find an IPv4 address of the host '{}': {}", host, gai_strerror(error));
  }
  std::vector<Address> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    const Address address{FromSockaddr(*reinterpret_cast<sockaddr_in*>(entry->ai_addr)).ip, *port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  freeaddrinfo(entries);
  return addresses;
}

absl::StatusOr<Address> Address::Resolve(std::string_view text) {
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<Address> addresses, ResolveAll(text));
  if (addresses.size() > 1) {
    return MakeInvalidArgument("'{}' has {} addresses, such as {} and {}; give one of them", text,
                               addresses.size(), addresses[0].ToString(), addresses[1].ToString());
  }
  return addresses[0];
}

std::string Address::FormatIp() const {
  return fmt::format("{}.{}.{}.{}", ip >> 24, (ip >> 16) & 0xff, (ip >> 8) & 0xff, ip & 0xff);
}

std::string Address::ToString() const { return fmt::format("{}:{}", FormatIp(), port); }

absl::StatusOr<Network> Network::Parse(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<uint32_t> ip = ParseIp(text.substr(0, slash));
  const std::optional<uint16_t> length =
      slash == std::string_view::npos ? 32 : ParseSuffix(text, slash);
  if (!ip || !length || *length > 32) {
    return MakeInvalidArgument("network '{}' is not an IPv4 CIDR block, such as 10.0.0.0/8", text);
  }
  const auto mask = static_cast<uint32_t>(~uint64_t{0} << (32 - *length));
  return Network{*ip & mask, mask};
}

}  // namespace capsule
