// The capsules in flight and the match table. ingress.cc decides which requests become capsules.
#include "pipeline/pipeline.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace capsule::pipeline {
namespace {

bool IsTraced(const wire::RequestView& request) {
  return (request.header->flags & wire::kTraceFlag) != 0;
}

}  // namespace

Pipeline::Pipeline(wire::DatagramSink& sink, const PipelineOptions& options)
    : max_in_flight_(options.max_in_flight),
      ring_mask_(std::bit_ceil(max_in_flight_) - 1),
      own_outbox_(sink),
      environment_{memory_, options.nonce_seed},
      in_flight_(ring_mask_ + 1) {
  CAPSULE_CHECK(max_in_flight_ >= 1 && max_in_flight_ <= kMaxInFlight, "max_in_flight is {}",
                max_in_flight_);
}

void Pipeline::SetTime(TimePoint now, uint64_t wall_time_us) {
  now_ = now;
  environment_.wall_time_us = std::max(environment_.wall_time_us, wall_time_us);
}

void Pipeline::Step() {
  // The stages that the previous capsule had passed before this step.
  uint32_t open_stage_count = kStageCount;
  for (uint32_t number = completed_count_; number != admitted_count_; ++number) {
    InFlightCapsule& capsule = GetInFlight(number);
    const uint32_t stage_count = capsule.stage_count;
    if (stage_count < open_stage_count) Advance(capsule, stage_count + 1);
    open_stage_count = stage_count;
  }
  if (in_flight_count() > 0 && GetInFlight(completed_count_).stage_count == kStageCount) {
    CompleteOldest();
  }
}

void Pipeline::Drain() {
  for (uint32_t number = completed_count_; number != admitted_count_; ++number) {
    PrefetchRows(GetInFlight(number).execution, memory_);
  }
  while (in_flight_count() > 0) CompleteOldest();
}

void Pipeline::Process(std::span<const wire::Datagram> datagrams) {
  ProcessInto(datagrams, own_outbox_);
  Flush();
}

void Pipeline::ProcessInto(std::span<const wire::Datagram> datagrams, wire::Outbox& outbox) {
  outbox_ = &outbox;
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
  for (uint32_t number = completed_count_; number != admitted_count_; ++number) {
    const Bounds& bounds = *in_flight_[number & ring_mask_].execution.bounds;
    if (bounds.allocation_id == allocation_id) return true;
  }
  return false;
}

void Pipeline::LatchBounds() {
  for (uint32_t number = completed_count_; number != admitted_count_; ++number) {
    InFlightCapsule& capsule = GetInFlight(number);
    if (std::exchange(capsule.has_retired_bounds, true)) continue;
    capsule.retired_bounds = *capsule.execution.bounds;
    capsule.execution.bounds = &capsule.retired_bounds;
  }
}

void Pipeline::Admit(const wire::RequestView& request, const ParsedProgram& program,
                     const PublishedBounds& bounds, Address client) {
  if (in_flight_count() == max_in_flight_) CompleteOldest();
  InFlightCapsule& capsule = GetInFlight(admitted_count_++);
  capsule.request = request;
  capsule.client = client;
  capsule.stage_count = 0;
  capsule.trace_size = 0;
  StartExecution(capsule.execution, environment_, bounds, *program.header,
                 program.validation->accessed_arrays, request.arguments);
  if (const uint32_t distance = max_in_flight_ / 3; in_flight_count() > distance) {
    PrefetchRows(GetInFlight(admitted_count_ - 1 - distance).execution, memory_);
  }
}

void Pipeline::Advance(InFlightCapsule& capsule, uint32_t stage_count) {
  Execution& execution = capsule.execution;
  capsule.stage_count = stage_count;
  if (!IsTraced(capsule.request)) [[likely]] {
    return ResumeExecution(execution, environment_, stage_count);
  }
  while (!execution.is_finished && execution.GetPendingBlock() / kBlocksPerStage < stage_count) {
    const BlockNumber block = execution.GetPendingBlock();
    const Word& word = memory_.GetWord(block, execution.pending_row % kBlockWords);
    TraceStep& step = capsule.trace[capsule.trace_size++];
    step = {.stage = static_cast<uint8_t>(block / kBlocksPerStage),
            .instruction_index = static_cast<uint8_t>(execution.GetInstructionIndex()),
            .array = static_cast<uint8_t>(execution.GetPendingArray()),
            .row = execution.pending_row,
            .old_value = word};
    ResumeExecution(execution, environment_, step.stage + 1);
    step.new_value = word;
  }
}

void Pipeline::CompleteOldest() {
  InFlightCapsule& capsule = GetInFlight(completed_count_++);
  Advance(capsule, kStageCount);
  Emit(capsule);
  if (std::exchange(capsule.has_retired_bounds, false)) capsule.retired_bounds = {};
}

void Pipeline::Emit(const InFlightCapsule& capsule) {
  const Execution& execution = capsule.execution;
  const PublishedBounds& bounds = *execution.bounds;
  const wire::RequestView& request = capsule.request;
  std::span<const Word> results;
  if (execution.status == ReplyStatus::kOk) {
    results = execution.GetResults();
  } else if (execution.status == ReplyStatus::kForwarded) {
    results = execution.GetResults();
    Count(allocations_.Find(bounds.allocation_id), &CapsuleCounts::forwarded);
    outbox_->AddForward(execution.GetEndpoint(),
                        {.client_port = capsule.client.port,
                         .request_id = request.header->request_id,
                         .epoch = bounds.epoch,
                         .version = bounds.version,
                         .allocation_id = bounds.allocation_id,
                         .tenant_id = bounds.tenant_id,
                         .client_ip = capsule.client.ip,
                         .secrets = bounds.forward_secrets},
                        request.arguments, results, request.payload);
    if (!IsTraced(request)) return;
  } else if (execution.status == ReplyStatus::kDropped) {
    if (!IsTraced(request)) return;
  } else {
    Count(allocations_.Find(bounds.allocation_id), &CapsuleCounts::faulted);
  }
  outbox_->AddReply(capsule.client,
                    {.flags = request.header->flags,
                     .status = execution.status,
                     .instruction_index = static_cast<uint16_t>(execution.GetInstructionIndex()),
                     .request_id = request.header->request_id,
                     .epoch = bounds.epoch,
                     .version = bounds.version},
                    results, std::as_bytes(std::span(capsule.trace).first(capsule.trace_size)));
}

}  // namespace capsule::pipeline
