#include "services/route_program.h"

#include <fmt/format.h>

#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

static_assert(static_cast<int>(PinState::kPinned) == 0 && static_cast<int>(PinState::kNew) == 1 &&
              static_cast<int>(PinState::kUnpinned) == 2);

// load_balancer_layout.h describes the arrays.
constexpr std::string_view kRouteSource = R"(
    {declarations}
    .argument {arguments}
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
      add       deadline, now, {lifetime_us}
      {choose}
      fetch_max old, guard[guard_index], deadline
      jeq       flow, 0, find_second         ; In the first way, 0 marks an empty row.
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
      cas       backend, first_backend[index], {replaced_word}, choice
      jeq       backend, {replaced_word}, assigned ; The flow's backend was removed.
      sub       backend, backend, 1
      {finish}
    assign_first:
      write     first_backend[index], choice
      jump      assigned

    find_second:
      add       word, {claim_end}, 0x100000  ; Rounds the deadline up.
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
      cas       backend, second_backend[second_index], {replaced_word}, choice
      jeq       backend, {replaced_word}, assigned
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
    {epilogue}
)";

// The parts of kRouteSource that vary.
struct RouteVariant {
  std::string lifetime_us;
  std::string_view arguments = "flow";
  std::string_view results = "backend, state";
  std::string_view prologue{};
  std::string choose =
      fmt::format("read choice, pool[slot]\nand choice, choice, {}\n", kPoolBackendMask);
  // Until then no other flow takes the flow's row in the second way.
  std::string_view claim_end = "deadline";
  // A live pin with this backend word gets the chosen one.
  std::string_view replaced_word = "0";
  std::string_view finish = "reply";
  std::string_view epilogue{};
};

const Program& GetRouteProgram(const RouteVariant& variant) {
  return GetSharedProgram(fmt::format(
      kRouteSource, fmt::arg("declarations", kLoadBalancerDeclarations),
      fmt::arg("slot_shift", kPoolSlotShift), fmt::arg("second_shift", kSecondHashShift),
      fmt::arg("lifetime_us", variant.lifetime_us), fmt::arg("arguments", variant.arguments),
      fmt::arg("results", variant.results), fmt::arg("prologue", variant.prologue),
      fmt::arg("choose", variant.choose), fmt::arg("replaced_word", variant.replaced_word),
      fmt::arg("claim_end", variant.claim_end), fmt::arg("finish", variant.finish),
      fmt::arg("epilogue", variant.epilogue)));
}

}  // namespace

const Program& GetForwardProgram(std::chrono::microseconds idle_timeout) {
  RouteVariant variant = {.lifetime_us = std::to_string(idle_timeout.count()),
                          .finish = "forward backend",
                          .epilogue = "no_pool:\nreply"};
  variant.choose += "jeq choice, 0, no_pool";
  return GetRouteProgram(variant);
}

const Program& GetFallbackProgram(std::chrono::microseconds idle_timeout,
                                  std::optional<uint32_t> fallback_backend) {
  RouteVariant variant = {.lifetime_us = std::to_string(idle_timeout.count()),
                          .finish = "forward backend"};
  if (fallback_backend) {
    variant.choose += fmt::format(R"(
      jne  choice, 0, chosen
      mov  choice, {}
      jump unpinned
    chosen:)",
                                  *fallback_backend + 1);
  }
  return GetRouteProgram(variant);
}

const Program& GetLookupProgram(std::chrono::microseconds idle_timeout) {
  return GetRouteProgram({.lifetime_us = std::to_string(idle_timeout.count()),
                          .results = "flow_copy, backend, state",
                          .prologue = "mov flow_copy, flow"});
}

const Program& GetPinProgram() {
  return GetRouteProgram(
      {.lifetime_us = "lifetime_us",
       .arguments = "flow, generation, offered_word, removed_word, lifetime_us, claim_lifetime_us",
       .results = "backend, state, pool_generation, old, deadline",
       .choose = fmt::format(R"(
      read   word, pool[slot]
      and    choice, word, {}
      sub    pool_generation, word, choice
      gt     is_later_pool, pool_generation, generation
      select accepted_word, is_later_pool, 0, offered_word
      select choice, offered_word, accepted_word, choice
      eq     is_same_pool, pool_generation, generation
      select replaced_word, is_same_pool, removed_word, 0
      add    claim_end, now, claim_lifetime_us)",
                             kPoolBackendMask),
       .claim_end = "claim_end",
       .replaced_word = "replaced_word"});
}

}  // namespace capsule::services
