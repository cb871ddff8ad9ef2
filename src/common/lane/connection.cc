#include "lane/connection.h"

#include <fmt/format.h>

#include <cstring>

#include "lane/unix_socket.h"

namespace capsule::lane {
namespace {

std::string FormatSocketName(uint64_t name) {
  return '\0' + fmt::format("capsule-lanes-{:016x}", name);
}

}  // namespace

std::optional<Offer> ParseOffer(std::span<const std::byte> datagram) {
  Offer offer;
  if (datagram.size() != sizeof(offer) ||
      std::memcmp(datagram.data(), &offer, offsetof(Offer, secrets)) != 0) {
    return std::nullopt;
  }
  std::memcpy(&offer, datagram.data(), sizeof(offer));
  return offer;
}

FileDescriptor Listen(uint64_t socket_name) { return ListenAt(FormatSocketName(socket_name)); }

FileDescriptor Connect(uint64_t socket_name, const Ticket& ticket) {
  return ConnectAndSend(FormatSocketName(socket_name), ticket);
}

std::optional<Ticket> PeekTicket(const FileDescriptor& connection) {
  return PeekMessage<Ticket>(connection);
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
