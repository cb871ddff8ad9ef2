#include "capsule/services/load_balancer.h"

#include <array>
#include <thread>

#include "base/hot_memory.h"
#include "base/status.h"
#include "base/thread.h"
#include "client/epoch_limit.h"
#include "client_limits/limits.h"
#include "hashing/key_hash.h"
#include "services/pool_state.h"
#include "services/route_program.h"
#include "services/stored_pool.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The argument and the results of a forward, which a backend returns unchanged.
enum RouteWord : uint8_t { kRouteFlowHash, kRouteBackend, kRouteState, kRouteWordCount };

std::optional<RoutedPacket> ParseRouteWords(std::span<const Word> words, std::string_view payload) {
  if (words.size() != kRouteWordCount || words[kRouteBackend] >= kMaxEndpoints ||
      words[kRouteState] > static_cast<Word>(PinState::kUnpinned)) {
    return std::nullopt;
  }
  return RoutedPacket{UnhashKey(words[kRouteFlowHash]), static_cast<uint32_t>(words[kRouteBackend]),
                      static_cast<PinState>(words[kRouteState]), payload};
}

absl::Status StoreIdleTimeout(const Allocation& allocation,
                              std::chrono::milliseconds idle_timeout) {
  return RetryConflicts([&] {
    const AllocationSpec spec = allocation.GetInfo().spec;
    StoredPool pool = ParseStoredPool(spec);
    const auto stored_timeout = std::exchange(pool.idle_timeout, idle_timeout);
    if (stored_timeout == idle_timeout) return absl::OkStatus();
    CAPSULE_ASSIGN_OR_RETURN(const AllocationUpdate update, MakePoolUpdate(spec, pool));
    const absl::Status status = UpdateAllocation(allocation, update);
    // A handle without a Client uses its own value until one is stored.
    return !stored_timeout && absl::IsFailedPrecondition(status) ? absl::OkStatus() : status;
  });
}

}  // namespace

std::string_view GetPinStateName(PinState state) {
  constexpr std::array<std::string_view, 3> kNames = {"pinned", "new", "unpinned"};
  return kNames.at(static_cast<size_t>(state));
}

absl::StatusOr<LoadBalancer> LoadBalancer::Open(const Allocation& allocation,
                                                const LoadBalancerOptions& options) {
  if (options.idle_timeout &&
      (options.idle_timeout->count() < 1 || options.idle_timeout > kMaxIdleTimeout)) {
    return MakeInvalidArgument("idle_timeout is {} ms, but must be from 1 to {}",
                               options.idle_timeout->count(), kMaxIdleTimeout.count());
  }
  if (!AreLoadBalancerTables(allocation.GetInfo().spec.tables)) {
    return MakeWrongTablesError(allocation, "LoadBalancer");
  }
  if (!allocation.GetInfo().spec.is_managed) {
    absl::Status status = UpdateAllocation(allocation, {.marks_managed = true});
    // A handle without a Client leaves that to the process that stores the pool.
    if (!status.ok() && !absl::IsFailedPrecondition(status)) return status;
  }
  if (options.idle_timeout) {
    CAPSULE_RETURN_IF_ERROR(StoreIdleTimeout(allocation, *options.idle_timeout));
  }
  LoadBalancer balancer(allocation, options);
  // After a failure, the first packet tries again.
  if (allocation.IsSwitchAvailable()) balancer.PrepareEpoch().IgnoreError();
  return balancer;
}

LoadBalancer::LoadBalancer(Allocation allocation, const LoadBalancerOptions& options)
    : allocation_(std::move(allocation)),
      state_(std::allocate_shared<PoolState>(HotAllocator<PoolState>(), options)) {}

std::array<uint32_t, 2> LoadBalancer::GetFlowHashes(uint64_t flow) {
  const Word hash = HashKey(flow);
  return {static_cast<uint32_t>(hash), static_cast<uint32_t>(hash >> kSecondHashShift)};
}

bool LoadBalancer::IsSwitchReady() const {
  if (!allocation_.IsSwitchAvailable()) return false;
  RestorePoolIfMissing();
  return state_->ready_epoch == allocation_.GetEpoch();
}

absl::Status LoadBalancer::PrepareEpoch() const {
  const AllocationInfo info = allocation_.GetInfo();
  if (info.epoch < allocation_.GetEpoch()) {
    // A switch has reported the loss. The watch may be late.
    allocation_.ConfirmRecord(Clock::now());
    return absl::UnavailableError("the record of the adopted epoch has not arrived");
  }
  if (!ParseStoredPool(info.spec).weights.empty()) return RestorePool();
  state_->MarkRestored(info.epoch);
  return absl::OkStatus();
}

void LoadBalancer::RestorePoolIfMissing() const {
  if (state_->restored_epoch == allocation_.GetEpoch()) [[likely]] {
    return;
  }
  if (state_->is_restoring || allocation_.IsLost() || allocation_.IsInherited()) return;
  if (Clock::now() < state_->next_restore_time.load()) return;
  if (allocation_.GetInfo().state != AllocationState::kDeleted) StartRestoreThread();
}

void LoadBalancer::RestorePoolInBackground() const {
  state_->has_restore_request = true;
  StartRestoreThread();
}

