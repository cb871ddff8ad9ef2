#include "capsule/services/load_balancer.h"

#include <array>
#include <bit>

#include "base/status.h"
#include "services/hash.h"
#include "services/load_balancer_layout.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr std::chrono::milliseconds kMaxIdleTimeout = std::chrono::hours(24);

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
    .result   backend, state
    .const    NEW 1
    .const    UNPINNED 2
    .const    LOW_HALF 0xffffffff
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
      forward   backend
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
      forward   backend
    take_second:
      write     second_deadline[second_index], deadline
    assign_second:
      write     second_flow[second_index], flow
      write     second_backend[second_index], choice

    assigned:
      mov       state, NEW
      sub       backend, choice, 1
      forward   backend
    unpinned:
      mov       state, UNPINNED
      sub       backend, choice, 1
      forward   backend
)";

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
  const std::string source = fmt::format(
      kRouteSource, fmt::arg("declarations", kLoadBalancerDeclarations),
      fmt::arg("slot_shift", 64 - std::countr_zero(kPoolSlotCount)),
      fmt::arg("second_shift", kSecondHashShift),
      fmt::arg("idle_timeout_us", std::chrono::microseconds(options.idle_timeout).count()),
      fmt::arg("backend_mask", kPoolBackendMask));
  return LoadBalancer(allocation, GetSharedProgram(source));
}

LoadBalancer::LoadBalancer(Allocation allocation, const Program& program)
    : allocation_(std::move(allocation)), program_(&program) {}

std::array<uint32_t, 2> LoadBalancer::GetFlowHashes(uint64_t flow) {
  const Word hash = HashKey(flow);
  return {static_cast<uint32_t>(hash), static_cast<uint32_t>(hash >> kSecondHashShift)};
}

absl::Status LoadBalancer::SetPool(const Pool& pool) const {
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open());
  CAPSULE_ASSIGN_OR_RETURN(const auto update, PoolUpdate::Start(*this, pool, *channel, 0));
  while (true) {
    for (const Completion& completion : channel->Poll(std::chrono::seconds(1))) {
      if (auto status = update->HandleCompletion(completion, *channel)) return *status;
    }
  }
}

absl::StatusOr<RoutedPacket> LoadBalancer::Route(Channel& channel, uint64_t flow,
                                                 std::string_view payload) const {
  const Word hash = HashKey(flow);
  return ParseReply(
      channel.Call(allocation_, *program_, {.arguments = {&hash, 1}, .payload = payload}));
}

bool LoadBalancer::SubmitPacket(Channel& channel, uint64_t flow, std::string_view payload,
                                uint64_t tag, bool expect_reply) const {
  const Word hash = HashKey(flow);
  return channel.Submit(
      allocation_, *program_,
      {.arguments = {&hash, 1}, .payload = payload, .tag = tag, .expect_reply = expect_reply});
}

absl::StatusOr<RoutedPacket> LoadBalancer::ParseReply(const Completion& completion) {
  if (completion.outcome == Outcome::kFaulted) {
    return absl::FailedPreconditionError(
        "the pool is empty or the flow's backend is not a registered endpoint; call SetPool");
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
