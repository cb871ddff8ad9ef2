#include "store/start_policy.h"

#include <algorithm>
#include <tuple>

namespace capsule::store {
namespace {

using Action = StartDecision::Action;

// etcd writes the initial membership in term 1. The first leader has a later term.
constexpr uint64_t kBootstrapTerm = 1;

// Whether a log whose replay ends with the head `logged` has every change up to the committed head
// `seen`. A log may end with transactions that the other members never committed: a deposed
// leader's, or a campaign that took the sequence of the leader's next change.
bool HasReached(LedgerPosition logged, LedgerPosition seen) {
  return logged == seen || (logged.term >= seen.term && logged.sequence > seen.sequence);
}

// Why `newest` may lack an acknowledged write that an absent member has. Empty if it cannot.
std::string FindMissingEvidence(const MemberReport& newest, const Survey& survey) {
  if (newest.position.term <= kBootstrapTerm) {
    return "an empty store is created only when every allocator is up";
  }
  if (!survey.switch_sequences) return "too few switches remember the ledger's sequence";
  for (const auto& [cell, seen] : *survey.switch_sequences) {
    const auto found = newest.sequences.find(cell);
    const LedgerPosition logged =
        found == newest.sequences.end() ? LedgerPosition() : found->second;
    if (!HasReached(logged, seen)) {
      return fmt::format(
          "the switches of cell {} have seen sequence {} in term {} but the newest log has {} in "
          "term {}",
          cell, seen.sequence, seen.term, logged.sequence, logged.term);
    }
  }
  return "";
}

// The number of members without the newest log that run, or that start before `own_id` does.
size_t CountPrecedingMembers(uint32_t own_id, LogPosition newest_position, const Survey& survey) {
  const auto get_priority = [&](uint32_t id) {
    const MemberReport& report = survey.members.at(id);
    return std::tuple(report.is_running, !report.is_failing, report.position, id);
  };
  return std::ranges::count_if(survey.members, [&](const auto& member) {
    return member.second.position < newest_position &&
           get_priority(member.first) > get_priority(own_id);
  });
}

// etcd asks its peers for their members before it answers that question itself, so members that
// start together wait for each other until a timeout. One starts ahead of the rest.
StartDecision DecideBootstrap(uint32_t own_id, const Survey& survey) {
  const auto first = std::ranges::find_if(survey.members, [own_id](const auto& member) {
    return member.first == own_id || !member.second.is_failing;
  });
  if (first->first != own_id && !first->second.is_running) {
    return {Action::kWait, fmt::format("allocator {} creates the store first", first->first)};
  }
  return {Action::kBootstrap, "no member has ever had a leader"};
}

}  // namespace

StartDecision DecideStart(uint32_t own_id, size_t member_count, const Survey& survey) {
  const auto& [newest_id, newest] =
      *std::ranges::max_element(survey.members, {}, [](const auto& member) {
        return std::pair(member.second.position, member.second.is_running);
      });
  if (survey.members.size() < member_count) {
    if (const std::string missing = FindMissingEvidence(newest, survey); !missing.empty()) {
      return {Action::kWait, fmt::format("{} of {} allocators answer, and {}",
                                         survey.members.size(), member_count, missing)};
    }
  } else if (newest.position.term <= kBootstrapTerm) {
    return DecideBootstrap(own_id, survey);
  }
  if (survey.members.at(own_id).position == newest.position) {
    return {Action::kJoin, "this member has the newest log"};
  }
  if (newest.is_running &&
      CountPrecedingMembers(own_id, newest.position, survey) < member_count / 2) {
    return {Action::kJoin, fmt::format("allocator {} runs with the newest log", newest_id)};
  }
  return {Action::kWait, fmt::format("allocator {} has a newer log and no quorum yet", newest_id)};
}

}  // namespace capsule::store
