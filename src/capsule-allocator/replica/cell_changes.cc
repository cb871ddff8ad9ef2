#include "replica/cell_changes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "allocator/context.h"
#include "allocator_limits/limits.h"
#include "requests/request_id.h"

namespace capsule::replica {
namespace {

// Of two answers of one cell: no move of the tenant between cells has begun or ended between them.
bool HaveSameMoves(const proto::CellResponse& first, const proto::CellResponse& second) {
  const auto is_in_second = [&second](const auto& entry) {
    return second.moving_word_counts().contains(entry.first);
  };
  return first.tenant_export_sequence() == second.tenant_export_sequence() &&
         first.moving_word_counts_size() == second.moving_word_counts_size() &&
         std::ranges::all_of(first.moving_word_counts(), is_in_second);
}

// Whether a cell counts the import of an allocation whose source cell no longer has that move.
bool HasFailedImport(const std::vector<proto::CellResponse>& responses) {
  for (const proto::CellResponse& response : responses) {
    for (const auto& entry : response.moving_word_counts()) {
      const auto has_move = [&entry](const proto::CellResponse& other) {
        return other.moving_word_counts().contains(entry.first);
      };
      if (entry.second > 0 && std::ranges::count_if(responses, has_move) == 1 &&
          std::ranges::count(response.exporting_allocation_ids(), entry.first) == 0) {
        return true;
      }
    }
  }
  return false;
}

// `request` has a cancel body.
Task<Cancellation> SendCancellation(CellRouter& router, proto::CellRequest request,
                                    TimePoint deadline) {
  allocator::CancellationSequence sequence(std::move(request), router.cell_count());
  std::optional<absl::Status> status;
  while (!status) {
    auto answers = co_await router.CallEveryCell(sequence.request(), deadline,
                                                 allocator::CancellationSequence::IsDecisive);
    std::vector<proto::CellResponse> responses(answers.size());
    std::ranges::transform(answers, responses.begin(), ConvertToResponse);
    status = sequence.HandleResponses(responses);
  }
  co_return Cancellation{*status, sequence.is_request_known()};
}

// For the `attempt` of a create that has got UNKNOWN. Its caller will read the state and use a new
// ID, so no attempt may be granted later. UNAVAILABLE unless every cell has ruled that out.
Task<absl::Status> WithdrawCreate(CellRouter& router, proto::CellRequest attempt,
                                  TimePoint deadline) {
  const std::string request_id = attempt.create().request_id();
  attempt.mutable_cancel()->set_request_id(request_id);
  attempt.clear_attempt();
  const Cancellation cancellation = co_await SendCancellation(router, std::move(attempt), deadline);
  co_return absl::IsUnavailable(cancellation.status) ? cancellation.status : absl::OkStatus();
}

}  // namespace

uint64_t WordCounts::SumOtherCells(uint32_t cell) const {
  return std::reduce(by_cell.begin(), by_cell.end()) - by_cell[cell];
}

ResultTask<WordCounts> CountWordsByCell(CellRouter& router, proto::CellRequest change,
                                        TimePoint deadline, bool needs_exact_count) {
  // An empty page still has the count.
  change.mutable_list()->set_after_id(UINT64_MAX);
  // The cells do not answer at one instant, so an allocation that moves meanwhile can be in no
  // count or in two. Answers that show no move at all need no second round.
  std::vector<proto::CellResponse> responses(router.cell_count());
  bool is_upper_bound = false;
  while (!is_upper_bound) {
    CAPSULE_CO_ASSIGN_OR_RETURN(auto later_responses,
                                co_await router.CollectFromEveryCell(change, deadline));
    const bool is_stable = std::ranges::equal(responses, later_responses, HaveSameMoves);
    responses = std::move(later_responses);
    if (needs_exact_count && HasFailedImport(responses)) {
      co_await SleepFor(kMaxRoutingRetryDelay);
      if (Clock::now() < deadline) continue;
      co_return absl::UnavailableError(
          "the quota cannot be checked until a cell has heard of a failed move; retry");
    }
    if (is_stable) break;
    if (needs_exact_count) continue;
    // What a cell had between two rounds is in its second answer, or has left it since its first.
    is_upper_bound = std::ranges::all_of(responses, &proto::CellResponse::has_exported_word_count);
    change.clear_previous_export_sequences();
    for (const proto::CellResponse& response : responses) {
      change.add_previous_export_sequences(response.tenant_export_sequence());
    }
  }
  std::vector<uint64_t> word_counts(responses.size());
  absl::flat_hash_map<AllocationId, uint64_t> counted_words;
  // The home cell keeps counting what it exports, and asks for a new count once that has left.
  proto::CellResponse& home = responses[change.home_cell()];
  for (const AllocationId id : home.exporting_allocation_ids()) {
    counted_words[id] = std::exchange((*home.mutable_moving_word_counts())[id], 0);
  }
  for (size_t distance = 1; distance <= responses.size(); ++distance) {
    const size_t cell = (change.home_cell() + distance) % responses.size();
    word_counts[cell] = responses[cell].tenant_words();
    if (is_upper_bound) word_counts[cell] += responses[cell].exported_word_count();
    for (const auto& [id, word_count] : responses[cell].moving_word_counts()) {
      word_counts[cell] -= std::min(word_count, counted_words[id]);
      counted_words[id] = std::max(word_count, counted_words[id]);
    }
  }
  co_return WordCounts{std::move(word_counts), is_upper_bound || HasFailedImport(responses)};
}

ResultTask<proto::ChangeResult> SendChange(CellRouter& router, proto::CellRequest request,
                                           TimePoint deadline, uint32_t cell_count) {
  allocator::AttemptSequence attempts(std::move(request), cell_count);
  const auto get_highest_cell = [&attempts] {
    return std::max(attempts.request().cell(), attempts.request().destination_cell());
  };
  while (get_highest_cell() < router.cell_count()) {
    auto response = ConvertToResponse(co_await router.Call(attempts.request(), deadline));
    if (response.has_word_count_position()) {
      CAPSULE_CO_ASSIGN_OR_RETURN(const WordCounts counts,
                                  co_await CountWordsByCell(router, attempts.request(), deadline,
                                                            response.needs_exact_word_count()));
      attempts.SetWordsInOtherCells(counts.SumOtherCells(attempts.request().home_cell()),
                                    counts.is_upper_bound, response.word_count_position());
      continue;
    }
    auto result = attempts.HandleResponse(std::move(response));
    if (!result) continue;
    if (result->status_code() == static_cast<int32_t>(absl::StatusCode::kUnknown) &&
        attempts.request().has_create() && router.cell_count() > 1) {
      CAPSULE_CO_RETURN_IF_ERROR(co_await WithdrawCreate(router, attempts.request(), deadline));
    }
    if (result->status_code() != 0) co_return MakeStoredRefusal(*result);
    co_return std::move(*result->mutable_change());
  }
  co_return MakeError(absl::StatusCode::kUnavailable,
                      "the request needs cell {}, which is not in this allocator's fleet file; "
                      "repeat the call on another allocator",
                      get_highest_cell());
}

ResultTask<uint32_t> FindDecidingCell(CellRouter& router, Caller caller, std::string request_id,
                                      absl::StatusOr<uint32_t> cell) {
  if (router.cell_count() == 1) co_return cell;
  proto::CellRequest lookup = MakeCellRequest(caller);
  lookup.mutable_status();
  lookup.set_lookup_request_id(std::move(request_id));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto responses,
                              co_await router.CollectFromEveryCell(lookup, caller.deadline));
  const auto found = std::ranges::find_if(responses, &proto::CellResponse::knows_request);
  if (found != responses.end()) co_return found - responses.begin();
  if (std::ranges::none_of(responses, &proto::CellResponse::may_have_dropped_result))
    co_return cell;
  co_return requests::MakeExpiredRequestError();
}

Task<Cancellation> CancelInEveryCell(CellRouter& router, Caller caller, std::string request_id,
                                     absl::Status refusal) {
  proto::CellRequest request = MakeCellRequest(caller);
  if (!refusal.ok()) *request.mutable_refusal() = allocator::MakeResponse(refusal);
  request.mutable_cancel()->set_request_id(std::move(request_id));
  co_return co_await SendCancellation(router, std::move(request), caller.deadline);
}

}  // namespace capsule::replica
