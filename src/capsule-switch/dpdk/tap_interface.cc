#include "dpdk/tap_interface.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>

namespace capsule::dpdk {

absl::StatusOr<FileDescriptor> AttachTapInterface(const std::string& name, const MacAddress& mac) {
  // TUNSETIFF would create one, without an address.
  if (if_nametoindex(name.c_str()) == 0) {
    return MakeError(absl::StatusCode::kNotFound,
                     "there is no interface '{}'; create it with `ip tuntap add`", name);
  }
  FileDescriptor tap(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!tap.is_open()) return MakeErrnoError("cannot open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (ioctl(tap.get(), TUNSETIFF, &request) != 0) {
    return MakeErrnoError("cannot attach to '{}' as a TAP interface", name);
  }
  request.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  std::memcpy(request.ifr_hwaddr.sa_data, mac.data(), mac.size());
  if (ioctl(tap.get(), SIOCSIFHWADDR, &request) != 0) {
    return MakeErrnoError("cannot set the MAC address of '{}'", name);
  }
  return tap;
}

}  // namespace capsule::dpdk
