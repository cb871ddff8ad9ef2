#include "base/loopback_subnet.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "capsule/address.h"

namespace capsule {
namespace {

// Subnets are drawn from 127.1.0.0 to 127.254.255.255.
constexpr uint32_t kFirstSubnet = kLoopbackNetwork + (1U << 16);
constexpr uint32_t kSubnetCount = (254U << 16) / kSubnetSize;
constexpr int kMaxReservationAttempts = 100;

}  // namespace

// An abstract socket name belongs to one network namespace and is released when its owner dies.
absl::StatusOr<SubnetReservation> ReserveSubnet(uint32_t first_ip) {
  const std::string subnet = Address{first_ip, 0}.FormatIp();
  sockaddr_un address{AF_UNIX, {}};
  fmt::format_to(address.sun_path + 1, "capsule-subnet-{}", subnet);
  FileDescriptor lock(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return MakeErrnoError("cannot reserve {}/{}; stop the cluster that uses it", subnet,
                          kSubnetPrefixLength);
  }
  return SubnetReservation{first_ip, std::move(lock)};
}

absl::StatusOr<SubnetReservation> ReserveRandomSubnet() {
  std::random_device random;
  for (int attempt = 1;; ++attempt) {
    auto reservation = ReserveSubnet(kFirstSubnet + random() % kSubnetCount * kSubnetSize);
    if (reservation.ok() || attempt == kMaxReservationAttempts) return reservation;
  }
}

}  // namespace capsule
