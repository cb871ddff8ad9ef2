#include "capsule/services/load_balancer.h"

#include <array>
#include <thread>

#include "base/status.h"
#include "client_limits/limits.h"
#include "services/hash.h"
#include "services/known_pins.h"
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

PinKey MakePinKey(const Allocation& allocation, uint64_t flow) {
  return {allocation.GetHandleHash(), allocation.GetEpoch(), HashKey(flow)};
}

}  // namespace

std::string_view GetPinStateName(PinState state) {
  constexpr std::array<std::string_view, 3> kNames = {"pinned", "new", "unpinned"};
  return kNames.at(static_cast<size_t>(state));
}

absl::StatusOr<LoadBalancer> LoadBalancer::Open(const Allocation& allocation,
                                                const LoadBalancerOptions& options) {
  if (options.idle_timeout.count() < 1 || options.idle_timeout > kMaxIdleTimeout) {
    return MakeInvalidArgument("idle_timeout is {} ms, but must be from 1 to {}",
                               options.idle_timeout.count(), kMaxIdleTimeout.count());
  }
  if (!AreLoadBalancerTables(allocation.GetInfo().spec.tables)) {
    return MakeWrongTablesError(allocation, "LoadBalancer");
  }
  LoadBalancer balancer(allocation, options);
  if (!ParseStoredPool(allocation.GetInfo().spec.metadata)) {
    balancer.state_->ready_epoch = allocation.GetEpoch();
  } else if (allocation.IsSwitchAvailable()) {
    // After a failure, IsSwitchReady tries again.
    balancer.RestorePool().IgnoreError();
  }
  return balancer;
}

LoadBalancer::LoadBalancer(Allocation allocation, const LoadBalancerOptions& options)
    : allocation_(std::move(allocation)),
      program_(&GetForwardProgram(options.idle_timeout)),
      lookup_program_(&GetLookupProgram(options.idle_timeout)),
      state_(std::make_shared<PoolState>(allocation_, options)) {}

std::array<uint32_t, 2> LoadBalancer::GetFlowHashes(uint64_t flow) {
  const Word hash = HashKey(flow);
  return {static_cast<uint32_t>(hash), static_cast<uint32_t>(hash >> kSecondHashShift)};
}

bool LoadBalancer::IsSwitchReady() const {
  if (!allocation_.IsSwitchAvailable()) return false;
  if (state_->ready_epoch == allocation_.GetEpoch()) [[likely]] {
    return true;
  }
  if (!state_->is_restoring.exchange(true)) {
    // Detached, so that no destructor waits for a switch. The thread owns all that it uses.
    std::thread([balancer = *this] {
      if (!balancer.RestorePool().ok()) std::this_thread::sleep_for(kRestoreRetryInterval);
      balancer.state_->is_restoring = false;
    }).detach();
  }
  return false;
}

std::optional<uint32_t> LoadBalancer::FindHashedBackend(uint64_t flow) const {
  const std::scoped_lock lock(state_->mutex);
  if (state_->revision != allocation_.GetRevision()) {
    const AllocationInfo info = allocation_.GetInfo();
    PinTracker::ApplyRecord(allocation_.GetHandleHash(), info);
    state_->revision = info.revision;
    state_->metadata_version = info.spec.metadata_version;
    state_->restoring_programs = {};
    state_->backends.reset();
    for (const Backend& backend : ListBackends()) state_->backends.set(backend.index);
    if (std::exchange(state_->metadata, info.spec.metadata) != info.spec.metadata) {
      const std::optional<Pool> pool = ParseStoredPool(info.spec.metadata);
      state_->slots = pool ? std::optional(AssignPoolSlots(pool->weights)) : std::nullopt;
    }
  }
  return state_->slots ? std::optional(GetHashedBackend(*state_->slots, flow)) : std::nullopt;
}

std::optional<uint32_t> LoadBalancer::FindBypassBackend(uint64_t flow) const {
  return PredictBackend(flow, /*ignores_overrides=*/false);
}

std::optional<uint32_t> LoadBalancer::PredictBackend(uint64_t flow, bool ignores_overrides) const {
  const std::optional<uint32_t> hashed_backend = FindHashedBackend(flow);
  if (!hashed_backend) return std::nullopt;
  const std::scoped_lock lock(state_->mutex);
  return state_->pins.FindBackend(HashKey(flow), *hashed_backend, state_->backends,
                                  state_->options.idle_timeout, ignores_overrides);
}

