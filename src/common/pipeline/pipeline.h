// The emulated switch: parser, match table, kStageCount stages and deparser. It does no I/O and
// reads no clock. Datagrams come in through Submit and leave through a DatagramSink. The frames of
// lanes come in through SubmitFrame, and their output goes straight into the lanes' rings.
//
// Invariants:
// 1. A capsule uses one version of its bounds in every stage, because Publish and Remove first
//    complete every capsule in flight.
// 2. Capsules with the same program form a group. A capsule joins no group older than that of its
//    allocation's previous capsule, and allocations share no word. No group overtakes another, and
//    each capsule accesses stages in ascending order. The interpreter keeps the order within a
//    group. A capsule with too few like it stays alone, unless its allocation has one in a group
//    in flight. Lone capsules complete in order, and before any group. So the results equal those
//    of serial execution in arrival order.
// 3. A datagram's capsules execute only if the sender table admits it, which it does at most once.
//    Their output is stored there, and another copy of the datagram gets the same output.
// 4. A frame's capsule executes as it is consumed, which happens once. The pipeline works on its
// own
//    copy of the request and of the program.
// 5. Nothing is allocated after construction, except for a new lane.
//
// Not thread-safe: other threads act on it through a Job.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/timing.h"
#include "capsule/capsule_counts.h"
#include "isa/validator.h"
#include "pipeline/allocation_table.h"
#include "pipeline/bounds.h"
#include "pipeline/interpreter.h"
#include "pipeline/lane_table.h"
#include "pipeline/lone_capsule.h"
#include "pipeline/memory.h"
#include "pipeline/rate_limiter.h"
#include "pipeline/sender_table.h"
#include "pipeline/tenant_limiters.h"
#include "pipeline/validation_cache.h"
#include "wire/outbox.h"
#include "wire/reader.h"
#include "wire/reassembler.h"

namespace capsule::pipeline {

struct PipelineOptions {
  // Random, so that the nonces of different switches and incarnations do not collide.
  uint64_t nonce_seed = 0;
  // Submit completes groups to stay within this number of them, 1 to Pipeline::kMaxInFlight.
  uint32_t max_in_flight = 4;
  // A group starts with at least this many like capsules in a row of one datagram. At least 1.
  uint32_t min_group_size = 6;
  // At most DetectVectorExtension().
  VectorExtension vector_extension = DetectVectorExtension();
  wire::ReplayCache::Limits sender_limits{};
  // Null: no lanes.
  std::function<void(const lane::OfferRequest&)> offer_lane = nullptr;
  LaneTable::ChallengeSender send_challenge = [](Address, const lane::AddressChallenge&) {};
};

class Pipeline {
 public:
  static constexpr uint32_t kMaxInFlight = 32;
  // For all the senders that present no valid token, together.
  static constexpr uint32_t kMaxUnauthenticatedRepliesPerS = 10000;
  // For each tenant. Sending costs more than receiving, so answering all of an unbatched flood
  // would take the cores that its neighbors need; see journal/unbatched-traffic.md.
  static constexpr uint32_t kMaxRefusedDatagramsPerS = 50'000;
  // For each tenant. Repeated answers and relays are limited to its packet rate, or to this
  // minimum.
  static constexpr uint32_t kMinOverheadPerS = 10'000;
  static constexpr uint32_t kMaxNewSendersPerS = 10'000;
  static constexpr uint32_t kMaxLaneOffersPerS = 1000;
  // For the endpoints of one allocation.
  static constexpr Duration kMinOfferInterval = std::chrono::milliseconds(5);
  // For each allocation.
  static constexpr Duration kTokenNoticeInterval = std::chrono::milliseconds(100);

  // `sink` must outlive the pipeline.
  explicit Pipeline(wire::DatagramSink& sink, const PipelineOptions& options = {});

  // Traffic.

