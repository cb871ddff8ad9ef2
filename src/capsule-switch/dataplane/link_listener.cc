#include "dataplane/link_listener.h"

#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <cstring>
#include <vector>

#include "relay/link.h"

namespace capsule::dataplane {
namespace {

// The connections of further sources are accepted, and closed by the caller.
constexpr size_t kMaxBlockedSourceCount = 256;

}  // namespace

LinkListener::LinkListener(Address address) : socket_(relay::OpenLinkSocket()) {
  const sockaddr_in name = address.ToSockaddr();
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0 ||
      listen(socket_.get(), SOMAXCONN) != 0) {
    spdlog::warn("cannot listen on TCP {}, so tenants on other hosts use plain UDP: {}",
                 address.ToString(), std::strerror(errno));
    socket_ = FileDescriptor();
  }
}

FileDescriptor LinkListener::Accept(Address& source) const {
  sockaddr_in name = {};
  socklen_t size = sizeof(name);
  FileDescriptor connection(accept4(socket_.get(), reinterpret_cast<sockaddr*>(&name), &size,
                                    SOCK_NONBLOCK | SOCK_CLOEXEC));
  source = Address::FromSockaddr(name);
  return connection;
}

// Accepted sockets inherit the filter, so it drops only the first segment of a handshake.
void LinkListener::BlockSources(std::span<const uint32_t> ips) const {
  constexpr sock_filter kKeep = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);
  constexpr sock_filter kDrop = BPF_STMT(BPF_RET | BPF_K, 0);
  constexpr uint32_t kSourceOffset = SKF_NET_OFF + static_cast<int>(offsetof(iphdr, saddr));
  std::vector<sock_filter> filter = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tcphdr, th_flags)),
                                     BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 1, 0), kKeep,
                                     BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceOffset)};
  for (const uint32_t ip : ips.first(std::min(ips.size(), kMaxBlockedSourceCount)))
    filter.insert(filter.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ip, 0, 1), kDrop});
  filter.push_back(kKeep);
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program));
}

}  // namespace capsule::dataplane