const Program& LoadBalancer::ChooseProgramAfterBypass(uint64_t flow) const {
  const std::chrono::milliseconds idle_timeout = state_->options.idle_timeout;
  TimePoint bypass_time = state_->pins.last_bypass_time();
  const auto bypass_age = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - bypass_time);
  if (bypass_age > idle_timeout) {
    state_->pins.last_bypass_time().compare_exchange_strong(bypass_time, TimePoint());
    return *program_;
  }
  const PinKey key = MakePinKey(allocation_, flow);
  const std::optional<uint32_t> backend = FindPin(key, idle_timeout);
  // A pin that was recorded well after the bypass is in the switch.
  if (!backend || FindPin(key, bypass_age / 2) || backend == FindHashedBackend(flow)) {
    return *program_;
  }
  const std::scoped_lock lock(state_->mutex);
  if (!state_->backends[*backend] || state_->pins.MayHaveBeenRemoved(*backend)) return *program_;
  const Program*& program = state_->restoring_programs[*backend];
  if (program == nullptr) {
    program = &GetRestoringProgram(idle_timeout, *backend, state_->metadata_version);
  }
  return *program;
}

inline const Program& LoadBalancer::PrepareRequest(uint64_t flow, Request& request,
                                                   std::array<Word, kRouteWordCount>& words) const {
  words[kRouteFlowHash] = HashKey(flow);
  request.arguments = std::span(words).first(1);
  const std::optional<uint32_t> backend = IsSwitchReady() ? std::nullopt : FindHashedBackend(flow);
  if (!backend) [[likely]] {
    return state_->pins.last_bypass_time().load() == TimePoint() ? *program_
                                                                 : ChooseProgramAfterBypass(flow);
  }
  const auto get_fallback_program = [&]() -> const Program& {
    const std::scoped_lock lock(state_->mutex);
    const Program*& program = state_->fallback_programs[*backend];
    if (program == nullptr) program = &GetForwardProgram(state_->options.idle_timeout, backend);
    return *program;
  };
  // Another process may have restored the pool and pinned the flow, which only the switch knows.
  if (allocation_.IsSwitchAvailable()) return get_fallback_program();
  // Read before the choice, so that a concurrent change cannot be taken for confirmed.
  request.bypass_revision = allocation_.GetRevision();
  const std::optional<uint32_t> certain_backend = FindBypassBackend(flow);
  state_->pins.last_bypass_time() = Clock::now();
  words[kRouteBackend] =
      certain_backend ? *certain_backend : FindHashedBackend(flow).value_or(*backend);
  words[kRouteState] = static_cast<Word>(PinState::kUnpinned);
  request.bypass = certain_backend ? Bypass::kAlways : Bypass::kIfLost;
  request.bypass_endpoint_index = words[kRouteBackend];
  request.bypass_words = std::span(words).subspan(kRouteBackend);
  // The switch may return before the bypass, without the pool or after the pin has expired.
  const Program& program = ChooseProgramAfterBypass(flow);
  return &program == program_ ? get_fallback_program() : program;
}

absl::StatusOr<RoutedPacket> LoadBalancer::Route(Channel& channel, uint64_t flow,
                                                 std::string_view payload) const {
  std::array<Word, kRouteWordCount> words;
  Request request = {.payload = payload};
  const Program& program = PrepareRequest(flow, request, words);
  return ParseReply(channel.Call(allocation_, program, request));
}

bool LoadBalancer::SubmitPacket(Channel& channel, uint64_t flow, std::string_view payload,
                                uint64_t tag, bool expect_reply) const {
  std::array<Word, kRouteWordCount> words;
  Request request = {.payload = payload, .tag = tag, .expect_reply = expect_reply};
  const Program& program = PrepareRequest(flow, request, words);
  if (!channel.Submit(allocation_, program, request)) return false;
  if (!expect_reply && request.bypass == Bypass::kNever) {
    // No reply will show that this packet has renewed the pin.
    const PinKey key = MakePinKey(allocation_, flow);
    if (const auto backend = FindPin(key, state_->options.idle_timeout)) RecordPin(key, backend);
  }
  return true;
}

bool LoadBalancer::SubmitLookup(Channel& channel, uint64_t flow, uint64_t tag) const {
  const Word hash = HashKey(flow);
  return channel.Submit(allocation_, *lookup_program_,
                        {.arguments = {&hash, 1}, .tag = tag, .idempotent = true});
}

absl::StatusOr<RoutedPacket> LoadBalancer::ParseReply(const Completion& completion) {
  const std::span<const Word> words =
      completion.outcome == Outcome::kReplied && completion.results.size() == kLookupResultCount
          ? completion.results.first(kRouteWordCount)
          : completion.results;
  if (completion.outcome == Outcome::kFaulted ||
      (words.size() == kRouteWordCount && words[kRouteBackend] == UINT64_MAX)) {
    return absl::FailedPreconditionError(
        "the switch has no pool, or the flow's backend is not an endpoint; call SetPool, with each "
        "unused index in removed_backends");
  }
  if (!completion.IsOk()) return ToStatus(completion);
  const std::optional<RoutedPacket> packet = ParseRouteWords(words, completion.payload);
  if (!packet) return absl::InternalError("the reply is not from LoadBalancer::Reply");
  if (completion.outcome == Outcome::kEndpointReplied && !completion.bypassed) {
    RecordPin({completion.allocation_hash, completion.epoch, completion.results[kRouteFlowHash]},
              packet->state == PinState::kUnpinned ? std::nullopt : std::optional(packet->backend));
  }
  return *packet;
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