  // Sets the clocks for the capsules submitted next: `now` for rate limits, and `time_us` for
  // the `time` instruction, which adds Bounds::time_offset_us and never decreases. `now` must have
  // been read after their datagrams were received or their frames seen.
  void SetTime(TimePoint now, uint64_t time_us);
  void SetTime(TimePoint now) {
    SetTime(now, now.time_since_epoch() / std::chrono::microseconds(1));
  }
  // Of the latest SetTime.
  TimePoint now() const { return now_; }
  // Without a lease, requests are answered with kNoLease. A new pipeline holds one.
  void set_holds_lease(bool holds_lease) { holds_lease_ = holds_lease; }
  bool holds_lease() const { return holds_lease_; }

  // Returns a new sender ID, for a client in the same process. Others get one in a reply.
  uint64_t OpenSender(uint32_t tenant_id) { return senders_.OpenSender(tenant_id, now_); }
  // Admits the capsules of `datagram`, whose bytes must stay valid while any of them is in flight.
  void Submit(const wire::Datagram& datagram) {
    if (datagram.bytes.size() <= kMaxDatagramBytes) return ParseDatagram(datagram);
    HandleUnreadableDatagram(datagram);
  }
  // Handles the next frame of `lane`, whose header is `header`. No datagram's capsule may be in
  // flight. Its output is visible after Drain and LaneTable::Commit.
  FrameResult SubmitFrame(SwitchLane& lane, lane::FrameHeader header) {
    if (!LaneTable::CanRead(lane)) [[unlikely]] {
      return FrameResult::kBlocked;
    }
    return lane.role == lane::Role::kChannel ? ParseCapsuleFrame(lane, header)
                                             : lanes_.HandleEndpointFrame(lane, header, now_);
  }
  // Completes every capsule in flight.
  void Drain();
  // Sends the replies and forwards of completed capsules to the sink.
  void Flush() { own_outbox_.Flush(); }
  // Submits `datagrams`, drains and flushes.
  void Process(std::span<const wire::Datagram> datagrams);
  // Submits `datagrams`, calls `submit_frames` and drains. Datagrams that result go to `outbox`,
  // which the caller flushes.
  void ProcessInto(
      std::span<const wire::Datagram> datagrams, wire::Outbox& outbox,
      absl::FunctionRef<void()> submit_frames = [] {});
  LaneTable& lanes() { return lanes_; }
  bool TryAcquireUnauthenticatedReply(TimePoint now) {
    return error_limiter_.TryAcquire(now, kMaxUnauthenticatedRepliesPerS);
  }

  // Control. Both changes first complete the capsules in flight.

  // Installs or replaces the bounds of `bounds.allocation_id` for capsules that arrive from now on.
  // Its counters carry over. Requires fewer than kMaxAllocations others.
  void Publish(const Bounds& bounds);
  // Removes the allocation, if present.
  void Remove(AllocationId allocation_id);
  // Returns null if absent. The pointer is valid until the next Publish or Remove.
  const PublishedBounds* FindBounds(AllocationId allocation_id) const;
  // Requires a header with its target.
  bool IsAuthentic(const wire::RequestHeader& header) const;
  const SenderTable& senders() const { return senders_; }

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
  // The program of a request.
  struct ParsedProgram {
    const isa::ProgramHeader* header;
    // Null until the first authenticated capsule uses the program.
    const ProgramSummary* summary;
  };

  // The datagram or the lane that a request arrived in.
  struct Origin {
    // Null for a datagram. The other fields are empty for a lane.
    SwitchLane* lane;
    const wire::SenderRecord* sender;
    uint64_t stream_id;
    // Where its output is stored: reply records, and a StoredForward for each forward.
    wire::ReplayCache::Handle answer;
  };

  // With the results that follow it and another copy of the request, enough to repeat a forward.
  struct StoredForward {
    // Has the type kForward.
    wire::ReplyHeader header;
    AllocationId allocation_id;
    // A result of wire::PackAddress.
    Word endpoint;
    uint64_t number;
    uint64_t execution_time_ns;
  };

