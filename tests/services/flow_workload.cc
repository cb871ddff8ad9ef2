#include "services/flow_workload.h"

#include <algorithm>

namespace capsule::services {

EchoBackends::EchoBackends(uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    Endpoint& endpoint = *endpoints_.emplace_back(Endpoint::Open(kAnyLoopbackPort).value());
    threads_.emplace_back([&endpoint, index](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        for (const Forward& forward : endpoint.Poll(std::chrono::milliseconds(10))) {
          const RoutedPacket packet = LoadBalancer::ParseForward(forward).value();
          LoadBalancer::Reply(endpoint, forward.target, packet,
                              std::to_string(index).append(packet.payload));
        }
      }
    });
  }
}

std::vector<Address> EchoBackends::GetAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(endpoints_.size());
  for (const auto& endpoint : endpoints_) addresses.push_back(endpoint->GetAddress());
  return addresses;
}

void EchoBackends::Accept(const Allocation& allocation) {
  for (const auto& endpoint : endpoints_) EXPECT_TRUE(endpoint->Accept(allocation).ok());
}

FlowWorkload::FlowWorkload(const Allocation& allocation, uint32_t flow_count)
    : balancer_(LoadBalancer::Open(allocation, {std::chrono::hours(1)}).value()),
      flows_(flow_count) {
  Start();
}

FlowWorkload::~FlowWorkload() {
  Stop();
  for (const LostPin& lost : lost_pins_) {
    EXPECT_TRUE(IsExplained(lost)) << "flow " << lost.flow << " left backend " << lost.pin.backend;
  }
  for (uint32_t backend = 0; backend < kMaxEndpoints; ++backend) {
    EXPECT_TRUE(last_send_times_[backend] < removal_times_[backend].value_or(TimePoint::max()))
        << "backend " << backend << " received a packet that was sent after its removal";
  }
}

void FlowWorkload::RunResize(const std::function<std::vector<Word>()>& resize) {
  const TimePoint start_time = Clock::now();
  std::vector<Word> evicted_hashes = resize();
  changes_.push_back({start_time, Clock::now(), std::move(evicted_hashes), {}});
}

void FlowWorkload::SetPool(const Pool& pool) {
  const TimePoint start_time = Clock::now();
  ASSERT_OK(balancer_.SetPool(pool));
  changes_.push_back({start_time, Clock::now(), {}, pool.removed_backends});
  for (size_t backend = 0; backend < pool.weights.size(); ++backend) {
    if (pool.weights[backend] > 0) removal_times_[backend].reset();
  }
  for (const uint32_t backend : pool.removed_backends) removal_times_[backend] = Clock::now();
}

void FlowWorkload::Submit(Channel& channel) {
  const uint64_t flow = random_() % flows_.size();
  if (flows_[flow].send_time) return;
  flows_[flow].send_time = Clock::now();
  ASSERT_TRUE(balancer_.SubmitPacket(channel, flow, "!", flow));
}

void FlowWorkload::CheckCompletion(const Completion& completion) {
  Flow& flow = flows_[completion.tag];
  const TimePoint send_time = std::exchange(flow.send_time, std::nullopt).value_or(TimePoint());
  if (!completion.IsOk()) {
    EXPECT_NE(completion.outcome, Outcome::kFaulted);
    return;
  }
  ASSERT_OK_AND_ASSIGN(const RoutedPacket packet, LoadBalancer::ParseReply(completion));
  EXPECT_EQ(packet.flow, completion.tag);
  EXPECT_EQ(packet.payload, std::to_string(packet.backend) + "!");
  last_send_times_[packet.backend] = std::max(last_send_times_[packet.backend], send_time);
  if (flow.pin && packet.state == PinState::kPinned && packet.backend == flow.pin->backend) {
    ++kept_pin_count_;
  } else if (flow.pin) {
    lost_pins_.push_back({packet.flow, *flow.pin, Clock::now()});
  }
  flow.pin.reset();
  if (packet.state != PinState::kUnpinned) flow.pin = {packet.backend, send_time};
}

bool FlowWorkload::IsExplained(const LostPin& lost) const {
  const auto is_flow_hash = [hashes = LoadBalancer::GetFlowHashes(lost.flow)](Word hash) {
    return std::ranges::count(hashes, static_cast<uint32_t>(hash)) > 0;
  };
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.start_time <= lost.detection_time && lost.pin.send_time <= change.end_time &&
           (std::ranges::count(change.removed_backends, lost.pin.backend) > 0 ||
            std::ranges::any_of(change.evicted_hashes, is_flow_hash));
  });
}

}  // namespace capsule::services
