#include "backend_agent.h"

#include <capsule/services/load_balancer.h>

#include <array>
#include <deque>

namespace udp_balancer {
namespace {

using capsule::services::LoadBalancer;

// The gateway's channel abandons a capsule after one second.
constexpr std::chrono::milliseconds kRequestTimeout{900};

}  // namespace

struct BackendAgent::Flow {
  struct Request {
    capsule::ReplyTarget target;
    capsule::services::RoutedPacket packet;
    asio::steady_timer::time_point deadline;
  };

  explicit Flow(asio::io_context& context) : socket(context), idle_timer(context) {}

  void DropExpiredRequests() {
    const auto now = std::chrono::steady_clock::now();
    while (!requests.empty() && requests.front().deadline < now) requests.pop_front();
  }

  asio::ip::udp::socket socket;
  asio::steady_timer idle_timer;
  // Unanswered, oldest first. Each can carry one datagram back.
  std::deque<Request> requests;
  std::array<char, kMaxPayloadBytes + 1> buffer{};
};

BackendAgent::BackendAgent(asio::io_context& context, std::unique_ptr<capsule::Endpoint> endpoint,
                           capsule::Address server, std::chrono::seconds idle_timeout)
    : context_(context),
      endpoint_(std::move(endpoint)),
      server_(server),
      idle_timeout_(idle_timeout),
      watcher_(context, endpoint_->GetFileDescriptor(), [this] { PassRequests(); }) {}

void BackendAgent::PassRequests() {
  for (const capsule::Forward& forward : endpoint_->Poll()) {
    auto packet = LoadBalancer::ParseForward(forward);
    const std::shared_ptr<Flow> flow = packet ? GetFlow(packet->flow) : nullptr;
    if (!packet || flow == nullptr) continue;
    asio::error_code ignored;
    flow->socket.send(asio::buffer(std::exchange(packet->payload, {})), 0, ignored);
    flow->DropExpiredRequests();
    flow->requests.push_back(
        {forward.target, *packet, std::chrono::steady_clock::now() + kRequestTimeout});
    flow->idle_timer.expires_after(idle_timeout_);
    flow->idle_timer.async_wait([this, flow, id = packet->flow](asio::error_code error) {
      if (error || flow->idle_timer.expiry() > std::chrono::steady_clock::now()) return;
      flow->socket.close();
      flows_.erase(id);
    });
  }
}

std::shared_ptr<BackendAgent::Flow> BackendAgent::GetFlow(uint64_t id) {
  if (const auto entry = flows_.find(id); entry != flows_.end()) return entry->second;
  const auto flow = std::make_shared<Flow>(context_);
  asio::error_code error;
  if (flow->socket.connect(ToAsio(server_), error)) return nullptr;
  ReceiveAnswer(flow);
  return flows_[id] = flow;
}

void BackendAgent::ReceiveAnswer(const std::shared_ptr<Flow>& flow) {
  flow->socket.async_receive(asio::buffer(flow->buffer), [this, flow](auto error, size_t size) {
    if (!flow->socket.is_open()) return;
    flow->DropExpiredRequests();
    if (!error && size <= kMaxPayloadBytes && !flow->requests.empty()) {
      const Flow::Request& request = flow->requests.front();
      LoadBalancer::Reply(*endpoint_, request.target, request.packet, {flow->buffer.data(), size});
      endpoint_->Flush();
      flow->requests.pop_front();
    }
    ReceiveAnswer(flow);
  });
}

}  // namespace udp_balancer