  struct AdmittedRequest {
    const wire::RequestHeader* header;
    AllocationEntry* entry;
    // A result of wire::PackAddress.
    Word client;
    Origin origin;
  };

  struct InFlightGroup {
    void Add(const wire::RequestHeader& header, std::span<const Word> arguments,
             AllocationEntry& entry, Address client, const Origin& origin, uint64_t time_us) {
      entry.last_group_number = number;
      requests[capsules.Add(entry.bounds, arguments, time_us)] = {
          &header, &entry, wire::PackAddress(client), origin};
    }

    uint64_t number;
    // A traced capsule has a group of its own.
    bool is_traced;
    uint8_t trace_size;
    // By lane.
    std::array<AdmittedRequest, kLaneCount> requests;
    CapsuleGroup capsules;
    std::array<TraceStep, kStageCount> trace;
  };

  // The lone capsules in flight. They have run ingress.
  struct LoneCapsules {
    // Their rows are prefetched together, so that the page walks overlap.
    static constexpr size_t kCapacity = 16;

    struct Element {
      AdmittedRequest request;
      LoneCapsule capsule;
      // After the stages.
      ReplyStatus status;
    };

    uint32_t size = 0;
    uint32_t register_count = 0;
    uint32_t row_count = 0;
    std::array<Element, kCapacity> elements;
    std::array<LikelyRow, kCapacity * kMaxLikelyRowsPerCapsule> rows;
    // The frames, back to back, and an element for their end.
    std::array<LoneCapsule::Register, kCapacity * isa::kMaxFrameWords + 1> registers;
  };

  // The private copies of the frames in flight, as capsule records.
  struct FrameCopies {
    static constexpr size_t kMaxRecordWords =
        wire::GetRecordBytes<wire::RequestHeader>(wire::kTargetWords + kMaxArgumentWords,
                                                  kMaxPayloadBytes) /
        sizeof(Word);

    uint32_t count = 0;
    uint32_t word_count = 0;
    std::array<Word, LaneTable::kMaxInFlight * kMaxRecordWords> words;
  };

  void PrefetchState(std::span<const wire::Datagram> datagrams) const;
  void ParseDatagram(const wire::Datagram& datagram);
  // Sets origin_ and datagram_status_.
  void AdmitDatagram(const wire::SenderRecord& sender);
  // For a fragment, a handover, another version or garbage.
  void HandleUnreadableDatagram(const wire::Datagram& datagram);
  FrameResult ParseCapsuleFrame(SwitchLane& lane, lane::FrameHeader header);
  wire::RequestView CopyFrame(lane::FrameHeader header, const lane::CapsuleView& view);
  // Returns kOk or kNeedsUdp, or nothing if the frame must wait.
  std::optional<ReplyStatus> CheckEndpoints(AllocationEntry& entry, SwitchLane& lane,
                                            bool is_one_way);
  // `program` is null if the request names none. Returns the entry if the request is a capsule
  // that the caller must execute.
  AllocationEntry* HandleRequest(const wire::RequestView& request, ParsedProgram* program,
                                 Address client);

  // The steps of admission on every transport, in this order. The first refuses by itself, and the
  // next two return kOk if the request may proceed.
  AllocationEntry* Authenticate(const wire::RequestView& request, Address client);
  ReplyStatus CheckServing(const wire::Target& target, const PublishedBounds& bounds) const;
  ReplyStatus CheckCapsule(const wire::RequestHeader& header, ParsedProgram* program,
                           AllocationEntry& entry);
  // Returns the capsule's group, or null if it is lone.
  InFlightGroup* StartCapsule(const wire::RequestView& request, const ParsedProgram& program,
                              AllocationEntry& entry, Address client, const Origin& origin,
                              bool has_repeats);
  // Requires an element of `programs_`.
  void Summarize(ParsedProgram& program);

