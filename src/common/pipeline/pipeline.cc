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
      min_group_size_(options.min_group_size),
      lanes_(allocations_, options.send_challenge),
      offer_lane_(options.offer_lane),
      own_outbox_(sink),
      interpreter_(memory_, options.nonce_seed, options.vector_extension),
      senders_(options.sender_limits),
      groups_(max_in_flight_) {
  CAPSULE_CHECK(max_in_flight_ >= 1 && max_in_flight_ <= kMaxInFlight, "max_in_flight is {}",
                max_in_flight_);
  for (InFlightGroup& group : groups_) free_groups_.push_back(&group);
  repeated_answer_.reserve(UINT16_MAX);
}

void Pipeline::SetTime(TimePoint now, uint64_t time_us) {
  now_ = now;
  senders_.RecordStartTime(now);
  time_us_ = std::max(time_us_, time_us);
}

void Pipeline::Drain() {
  RotateGroups();
  CompleteLoneCapsules();
  CompleteGroupsBefore(admitted_count_);
  frame_copies_.count = frame_copies_.word_count = 0;
}

void Pipeline::Process(std::span<const wire::Datagram> datagrams) {
  ProcessInto(datagrams, own_outbox_);
  Flush();
}

void Pipeline::ProcessInto(std::span<const wire::Datagram> datagrams, wire::Outbox& outbox,
                           absl::FunctionRef<void()> submit_frames) {
  outbox_ = &outbox;
  is_long_batch_ = datagrams.size() >= kMinLongBatchDatagramCount;
  if (datagrams.size() > 1) PrefetchState(datagrams);
  for (const wire::Datagram& datagram : datagrams) Submit(datagram);
  if (!datagrams.empty()) Drain();
  submit_frames();
  Drain();
  outbox_ = &own_outbox_;
}

// Other processes may have used the core since the last batch. Taken one at a time, the cache
// misses would cost more than the capsules.
void Pipeline::PrefetchState(std::span<const wire::Datagram> datagrams) const {
  for (const wire::Datagram& datagram : datagrams)
    senders_.PrefetchSender(wire::GuessSenderId(datagram.bytes));
  allocations_.Prefetch();
  validation_cache_.PrefetchEntries();
  for (const wire::Datagram& datagram : datagrams)
    senders_.PrefetchAnswers(wire::GuessSenderId(datagram.bytes));
}

void Pipeline::Publish(const Bounds& bounds) {
  Drain();
  AllocationEntry& entry = allocations_.FindOrInsert(bounds.allocation_id);
  if (entry.rate_limiter == nullptr || entry.bounds.tenant_id != bounds.tenant_id) {
    if (entry.rate_limiter != nullptr) tenant_limiters_.Release(entry.bounds.tenant_id);
    entry.rate_limiter = &tenant_limiters_.Acquire(bounds.tenant_id);
  }
  if (entry.bounds.epoch != bounds.epoch) lanes_.CloseHeldLanes(entry.bounds.tenant_id);
  const std::shared_ptr<const Access> earlier_access = entry.bounds.access;
  entry.bounds = PublishedBounds(bounds);
  lanes_.RetainEndpoints(entry.bounds, entry.bounds.endpoints, now_);
  AnnounceRotation(entry, earlier_access.get());
}

void Pipeline::Remove(AllocationId allocation_id) {
  const PublishedBounds* bounds = FindBounds(allocation_id);
  if (bounds == nullptr) return;
  tenant_limiters_.Release(bounds->tenant_id);
  Drain();
  lanes_.CloseHeldLanes(bounds->tenant_id);
  lanes_.RetainEndpoints(*bounds, {}, now_);
  allocations_.Erase(allocation_id);
}

const PublishedBounds* Pipeline::FindBounds(AllocationId allocation_id) const {
  const AllocationEntry* entry = allocations_.Find(allocation_id);
  return entry == nullptr ? nullptr : &entry->bounds;
}

const CapsuleCounts* Pipeline::FindCounters(AllocationId allocation_id) const {
  const AllocationEntry* entry = allocations_.Find(allocation_id);
  return entry == nullptr ? nullptr : &entry->counters;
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
  group.trace_size = 0;
  group.is_traced = is_traced;
  group.capsules.Reset(*program.header, *program.summary);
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

void Pipeline::TraceAccesses(InFlightGroup& group) {
  CapsuleGroup& capsules = group.capsules;
  while (true) {
    // With no stage open this only checks the pending access, which is in range afterwards.
    interpreter_.Resume(capsules, 0);
    if (capsules.pending.size == 0) break;
    const PendingAccess access = capsules.pending.elements[0];
    const uint8_t array = access.first_array + capsules.repeat_offsets[0];
    const Word row = capsules.pending_rows[0];
    const BlockNumber block = capsules.bounds[0]->GetRowBlocks(row)[array];
    const uint8_t stage = block / kBlocksPerStage;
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
}

inline void Pipeline::PrefetchLaneOutput(const LoneCapsules::Element& element) {
  const auto& [request, capsule, status] = element;
  const isa::Instruction& last = *capsule.instruction;
  if (status == ReplyStatus::kOk) {
    request.origin.lane->PrefetchOutput(lane::kFrameWords<lane::ReplyFrame> + last.immediate);
  } else if (status == ReplyStatus::kForwarded) {
    const size_t index = capsule.frame[last.sources[0]][0] % kMaxEndpoints;
    // The lane of an unused index may have been removed.
    if (request.entry->bounds.endpoints[index] == Address{}) return;
    if (SwitchLane* endpoint = request.entry->endpoint_lanes[index]) {
      endpoint->PrefetchOutput(lane::kFrameWords<lane::EndpointFrame> + last.immediate +
                               request.header->argument_count +
                               lane::CountWords(request.header->payload_size));
    }
  }
}

void Pipeline::CompleteLoneCapsules() {
  LoneCapsules& lone = lone_capsules_;
  for (const auto& [bounds, row, arrays] : std::span(lone.rows).first(lone.row_count)) {
    PrefetchRow(memory_, *bounds, row, arrays);
  }
  const std::span elements = std::span(lone.elements).first(lone.size);
  for (LoneCapsules::Element& element : elements) {
    element.status = RunStages(element.capsule, memory_);
    if (element.request.origin.lane != nullptr) PrefetchLaneOutput(element);
  }
  for (const LoneCapsules::Element& element : elements) Emit(element);
  lone.size = lone.register_count = lone.row_count = 0;
}

void Pipeline::CompleteOldest() {
  CompleteLoneCapsules();
  InFlightGroup& group = GetInFlight(completed_count_++);
  if (group.is_traced) [[unlikely]] {
    TraceAccesses(group);
  }
  interpreter_.Resume(group.capsules, kStageCount);
  Emit(group);
  free_groups_.push_back(&group);
}

}  // namespace capsule::pipeline
