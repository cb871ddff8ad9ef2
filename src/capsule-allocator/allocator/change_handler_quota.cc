// The part of ChangeHandler that enforces a quota across cells.
#include <algorithm>
#include <numeric>
#include <utility>

#include "allocator/change_handler.h"
#include "allocator/home_cell.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Request = proto::CellRequest;

// A queued growth learns of freed memory in the home cell only by offering its allocation again.
constexpr Duration kHomeOfferInterval = std::chrono::milliseconds(500);

// `cell` has `own_word_count` now. What it has gained since the count came from the other cells.
uint64_t CountWordsOutsideCell(const Request& request, uint32_t cell, uint64_t own_word_count) {
  const auto& word_counts = request.cell_word_counts();
  if (std::cmp_greater_equal(cell, word_counts.size())) return 0;
  const uint64_t total = std::reduce(word_counts.begin(), word_counts.end());
  if (request.are_cell_word_counts_upper_bounds()) return total - std::min(own_word_count, total);
  return total - std::clamp(own_word_count, word_counts[static_cast<int>(cell)], total);
}

// Whether the create or resize `request` of `record` passes every check of the quota even if no
// allocation that has left the home cell since `word_count_position` is in `words_in_other_cells`.
bool FitsWithUpperBound(const CellState& state, const Request& request, const Record& record) {
  const uint64_t other_word_count =
      request.words_in_other_cells() +
      state.allocations().CountExportedWords(record.tenant().id(),
                                             request.word_count_position().sequence());
  const Tables& tables = record.spec().tables();
  if (!request.has_resize())
    return CheckQuota(state, record.tenant(), other_word_count, {}, tables).ok();
  const RowCounts& row_counts = request.resize().row_counts();
  // CheckResize refuses it, whatever the count.
  if (row_counts.size() != tables.size()) return true;
  const Tables target = TakeLargerRowCounts(ReplaceRowCounts(tables, row_counts), tables);
  return CheckQuota(state, record.tenant(), other_word_count, tables, target).ok();
}

AttemptResult RequestCellWordCounts(bool needs_exact_count) {
  AttemptResult result;
  result.word_count_request = MakeResponse(absl::AbortedError("the quota must be checked first"));
  result.word_count_request->set_needs_cell_word_counts(true);
  result.word_count_request->set_needs_exact_word_count(needs_exact_count);
  return result;
}

}  // namespace

std::optional<AttemptResult> ChangeHandler::RequestWordCount(const Request& request,
                                                             const Record& record) const {
  const bool is_shrink = request.has_resize() &&
                         std::ranges::equal(request.resize().row_counts(), record.spec().tables(),
                                            std::less_equal<>(), {}, &proto::Table::row_count);
  if (is_shrink || !request.has_home_cell() || !HasFleetWideQuota(record.tenant()) ||
      IsOutsideHomeCell(request, record))
    return std::nullopt;
  const proto::WordCountPosition& position = request.word_count_position();
  const uint64_t export_sequence =
      state_.allocations().GetTenantUsage(record.tenant().id()).max_export_sequence;
  const bool has_current_policy =
      std::max(request.tenant_revision(), position.tenant_revision()) >= record.tenant_revision();
  const bool is_current = has_current_policy && position.sequence() >= export_sequence;
  if (is_current && !request.is_other_word_count_upper_bound()) return std::nullopt;
  // Without a position, the bound would include every allocation that has ever left the cell.
  const bool has_upper_bound =
      is_current || (has_current_policy && request.has_word_count_position());
  if (has_upper_bound && FitsWithUpperBound(state_, request, record)) return std::nullopt;
  AttemptResult result;
  proto::CellResponse& response = result.word_count_request.emplace(
      MakeResponse(absl::AbortedError("the quota must be checked again")));
  response.mutable_word_count_position()->set_tenant_revision(record.tenant_revision());
  response.mutable_word_count_position()->set_sequence(export_sequence);
  response.set_needs_exact_word_count(has_upper_bound);
  return result;
}

std::optional<AttemptResult> ChangeHandler::RequestNextHomeCell(const Request& request,
                                                                const Record& record) {
  if (FindCellConfinement(record) == nullptr) return std::nullopt;
  AttemptResult result;
  result.home_cell_release = CheckHomeCell(context_, state_, request);
  return result.home_cell_release ? std::optional(std::move(result)) : std::nullopt;
}

bool ChangeHandler::IsOutsideHomeCell(const Request& request, const Record& record) const {
  return HasFleetWideQuota(record.tenant()) && request.has_home_cell() &&
         request.home_cell() != context_.options.cell;
}

AttemptResult ChangeHandler::MoveHome(PendingChange& change) {
  const Request& request = change.request;
  if (request.cell_word_counts().empty()) return RequestCellWordCounts(false);
  Record record = *state_.allocations().Find(change.identity.allocation_id);
  state_.ApplyNewestPolicy(record);
  const Tables tables = record.spec().tables();
  const Tables target = ReplaceRowCounts(tables, request.resize().row_counts());
  const uint64_t other_word_count = CountWordsOutsideCell(
      request, context_.options.cell,
      state_.allocations().GetTenantUsage(record.tenant().id()).CountQuotaWords());
  const absl::Status status = CheckQuota(state_, record.tenant(), other_word_count, tables, target);
  if (!status.ok() && request.are_cell_word_counts_upper_bounds())
    return RequestCellWordCounts(true);
  CAPSULE_RETURN_IF_ERROR(status);
  if (!record.has_primary() && !AwaitsPlacement(record)) return WaitForFencing(record);
  if (!record.has_primary()) CAPSULE_RETURN_IF_ERROR(CheckNotRecovering());
  if (std::exchange(change.has_moved_first, true) && !change.next_offer_time) {
    change.next_offer_time = context_.now + kHomeOfferInterval;
  }
  if (change.next_offer_time && context_.now < *change.next_offer_time) {
    AttemptResult result;
    result.status = MakeError(absl::StatusCode::kResourceExhausted,
                              "a tenant with a quota grows only in its home cell {}, which has no "
                              "room for allocation {:016x} or cannot receive it now",
                              request.home_cell(), record.id());
    result.is_out_of_memory = true;
    result.retry_time = change.next_offer_time;
    return result;
  }
  change.next_offer_time.reset();
  proto::MoveRecord& move = BeginExport(record, request.home_cell(), tables);
  // A growth that may queue needs its position in the queue of the home cell.
  if (!MayQueue(request)) *move.mutable_growth_tables() = target;
  state_.StoreAllocation(std::move(record));
  return WaitFor(change.identity.allocation_id);
}

uint64_t ChangeHandler::GetWordsInOtherCells(const Request& request, const Record& record) const {
  // Outside the home cell the whole quota counts as used, so the tenant can only shrink.
  if (IsOutsideHomeCell(request, record)) return record.tenant().quota_words();
  return HasFleetWideQuota(record.tenant()) ? request.words_in_other_cells() : 0;
}

}  // namespace capsule::allocator