  // In these, `entry` is null for a request that is not authenticated.
  void AnswerUnauthenticated(const wire::RequestView& request, ReplyStatus status, Address client);
  void AnswerUnexecuted(const wire::RequestHeader& header, ReplyStatus status,
                        AllocationEntry& entry, Address client, uint8_t flags = 0);
  // For a capsule whose datagram the sender table has not admitted.
  void AnswerUnadmitted(const wire::RequestView& request, AllocationEntry* entry, Address client);
  // Sends what the first copy of the capsule caused. Returns whether that includes a reply.
  bool RepeatOutput(const wire::RequestView& request, const AllocationEntry* entry, Address client);
  void HandleEndpointRequest(const wire::RequestView& request, AllocationEntry& entry,
                             Address endpoint);
  // `entry` is null if the switch no longer has the allocation. Returns false unless `request` is a
  // clock query for a stream that this switch has issued.
  bool AnswerClockQuery(const wire::RequestView& request, AllocationEntry* entry, Address endpoint);
  void HandleLaneRequest(const wire::RequestHeader& probe, AllocationEntry& entry, Address client);
  // Takes the proof of an address, or the notice that an endpoint has started.
  void HandleAddressMessage(const wire::RequestView& request, AllocationEntry& entry);
  void OfferEndpointLanes(AllocationEntry& entry);
  void OfferLane(AllocationEntry& entry, lane::Role role, Address peer,
                 const lane::Key& shared_key);
  void RefuseVersion1(const wire::Datagram& datagram);
  // Takes a token for an answer that the tenant's packet rate does not count.
  bool TryAcquireOverhead(AllocationEntry* entry);
  void SendReply(wire::ReplyHeader reply, std::span<const Word> results,
                 const AllocationEntry* entry, Address client,
                 std::span<const std::byte> payload = {});
  void StoreRefusal(wire::ReplyHeader reply, std::span<const Word> results);

  // In token_notices.cc.
  void AnnounceToken(AllocationEntry& entry, const ReplacedToken& replaced);
  // Announces the token if `entry` has a grace period that `earlier_access` lacks.
  void AnnounceRotation(AllocationEntry& entry, const Access* earlier_access);
  // Notes an endpoint behind the authentic `request`, and announces the token if that is replaced.
  void RepeatTokenNotice(const wire::RequestView& request, AllocationEntry& entry);
  // Returns whether `request` names a replaced token by its ID.
  static bool RecordTokenReport(const wire::RequestView& request, AllocationEntry& entry);

  void AdmitLoneCapsule(const wire::RequestView& request, const ParsedProgram& program,
                        AllocationEntry& entry, Address client, const Origin& origin);
  void CompleteLoneCapsules();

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
  // Runs a traced capsule one access at a time, and records each.
  void TraceAccesses(InFlightGroup& group);
  void CompleteOldest();
  void CompleteGroupsBefore(uint64_t number) {
    while (completed_count_ < number) CompleteOldest();
  }

