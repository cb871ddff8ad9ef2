// What a channel keeps for each endpoint whose forwards it limits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "capsule/program.h"
#include "client/endpoint_window.h"
#include "client/route.h"
#include "isa/encoding.h"

namespace capsule::client {

// Returns the endpoint index if every path of `program` forwards to the same constant one. To delay
// any other capsule for a slow endpoint could delay a reply of the switch or of another endpoint.
inline std::optional<Word> FindOnlyEndpoint(const Program& program) {
  const auto& header = *reinterpret_cast<const isa::ProgramHeader*>(program.bytes().data());
  const std::span instructions(header.instructions(), header.instruction_count);
  const uint8_t operand = instructions.back().sources[0];
  if (instructions.back().opcode != isa::Opcode::kForward || operand < header.register_count) {
    return std::nullopt;
  }
  // From the end, where most programs have their other exits.
  for (auto instruction = instructions.rbegin(); instruction != instructions.rend();
       ++instruction) {
    if (instruction->opcode < isa::Opcode::kJump &&
        (instruction->opcode != isa::Opcode::kForward || instruction->sources[0] != operand)) {
      return std::nullopt;
    }
  }
  return header.constants()[operand - header.register_count];
}

struct EndpointQueue {
  uint32_t route_generation = 0;
  EndpointWindow window;
  // The capsules that wait for the window, and since when there have been any.
  std::deque<uint32_t> slot_indexes;
  TimePoint blocked_time;
};

// A capsule's share of an endpoint's window.
struct LimitedForward {
  // Null for a capsule that no such window counts.
  std::shared_ptr<EndpointQueue> queue;
  EndpointWindow::Entry entry;
};

struct EndpointQueues {
  struct TimedOutForward {
    LimitedForward forward;
    TimePoint start_time;
  };

  // By route and endpoint index.
  absl::flat_hash_map<std::pair<const Route*, Word>, std::shared_ptr<EndpointQueue>> queues;
  // These have entered their windows, and await Dispatch.
  std::vector<uint32_t> admitted_slot_indexes;
  // By slot generation. Their replies tell an endpoint with a long queue from a dead one.
  absl::flat_hash_map<uint32_t, TimedOutForward> timed_out_forwards;
};

}  // namespace capsule::client
