// The part of ChangeHandler that enforces a quota across cells.
#include <algorithm>
#include <utility>

#include "allocator/change_handler.h"
#include "allocator/home_cell.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Request = proto::CellRequest;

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

AttemptResult ChangeHandler::RefuseGrowthOutsideHomeCell(const Request& request) const {
  if (!request.has_word_count_position()) {
    // A count makes a home cell without switches release its role, perhaps to this cell.
    AttemptResult result;
    result.word_count_request = MakeResponse(absl::AbortedError("the home cell must be checked"));
    result.word_count_request->mutable_word_count_position();
    return result;
  }
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "allocation {:016x} is in cell {}, and a tenant with a quota grows only in its "
                   "home cell {}; move the allocation to a switch of that cell first",
                   request.resize().allocation_id(), context_.options.cell, request.home_cell());
}

uint64_t ChangeHandler::GetWordsInOtherCells(const Request& request, const Record& record) const {
  // Outside the home cell the whole quota counts as used, so the tenant can only shrink.
  if (IsOutsideHomeCell(request, record)) return record.tenant().quota_words();
  return HasFleetWideQuota(record.tenant()) ? request.words_in_other_cells() : 0;
}

}  // namespace capsule::allocator