void LoadBalancer::StartRestoreThread() const {
  if (state_->is_restoring.exchange(true)) return;
  // Detached, so that no destructor waits for a switch. The thread owns all that it uses.
  absl::StatusOr<Thread> thread = Thread::Start("capsule-pool", [balancer = *this] {
    Backoff& backoff = balancer.state_->restore_backoff;
    balancer.state_->has_restore_request = false;
    if (balancer.PrepareEpoch().ok()) {
      backoff.Reset();
    } else {
      std::this_thread::sleep_for(backoff.TakeDelay());
    }
    balancer.state_->is_restoring = false;
    if (balancer.state_->has_restore_request) return balancer.StartRestoreThread();
    // Packets may be waiting for the pool, and no further one need follow them.
    if (balancer.state_.use_count() > 1) balancer.RestorePoolIfMissing();
  });
  if (thread.ok()) return thread->Detach();
  // Packets carry their backend meanwhile, and a later one tries again.
  state_->next_restore_time = Clock::now() + state_->restore_backoff.TakeDelay();
  state_->is_restoring = false;
}

void LoadBalancer::PoolState::ReadRecord(const Allocation& allocation) {
  const std::scoped_lock lock(mutex);
  const AllocationInfo info = allocation.GetInfo();
  const StoredPool pool = ParseStoredPool(info.spec);
  const auto timeout =
      pool.idle_timeout.value_or(options.idle_timeout.value_or(kDefaultIdleTimeout));
  if (std::exchange(idle_timeout, timeout) != timeout) {
    forward_program = &GetForwardProgram(timeout);
    lookup_program = &GetLookupProgram(timeout);
    fallback_programs = {};
  }
  record_epoch = info.epoch;
  weights = pool.GetEffectivePool().weights;
  has_pool = !weights.empty();
  slots.reset();
  revision = info.revision;
}

const Program& LoadBalancer::PoolState::ChooseProgramWithoutPool(uint64_t flow, uint32_t epoch) {
  const std::scoped_lock lock(mutex);
  // A record from before the loss may have an old pool.
  if (record_epoch != epoch) return *forward_program;
  if (weights.empty()) return GetFallbackProgram(idle_timeout, std::nullopt);
  if (!slots) slots = AssignPoolSlots(weights);
  const uint32_t backend = GetHashedBackend(*slots, flow);
  const Program*& program = fallback_programs[backend];
  if (program == nullptr) program = &GetFallbackProgram(idle_timeout, backend);
  return *program;
}

inline const Program& LoadBalancer::ChoosePacketProgram(uint64_t flow) const {
  state_->FollowRecord(allocation_);
  const uint32_t epoch = allocation_.GetEpoch();
  if (state_->ready_epoch == epoch && state_->has_pool) [[likely]] {
    return *state_->forward_program;
  }
  return state_->ChooseProgramWithoutPool(flow, epoch);
}

absl::StatusOr<RoutedPacket> LoadBalancer::Route(Channel& channel, uint64_t flow,
                                                 std::string_view payload) const {
  const Word hash = HashKey(flow);
  const client::EpochLimit limit(channel, allocation_.GetEpoch());
  Request request = {.arguments = {&hash, 1}, .payload = payload};
  const Completion completion = channel.Call(allocation_, ChoosePacketProgram(flow), request);
  RestorePoolIfMissing();
  if (completion.outcome != Outcome::kReplied) return ParseReply(completion);
  request.retry_on_reply = true;
  return ParseReply(channel.Call(allocation_, ChoosePacketProgram(flow), request));
}

bool LoadBalancer::SubmitPacket(Channel& channel, uint64_t flow, std::string_view payload,
                                uint64_t tag, bool expect_reply) const {
  const Word hash = HashKey(flow);
  const bool is_accepted = channel.Submit(allocation_, ChoosePacketProgram(flow),
                                          {.arguments = {&hash, 1},
                                           .payload = payload,
                                           .tag = tag,
                                           .expect_reply = expect_reply,
                                           .retry_on_reply = true});
  // Afterwards, because another thread may have given the packet a new epoch.
  RestorePoolIfMissing();
  return is_accepted;
}

bool LoadBalancer::SubmitLookup(Channel& channel, uint64_t flow, uint64_t tag) const {
  state_->FollowRecord(allocation_);
  const Word hash = HashKey(flow);
  return channel.Submit(allocation_, *state_->lookup_program,
                        {.arguments = {&hash, 1}, .tag = tag, .idempotent = true});
}

absl::StatusOr<RoutedPacket> LoadBalancer::ParseReply(const Completion& completion) {
  const std::span<const Word> words = completion.results;
  if (completion.outcome == Outcome::kFaulted ||
      (words.size() == kRouteWordCount && words[kRouteBackend] == UINT64_MAX)) {
    return absl::FailedPreconditionError(
        "the switch has no pool, or the flow's backend is not an endpoint; call SetPool, with each "
        "unused index in removed_backends");
  }
  if (!completion.IsOk()) return ToStatus(completion);
  const std::optional<RoutedPacket> packet = ParseRouteWords(words, completion.payload);
  if (!packet) return absl::InternalError("the reply is not from LoadBalancer::Reply");
  // Field by field: a copy of what has just been built stalls on store forwarding.
  absl::StatusOr<RoutedPacket> result(absl::in_place);
  result->flow = packet->flow;
  result->backend = packet->backend;
  result->state = packet->state;
  result->payload = completion.payload;
  return result;
}

std::optional<RoutedPacket> LoadBalancer::ParseForward(const Forward& forward) {
  if (forward.arguments.size() != 1 || forward.words.size() != 2) return std::nullopt;
  return ParseRouteWords(std::array{forward.arguments[0], forward.words[0], forward.words[1]},
                         forward.payload);
}

bool LoadBalancer::Reply(Endpoint& endpoint, const ReplyTarget& target, const RoutedPacket& packet,
                         std::string_view payload) {
  const std::array<Word, kRouteWordCount> words = {HashKey(packet.flow), packet.backend,
                                                   static_cast<Word>(packet.state)};
  return endpoint.Reply(target, words, payload);
}

}  // namespace capsule::services
