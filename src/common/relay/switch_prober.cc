#include "relay/switch_prober.h"

#include <sys/socket.h>

#include "relay/tunnel.h"
#include "wire/id_generator.h"

namespace capsule::relay {
namespace {

constexpr int kMaxAnswersPerCall = 64;

}  // namespace

SwitchProber::SwitchProber()
    : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      id_mask_(wire::IdGenerator().GenerateId()) {}

void SwitchProber::SendProbe(Word switch_address) const {
  const TunnelHeader probe{.type = TunnelHeader::Type::kRequest,
                           .relay_id = switch_address ^ id_mask_};
  const sockaddr_in name = wire::UnpackAddress(switch_address).ToSockaddr();
  sendto(socket_.get(), &probe, sizeof(probe), 0, reinterpret_cast<const sockaddr*>(&name),
         sizeof(name));
}

void SwitchProber::ReadAnswers(absl::FunctionRef<void(Word)> handle_answer) const {
  std::array<std::byte, sizeof(TunnelHeader)> bytes;
  for (int count = 0; count < kMaxAnswersPerCall; ++count) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return;
    const auto answer = ParseTunnelDatagram(std::span(bytes).first(size));
    if (answer && answer->header.type == TunnelHeader::Type::kRefusal)
      handle_answer(answer->header.relay_id ^ id_mask_);
  }
}

}  // namespace capsule::relay
