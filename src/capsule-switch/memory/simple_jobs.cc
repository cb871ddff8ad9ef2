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

void ZeroBlocks(pipeline::Memory& memory, std::vector<uint32_t> blocks,
                absl::FunctionRef<void()> after_block) {
  // Blocks with the same index share cache lines.
  std::ranges::sort(blocks, {}, [](uint32_t block) { return block % kBlocksPerStage; });
  for (const uint32_t block : blocks) {
    ZeroWords(memory.GetBlock(block));
    after_block();
  }
}

bool PublishJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& /*budget*/) {
  pipeline.Publish(bounds_);
  return true;
}

bool RemoveJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& /*budget*/) {
  if (const CapsuleCounts* counters = pipeline.FindCounters(allocation_id_)) {
    executed_count_ = counters->executed;
  }
  // Removing first resets the counters, which count from the allocation's arrival.
  pipeline.Remove(allocation_id_);
  if (redirect_) pipeline.Publish(*redirect_);
  return true;
}

InspectionJob::InspectionJob(std::vector<AllocationId> allocation_ids, bool takes_used_times)
    : allocation_ids_(std::move(allocation_ids)), takes_used_times_(takes_used_times) {
  entries_.reserve(allocation_ids_.size());
}

void InspectionJob::TakeUsedTimes(UsedTimeSource take_used_time) {
  if (!takes_used_times_) return;
  for (Entry& entry : entries_) entry.tenant_used_time = take_used_time(entry.bounds.tenant_id);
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