  void Emit(const InFlightGroup& group);
  void Emit(const LoneCapsules::Element& element);
  // Requires a capsule of a lane.
  static void PrefetchLaneOutput(const LoneCapsules::Element& element);
  // In these, `Capsules` is CapsuleGroup or LoneCapsule.
  // Returns false if the endpoint is not registered.
  template <typename Capsules>
  bool EmitForward(const AdmittedRequest& request, const Capsules& capsules, size_t lane);
  // Returns false if the forward must go by UDP.
  template <typename Capsules>
  bool EmitLaneForward(const AdmittedRequest& request, const Capsules& capsules, size_t lane,
                       size_t endpoint_index);
  template <typename Capsules>
  void EmitReply(const AdmittedRequest& request, const Capsules& capsules, size_t lane,
                 ReplyStatus status, std::span<const TraceStep> trace);
  // Adds a reply record to the output for `lane`, or for `client` if that is null, and returns it.
  // `write_results` takes the address of the results.
  template <typename Function>
  const Word* AddReply(SwitchLane* lane, Word client, uint32_t tenant_id,
                       const wire::ReplyHeader& header, std::span<const std::byte> payload,
                       Function write_results);
  // Returns the stream and the number of a forward that goes by UDP.
  std::pair<Origin, uint64_t> NumberForward(const AdmittedRequest& request);
  // Returns where the caller writes the results.
  // A `replaced_secret` of 0 stands for the result of ChooseReplacedSecret.
  Word* AddForward(const StoredForward& stored, const wire::RequestHeader& request,
                   const Origin& origin, const PublishedBounds& bounds, Word client,
                   uint64_t replaced_secret = 0);
  uint64_t GetClockNs() const { return std::chrono::nanoseconds(now_.time_since_epoch()).count(); }
  void EmitRepliesOfAnyStatus(const InFlightGroup& group, LaneMask endpoint_fault_lanes);
  // Adds one to `counter`, for the switch and for the allocation.
  void Count(AllocationEntry* entry, uint64_t CapsuleCounts::* counter) {
    ++(counters_.*counter);
    ++(entry->counters.*counter);
  }

  InFlightGroup& GetInFlight(uint64_t number) const { return *in_flight_[number % kMaxInFlight]; }
  uint32_t CountInFlightGroups() const { return admitted_count_ - completed_count_; }

  const uint32_t max_in_flight_;
  const uint32_t min_group_size_;
  Memory memory_;
  AllocationTable allocations_;
  LaneTable lanes_;
  const std::function<void(const lane::OfferRequest&)> offer_lane_;
  TenantLimiters tenant_limiters_{kMaxAllocations};
  wire::Outbox own_outbox_;
  wire::Outbox* outbox_ = &own_outbox_;
  ValidationCache validation_cache_;
  Interpreter interpreter_;
  CapsuleCounts counters_;
  RateLimiter error_limiter_;
  SenderTable senders_;
  wire::Reassembler reassembler_;
  // Of the current datagram or frame. The status is kOk if its capsules may execute.
  Origin origin_ = {};
  ReplyStatus datagram_status_ = ReplyStatus::kOk;
  // One such answer covers the whole datagram.
  bool has_answered_unknown_sender_ = false;
  // For the status kDuplicate: the stored output of the first copy.
  std::vector<Word> repeated_answer_;
  // Whether the throttled capsules of the current datagram are answered. Decided by the first.
  std::optional<bool> answers_throttled_;
  TimePoint now_ = {};
  uint64_t time_us_ = 0;
  bool holds_lease_ = true;
  bool is_long_batch_ = true;
  std::array<ParsedProgram, wire::kMaxProgramsPerDatagram> programs_ = {};
  // By element of `programs_`, because the cache may replace its entries meanwhile.
  std::array<ProgramSummary, wire::kMaxProgramsPerDatagram> summaries_;
  std::vector<InFlightGroup> groups_;
  // A stack, so that the groups in use are those in the processor's caches.
  std::vector<InFlightGroup*> free_groups_;
  // A ring that holds the groups numbered [completed_count_, admitted_count_). Those from
  // closed_count_ on are open: they accept capsules and have not run ingress. No group has number
  // 0.
  std::array<InFlightGroup*, kMaxInFlight> in_flight_ = {};
  uint64_t completed_count_ = 1;
  uint64_t closed_count_ = 1;
  uint64_t admitted_count_ = 1;
  uint32_t open_capsule_count_ = 0;
  // The number of the youngest group for each program identity, modulo the size.
  std::array<uint64_t, 32> youngest_group_numbers_ = {};
  LoneCapsules lone_capsules_;
  FrameCopies frame_copies_;
};

}  // namespace capsule::pipeline
