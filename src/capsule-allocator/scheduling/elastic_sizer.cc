#include "scheduling/elastic_sizer.h"

#include <algorithm>
#include <ranges>

#include "placement/stage_fit.h"
#include "scheduling/elastic_shrinks.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

constexpr Duration kElasticVisitInterval = std::chrono::milliseconds(100);
// Bounds the share of the leader's time, however many allocations a switch has.
constexpr Duration kVisitIntervalPerClaim = std::chrono::milliseconds(1);
// Of switches whose inputs have not changed.
constexpr size_t kMaxElasticChecksPerVisit = 64;
constexpr Duration kGrowthDelayAfterReclaim = std::chrono::seconds(5);
// A resize changes the size by more than this fraction, unless it reaches the minimum or maximum.
constexpr uint64_t kMinResizeDivisor = 24;

bool IsWorthResizing(const proto::AllocationSpec& spec, uint64_t word_count) {
  const uint64_t current_count = CountWords(spec.tables());
  const auto [low, high] = std::minmax(current_count, word_count);
  return high - low > current_count / kMinResizeDivisor || word_count == spec.max_word_count() ||
         word_count + CountSurplusWords(spec) == current_count;
}

}  // namespace

void ElasticSizer::Tick() {
  if (has_job_ || context_.now < next_visit_time_ || state_.fleet().recovering()) return;
  next_visit_time_ = context_.now + kElasticVisitInterval;
  const auto& elastic_ids = state_.allocations().elastic_ids();
  std::erase_if(switches_, [&](const auto& entry) { return !elastic_ids.contains(entry.first); });
  remaining_check_count_ = std::min(elastic_ids.size(), kMaxElasticChecksPerVisit);
  has_job_ = remaining_check_count_ > 0;
  if (has_job_) jobs_.Start([this] { return TakeStep(); });
}

void ElasticSizer::Resume(AllocationId id) {
  const auto pending = pending_word_counts_.extract(id);
  if (!pending) return;
  const RecordPointer record = state_.allocations().Find(id);
  if (record && state_.IsLive(record->primary()))
    StartElasticShrink(state_, *record, pending.mapped());
}

JobQueue::Step ElasticSizer::TakeStep() {
  if (state_.IsHalted() || (!visit_ && remaining_check_count_ == 0)) {
    visit_.reset();
    has_job_ = false;
    return JobQueue::Step::kDone;
  }
  if (!visit_) {
    --remaining_check_count_;
    BeginVisit();
  } else if (visit_->phase == Phase::kComputeShares) {
    context_.work.AddAttempt();
    if (!visit_->shares.TakeStep()) FinishPhase(*visit_);
  } else if (visit_->index < visit_->records.size()) {
    context_.work.AddLookups(4);
    VisitRecord(*visit_, visit_->index++);
  } else if (!FinishPhase(*visit_)) {
    visit_.reset();
  }
  return JobQueue::Step::kContinue;
}

void ElasticSizer::BeginVisit() {
  const auto& elastic_ids = state_.allocations().elastic_ids();
  if (elastic_ids.empty()) return;
  auto next = elastic_ids.upper_bound(cursor_);
  if (next == elastic_ids.end()) next = elastic_ids.begin();
  cursor_ = next->first;
  if (!AcceptsPlacements(state_, cursor_)) return;
  const placement::FreeBlocks& free_blocks = state_.memory().switches().at(cursor_).free_blocks;
  visit_ = Visit{{}, ElasticShares(free_blocks), {free_blocks.stage_counts(), {}}};
  for (const AllocationId id : next->second) {
    if (state_.memory().HasResident(cursor_, id))
      visit_->records.push_back(state_.allocations().Find(id));
  }
}

