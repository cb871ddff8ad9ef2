// Linearizability for any sequential model, by a search over the orders of concurrent operations
// (Lowe's just-in-time linearization). Its cost is exponential in their number, so it suits control
// calls. linearizability.h has the fast test for capsules.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "history/history.h"

namespace capsule::history {

// An Operation has `invoked`, `completed` and `status`. With an unknown outcome it may take effect
// at any later time, or never. State::Apply(operation) returns the states that can follow, given
// the operation's response, and none if the state contradicts that response. State{} is the first
// state.
template <typename State, typename Operation>
class OrderSearch {
 public:
  struct Conflict {
    // The first operation whose response no order explains.
    const Operation* operation;
    // One state that was possible before its response.
    State state;
  };

  static std::optional<Conflict> FindConflict(const std::vector<const Operation*>& operations) {
    // The time, whether the event is a response, and the operation.
    std::set<std::tuple<Micros, bool, const Operation*>> events;
    for (const Operation* operation : operations) {
      events.emplace(operation->invoked, false, operation);
      if (!IsUnknownOutcome(operation->status))
        events.emplace(operation->completed, true, operation);
    }
    OperationSet pending;
    std::deque<Candidate> candidates(1);
    for (const auto& [time, is_response, operation] : events) {
      if (!is_response) {
        pending.insert(operation);
        continue;
      }
      const State state = candidates.front().state;
      candidates = ExtendCandidates(std::move(candidates), pending, operation);
      if (candidates.empty()) return Conflict{operation, state};
      pending.erase(operation);
    }
    return std::nullopt;
  }

 private:
  using OperationSet = std::set<const Operation*>;

  struct Candidate {
    State state{};
    // The pending operations that have taken effect, by their outcome.
    OperationSet definite{};
    OperationSet unknown{};
  };

  // Applies `pending` operations to each candidate, in every order, up to and including `target`.
  static std::deque<Candidate> ExtendCandidates(std::deque<Candidate> queue,
                                                const OperationSet& pending,
                                                const Operation* target) {
    std::deque<Candidate> results;
    std::map<std::pair<State, OperationSet>, std::vector<OperationSet>> visited;
    for (; !queue.empty(); queue.pop_front()) {
      Candidate& candidate = queue.front();
      // A candidate that has used fewer unknown operations allows every continuation of this one.
      std::vector<OperationSet>& unknown_sets = visited[{candidate.state, candidate.definite}];
      if (std::ranges::any_of(unknown_sets, [&](const OperationSet& unknown) {
            return std::ranges::includes(candidate.unknown, unknown);
          })) {
        continue;
      }
      unknown_sets.push_back(candidate.unknown);
      if (candidate.definite.erase(target) > 0) {
        results.push_back(candidate);
        continue;
      }
      for (const Operation* operation : pending) {
        if (candidate.definite.contains(operation) || candidate.unknown.contains(operation))
          continue;
        for (const State& state : candidate.state.Apply(*operation)) {
          Candidate& next =
              queue.emplace_back(Candidate{state, candidate.definite, candidate.unknown});
          (IsUnknownOutcome(operation->status) ? next.unknown : next.definite).insert(operation);
        }
      }
    }
    return results;
  }
};

}  // namespace capsule::history
