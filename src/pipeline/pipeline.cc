// The groups in flight and the match table. ingress.cc decides which requests become capsules, and
// egress.cc sends their output.
#include "pipeline/pipeline.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "pipeline/row_prefetch.h"

namespace capsule::pipeline {
namespace {

// Beyond this number, Submit rotates before it opens a group. The rows of many more capsules would
// overflow the level 1 cache.
constexpr uint32_t kMaxOpenCapsules = 24;
// A shorter batch may find the processor's caches cold. A second group in flight then costs more
// than its overlap with the first gains.
constexpr size_t kMinLongBatchDatagramCount = 12;

}  // namespace

Pipeline::Pipeline(wire::DatagramSink& sink, const PipelineOptions& options)
    : max_in_flight_(options.max_in_flight),
      own_outbox_(sink),
      interpreter_(memory_, options.nonce_seed, options.vector_extension),
      groups_(max_in_flight_) {
  CAPSULE_CHECK(max_in_flight_ >= 1 && max_in_flight_ <= kMaxInFlight, "max_in_flight is {}",
                max_in_flight_);
  for (InFlightGroup& group : groups_) free_groups_.push_back(&group);
}

void Pipeline::SetTime(TimePoint now, uint64_t wall_time_us) {
  now_ = now;
  wall_time_us_ = std::max(wall_time_us_, wall_time_us);
}

void Pipeline::Step() {
  CloseGroups();
  // The stages that the previous group had passed before this step.
  uint32_t open_stage_count = kStageCount;
  for (uint64_t number = completed_count_; number != admitted_count_; ++number) {
    InFlightGroup& group = GetInFlight(number);
    const uint32_t stage_count = group.stage_count;
    if (stage_count < open_stage_count) Advance(group, stage_count + 1);
    open_stage_count = stage_count;
  }
  if (CountInFlightGroups() > 0 && GetInFlight(completed_count_).stage_count == kStageCount) {
    CompleteOldest();
  }
}

void Pipeline::Drain() {
  RotateGroups();
  CompleteGroupsBefore(admitted_count_);
}

void Pipeline::Process(std::span<const wire::Datagram> datagrams) {
  ProcessInto(datagrams, own_outbox_);
  Flush();
}

void Pipeline::ProcessInto(std::span<const wire::Datagram> datagrams, wire::Outbox& outbox) {
  outbox_ = &outbox;
  is_long_batch_ = datagrams.size() >= kMinLongBatchDatagramCount;
  if (datagrams.size() > 1) allocations_.Prefetch();
  for (const wire::Datagram& datagram : datagrams) Submit(datagram);
  Drain();
  outbox_ = &own_outbox_;
}

void Pipeline::Publish(const Bounds& bounds) {
  LatchBounds();
  AllocationEntry& entry = allocations_.FindOrInsert(bounds.allocation_id);
  if (entry.rate_limiter == nullptr || entry.bounds.tenant_id != bounds.tenant_id) {
    if (entry.rate_limiter != nullptr) tenant_limiters_.Release(entry.bounds.tenant_id);
    entry.rate_limiter = &tenant_limiters_.Acquire(bounds.tenant_id);
  }
  entry.bounds = PublishedBounds(bounds);
}

void Pipeline::Remove(AllocationId allocation_id) {
  const Bounds* bounds = FindBounds(allocation_id);
  if (bounds == nullptr) return;
  tenant_limiters_.Release(bounds->tenant_id);
  LatchBounds();
  allocations_.Erase(allocation_id);
}

const Bounds* Pipeline::FindBounds(AllocationId allocation_id) const {
  const AllocationEntry* entry = allocations_.Find(allocation_id);
  return entry == nullptr ? nullptr : &entry->bounds;
}

const CapsuleCounts* Pipeline::FindCounters(AllocationId allocation_id) const {
  const AllocationEntry* entry = allocations_.Find(allocation_id);
  return entry == nullptr ? nullptr : &entry->counters;
}

bool Pipeline::HasCapsulesInFlight(AllocationId allocation_id) const {
  for (uint64_t number = completed_count_; number != admitted_count_; ++number) {
    const CapsuleGroup& capsules = GetInFlight(number).capsules;
    for (const Bounds* bounds : std::span(capsules.bounds).first(capsules.size)) {
      if (bounds->allocation_id == allocation_id) return true;
    }
  }
  return false;
}

void Pipeline::LatchBounds() {
  // The interpreter relies on one version of each allocation's bounds within a group.
  CloseGroups();
  for (uint64_t number = completed_count_; number != admitted_count_; ++number) {
    InFlightGroup& group = GetInFlight(number);
    if (std::exchange(group.has_retired_bounds, true)) continue;
    for (uint32_t lane = 0; lane < group.capsules.size; ++lane) {
      group.retired_bounds[lane] = *group.capsules.bounds[lane];
      group.capsules.bounds[lane] = &group.retired_bounds[lane];
    }
  }
}

Pipeline::InFlightGroup& Pipeline::OpenGroup(const ParsedProgram& program, bool is_traced) {
  if (admitted_count_ - closed_count_ == max_in_flight_ || open_capsule_count_ > kMaxOpenCapsules) {
    RotateGroups();
    if (!is_long_batch_) CompleteGroupsBefore(closed_count_);
  }
  if (free_groups_.empty()) CompleteGroupsBefore(closed_count_);
  InFlightGroup& group = *free_groups_.back();
  free_groups_.pop_back();
  group.number = admitted_count_++;
  in_flight_[group.number % kMaxInFlight] = &group;
  group.stage_count = group.trace_size = 0;
  group.is_traced = is_traced;
  group.capsules.Reset(*program.header, program.summary);
  return group;
}

void Pipeline::CloseGroups() {
  while (closed_count_ != admitted_count_) {
    interpreter_.Start(GetInFlight(closed_count_++).capsules);
  }
  open_capsule_count_ = 0;
}

// The rows arrive while the older groups run and the next ones are admitted.
void Pipeline::RotateGroups() {
  const uint64_t first_open_number = closed_count_;
  CloseGroups();
  for (uint64_t number = first_open_number; number != admitted_count_; ++number) {
    PrefetchRows(memory_, GetInFlight(number).capsules);
  }
  CompleteGroupsBefore(first_open_number);
}

void Pipeline::Advance(InFlightGroup& group, uint32_t stage_count) {
  CapsuleGroup& capsules = group.capsules;
  group.stage_count = stage_count;
  while (group.is_traced) [[unlikely]] {
    // With no stage open this only checks the pending access, which is in range afterwards.
    interpreter_.Resume(capsules, 0);
    if (capsules.pending.size == 0) break;
    const PendingAccess access = capsules.pending.elements[0];
    const uint8_t array = access.first_array + capsules.repeat_offsets[0];
    const Word row = capsules.pending_rows[0];
    const BlockNumber block = capsules.bounds[0]->GetRowBlocks(row)[array];
    const uint8_t stage = block / kBlocksPerStage;
    if (stage >= stage_count) break;
    const Word& word = memory_.GetWord(block, row % kBlockWords);
    TraceStep& step = group.trace[group.trace_size++];
    step = {.stage = stage,
            .instruction_index = static_cast<uint8_t>(access.instruction_index),
            .array = array,
            .row = static_cast<uint32_t>(row),
            .old_value = word};
    interpreter_.Resume(capsules, stage + 1);
    step.new_value = word;
  }
  interpreter_.Resume(capsules, stage_count);
}

void Pipeline::CompleteOldest() {
  InFlightGroup& group = GetInFlight(completed_count_++);
  Advance(group, kStageCount);
  Emit(group);
  free_groups_.push_back(&group);
  if (std::exchange(group.has_retired_bounds, false)) group.retired_bounds = {};
}

}  // namespace capsule::pipeline
