// IPv4 socket addresses and networks.
#pragma once

#include <absl/status/statusor.h>
#include <netinet/in.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace capsule {

// Both fields are in host byte order.
struct Address {
  uint32_t ip = 0;
  uint16_t port = 0;

  // Parses "127.0.0.1:7000".
  static absl::StatusOr<Address> Parse(std::string_view text);
  // Parse, but also for a host name, as in "origin.example:7000". Blocks for the system's resolver.
  // Fails unless the name has exactly one IPv4 address.
  static absl::StatusOr<Address> Resolve(std::string_view text);
  // The same for a name with any positive number of addresses.
  static absl::StatusOr<std::vector<Address>> ResolveAll(std::string_view text);
  static Address FromSockaddr(const sockaddr_in& address) {
    return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
  }

  sockaddr_in ToSockaddr() const { return {AF_INET, htons(port), {htonl(ip)}, {}}; }
  std::string ToString() const;
  std::string FormatIp() const;

  auto operator<=>(const Address&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
};

struct Network {
  uint32_t prefix = 0;
  uint32_t mask = 0;

  // Parses "10.0.0.0/8". An address without a prefix length is a /32.
  static absl::StatusOr<Network> Parse(std::string_view text);

  bool Contains(uint32_t ip) const { return (ip & mask) == prefix; }
};

}  // namespace capsule
