#include "relay/switch_prober.h"

#include <sys/socket.h>

#include "relay/tunnel.h"
#include "wire/id_generator.h"

namespace capsule::relay {
namespace {

constexpr int kMaxAnswersPerCall = 64;
// Above a packed address.
constexpr int kProbeTimeShift = 48;

uint16_t GetProbeTimeMs(TimePoint now) {
  return now.time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace

SwitchProber::SwitchProber()
    : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      id_mask_(wire::IdGenerator().GenerateId()) {}

void SwitchProber::SendProbe(Word switch_address, TimePoint now) const {
  const Word id = Word{GetProbeTimeMs(now)} << kProbeTimeShift | switch_address;
  const TunnelHeader probe{.type = TunnelHeader::Type::kRequest, .relay_id = id ^ id_mask_};
  const sockaddr_in name = wire::UnpackAddress(switch_address).ToSockaddr();
  sendto(socket_.get(), &probe, sizeof(probe), 0, reinterpret_cast<const sockaddr*>(&name),
         sizeof(name));
}

void SwitchProber::ReadAnswers(TimePoint now, AnswerHandler handle_answer) const {
  std::array<std::byte, sizeof(TunnelHeader)> bytes;
  for (int count = 0; count < kMaxAnswersPerCall; ++count) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return;
    const auto answer = ParseTunnelDatagram(std::span(bytes).first(size));
    if (!answer || answer->header.type != TunnelHeader::Type::kRefusal) continue;
    const Word id = answer->header.relay_id ^ id_mask_;
    const uint16_t elapsed_ms = GetProbeTimeMs(now) - (id >> kProbeTimeShift);
    handle_answer(id % (Word{1} << kProbeTimeShift), std::chrono::milliseconds(elapsed_ms));
  }
}

}  // namespace capsule::relay
