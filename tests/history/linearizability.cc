#include "history/linearizability.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace capsule::history {
namespace {

using Operation = const RegisterOperation*;

constexpr RegisterOperation kInitialWrite = {-kNever, -kNever, std::nullopt, 0};

struct ValueUses {
  Operation write = nullptr;
  Operation replacing_swap = nullptr;
  std::vector<Operation> reads;
  bool is_in_chain = false;
};

struct Zone {
  Operation first_completed = nullptr;
  Operation last_invoked = nullptr;
};

std::string FormatOperation(Operation operation) {
  return fmt::format("[{} us, {}{}{}]", operation->invoked,
                     operation->completed == kNever ? "unknown outcome"
                                                    : fmt::format("{} us", operation->completed),
                     operation->observed ? fmt::format(", observed {}", *operation->observed) : "",
                     operation->written ? fmt::format(", wrote {}", *operation->written) : "");
}

std::string FormatConflict(const char* cause, std::initializer_list<Operation> operations) {
  std::string text = cause;
  for (Operation operation : operations) text += fmt::format(" {}", FormatOperation(operation));
  return text;
}

// Appends `operations`, which are unordered among themselves, to the chain that `zone` summarizes.
std::optional<std::string> ExtendChain(const std::vector<Operation>& operations, Zone& zone) {
  const Operation predecessor = zone.last_invoked;
  for (Operation operation : operations) {
    if (operation->completed < predecessor->invoked) {
      return FormatConflict("the values order two operations against real time:",
                            {predecessor, operation});
    }
    if (operation->invoked > zone.last_invoked->invoked) zone.last_invoked = operation;
    if (operation->completed < zone.first_completed->completed) zone.first_completed = operation;
  }
  return std::nullopt;
}

// Zone A must precede zone B if an operation of A completed before one of B was invoked.
std::optional<std::string> FindZoneConflict(std::vector<Zone> zones) {
  const auto get_completion = [](const Zone& zone) { return zone.first_completed->completed; };
  std::ranges::sort(zones, {}, get_completion);
  // latest[count]: of the first `count` zones, the one with the latest invocation.
  std::vector<const Zone*> latest = {nullptr};
  for (const Zone& zone : zones) {
    const auto earlier_end = zones.begin() + std::ssize(latest) - 1;
    const auto predecessor_end = std::ranges::lower_bound(
        zones.begin(), earlier_end, zone.last_invoked->invoked, {}, get_completion);
    const Zone* other = latest[predecessor_end - zones.begin()];
    if (other != nullptr && get_completion(zone) < other->last_invoked->invoked) {
      return FormatConflict(
          "a value was observed after it had been overwritten:",
          {other->first_completed, zone.first_completed, other->last_invoked, zone.last_invoked});
    }
    const Zone* previous = latest.back();
    const bool is_latest =
        !previous || zone.last_invoked->invoked > previous->last_invoked->invoked;
    latest.push_back(is_latest ? &zone : previous);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> FindLinearizabilityConflict(
    const std::vector<RegisterOperation>& operations) {
  std::map<uint64_t, ValueUses> values;
  values[0].write = &kInitialWrite;
  for (const RegisterOperation& operation : operations) {
    if (operation.written) values[*operation.written].write = &operation;
  }
  for (const RegisterOperation& operation : operations) {
    if (!operation.observed) continue;
    ValueUses& uses = values[*operation.observed];
    if (!uses.write) return FormatConflict("no executed write has the value of", {&operation});
    if (!operation.written) {
      uses.reads.push_back(&operation);
    } else if (uses.replacing_swap) {
      return FormatConflict("two swaps replaced one value:", {uses.replacing_swap, &operation});
    } else {
      uses.replacing_swap = &operation;
    }
  }
  std::vector<Zone> zones;
  for (const auto& [value, first_uses] : values) {
    if (first_uses.write->observed) continue;
    Zone zone = {first_uses.write, first_uses.write};
    for (Operation write = first_uses.write; write != nullptr;) {
      ValueUses& uses = values.at(*write->written);
      uses.is_in_chain = true;
      if (auto conflict = ExtendChain({write}, zone)) return conflict;
      if (auto conflict = ExtendChain(uses.reads, zone)) return conflict;
      write = uses.replacing_swap;
    }
    zones.push_back(zone);
  }
  for (const auto& [value, uses] : values) {
    if (!uses.is_in_chain) return FormatConflict("a swap was executed twice:", {uses.write});
  }
  return FindZoneConflict(std::move(zones));
}

}  // namespace capsule::history
