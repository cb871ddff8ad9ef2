// The lanes of a switch, as the pipeline sees them: which exist, which endpoints they lead to, and
// the output that waits for the lease check. It does no I/O. docs/lanes.md has the protocol.
//
// Invariants:
// 1. A frame is read only while every ring that it may write to has room for the output of all the
//    capsules in flight, of which there are at most kMaxInFlight. So no output is ever dropped.
// 2. The output of a batch is visible to no tenant before Commit.
// 3. Lanes are added, closed and removed only while no capsule is in flight.
// 4. A lane with outstanding forwards closes only if its tenant or its lease fails, or after
//    kOutstandingForwardTimeout. The reply would otherwise go by UDP, and nobody would repeat it.
//    The exception is an endpoint whose address has another holder.
// 5. An endpoint's lane gets forwards only during its AddressLease.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <span>
#include <vector>

#include "base/host_addresses.h"
#include "base/timing.h"
#include "lane/connection.h"
#include "lane/frames.h"
#include "pipeline/address_lease.h"
#include "pipeline/allocation_table.h"

namespace capsule::pipeline {

// The switch's private state of one lane. The fields that each frame needs fill two cache lines.
struct alignas(lane::kLineBytes) SwitchLane {
  enum class State : uint8_t {
    kOpen,
    // It gets no new forwards, and its owner reads the remaining frames.
    kClosing,
    // Nothing is read or written any more.
    kClosed,
  };

  // `memory` must outlive the lane.
  SwitchLane(const lane::Ticket& ticket, const AddressLease& lease, lane::LaneMemory& memory);

  Address peer() const { return wire::UnpackAddress(client); }
  // Requires `is_relayed`.
  Address GetLinkSource() const {
    return {memory.to_switch_control.link_ip.load(std::memory_order_relaxed), 0};
  }
  // Whether it is an endpoint's, and its frames would still arrive after the address has moved.
  // Those of a relayed lane are sent to the endpoint's IP, and a loopback address never moves.
  bool CanOutliveRoute() const {
    return role == lane::Role::kEndpoint && !is_relayed && !IsLoopbackIp(peer().ip);
  }
  // For a frame of `word_count` words, after those that earlier calls have announced. Without it a
  // write waits for the lines, which the tenant's core holds.
  void PrefetchOutput(uint32_t word_count) {
    const Word* line = writer.GetFrame() + prefetched_line_count * lane::kLineWords;
    const Word* const end = line + word_count;
    prefetched_line_count += lane::CountLines(word_count);
    for (; line < end; line += lane::kLineWords) PrefetchForWrite(line);
    Prefetch(line);
  }
  // Stays true, whatever the tenant writes.
  bool IsAttached() { return was_attached |= memory.to_tenant_control.is_attached != 0; }

  lane::RingReader reader;
  lane::LaneMemory& memory;
  // A result of lane::MakeClientWord.
  Word client;
  const uint32_t tenant_id;
  const lane::Role role;
  State state = State::kOpen;
  // In LaneTable::written_lanes().
  bool is_written = false;
  // It has staged output of a batch whose lease has ended.
  bool is_held = false;
  bool was_attached = false;
  // A channel's lane that is closing because it was idle. Its last capsules must not forward.
  bool has_expired = false;
  // The forwards from or to this lane, less the endpoints' replies. Not every forward gets one.
  uint32_t outstanding_forward_count = 0;

  alignas(lane::kLineBytes) lane::RingWriter writer;
  // The first frame that waits for Commit, or null. It hides all later ones from the tenant.
  Word* staged_frame = nullptr;
  Word staged_header = 0;
  // Those after the writer's position, since the last write.
  uint32_t prefetched_line_count = 0;

