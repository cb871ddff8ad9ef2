#include "dataplane/tunnel_server.h"

#include <sys/epoll.h>

namespace capsule::dataplane {

using relay::TunnelHeader;

struct TunnelServer::Entry {
  Entry(FileDescriptor& link_socket, TimePoint now) : tunnel(link_socket, now) {}

  relay::Tunnel tunnel;
  uint64_t switch_id = 0;
  // The relay has repeated `switch_id`. Until then its address may be forged, and it gets one
  // datagram for each request.
  bool is_confirmed = false;
  bool has_request = true;
  TimePoint send_time;
};

TunnelServer::~TunnelServer() {
  for (const auto& [descriptor, entry] : entries_by_descriptor_) HandleEvent(descriptor);
  Send(Clock::now());
}

bool TunnelServer::Receive(const relay::TunnelDatagram& datagram, Address source, TimePoint now) {
  const TunnelHeader& header = datagram.header;
  const auto found = entries_.find({wire::PackAddress(source), header.relay_id});
  if (found == entries_.end()) return false;
  Entry& entry = *found->second;
  if (header.type == TunnelHeader::Type::kRequest) {
    entry.has_request = true;
  } else if (header.type == TunnelHeader::Type::kSegment && header.switch_id == entry.switch_id) {
    entry.is_confirmed = true;
    entry.tunnel.Receive(datagram, now);
    send_time_ = entry.send_time = {};
  }
  return true;
}

FileDescriptor TunnelServer::Open(uint64_t relay_id, Address source, TimePoint now) {
  FileDescriptor link_socket;
  auto entry = std::make_shared<Entry>(link_socket, now);
  const int descriptor = entry->tunnel.socket().get();
  epoll_event event{EPOLLIN | EPOLLET, {.fd = descriptor}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) return FileDescriptor();
  entry->switch_id = id_generator_.GenerateId();
  entries_by_descriptor_[descriptor] = entry.get();
  entries_[{wire::PackAddress(source), relay_id}] = std::move(entry);
  send_time_ = {};
  return link_socket;
}

void TunnelServer::Refuse(uint64_t relay_id, Address source) {
  const TunnelHeader header{.type = TunnelHeader::Type::kRefusal, .relay_id = relay_id};
  data_socket_.SendDatagram({source, std::as_bytes(std::span(&header, 1))});
}

void TunnelServer::HandleEvent(int descriptor) {
  const auto found = entries_by_descriptor_.find(descriptor);
  if (found == entries_by_descriptor_.end()) return;
  found->second->tunnel.RecordLinkOutput();
  send_time_ = found->second->send_time = {};
}

void TunnelServer::SendDueOutput(TimePoint now) {
  send_time_ = TimePoint::max();
  absl::erase_if(entries_, [&](const auto& element) {
    const Key& key = element.first;
    Entry& entry = *element.second;
    if (now >= entry.send_time) {
      entry.tunnel.Send({.relay_id = key.second, .switch_id = entry.switch_id}, now,
                        [&](std::span<const std::byte> bytes) {
                          if (entry.is_confirmed || std::exchange(entry.has_request, false))
                            data_socket_.SendDatagram({wire::UnpackAddress(key.first), bytes});
                        });
      entry.send_time = entry.tunnel.GetSendTime();
    }
    send_time_ = std::min(send_time_, entry.send_time);
    if (!entry.tunnel.is_closed()) return false;
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, entry.tunnel.socket().get(), nullptr);
    entries_by_descriptor_.erase(entry.tunnel.socket().get());
    return true;
  });
}

}  // namespace capsule::dataplane
