// The UDP messages that set up a link and wake its reader. docs/agent.md has the handshake.
//
// Each is a datagram without records, with the fields in its padding. A program that has no rings
// therefore ignores it.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "port/local_socket.h"
#include "wire/udp_socket.h"

namespace capsule::port {

struct LinkMessage {
  enum class Type : uint16_t {
    kOffer = 1,
    kAccept = 2,
    kDoorbell = 3,
    // From a socket to its host agent, which answers with kOffer.
    kLinkRequest = 4,
    // From another host. The socket returns the tenant ID and the cookie through its agent.
    kSwitchRouteOffer = 5,
    kEndpointRouteOffer = 6,
  };

  wire::DatagramHeader header{.size = sizeof(wire::DatagramHeader)};
  Type type = Type::kDoorbell;
  uint16_t reserved = 0;
  // kDoorbell: with the source address, it identifies the link.
  uint32_t tenant_id = 0;
  // kOffer and kAccept: random. It proves that the acceptor receives at the offer's destination.
  uint64_t cookie = 0;
  // kAccept: where to send the link's memory and doorbells.
  LocalAddress local_address{};
};

static_assert(sizeof(LinkMessage) == sizeof(wire::DatagramHeader) + 32);

inline std::optional<LinkMessage> ParseLinkMessage(std::span<const std::byte> datagram) {
  LinkMessage message;
  if (datagram.size() != sizeof(message) ||
      std::memcmp(datagram.data(), &message.header, sizeof(message.header)) != 0) [[likely]] {
    return std::nullopt;
  }
  std::memcpy(&message, datagram.data(), sizeof(message));
  return message;
}

inline void SendLinkMessage(wire::UdpSocket& socket, Address peer, const LinkMessage& message) {
  socket.SendDatagram({peer, std::as_bytes(std::span(&message, 1))});
}

}  // namespace capsule::port
