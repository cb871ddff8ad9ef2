// The messages that set up a lane: an offer by UDP, then a claim and a grant on a Unix socket.
// proof.h has their signatures.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/file.h"
#include "lane/format.h"

namespace capsule::lane {

using Key = wire::Token;

// Describes a lane that has been offered. It is of no use without the lane's key.
struct Ticket {
  uint64_t GetLaneId() const { return secret[0]; }

  // A result of wire::PackAddress: where the offer was sent.
  Word peer = 0;
  AllocationId allocation_id = 0;
  uint32_t tenant_id = 0;
  Role role = Role::kChannel;
  // Set by the switch's gateway, for a tenant on another host.
  uint8_t is_relayed = 0;
  std::array<uint8_t, 2> reserved = {};
  // Random. The switch grants one lane for it.
  std::array<uint64_t, 2> secret = {};

  bool operator==(const Ticket&) const = default;
};

// A datagram without records, with these fields in its padding. A program that has no lanes
// therefore ignores it.
struct Offer {
  wire::DatagramHeader header{.size = sizeof(wire::DatagramHeader)};
  uint64_t type = 8;
  // Packed: the address that the switch has bound, and the same again or that of its NAT.
  Word bound_address = 0;
  Word public_address = 0;
  // Of the switch's Unix socket.
  uint64_t socket_name = 0;
  Ticket ticket{};
  uint64_t signature = 0;
};
static_assert(sizeof(Ticket) == 40 && sizeof(Offer) == 88);

// Asks whoever holds an endpoint's address whether it has the lane. It is padding too.
struct AddressChallenge {
  wire::DatagramHeader header{.size = sizeof(wire::DatagramHeader)};
  uint64_t type = 9;
  AllocationId allocation_id = 0;
  uint64_t lane_id = 0;
  // On the switch's clock.
  uint64_t time_ns = 0;
  uint64_t nonce = 0;
};

std::optional<Offer> ParseOffer(std::span<const std::byte> datagram);
std::optional<AddressChallenge> ParseAddressChallenge(std::span<const std::byte> datagram);

// Asks for the lane of `ticket`.
struct Claim {
  Ticket ticket{};
  uint64_t signature = 0;
};

// Accompanies the descriptors of the memory file and the doorbell.
struct Grant {
  uint64_t signature = 0;
  // For Mapping.
  uint64_t offset_index = 0;
  // Only for the switch's gateway, which signs and checks the later requests for the lane.
  Key key = {};
};

struct ReceivedGrant {
  Grant grant;
  FileDescriptor file;
  FileDescriptor doorbell;
};

// No function blocks. A descriptor that they return is closed on failure.

FileDescriptor Listen(uint64_t socket_name);
// Also sends `claim`.
FileDescriptor Connect(uint64_t socket_name, const Claim& claim);
// Refuses further input. The message stays in the socket, because the release of a descriptor that
// came with it could block.
std::optional<Claim> PeekClaim(const FileDescriptor& connection);
bool SendGrant(const FileDescriptor& connection, const Grant& grant, const FileDescriptor& file,
               const FileDescriptor& doorbell);
// After a failure errno is EAGAIN if the grant may still arrive.
std::optional<ReceivedGrant> ReceiveGrant(const FileDescriptor& connection);

}  // namespace capsule::lane
