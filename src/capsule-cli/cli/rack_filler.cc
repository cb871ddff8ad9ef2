#include "cli/rack_filler.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "cli/formatting.h"

namespace capsule::cli {
namespace {

struct SwitchLoad {
  SwitchId id = 0;
  int64_t word_count = 0;
  // The allocations that have not been tried, largest first.
  std::multimap<int64_t, AllocationId, std::greater<>> ids_by_word_count{};
};

// The move did not happen because of the allocation's constraints, size or state.
bool IsRefusal(const absl::Status& status) {
  return absl::IsResourceExhausted(status) || absl::IsFailedPrecondition(status) ||
         absl::IsAborted(status) || absl::IsNotFound(status);
}

// Moves one allocation of at most `max_word_count`. Returns false if there is none to move.
absl::StatusOr<bool> MoveFromFullest(Client& client, std::vector<SwitchLoad*>& sources,
                                     SwitchLoad& destination, int64_t max_word_count) {
  std::ranges::sort(sources, std::greater(), &SwitchLoad::word_count);
  for (SwitchLoad* source : sources) {
    auto& candidates = source->ids_by_word_count;
    const int64_t half_difference = (source->word_count - destination.word_count) / 2;
    for (auto entry = candidates.lower_bound(std::min(max_word_count, half_difference));
         entry != candidates.end();) {
      const auto [word_count, id] = *entry;
      entry = candidates.erase(entry);
      const absl::Status status = client.MoveAllocation(id, destination.id).status();
      if (IsRefusal(status)) continue;
      CAPSULE_RETURN_IF_ERROR(status);
      source->word_count -= word_count;
      destination.word_count += word_count;
      return true;
    }
  }
  return false;
}

}  // namespace

absl::StatusOr<uint32_t> FillRack(Client& client, const std::vector<SwitchInfo>& switches,
                                  uint32_t rack) {
  std::map<SwitchId, SwitchLoad> loads;
  std::vector<SwitchLoad*> sources;
  std::vector<SwitchLoad*> destinations;
  for (const SwitchInfo& info : switches) {
    if (info.condition != SwitchCondition::kUp) continue;
    SwitchLoad& load = loads[info.spec.id] = {info.spec.id};
    (info.spec.rack == rack ? destinations : sources).push_back(&load);
  }
  CAPSULE_ASSIGN_OR_RETURN(const auto allocations, client.ListAllocations());
  int64_t total_word_count = 0;
  for (const AllocationInfo& allocation : allocations) {
    const auto load = loads.find(allocation.switch_id);
    if (load == loads.end()) continue;
    const auto word_count = static_cast<int64_t>(CountWords(allocation.spec.tables));
    total_word_count += word_count;
    load->second.word_count += word_count;
    load->second.ids_by_word_count.emplace(word_count, allocation.id);
  }
  uint32_t move_count = 0;
  while (!destinations.empty()) {
    SwitchLoad* emptiest = std::ranges::min(destinations, {}, &SwitchLoad::word_count);
    const int64_t missing_word_count = total_word_count / std::ssize(loads) - emptiest->word_count;
    CAPSULE_ASSIGN_OR_RETURN(const bool has_moved,
                             MoveFromFullest(client, sources, *emptiest, missing_word_count));
    move_count += has_moved;
    if (!has_moved) std::erase(destinations, emptiest);
  }
  return move_count;
}

}  // namespace capsule::cli
