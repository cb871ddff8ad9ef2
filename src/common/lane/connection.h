// The messages that set up a lane: an offer by UDP, then a ticket and a grant on a Unix socket.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/file.h"
#include "lane/format.h"

namespace capsule::lane {

// Entitles its holder to a lane. Only the switch that issued it interprets it.
struct Ticket {
  // A result of wire::PackAddress: where the offer was sent.
  Word peer = 0;
  AllocationId allocation_id = 0;
  uint32_t tenant_id = 0;
  Role role = Role::kChannel;
  // Set by the switch's gateway, for a tenant on another host.
  uint8_t is_relayed = 0;
  std::array<uint8_t, 2> reserved = {};
  // Random. The switch accepts it once.
  std::array<uint64_t, 2> secret = {};

  bool operator==(const Ticket&) const = default;
};

// A datagram without records, with these fields in its padding. A program that has no lanes
// therefore ignores it.
struct Offer {
  static constexpr uint64_t kType = 7;

  // For a channel, `secret` is the request ID of the probe that asked for the lane. For an endpoint
  // it is wire::DeriveForwardSecret of the allocation's token.
  bool HasSecret(uint64_t secret) const { return secrets[0] == secret || secrets[1] == secret; }

  wire::DatagramHeader header{.size = sizeof(wire::DatagramHeader)};
  uint64_t type = kType;
  std::array<uint64_t, 2> secrets = {};
  // Of the switch's Unix socket.
  uint64_t socket_name = 0;
  // The grant repeats it. A process that takes the name of a dead switch does not know it.
  uint64_t proof = 0;
  Ticket ticket{};
};
static_assert(sizeof(Ticket) == 40 && sizeof(Offer) == 88);

std::optional<Offer> ParseOffer(std::span<const std::byte> datagram);

// Accompanies the descriptors of the memory file and the doorbell.
struct Grant {
  uint64_t proof = 0;
  // For Mapping.
  uint64_t offset_index = 0;
};

struct ReceivedGrant {
  Grant grant;
  FileDescriptor file;
  FileDescriptor doorbell;
};

// No function blocks. A descriptor that they return is closed on failure.

FileDescriptor Listen(uint64_t socket_name);
// Also sends `ticket`.
FileDescriptor Connect(uint64_t socket_name, const Ticket& ticket);
// Refuses further input. The message stays in the socket, because the release of a descriptor that
// came with it could block.
std::optional<Ticket> PeekTicket(const FileDescriptor& connection);
bool SendGrant(const FileDescriptor& connection, const Grant& grant, const FileDescriptor& file,
               const FileDescriptor& doorbell);
// After a failure errno is EAGAIN if the grant may still arrive.
std::optional<ReceivedGrant> ReceiveGrant(const FileDescriptor& connection);

}  // namespace capsule::lane
