#include "udp_proxy/flow_table.h"

#include <asio/io_context.hpp>
#include <numeric>

#include "base/host_addresses.h"
#include "cli_limits/limits.h"

namespace capsule::udp_proxy {
namespace {

constexpr uint32_t kLoopbackSourceCount = 254;
// The first draws keep to the first source IP.
constexpr int kFirstIpDrawCount = 4;
// ReplacePort takes the least recently used of this many.
constexpr int kEvictionSampleCount = 32;

}  // namespace

FlowTable::Port::Port(FlowTable& table, asio::io_context& context)
    : socket(context, {[this, &table](const Path& server, std::string_view payload) {
                         const auto entry = flows.find(server);
                         if (entry == flows.end()) return;
                         entry->second.last_datagram_time = Clock::now();
                         table.handlers_.on_datagram(entry->second, payload);
                       },
                       table.handlers_.on_unreachable}) {}

FlowTable::FlowTable(asio::io_context& context, FlowTableOptions options, FlowHandlers handlers)
    : options_(std::move(options)), handlers_(std::move(handlers)) {
  while (ports_.size() < options_.max_port_count) ports_.emplace_back(*this, context);
}

Flow* FlowTable::FindFlow(const Path& client) {
  const auto entry = flows_by_client_.find(client);
  return entry == flows_by_client_.end() ? nullptr : entry->second;
}

Flow* FlowTable::AddFlow(const Path& client, Address server) {
  const std::vector<uint32_t>& source_ips = GetSourceIps(server);
  if (flow_count_ >= kMaxFlowCount || source_ips.empty()) return nullptr;
  // Flows that fit a part of the ports leave the others closed.
  const size_t port_count = std::min(
      std::max(kMinPortCount, kAddressesPerFlow * flow_count_ / source_ips.size()), ports_.size());
  bool can_bind = true;
  std::optional<Path> first_path;
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    Port& port = ports_[random_() % port_count];
    const Path path = {server,
                       source_ips[draw < kFirstIpDrawCount ? 0 : random_() % source_ips.size()]};
    if (lost_source_ips_.contains(path.local_ip)) continue;
    if (!first_path) first_path = path;
    if (can_bind && !port.socket.IsOpen()) can_bind = port.socket.BindSourcePort().ok();
    if (port.socket.IsOpen() && !port.flows.contains(path)) return InsertFlow(port, client, path);
  }
  if (!first_path) return nullptr;
  Port* const port = ReplacePort();
  return port == nullptr ? nullptr : InsertFlow(*port, client, *first_path);
}

Flow* FlowTable::SendToServer(Flow& flow, std::string_view payload) {
  flow.last_datagram_time = Clock::now();
  if (flow.socket->Send(flow.server, payload) || IsLocalIp(flow.server.local_ip)) return &flow;
  const Flow old_flow = flow;
  lost_source_ips_.insert(old_flow.server.local_ip);
  default_source_ips_.erase(old_flow.server.peer.ip);
  Flow* const new_flow = AddFlow(old_flow.client, old_flow.server.peer);
  if (new_flow == nullptr) return FindFlow(old_flow.client);
  new_flow->pin = old_flow.pin;
  new_flow->socket->Send(new_flow->server, payload);
  return new_flow;
}

void FlowTable::RemoveIdleFlows(TimePoint idle_since, size_t call_count,
                                const std::function<void(Flow&)>& visit_flow) {
  for (size_t count = 0; count * call_count < ports_.size(); ++count) {
    Port& port = ports_[next_port_index_];
    RemoveFlowsIdleSince(port, idle_since);
    if (port.flows.empty()) port.socket.Close();
    for (auto& [path, flow] : port.flows) {
      if (FindFlow(flow.client) == &flow) visit_flow(flow);
    }
    next_port_index_ = (next_port_index_ + 1) % ports_.size();
    if (next_port_index_ != 0) continue;
    default_source_ips_.clear();
    lost_source_ips_.clear();
  }
}

const std::vector<uint32_t>& FlowTable::GetSourceIps(Address server) {
  if (!options_.source_ips.empty()) return options_.source_ips;
  std::vector<uint32_t>& source_ips = default_source_ips_[server.ip];
  if (!source_ips.empty()) return source_ips;
  if (asio::ip::address_v4(server.ip).is_loopback()) {
    source_ips.resize(kLoopbackSourceCount);
    std::iota(source_ips.begin(), source_ips.end(), INADDR_LOOPBACK);
  } else if (const uint32_t ip = FindSourceIp(0, server); ip != 0) {
    source_ips = {ip};
  }
  return source_ips;
}

Flow* FlowTable::InsertFlow(Port& port, const Path& client, const Path& server) {
  Flow& flow = port.flows[server] = {client, server, &port.socket, Clock::now()};
  ++flow_count_;
  return flows_by_client_[client] = &flow;
}

void FlowTable::RemoveFlowsIdleSince(Port& port, TimePoint time) {
  absl::erase_if(port.flows, [&](const auto& entry) {
    const Flow& flow = entry.second;
    if (flow.last_datagram_time > time) return false;
    if (FindFlow(flow.client) == &flow) flows_by_client_.erase(flow.client);
    --flow_count_;
    return true;
  });
}

FlowTable::Port* FlowTable::ReplacePort() {
  Port* oldest_port = &ports_.front();
  TimePoint oldest_time = TimePoint::max();
  for (int sample = 0; sample < kEvictionSampleCount; ++sample) {
    Port& port = ports_[random_() % ports_.size()];
    if (!port.socket.IsOpen()) continue;
    TimePoint time;
    for (const auto& [path, flow] : port.flows) time = std::max(time, flow.last_datagram_time);
    if (time < oldest_time) std::tie(oldest_port, oldest_time) = std::pair(&port, time);
  }
  if (!oldest_port->socket.BindSourcePort().ok()) return nullptr;
  eviction_count_ += oldest_port->flows.size();
  RemoveFlowsIdleSince(*oldest_port, TimePoint::max());
  return oldest_port;
}

}  // namespace capsule::udp_proxy