void ElasticSizer::VisitRecord(Visit& visit, size_t index) {
  const Record& record = *visit.records[index];
  if (visit.phase == Phase::kReadInputs) {
    const uint64_t word_count = CountWords(record.spec().tables());
    const uint64_t desired_count = record.spec().desired_word_count();
    const bool may_grow = !record.tenant().suspended() && !ExceedsQuota(state_, record.tenant());
    visit.inputs.claims.push_back(
        {record.id(), word_count, may_grow ? desired_count : std::min(desired_count, word_count)});
  } else if (visit.phase == Phase::kAddClaims) {
    const ClaimInput& input = visit.inputs.claims[index];
    SwitchState& visited = switches_[cursor_];
    const auto earlier =
        std::ranges::lower_bound(visited.inputs.claims, input.id, {}, &ClaimInput::id);
    if (earlier != visited.inputs.claims.end() && earlier->id == input.id &&
        input.word_count < earlier->word_count) {
      visited.growth_time = context_.now + kGrowthDelayAfterReclaim;
    }
    const proto::Residency& residency =
        record.move().has_destination() ? record.move().destination() : record.primary();
    visit.has_pending_release |= !residency.retired_blocks().empty();
    visit.shares.AddClaim({&record.spec(), record.tenant().id(), input.max_word_count}, residency);
  } else {
    ApplyShare(visit, index);
  }
}

bool ElasticSizer::FinishPhase(Visit& visit) {
  SwitchState& visited = switches_[cursor_];
  if (visit.phase == Phase::kReadInputs) {
    if (visited.is_settled && visit.inputs == visited.inputs) return false;
    remaining_check_count_ = 0;
    next_visit_time_ += std::ssize(visit.records) * kVisitIntervalPerClaim;
  } else if (visit.phase == Phase::kShrink) {
    visit.may_grow =
        visit.is_settled && !visit.has_pending_release && context_.now >= visited.growth_time;
  } else if (visit.phase == Phase::kGrow) {
    visited.inputs = std::move(visit.inputs);
    visited.is_settled = visit.is_settled;
    return false;
  }
  visit.phase = static_cast<Phase>(static_cast<uint8_t>(visit.phase) + 1);
  visit.index = 0;
  return true;
}

void ElasticSizer::ApplyShare(Visit& visit, size_t index) {
  const proto::AllocationSpec& spec = visit.records[index]->spec();
  const uint64_t share = visit.shares.GetWordCount(index);
  const bool is_growth = visit.phase == Phase::kGrow;
  ClaimInput& input = visit.inputs.claims[index];
  const uint64_t word_count = CountWords(spec.tables());
  if (is_growth != (share > word_count) || !IsWorthResizing(spec, share) ||
      CountWords(MakeElasticTables(spec, share)) == word_count) {
    return;
  }
  const RecordPointer record = state_.allocations().Find(input.id);
  // A lost allocation can still hold revoked blocks of the switch.
  const bool is_share_current = record && record->has_primary() &&
                                AcceptsPlacements(state_, cursor_) &&
                                state_.memory().HasResident(cursor_, input.id) &&
                                CountWords(record->spec().tables()) == word_count &&
                                record->spec().desired_word_count() == spec.desired_word_count();
  if (!is_share_current ||
      (is_growth && (!visit.may_grow || state_.memory().IsReserved(input.id))) || IsBusy(*record)) {
    if (is_share_current && !is_growth) pending_word_counts_[input.id] = share;
    visit.is_settled = false;
  } else if (is_growth ? StartGrowth(*record, share) : StartElasticShrink(state_, *record, share)) {
    input.word_count = CountWords(state_.allocations().Find(input.id)->spec().tables());
    visit.is_settled = false;
  }
}

bool ElasticSizer::StartGrowth(Record record, uint64_t word_count) {
  const placement::SwitchMemory& host =
      state_.memory().switches().at(record.primary().host().switch_id());
  const placement::BlockLayout& current = host.residents.at(record.id()).layout;
  const auto fits = [&](uint64_t count) {
    return placement::CanFit(host.free_blocks.stage_counts(),
                             CountArrayBlocks(MakeElasticTables(record.spec(), count)), current);
  };
  const uint64_t current_count = CountWords(record.spec().tables());
  const auto counts = std::views::iota(current_count + 1, word_count + 1);
  word_count = current_count + (std::ranges::partition_point(counts, fits) - counts.begin());
  const Tables tables =
      TakeLargerRowCounts(MakeElasticTables(record.spec(), word_count), record.spec().tables());
  if (!IsWorthResizing(record.spec(), word_count) || !HasMoreRows(tables, record.spec().tables())) {
    return false;
  }
  const auto layout = placement::FitLayout(host.free_blocks, CountArrayBlocks(tables), current);
  if (!layout) return false;
  BeginResizeInPlace(record, tables, *layout);
  state_.StoreAllocation(std::move(record));
  return true;
}

}  // namespace capsule::allocator