  // Its tenant is the Gateway.
  const bool is_relayed;
  // Of an endpoint's lane.
  const AllocationId allocation_id;
  // Of an endpoint's lane: the released count when its ring was last found full, and since when it
  // has had that value.
  uint32_t full_released_count = 0;
  std::optional<TimePoint> full_time;
  // Of an endpoint's lane: since when its allocation is absent or lacks its address.
  std::optional<TimePoint> retirement_time;
  // Of an endpoint's lane.
  AddressLease lease;
  // Of a channel's lane: the number of the last frame that waited for a full endpoint and since
  // when, and until when no frame waits.
  std::optional<uint32_t> waiting_frame_number;
  TimePoint wait_start_time;
  TimePoint refusal_end_time;
  // Of a channel's lane, for the forwards that it sends by UDP. 0 before the first.
  uint64_t stream_id = 0;
  uint64_t udp_forward_count = 0;
};

enum class FrameResult : uint8_t {
  kConsumed,
  // The frame stays in its ring, because its output might not fit.
  kBlocked,
  // The frame stays in its ring, and the owner must close the lane. Also for a capsule whose lane
  // or link comes from outside the allowed networks.
  kMalformed,
};

// Allocates only for a new lane. Not thread-safe.
class LaneTable {
 public:
  static constexpr uint32_t kMaxLaneCount = 4096;
  static constexpr uint32_t kMaxInFlight = 32;
  // In frames. One is the close frame.
  static constexpr uint32_t kMinRoom = kMaxInFlight + 2;
  // More, so that the forwards of a busy endpoint do not keep its replies from being read.
  static constexpr uint32_t kMinForwardRoom = kMinRoom + kMaxInFlight / 2;
  // A frame that waits for a full endpoint holds up the channel's other allocations. After this
  // time it is refused, and so is each further one that would wait, for as long again.
  static constexpr Duration kMaxEndpointWait = std::chrono::milliseconds(20);
  // An endpoint with a full ring gets its forwards by UDP unless it reads at least this often.
  static constexpr Duration kEndpointStallTimeout = std::chrono::milliseconds(20);
  // The same for one on another host, whose reads are known only a round trip later.
  static constexpr Duration kRelayedEndpointStallTimeout = std::chrono::milliseconds(500);
  // For a channel's lane without outstanding forwards.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);
  static constexpr Duration kOutstandingForwardTimeout = std::chrono::seconds(60);
  // For the whole switch, so that a congested network gets few further datagrams.
  static constexpr uint32_t kMaxUrgentChallengesPerS = 200;

  using ChallengeSender = std::function<void(Address, const lane::AddressChallenge&)>;

  // `allocations` must outlive the table.
  LaneTable(AllocationTable& allocations, ChallengeSender send_challenge)
      : allocations_(allocations), send_challenge_(std::move(send_challenge)) {}

  // ---- For the owner of the lanes ----

  // Sets the lane's index. Of two endpoints' lanes for the same allocation and address, that with
  // the later proof stays. Requires fewer than kMaxLaneCount others.
  void Add(SwitchLane& lane, TimePoint now);
  // Enters State::kClosing, unless the lane has left State::kOpen.
  void StartClosing(SwitchLane& lane);
  // Starts to close an endpoint's lane that is retired or whose token has ended, or a channel's
  // that has had no frame since `activity_time`, unless invariant 4 keeps it.
  void CloseIfUnused(SwitchLane& lane, TimePoint activity_time, TimePoint now);
  // Forwards wait in an endpoint's lane that has lost its link, as it does when the address moves.
  // Only a new holder's answer ends that early.
  void ChallengeIfDetached(SwitchLane& lane, TimePoint now);
  // Suspends the leases of the lanes in `network` that can outlive their route.
  void RecordRouteChange(Network network, TimePoint now);
  // Enters State::kClosed. It tells the tenant which frames are unread, unless the lane is held,
  // which leaves the outcome of all its capsules unknown.
  void Close(SwitchLane& lane);
  // Requires State::kClosed, and that neither list below has the lane.
  void Remove(SwitchLane& lane);

  // Ends a batch. `holds_lease` is false if the lease under which the batch ran has ended. Its
  // output then waits for ReleaseHeldLanes.
  void Commit(bool holds_lease);
  bool HasHeldLanes() const { return !held_lanes_.empty(); }
  // Requires a lease.
  void ReleaseHeldLanes();

  // The lanes with new frames. After Commit the owner signals the doorbells of those that are not
  // held.
  std::span<SwitchLane* const> written_lanes() const { return written_lanes_; }
  void ClearWrittenLanes();
  // The lanes that have left State::kOpen. The owner clears the list.
  std::vector<SwitchLane*>& closing_lanes() { return closing_lanes_; }

  // ---- For the pipeline ----

  // Whether the next frame of `lane` may be read.
  static bool CanRead(SwitchLane& lane) { return !lane.is_held && lane.writer.HasRoom(kMinRoom); }
  // As RingWriter::Publish, but the frame is visible only after Commit.
  void Stage(SwitchLane& lane, lane::FrameHeader header, uint32_t word_count) {
    Word* const frame = lane.writer.GetFrame();
    const Word header_word = lane.writer.Advance(header, word_count);
    lane.prefetched_line_count = 0;
    if (lane.staged_frame != nullptr) return lane::StoreHeader(frame, header_word);
    lane.staged_frame = frame;
    lane.staged_header = header_word;
    RecordWrite(lane);
  }

