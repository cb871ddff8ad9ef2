// The emulated switch: parser, match table, kStageCount stages and deparser. It does no I/O and
// reads no clock. Datagrams come in through Submit and leave through a DatagramSink.
//
// Invariants:
// 1. A capsule latches one version of its bounds at ingress and uses it in every stage.
// 2. Capsules with the same program form a group. A capsule joins no group older than that of its
//    allocation's previous capsule, and allocations share no word. No group overtakes another, and
//    each capsule accesses stages in ascending order. The interpreter keeps the order within a
//    group. So the results equal those of serial execution in arrival order.
// 3. Nothing is allocated after construction.
//
// Not thread-safe: other threads act on it through a Job.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/timing.h"
#include "capsule/capsule_counts.h"
#include "isa/validator.h"
#include "pipeline/allocation_table.h"
#include "pipeline/bounds.h"
#include "pipeline/interpreter.h"
#include "pipeline/memory.h"
#include "pipeline/rate_limiter.h"
#include "pipeline/tenant_limiters.h"
#include "pipeline/validation_cache.h"
#include "wire/outbox.h"
#include "wire/reader.h"

namespace capsule::pipeline {

struct PipelineOptions {
  // Random, so that the nonces of different switches and incarnations do not collide.
  uint64_t nonce_seed = 0;
  // Submit completes groups to stay within this number of them, 1 to Pipeline::kMaxInFlight.
  uint32_t max_in_flight = 4;
  // At most DetectVectorExtension().
  VectorExtension vector_extension = DetectVectorExtension();
};

class Pipeline {
 public:
  static constexpr uint32_t kMaxInFlight = 32;
  // For all the senders that present no valid token, together.
  static constexpr uint32_t kMaxUnauthenticatedRepliesPerS = 10000;
  // For each tenant. Sending costs more than receiving, so answering all of an unbatched flood
  // would take the cores that its neighbors need; see journal/unbatched-traffic.md.
  static constexpr uint32_t kMaxRefusedDatagramsPerS = 50'000;

  // `sink` must outlive the pipeline.
  explicit Pipeline(wire::DatagramSink& sink, const PipelineOptions& options = {});

  // Traffic.

  // Sets the clocks for the capsules submitted next: `now` for rate limits, and `wall_time_us` for
  // the `time` instruction, which ignores a step backwards.
  void SetTime(TimePoint now, uint64_t wall_time_us);
  // Of the latest SetTime.
  TimePoint now() const { return now_; }
  // Without a lease, requests are answered with kNoLease. A new pipeline holds one.
  void set_holds_lease(bool holds_lease) { holds_lease_ = holds_lease; }

  // Admits the capsules of `datagram`, whose bytes must stay valid while any of them is in flight.
  void Submit(const wire::Datagram& datagram);
  // Advances by one clock: each group in flight passes one stage, if the group before it has
  // passed that stage in an earlier step.
  void Step();
  // Completes every capsule in flight.
  void Drain();
  // Sends the replies and forwards of completed capsules to the sink.
  void Flush() { own_outbox_.Flush(); }
  // Submits `datagrams`, drains and flushes.
  void Process(std::span<const wire::Datagram> datagrams);
  // Submits `datagrams` and drains, with the output going to `outbox`, which the caller flushes.
  void ProcessInto(std::span<const wire::Datagram> datagrams, wire::Outbox& outbox);

  // Control.

  // Installs or replaces the bounds of `bounds.allocation_id` for capsules that arrive from now on.
  // Its counters carry over. Requires fewer than kMaxAllocations others.
  void Publish(const Bounds& bounds);
  // Removes the allocation, if present. Capsules in flight still complete under their bounds.
  void Remove(AllocationId allocation_id);
  // Returns null if absent. The pointer is valid until the next Publish or Remove.
  const Bounds* FindBounds(AllocationId allocation_id) const;
  bool HasValidToken(const wire::Target& target) const;
  // True if a capsule of the allocation is in flight, under any version of its bounds.
  bool HasCapsulesInFlight(AllocationId allocation_id) const;

  Memory& memory() { return memory_; }
  const Memory& memory() const { return memory_; }

  // Of the whole switch.
  const CapsuleCounts& counters() const { return counters_; }
  // Returns null if absent. The pointer is valid until the next Publish or Remove.
  const CapsuleCounts* FindCounters(AllocationId allocation_id) const;
  // Each has `bounds` and `counters`. Valid until the next Publish or Remove, which may reorder
  // them.
  std::span<const AllocationEntry> allocations() const { return allocations_.entries(); }

 private:
  // A program record of the datagram being parsed.
  struct ParsedProgram {
    const isa::ProgramHeader* header;
    // The rest is computed when the first authenticated capsule uses the program.
    bool is_summarized;
    // What fits in a forward. -1 for an invalid program.
    int max_payload_bytes;
    ProgramSummary summary;
  };

  struct AdmittedRequest {
    const wire::RequestHeader* header;
    // Dangles once the group has retired bounds.
    AllocationEntry* entry;
    // A result of wire::PackAddress.
    Word client;
  };

