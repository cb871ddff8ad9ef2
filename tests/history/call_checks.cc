// The checks of control calls and of the allocator's listings. None of them has a time limit.
#include <fmt/core.h>

#include <algorithm>

#include "history/check_context.h"

namespace capsule::history {
namespace {

// One possible state of an allocation between two of its owner's calls.
struct Contents {
  std::vector<uint32_t> row_counts;
  // The first `loaded_row_count` rows of the fill table hold `value` while `epoch` lasts.
  uint32_t epoch = 0;
  uint64_t value = 0;
  uint32_t loaded_row_count = 0;

  bool operator==(const Contents&) const = default;
};

bool MatchesSnapshot(const Contents& contents, const Call& snapshot) {
  std::vector<WordRun> expected;
  for (uint32_t index = 0; index < kFillArrayCount && contents.epoch == snapshot.epoch; ++index) {
    const uint32_t array = kRegisterArrayCount + index;
    expected.push_back({array, 0, contents.loaded_row_count, MakeWord(contents.value, array, 0)});
  }
  std::vector<WordRun> actual = snapshot.runs;
  std::erase_if(actual, [](const WordRun& run) { return run.array < kRegisterArrayCount; });
  return actual == expected && snapshot.result.epoch == snapshot.epoch;
}

// The states that can follow `contents`, given the response to `call`.
std::vector<Contents> ApplyCall(const Contents& contents, const Call& call) {
  Contents next = contents;
  if (call.kind == CallKind::kResize) {
    next.row_counts = call.row_counts;
    next.loaded_row_count = std::min(next.loaded_row_count, call.row_counts.back());
  } else if (call.kind == CallKind::kLoad) {
    next = {contents.row_counts, call.epoch, call.value, contents.row_counts.back()};
  }
  if (!call.IsOk()) {
    if (IsRefusal(call.status) || next == contents) return {contents};
    return {contents, next};
  }
  if (!call.result.row_counts.empty() && call.result.row_counts != next.row_counts) return {};
  if (call.kind == CallKind::kSnapshot && !MatchesSnapshot(next, call)) return {};
  return {next};
}

void CheckCallSequence(CheckContext& context, const AllocationFacts& facts) {
  std::vector<Contents> candidates = {{.row_counts = facts.calls.front()->row_counts}};
  for (const Call* call : facts.calls) {
    context.Count(call->IsOk() ? "acknowledged_calls" : "failed_calls");
    if (call->kind == CallKind::kMove && call->IsOk()) context.Count("moves");
    if (call->status == "NOT_FOUND") {
      return context.AddViolation("durability", "the allocation is gone: " + FormatEvent(*call));
    }
    std::vector<Contents> successors;
    for (const Contents& contents : candidates) {
      for (const Contents& next : ApplyCall(contents, *call)) successors.push_back(next);
    }
    if (successors.empty()) {
      const Contents& expected = candidates.front();
      return context.AddViolation(
          "contents", fmt::format("expected {} fill rows, {} with value {} in epoch {}: {}",
                                  expected.row_counts.back(), expected.loaded_row_count,
                                  expected.value, expected.epoch, FormatEvent(*call)));
    }
    candidates = std::move(successors);
  }
}

void CheckRepeatedCalls(CheckContext& context) {
  std::map<std::string, const Call*> first_calls;
  for (const Call& call : context.history.calls) {
    if (!call.is_repeat) first_calls[call.request_id] = &call;
  }
  for (const Call& call : context.history.calls) {
    if (!call.is_repeat) continue;
    context.Count("repeated_calls");
    const Call& first = *first_calls.at(call.request_id);
    if (call.status != first.status || call.result.allocation != first.result.allocation) {
      context.AddViolation("idempotence", fmt::format("one request ID has two results: {} and {}",
                                                      FormatEvent(first), FormatEvent(call)));
    }
  }
}

// Only the silence of most voters justifies the refusal of a delete.
void CheckRefusedDelete(CheckContext& context, const Call& call) {
  if (call.kind != CallKind::kDelete || call.status != "FAILED_PRECONDITION" || call.is_repeat) {
    return;
  }
  const bool may_lack_voters = !context.history.header.has_faults ||
                               !context.GetFaultyNodes(true, call.invoked, call.completed).empty();
  if (may_lack_voters && call.message.find("most voters") != std::string::npos) return;
  context.AddViolation("availability", "a delete was refused needlessly: " + FormatEvent(call));
}

// A create whose switch fails is visible until it is refused, but never as installed.
bool IsPendingRefusal(const CheckContext& context, const Record& record, const Listing& listing) {
  return !record.IsInstalled() && std::ranges::any_of(context.history.calls, [&](const Call& call) {
    return call.kind == CallKind::kCreate && call.name == record.name && !call.IsOk() &&
           !call.is_repeat && call.completed >= listing.invoked &&
           (!context.history.header.has_faults ||
            !context.GetFaultyNodes(true, call.invoked, call.completed).empty());
  });
}

void CheckGrants(CheckContext& context, const Listing& listing) {
  std::map<std::pair<uint32_t, uint32_t>, const Record*> owners;
  for (const Record& record : listing.records) {
    for (const uint32_t block : record.blocks) {
      context.Count("granted_blocks");
      const auto [owner, is_first] = owners.try_emplace({record.switch_id, block}, &record);
      if (is_first) continue;
      return context.AddViolation("grants",
                                  fmt::format("block {} is granted twice: {} and {}", block,
                                              FormatEvent(*owner->second), FormatEvent(record)));
    }
  }
}

// The shards of a set have one name, and each has a create in `create_counts`.
void CheckShardSets(CheckContext& context, const Listing& listing,
                    const std::map<std::string, size_t>& create_counts) {
  std::map<std::string, std::vector<const Record*>> sets;
  for (const Record& record : listing.records) {
    if (record.state != "deleted") sets[record.name].push_back(&record);
  }
  for (const auto& [name, shards] : sets) {
    const auto create_count = create_counts.find(name);
    if (create_count == create_counts.end() || create_count->second == 1) continue;
    context.Count("listed_shard_sets");
    std::set<uint32_t> switch_ids;
    const auto has_own_switch = [&](const Record* shard) {
      return shard->switch_id == 0 || switch_ids.insert(shard->switch_id).second;
    };
    if (shards.size() == create_count->second && std::ranges::all_of(shards, has_own_switch))
      continue;
    context.AddViolation("shards", fmt::format("{} of {} shards are listed on {} switches: {}",
                                               shards.size(), create_count->second,
                                               switch_ids.size(), FormatEvent(*shards.front())));
  }
}

// `record` is the entry of the allocation in `listing`, or null.
void CheckListedAllocation(CheckContext& context, const Listing& listing,
                           const AllocationFacts& facts, const Record* record) {
  const Call* latest = nullptr;
  for (const Call* call : facts.calls) {
    const bool is_change = call->result.allocation != 0;
    if (call->IsOk() && is_change && call->completed < listing.invoked) latest = call;
  }
  if (!latest) return;
  const bool is_valid =
      latest->kind == CallKind::kDelete ? !record
      : record ? record->epoch >= latest->result.epoch && record->version >= latest->result.version
               : facts.GetDeletionStart() <= listing.completed;
  if (is_valid) return;
  context.AddViolation(
      "durability", fmt::format("replica {} listed {} in [{} us, {} us], after {}", listing.replica,
                                record ? FormatEvent(*record) : "no record", listing.invoked,
                                listing.completed, FormatEvent(*latest)));
}

}  // namespace

void CheckCalls(CheckContext& context) {
  for (const auto& [id, facts] : context.allocations) CheckCallSequence(context, facts);
  CheckRepeatedCalls(context);
  std::set<uint64_t> created_ids;
  for (const Call& call : context.history.calls) {
    if (call.status == "RESOURCE_EXHAUSTED") context.Count("refusals");
    CheckRefusedDelete(context, call);
    if (call.kind != CallKind::kCreate || !call.IsOk() || call.is_repeat) continue;
    if (!created_ids.insert(call.result.allocation).second) {
      context.AddViolation("grants", "an allocation ID was reused: " + FormatEvent(call));
    }
  }
}

void CheckListings(CheckContext& context) {
  std::set<uint64_t> reported_ids;
  std::map<std::string, size_t> create_counts;
  for (const Call& call : context.history.calls) {
    if (call.kind == CallKind::kCreate && call.IsOk() && !call.is_repeat && !call.name.empty())
      ++create_counts[call.name];
  }
  for (const Listing& listing : context.history.listings) {
    context.Count("listings");
    CheckGrants(context, listing);
    CheckShardSets(context, listing, create_counts);
    std::map<uint64_t, const Record*> listed;
    for (const Record& record : listing.records) {
      if (record.state != "deleted") listed[record.allocation] = &record;
      if (!context.allocations.contains(record.allocation) &&
          !IsPendingRefusal(context, record, listing) &&
          reported_ids.insert(record.allocation).second) {
        context.AddViolation("idempotence", "no create returned " + FormatEvent(record));
      }
    }
    for (const auto& [id, facts] : context.allocations) {
      CheckListedAllocation(context, listing, facts, listed[id]);
    }
  }
}

}  // namespace capsule::history