  enum class EndpointState : uint8_t { kReady, kFull, kUnavailable };
  // Sets the endpoint lanes of `entry`, and returns the worst state among its endpoints. It also
  // sends the regular challenges, so a lane that no capsule needs gets none.
  EndpointState UpdateEndpointLanes(AllocationEntry& entry, TimePoint now);
  // Whether the next frame of `channel`, which has found EndpointState::kFull, stays in its ring.
  static bool MayWaitForEndpoint(SwitchLane& channel, TimePoint now);
  // Returns the attached lane, whatever the state of its lease, or null.
  SwitchLane* FindEndpointLane(AllocationId allocation_id, Address address) const;
  // An endpoint has started to serve the allocation, perhaps at the address of another's lane. So
  // all leases are suspended, unless it has the lane `lane_id`. No frame's capsule may be in
  // flight.
  void RecordEndpointStart(AllocationEntry& entry, uint64_t lane_id, TimePoint now);
  // For a proof that came by UDP. No frame's capsule may be in flight.
  void ApplyAddressProof(const AllocationEntry& entry, const lane::AddressProof& proof,
                         TimePoint now);
  // Prefetches what RelayReply writes for `frame`, which may be malformed.
  void PrefetchRelay(const SwitchLane& source, const Word* frame, lane::FrameHeader header) const {
    const Word client = __atomic_load_n(
        &reinterpret_cast<const lane::EndpointFrame*>(frame)->client, __ATOMIC_RELAXED);
    if (SwitchLane* channel = FindLane(client);
        channel != nullptr && channel->tenant_id == source.tenant_id) {
      channel->PrefetchOutput(lane::kFrameWords<lane::ReplyFrame> + header.result_count());
    }
  }
  // Requires CanRead(source).
  FrameResult HandleEndpointFrame(SwitchLane& source, lane::FrameHeader header, TimePoint now) {
    return header.type() == lane::FrameType::kAddressProof ? RenewLease(source, header, now)
                                                           : RelayReply(source, header);
  }

  // Retires the allocation's lanes that do not lead to one of `endpoints`: they get no forward,
  // but still carry replies. The others are in use, also if they were retired.
  void RetainEndpoints(const PublishedBounds& bounds, std::span<const Address> endpoints,
                       TimePoint now);
  // An epoch of the tenant has ended on this switch, so its held output must never be seen.
  void CloseHeldLanes(uint32_t tenant_id);

 private:
  using EndpointLanes = absl::InlinedVector<SwitchLane*, 2>;

  // By the index in `client` alone. Returns null for an unused one.
  SwitchLane* FindLane(Word client) const {
    const size_t index = client >> lane::kClientLaneShift;
    return index < lanes_.size() ? lanes_[index] : nullptr;
  }
  void RecordWrite(SwitchLane& lane) {
    lane.prefetched_line_count = 0;
    Prefetch(&lane.memory.to_tenant_control);
    if (!std::exchange(lane.is_written, true)) written_lanes_.push_back(&lane);
  }
  // Passes an endpoint's reply to its channel, or returns it.
  FrameResult RelayReply(SwitchLane& source, lane::FrameHeader header);
  FrameResult RenewLease(SwitchLane& source, lane::FrameHeader header, TimePoint now);
  std::span<SwitchLane* const> GetEndpointLanes(AllocationId allocation_id) const;
  void SendDueChallenge(SwitchLane& lane, TimePoint now, bool is_in_doubt = false);
  static EndpointState GetEndpointState(SwitchLane& lane, TimePoint now);
  void ForgetEndpointLanes(AllocationId allocation_id);

  AllocationTable& allocations_;
  const ChallengeSender send_challenge_;
  RateLimiter urgent_challenge_limiter_;
  // By index. Null for a free one.
  std::vector<SwitchLane*> lanes_;
  std::vector<SwitchLane*> written_lanes_;
  std::vector<SwitchLane*> held_lanes_;
  std::vector<SwitchLane*> closing_lanes_;
  // Those in State::kOpen.
  absl::flat_hash_map<AllocationId, EndpointLanes> endpoint_lanes_;
};

}  // namespace capsule::pipeline
