#include "scheduling/elastic_sizer.h"

#include <algorithm>
#include <ranges>

#include "placement/stage_fit.h"
#include "scheduling/elastic_reclaim.h"
#include "scheduling/elastic_shares.h"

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
  if (context_.now < next_visit_time_ || state_.fleet().recovering()) return;
  next_visit_time_ = context_.now + kElasticVisitInterval;
  const auto& elastic_ids = state_.allocations().elastic_ids();
  std::erase_if(switches_, [&](const auto& entry) { return !elastic_ids.contains(entry.first); });
  for (size_t count = std::min(elastic_ids.size(), kMaxElasticChecksPerVisit); count > 0; --count) {
    const auto next = elastic_ids.upper_bound(cursor_);
    cursor_ = (next == elastic_ids.end() ? elastic_ids.begin() : next)->first;
    if (AcceptsPlacements(state_, cursor_) && VisitSwitch(cursor_, switches_[cursor_])) return;
  }
}

void ElasticSizer::Resume(AllocationId id) {
  const auto pending = pending_word_counts_.extract(id);
  if (!pending) return;
  const RecordPointer record = state_.allocations().Find(id);
  if (record && state_.IsLive(record->primary()))
    StartElasticShrink(state_, *record, pending.mapped());
}

ElasticSizer::Inputs ElasticSizer::ReadInputs(SwitchId switch_id) const {
  Inputs inputs{state_.memory().switches().at(switch_id).free_blocks.stage_counts(), {}};
  for (const AllocationId id : state_.allocations().elastic_ids().at(switch_id)) {
    if (!state_.memory().HasResident(switch_id, id)) continue;
    const RecordPointer record = state_.allocations().Find(id);
    const uint64_t word_count = CountWords(record->spec().tables());
    const uint64_t desired_count = record->spec().desired_word_count();
    const bool may_grow = !record->tenant().suspended() && !ExceedsQuota(state_, record->tenant());
    inputs.word_counts[id] = {word_count,
                              may_grow ? desired_count : std::min(desired_count, word_count)};
  }
  return inputs;
}

bool ElasticSizer::VisitSwitch(SwitchId switch_id, SwitchState& visited) {
  const Inputs inputs = ReadInputs(switch_id);
  if (visited.is_settled && inputs == visited.inputs) return false;
  const placement::SwitchMemory& host = state_.memory().switches().at(switch_id);
  placement::FreeBlocks free_blocks = host.free_blocks;
  // The blocks that a change of an elastic allocation is about to free are not in any share yet.
  bool has_pending_release = false;
  std::vector<RecordPointer> records;
  std::vector<ElasticClaim> claims;
  for (const auto& [id, word_counts] : inputs.word_counts) {
    const auto earlier = visited.inputs.word_counts.find(id);
    if (earlier != visited.inputs.word_counts.end() && word_counts.first < earlier->second.first) {
      visited.growth_time = context_.now + kGrowthDelayAfterReclaim;
    }
    const placement::Resident& resident = host.residents.at(id);
    for (const placement::BlockId block : resident.retired_blocks) free_blocks.Release(block);
    has_pending_release |= !resident.retired_blocks.empty();
    const Record& record = *records.emplace_back(state_.allocations().Find(id));
    claims.push_back({&record.spec(), record.tenant().id(), word_counts.second, &resident.layout});
  }
  const std::vector<uint64_t> shares = ComputeElasticShares(free_blocks, claims);
  next_visit_time_ += std::ssize(claims) * kVisitIntervalPerClaim;
  visited.is_settled = true;
  // Growth follows every shrink, so that it takes the blocks that the shares were computed with.
  for (const bool is_growth : {false, true}) {
    const bool may_start = !is_growth || (visited.is_settled && !has_pending_release &&
                                          context_.now >= visited.growth_time);
    for (size_t index = 0; index < records.size(); ++index) {
      const Record& record = *records[index];
      const uint64_t share = shares[index];
      if (is_growth != (share > CountWords(record.spec().tables())) ||
          !IsWorthResizing(record.spec(), share) ||
          CountWords(MakeElasticTables(record.spec(), share)) ==
              CountWords(record.spec().tables())) {
        continue;
      }
      if (!may_start || IsBusy(record)) {
        if (!is_growth) pending_word_counts_[record.id()] = share;
        visited.is_settled = false;
      } else if (is_growth ? StartGrowth(record, share)
                           : StartElasticShrink(state_, record, share)) {
        visited.is_settled = false;
      }
    }
  }
  visited.inputs = ReadInputs(switch_id);
  return true;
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
