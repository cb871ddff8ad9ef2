// The check that memory commands and capsules take effect once each, in one order.
#include <fmt/core.h>

#include "history/check_context.h"
#include "history/order_search.h"

namespace capsule::history {
namespace {

// The sequential model of the word that MemoryOperations access.
struct WordState {
  uint64_t word = 0;

  auto operator<=>(const WordState&) const = default;

  std::vector<WordState> Apply(const MemoryOperation& operation) const {
    const WordState next = {operation.writes ? operation.written : word};
    // A command can fail because its first copy has run and its result is no longer stored.
    if (operation.status != "OK") return {*this, next};
    if (operation.reads && operation.observed != word) return {};
    return {next};
  }
};

}  // namespace

void CheckMemoryOperations(CheckContext& context) {
  std::map<EpochKey, std::vector<const MemoryOperation*>> operations_by_epoch;
  std::map<std::string, const MemoryOperation*> first_operations;
  for (const MemoryOperation& operation : context.history.memory_operations) {
    const auto [entry, is_first] = first_operations.emplace(operation.request_id, &operation);
    const bool is_ok = operation.status == "OK";
    if (is_first || operation.request_id.empty()) {
      context.Count(is_ok ? "memory_operations" : "failed_memory_operations");
      if (!is_ok && (!operation.writes || IsRefusal(operation.status))) continue;
      operations_by_epoch[{operation.allocation, operation.epoch}].push_back(&operation);
      continue;
    }
    // A repeat is outside the order, because it must change nothing.
    context.Count("repeated_memory_commands");
    if (is_ok && operation.observed != entry->second->observed) {
      context.AddViolation("idempotence",
                           fmt::format("one request ID has two snapshots: {} and {}",
                                       FormatEvent(*entry->second), FormatEvent(operation)));
    }
  }
  for (const auto& [key, operations] : operations_by_epoch) {
    if (const auto conflict = OrderSearch<WordState, MemoryOperation>::FindConflict(operations)) {
      context.AddViolation("memory_commands",
                           fmt::format("no order of the operations explains {}; the word was {}",
                                       FormatEvent(*conflict->operation), conflict->state.word));
    }
  }
}

}  // namespace capsule::history
