#include "capsule/services/load_balancer.h"

#include <array>
#include <thread>

#include "base/status.h"
#include "client_limits/limits.h"
#include "services/hash.h"
#include "services/load_balancer_layout.h"
#include "services/pool_state.h"
#include "services/stored_pool.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The second way uses bits of the flow hash that select neither the first row nor the pool slot.
constexpr int kSecondHashShift = 22;

// The argument and the results of a forward, which a backend returns unchanged.
enum RouteWord : uint8_t { kRouteFlowHash, kRouteBackend, kRouteState, kRouteWordCount };

static_assert(static_cast<int>(PinState::kPinned) == 0 && static_cast<int>(PinState::kNew) == 1 &&
              static_cast<int>(PinState::kUnpinned) == 2);

// load_balancer_layout.h describes the arrays.
constexpr std::string_view kRouteSource = R"(
    {declarations}
    .argument flow
    .result   {results}
    .const    NEW 1
    .const    UNPINNED 2
    .const    LOW_HALF 0xffffffff
      {prologue}
      row       guard_index, guard, flow
      row       index, first_flow, flow
      shr       row_hash, flow, {second_shift} ; Rows known before the first access are prefetched.
      row       second_index, second_claim, row_hash
      shr       slot, flow, {slot_shift}
      time      now
      add       deadline, now, {idle_timeout_us}
      read      choice, pool[slot]
      and       choice, choice, {backend_mask}
      fetch_max old, guard[guard_index], deadline
      jge       old, now, find_first
      rows      guard_count, guard           ; During a resize a guard may cover only some of the
      rows      row_count, first_flow        ; flows of a row, and then proves nothing.
      jgt       guard_count, row_count, find_first
      write     first_flow[index], flow
      write     first_deadline[index], deadline
      jump      assign_first
    find_first:
      read      owner, first_flow[index]
      jne       owner, flow, find_second
      fetch_max old, first_deadline[index], deadline
      jlt       old, now, assign_first
      cas       backend, first_backend[index], 0, choice
      jeq       backend, 0, assigned         ; The flow's backend was removed.
      sub       backend, backend, 1
      {finish}
    assign_first:
      write     first_backend[index], choice
      jump      assigned

    find_second:
      add       word, deadline, 0x100000     ; Rounds the deadline up.
      shl       word, word, 12
      and       word, word, 0xffffffff00000000
      and       row_hash, row_hash, LOW_HALF
      or        word, word, row_hash
      shl       limit, now, 12
      claim     old, second_claim[second_index], limit, word, LOW_HALF
      jlt       old, limit, take_second
      and       old, old, LOW_HALF
      jne       old, row_hash, unpinned
      fetch_max old, second_deadline[second_index], deadline
      jlt       old, now, assign_second
      read      owner, second_flow[second_index]
      jne       owner, flow, unpinned
      cas       backend, second_backend[second_index], 0, choice
      jeq       backend, 0, assigned
      sub       backend, backend, 1
      {finish}
    take_second:
      write     second_deadline[second_index], deadline
    assign_second:
      write     second_flow[second_index], flow
      write     second_backend[second_index], choice

    assigned:
      mov       state, NEW
      sub       backend, choice, 1
      {finish}
    unpinned:
      mov       state, UNPINNED
      sub       backend, choice, 1
      {finish}
)";

// The reply to a lookup has the words that a backend would return.
const Program& GetRouteProgram(const LoadBalancerOptions& options, bool is_lookup) {
  return GetSharedProgram(fmt::format(
      kRouteSource, fmt::arg("declarations", kLoadBalancerDeclarations),
      fmt::arg("results", is_lookup ? "flow_copy, backend, state" : "backend, state"),
      fmt::arg("prologue", is_lookup ? "mov flow_copy, flow" : ""),
      fmt::arg("finish", is_lookup ? "reply" : "forward backend"),
      fmt::arg("slot_shift", kPoolSlotShift), fmt::arg("second_shift", kSecondHashShift),
      fmt::arg("idle_timeout_us", std::chrono::microseconds(options.idle_timeout).count()),
      fmt::arg("backend_mask", kPoolBackendMask)));
}

std::optional<RoutedPacket> ParseRouteWords(std::span<const Word> words, std::string_view payload) {
  if (words.size() != kRouteWordCount || words[kRouteBackend] >= kMaxEndpoints ||
      words[kRouteState] > static_cast<Word>(PinState::kUnpinned)) {
    return std::nullopt;
  }
  return RoutedPacket{UnhashKey(words[kRouteFlowHash]), static_cast<uint32_t>(words[kRouteBackend]),
                      static_cast<PinState>(words[kRouteState]), payload};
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
      program_(&GetRouteProgram(options, /*is_lookup=*/false)),
      lookup_program_(&GetRouteProgram(options, /*is_lookup=*/true)),
      state_(std::make_shared<PoolState>()) {}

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
    state_->revision = info.revision;
    if (std::exchange(state_->metadata, info.spec.metadata) != info.spec.metadata) {
      const std::optional<Pool> pool = ParseStoredPool(info.spec.metadata);
      state_->slots = pool ? std::optional(AssignPoolSlots(pool->weights)) : std::nullopt;
    }
  }
  return state_->slots ? std::optional(GetHashedBackend(*state_->slots, flow)) : std::nullopt;
}

inline Request LoadBalancer::MakeRequest(uint64_t flow, std::string_view payload,
                                         std::array<Word, kRouteWordCount>& words) const {
  words[kRouteFlowHash] = HashKey(flow);
  Request request = {.arguments = std::span(words).first(1), .payload = payload};
  if (const auto backend = IsSwitchReady() ? std::nullopt : FindHashedBackend(flow)) [[unlikely]] {
    words[kRouteBackend] = *backend;
    words[kRouteState] = static_cast<Word>(PinState::kUnpinned);
    request.bypass = Bypass::kAlways;
    request.bypass_endpoint_index = *backend;
    request.bypass_words = std::span(words).subspan(kRouteBackend);
  }
  return request;
}

absl::StatusOr<RoutedPacket> LoadBalancer::Route(Channel& channel, uint64_t flow,
                                                 std::string_view payload) const {
  std::array<Word, kRouteWordCount> words;
  return ParseReply(channel.Call(allocation_, *program_, MakeRequest(flow, payload, words)));
}

bool LoadBalancer::SubmitPacket(Channel& channel, uint64_t flow, std::string_view payload,
                                uint64_t tag, bool expect_reply) const {
  std::array<Word, kRouteWordCount> words;
  Request request = MakeRequest(flow, payload, words);
  request.tag = tag;
  request.expect_reply = expect_reply;
  return channel.Submit(allocation_, *program_, request);
}

bool LoadBalancer::SubmitLookup(Channel& channel, uint64_t flow, uint64_t tag) const {
  const Word hash = HashKey(flow);
  return channel.Submit(allocation_, *lookup_program_,
                        {.arguments = {&hash, 1}, .tag = tag, .idempotent = true});
}

absl::StatusOr<RoutedPacket> LoadBalancer::ParseReply(const Completion& completion) {
  if (completion.outcome == Outcome::kFaulted) {
    return absl::FailedPreconditionError(
        "the switch has no pool, or the flow's backend is not an endpoint; call SetPool, with each "
        "unused index in removed_backends");
  }
  if (!completion.IsOk()) return ToStatus(completion);
  if (auto packet = ParseRouteWords(completion.results, completion.payload)) return *packet;
  return absl::InternalError("the reply is not from LoadBalancer::Reply");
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
