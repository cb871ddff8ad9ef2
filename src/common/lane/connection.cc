#include "lane/connection.h"

#include <fmt/format.h>

#include <cstring>

#include "lane/unix_socket.h"

namespace capsule::lane {
namespace {

std::string FormatSocketName(uint64_t name) {
  return '\0' + fmt::format("capsule-lanes-{:016x}", name);
}

template <typename Message>
std::optional<Message> ParsePadding(std::span<const std::byte> datagram) {
  Message message;
  if (datagram.size() != sizeof(message) ||
      std::memcmp(datagram.data(), &message, sizeof(message.header) + sizeof(message.type)) != 0) {
    return std::nullopt;
  }
  std::memcpy(&message, datagram.data(), sizeof(message));
  return message;
}

}  // namespace

std::optional<Offer> ParseOffer(std::span<const std::byte> datagram) {
  return ParsePadding<Offer>(datagram);
}

std::optional<AddressChallenge> ParseAddressChallenge(std::span<const std::byte> datagram) {
  return ParsePadding<AddressChallenge>(datagram);
}

FileDescriptor Listen(uint64_t socket_name) { return ListenAt(FormatSocketName(socket_name)); }

FileDescriptor Connect(uint64_t socket_name, const Claim& claim) {
  return ConnectAndSend(FormatSocketName(socket_name), claim);
}

std::optional<Claim> PeekClaim(const FileDescriptor& connection) {
  return PeekMessage<Claim>(connection);
}

bool SendGrant(const FileDescriptor& connection, const Grant& grant, const FileDescriptor& file,
               const FileDescriptor& doorbell) {
  return SendMessage(connection, grant, {file.get(), doorbell.get()});
}

std::optional<ReceivedGrant> ReceiveGrant(const FileDescriptor& connection) {
  Grant grant;
  std::array<FileDescriptor, 2> descriptors;
  if (!ReceiveMessage(connection, grant, descriptors)) return std::nullopt;
  return ReceivedGrant{grant, std::move(descriptors[0]), std::move(descriptors[1])};
}

}  // namespace capsule::lane
