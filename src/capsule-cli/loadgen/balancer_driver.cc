#include <absl/container/flat_hash_set.h>

#include "base/status.h"
#include "capsule/services/load_balancer.h"
#include "cli_limits/limits.h"
#include "loadgen/driver.h"

namespace capsule::loadgen {
namespace {

using services::LoadBalancer;
using services::PinState;

// Leaves room for the difference between the clocks of two switches.
constexpr uint32_t kMinIdleMs = kFlowIdleTimeout.count() * 9 / 10;

uint32_t ToMilliseconds(int64_t time_ns) {
  return (time_ns + kMaxWarmupS * std::nano::den) / 1'000'000;
}

BalancerModel::Pin ToModelPin(PinState state) {
  if (state == PinState::kPinned) return BalancerModel::Pin::kExisting;
  return state == PinState::kNew ? BalancerModel::Pin::kNew : BalancerModel::Pin::kNone;
}

class BalancerDriver : public Driver {
 public:
  BalancerDriver(const DriverOptions& options, LoadBalancer balancer)
      : balancer_(std::move(balancer)),
        model_(options.tracked_key_count, kMinIdleMs),
        endpoint_socket_count_(options.workload.sockets.endpoint_count),
        client_count_(options.workload.sockets.GetClientCount()),
        tracked_key_count_(options.tracked_key_count),
        tag_(options.tag_prefix),
        random_(options.salt, 0) {
    packets_since_change_ =
        random_.DrawBelow(options.workload.phases.front().traffic.pool_change_interval);
  }

  // After a failure, Submit tries again.
  void SetFirstPool() {
    if (!balancer_.SetPool(BeginPoolChange()).ok()) return;
    model_.EndPoolChange();
    has_pool_ = true;
  }

  void PrefetchCheck(const Operation& operation) const override {
    Prefetch(model_.GetKeyState(operation.key));
  }

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& traffic) override {
    const bool changes_pools = operation.client_index == 0;
    if (changes_pools && (packets_since_change_ >= traffic.pool_change_interval || !has_pool_) &&
        !update_) {
      StartPoolUpdate(channel);
    }
    operation.may_fault = !has_pool_;
    operation.expectation =
        model_.BeginPacket(operation.key, ToMilliseconds(operation.scheduled_ns));
    if (!balancer_.SubmitPacket(channel, operation.key, {}, tag)) return false;
    if (changes_pools) packets_since_change_ += client_count_;
    return true;
  }

  Judgement Check(const Completion& completion, const Operation& operation,
                  int64_t now_ns) override {
    if (completion.outcome == Outcome::kFaulted && operation.may_fault) {
      return {Verdict::kDeclined};
    }
    const absl::StatusOr<services::RoutedPacket> packet = LoadBalancer::ParseReply(completion);
    if (!packet.ok() || packet->flow != operation.key || packet->payload.size() != 1) {
      return MakeJudgement("a packet faulted or has a malformed reply");
    }
    if (static_cast<uint8_t>(packet->payload[0]) != packet->backend % endpoint_socket_count_) {
      return MakeJudgement("a packet reached the socket of another backend");
    }
    return MakeJudgement(model_.CheckPacket(operation.key, operation.expectation, packet->backend,
                                            ToModelPin(packet->state), ToMilliseconds(now_ns)));
  }

  void HandleForward(const Forward& forward, uint32_t socket_index, Endpoint& endpoint,
                     Channel* /*origin_channel*/) override {
    if (const std::optional<services::RoutedPacket> packet = LoadBalancer::ParseForward(forward)) {
      const char payload = static_cast<char>(socket_index);
      LoadBalancer::Reply(endpoint, forward.target, *packet, {&payload, 1});
    }
  }

  void HandleOwnCompletion(const Completion& completion, Endpoint* /*origin_endpoint*/,
                           Channel& channel) override {
    const std::optional<absl::Status> result = update_->HandleCompletion(completion, channel);
    if (!result) return;
    update_.reset();
    if (!result->ok()) return;
    model_.EndPoolChange();
    has_pool_ = true;
    packets_since_change_ = 0;
  }

  void HandleLoss() override { model_.Reset(); }

  void BeginShrink() override { model_.BeginShrink(); }

  std::function<void()> PrepareEndOfShrink(
      const absl::StatusOr<AllocationChange>& change) override {
    const bool are_evictions_known =
        change.ok() && change->evicted_key_hashes.size() == change->evicted_row_count;
    absl::flat_hash_set<Word> hashes;
    if (are_evictions_known) {
      for (const Word hash : change->evicted_key_hashes) hashes.insert(static_cast<uint32_t>(hash));
    }
    std::vector<uint32_t> flows;
    for (uint32_t flow = 0; flow < tracked_key_count_; ++flow) {
      const auto [first_hash, second_hash] = LoadBalancer::GetFlowHashes(flow);
      if (!are_evictions_known || hashes.contains(first_hash) || hashes.contains(second_hash)) {
        flows.push_back(flow);
      }
    }
    return [this, flows = std::move(flows)] { model_.EndShrink(flows); };
  }

 private:
  enum class StoreState : uint8_t { kIdle, kPending, kStored };

  // Chooses about half of the backends, with weights from 1 to 4.
  services::Pool BeginPoolChange() {
    const uint8_t members = random_() | 1 << random_.DrawBelow(kBackendCount);
    services::Pool pool;
    for (uint32_t backend = 0; backend < kBackendCount; ++backend) {
      pool.weights.push_back((members >> backend & 1) * (1 + random_.DrawBelow(4)));
    }
    model_.BeginPoolChange(members);
    return pool;
  }

  // The first call asks the allocator to store a new pool. A later one writes it to the switch.
  void StartPoolUpdate(Channel& channel) {
    if (*store_state_ == StoreState::kPending) return;
    if (*store_state_ == StoreState::kIdle) {
      *store_state_ = StoreState::kPending;
      return balancer_.StorePoolAsync(
          BeginPoolChange(), [state = store_state_](const absl::Status& status) {
            *state = status.ok() ? StoreState::kStored : StoreState::kIdle;
          });
    }
    *store_state_ = StoreState::kIdle;
    auto update = services::PoolUpdate::Start(balancer_, channel, tag_);
    if (update.ok()) update_ = *std::move(update);
  }

  LoadBalancer balancer_;
  BalancerModel model_;
  // A pool has been stored and written. After a loss the balancer restores it.
  std::atomic<bool> has_pool_ = false;
  std::unique_ptr<services::PoolUpdate> update_;
  // Shared with a callback that may outlive the driver.
  const std::shared_ptr<std::atomic<StoreState>> store_state_ =
      std::make_shared<std::atomic<StoreState>>(StoreState::kIdle);
  uint32_t endpoint_socket_count_;
  uint32_t client_count_;
  uint32_t tracked_key_count_;
  uint64_t tag_;
  Random random_;
  // Estimated by client 0, in a cache line that the other clients do not read.
  alignas(64) uint64_t packets_since_change_ = 0;
};

}  // namespace

DriverOrError OpenBalancerDriver(const DriverOptions& options) {
  services::LoadBalancerOptions balancer_options;
  if (options.has_clients) balancer_options.idle_timeout = kFlowIdleTimeout;
  CAPSULE_ASSIGN_OR_RETURN(LoadBalancer balancer,
                           LoadBalancer::Open(options.allocation, balancer_options));
  auto driver = std::make_unique<BalancerDriver>(options, std::move(balancer));
  if (options.has_clients) driver->SetFirstPool();
  return driver;
}

}  // namespace capsule::loadgen
