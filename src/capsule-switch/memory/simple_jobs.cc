#include "memory/simple_jobs.h"

#include <algorithm>

namespace capsule::memory {
namespace {

// A hash lookup and a copy with cold caches take about as long as this many sequential words.
constexpr int64_t kInspectionEntryCost = 256;

}  // namespace

void ZeroWords(pipeline::BlockWords words) {
  std::fill(std::ranges::find_if(words, [](Word word) { return word != 0; }), words.end(), 0);
}

void ZeroList::AddBlocks(std::span<const uint32_t> blocks) {
  for (const uint32_t block : blocks) Add(block);
  std::ranges::stable_sort(ranges_, {}, [](Range range) { return range.block % kBlocksPerStage; });
}

bool ZeroList::ZeroRanges(pipeline::Memory& memory, SliceBudget& budget) {
  for (; !ranges_.empty() && !budget.IsSpent(); ranges_.pop_back()) {
    ZeroWords(memory.GetBlock(ranges_.back().block).subspan(ranges_.back().first_offset));
    budget.Spend(kBlockWords);
  }
  return ranges_.empty();
}

bool PublishJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& /*budget*/) {
  pipeline.Publish(bounds_);
  return true;
}

RemoveJob::RemoveJob(AllocationId allocation_id, std::span<const uint32_t> blocks,
                     std::optional<pipeline::Bounds> redirect)
    : allocation_id_(allocation_id), redirect_(std::move(redirect)) {
  zero_list_.AddBlocks(blocks);
}

bool RemoveJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  if (!std::exchange(revoked_, true)) {
    if (const CapsuleCounts* counters = pipeline.FindCounters(allocation_id_)) {
      executed_count_ = counters->executed;
    }
    // Removing first resets the counters, which count from the allocation's arrival.
    pipeline.Remove(allocation_id_);
    if (redirect_) pipeline.Publish(*redirect_);
  }
  return zero_list_.ZeroRanges(pipeline.memory(), budget);
}

InspectionJob::InspectionJob(std::vector<AllocationId> allocation_ids)
    : allocation_ids_(std::move(allocation_ids)) {
  entries_.reserve(allocation_ids_.size());
}

bool InspectionJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  for (; next_index_ < allocation_ids_.size() && !budget.IsSpent(); ++next_index_) {
    const AllocationId allocation_id = allocation_ids_[next_index_];
    const pipeline::Bounds* bounds = pipeline.FindBounds(allocation_id);
    if (bounds != nullptr && bounds->blocks != nullptr) {
      entries_.push_back({*bounds, *pipeline.FindCounters(allocation_id)});
    }
    budget.Spend(kInspectionEntryCost);
  }
  switch_counters_ = pipeline.counters();
  return next_index_ == allocation_ids_.size();
}

}  // namespace capsule::memory