  struct InFlightGroup {
    void Add(const wire::RequestHeader& header, std::span<const Word> arguments,
             AllocationEntry& entry, Address client, uint64_t wall_time_us) {
      entry.last_group_number = number;
      requests[capsules.Add(entry.bounds, arguments, wall_time_us)] = {&header, &entry,
                                                                       wire::PackAddress(client)};
    }

    uint64_t number;
    // The stages that the group has passed.
    uint8_t stage_count;
    // A traced capsule has a group of its own.
    bool is_traced;
    uint8_t trace_size;
    bool has_retired_bounds;
    // By lane.
    std::array<AdmittedRequest, kLaneCount> requests;
    CapsuleGroup capsules;
    std::array<TraceStep, kStageCount> trace;
    // By lane: the latched bounds, once the match table no longer holds them.
    std::array<PublishedBounds, kLaneCount> retired_bounds;
  };

  // `program` is null if the request names none. Returns the capsule's group, if it is admitted.
  InFlightGroup* HandleRequest(const wire::RequestView& request, ParsedProgram* program,
                               Address client);
  // Returns kOk if the authenticated request may proceed.
  ReplyStatus CheckRequest(const wire::RequestView& request, ParsedProgram* program,
                           AllocationEntry& entry);
  void Summarize(ParsedProgram& program);
  void AnswerUnauthenticated(const wire::RequestHeader& header, ReplyStatus status, Address client);
  void AnswerUnexecuted(const wire::RequestHeader& header, ReplyStatus status,
                        AllocationEntry& entry, Address client);

  // Returns an open group that can take the next capsule of `entry`.
  InFlightGroup& SelectGroup(const ParsedProgram& program, const AllocationEntry& entry,
                             bool is_traced);
  // Adds the next capsules of `reader` to `group` while they are like its last.
  void AdmitRepeats(wire::RecordReader& reader, InFlightGroup& group, Address client);
  InFlightGroup& OpenGroup(const ParsedProgram& program, bool is_traced);
  // Runs the ingress of the open groups.
  void CloseGroups();
  // Closes the open groups, prefetches their rows and completes the older ones.
  void RotateGroups();
  // Runs `group` until it has passed `stage_count` stages.
  void Advance(InFlightGroup& group, uint32_t stage_count);
  void CompleteOldest();
  void CompleteGroupsBefore(uint64_t number) {
    while (completed_count_ < number) CompleteOldest();
  }

  void Emit(const InFlightGroup& group);
  // Returns false if the endpoint is not registered.
  bool EmitForward(const InFlightGroup& group, size_t lane);
  void EmitRepliesOfAnyStatus(const InFlightGroup& group, LaneMask endpoint_fault_lanes);
  void EmitReply(const InFlightGroup& group, size_t lane, ReplyStatus status,
                 std::span<const TraceStep> trace);
  // Returns null if the allocation has been removed.
  AllocationEntry* FindEntry(const InFlightGroup& group, size_t lane) {
    if (!group.has_retired_bounds) [[likely]] {
      return group.requests[lane].entry;
    }
    return allocations_.Find(group.capsules.bounds[lane]->allocation_id);
  }
  // Adds one to `counter`, for the switch and for the allocation if it is still present.
  void Count(AllocationEntry* entry, uint64_t CapsuleCounts::* counter) {
    ++(counters_.*counter);
    if (entry != nullptr) ++(entry->counters.*counter);
  }

  // Gives each capsule in flight its own copy of its bounds, before the match table changes.
  void LatchBounds();
  InFlightGroup& GetInFlight(uint64_t number) const { return *in_flight_[number % kMaxInFlight]; }
  uint32_t CountInFlightGroups() const { return admitted_count_ - completed_count_; }

  const uint32_t max_in_flight_;
  Memory memory_;
  AllocationTable allocations_;
  TenantLimiters tenant_limiters_{kMaxAllocations};
  wire::Outbox own_outbox_;
  wire::Outbox* outbox_ = &own_outbox_;
  ValidationCache validation_cache_;
  Interpreter interpreter_;
  CapsuleCounts counters_;
  RateLimiter error_limiter_;
  // Whether the throttled capsules of the current datagram are answered. Decided by the first.
  std::optional<bool> answers_throttled_;
  TimePoint now_ = {};
  uint64_t wall_time_us_ = 0;
  bool holds_lease_ = true;
  bool is_long_batch_ = true;
  std::array<ParsedProgram, wire::kMaxProgramsPerDatagram> programs_ = {};
  std::vector<InFlightGroup> groups_;
  // A stack, so that the groups in use are those in the processor's caches.
  std::vector<InFlightGroup*> free_groups_;
  // A ring that holds the groups numbered [completed_count_, admitted_count_). Those from
  // closed_count_ on are open: they accept capsules and have not run ingress.
  std::array<InFlightGroup*, kMaxInFlight> in_flight_ = {};
  uint64_t completed_count_ = 0;
  uint64_t closed_count_ = 0;
  uint64_t admitted_count_ = 0;
  uint32_t open_capsule_count_ = 0;
  // The number of the youngest group for each program identity, modulo the size.
  std::array<uint64_t, 32> youngest_group_numbers_ = {};
};

}  // namespace capsule::pipeline
