// The state of an Endpoint. endpoint.cc has the public methods and the replies, and
// endpoint_receive.cc the forwards that come as datagrams. EndpointLanes has those in lanes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "base/fork.h"
#include "capsule/endpoint.h"
#include "client/endpoint_lanes.h"
#include "client/forward_filter.h"
#include "client/member_scanner.h"
#include "client/reply_arena.h"
#include "client/reply_source.h"
#include "client/route.h"
#include "port/socket.h"
#include "wire/outbox.h"
#include "wire/reassembler.h"

namespace capsule {

class Endpoint::Impl final : public client::PollerMember {
 public:
  explicit Impl(std::unique_ptr<port::Socket> socket)
      : PollerMember(Kind::kEndpoint, std::move(socket)) {}

  absl::Status Accept(const Allocation& allocation, uint64_t tag);
  absl::Status CheckIdConflict(const Allocation& allocation);
  void Remove(AllocationId id);
  std::span<const Forward> Receive(Duration timeout);
  bool Reply(const ReplyTarget& target, std::span<const Word> results, std::string_view payload);
  void Flush();
  // For the destructor.
  void FlushLastReplies();
  bool NeedsPoll(TimePoint now) { return socket_->HasInput(now) || lanes_.IsRetryDue(now); }

  // The steps of client::PrefetchInput.
  void PrefetchFields() const {
    PrefetchRange(this, lanes_.GetLastHotField());
    Prefetch(&outbox_);
  }
  void PrefetchPollState(const port::Lane& lane) const {
    PrefetchBytes(forwards_.data(), 2 * sizeof(Forward));
    client::EndpointLanes::PrefetchLane(lane);
  }
  void PrefetchForFrame(const Word* /*frame*/) const { lanes_.PrefetchRoute(); }

  const ProcessOwner& owner() const { return owner_; }
  bool MayHaveMoreForwards() const { return may_have_more_forwards_; }
  const EndpointCounters& counters() const { return counters_; }

 private:
  // What each forward of an allocation needs.
  struct Admission {
    AllocationId allocation_id = 0;
    // Never freed. Another allocation gives it another sequence number.
    const client::Route* route = nullptr;
    uint64_t tag = 0;
    // The fields below are from the route as of this sequence number. A route in use is past 0.
    uint64_t route_sequence = 0;
    uint64_t secret = 0;
    // Of a later token than the route's, from a switch's forward that had both, or else `secret`.
    uint64_t next_secret = 0;
    uint32_t latest_epoch = 0;
    // Of change_count_.
    uint32_t change_count = 0;
  };

  struct AcceptedAllocation {
    Allocation allocation;
    Admission admission;
    // See AcceptedRoute.
    uint32_t acceptance_number = 0;
    // Of its latest lane.
    uint64_t lane_id = 0;
    TimePoint next_token_report_time{};
  };

  // The forwards of one stream that wait for its switch's clock.
  struct HeldForwards {
    // Whole records, back to back.
    std::vector<Word> words;
    Address switch_address;
    // As ReplyTarget::switch_ip of a bypass.
    uint32_t reply_ip = 0;
    uint32_t tenant_id = 0;
    uint32_t answer_count = 0;
    // Of the latest query, and of the first that was sent after the latest answer that counted.
    TimePoint query_time;
    TimePoint round_start_time;
  };

  // endpoint_receive.cc.

  void WaitForForwards(Duration timeout);
  void ReceiveOnce(TimePoint now, bool reads_socket);
  // Returns whether there were any.
  bool ReceiveDatagrams(TimePoint now);
  void HandleLaneOffers(TimePoint now);
  void AnswerChallenge(const lane::AddressChallenge& challenge);
  // Applies Accept and Remove to the lanes, and adds the new ones.
  void UpdateLanes();
  Forward& AddForward() {
    if (forward_count_ == forwards_.size()) forwards_.emplace_back();
    return forwards_[forward_count_++];
  }
  void HandleDatagram(const wire::Datagram& datagram, TimePoint now);
  // Sets last_admission_. Returns false unless the allocation is accepted.
  bool LoadAdmission(AllocationId id);
  void RecordNextSecret(const wire::ForwardHeader& header);
  // Tells the switch of last_admission_, and `source`, which token this endpoint has, with a clock
  // query that gets no answer.
  void ReportToken(Address source, TimePoint now);
  bool IsAuthentic(const wire::ForwardHeader& header, Address source, TimePoint now);
  // Returns false if the forward must wait for the switch's clock.
  // It must be the last one that IsAuthentic has accepted. `reply_ip` is 0 unless it is a bypass.
  bool HandleForward(const wire::ForwardView& forward, Address source, uint32_t reply_ip,
                     TimePoint now);
  void SetReplyTarget(const wire::ForwardHeader& header, Address source, uint32_t reply_ip,
                      wire::ReplayCache::Handle answer, ReplyTarget& target) const;
  void HoldForward(const wire::ForwardHeader& header, Address source, uint32_t reply_ip,
                   TimePoint now);
  void QueryClock(HeldForwards& held, const wire::ForwardHeader& header, TimePoint now);
  void HandleClockAnswer(const wire::ReplyView& reply, TimePoint now);

  // endpoint.cc

  TimePoint FlushForPoller(TimePoint now) override;
  // Makes the switch check at once whether another process has a lane for this address.
  void ReportStart(const AcceptedAllocation& accepted);
  // Requires mutex_.
  absl::Status CheckIdConflictLocked(const Allocation& allocation) const;
  // Returns nothing unless the allocation is accepted.
  std::optional<wire::Target> FindTarget(AllocationId id);
  bool IsOwnTarget(const ReplyTarget& target) const {
    return target.receive_number > first_receive_number_ &&
           target.receive_number <= receive_number_;
  }
  // Also stores the reply for a repetition of its forward.
  void ReplyByUdp(const ReplyTarget& target, std::span<const Word> results,
                  std::span<const std::byte> payload);
  void RepeatReply(const ReplyTarget& target);
  // Queues the reply for the client, for the switch to relay, or both.
  void SendReply(const ReplyTarget& target, std::span<const Word> results,
                 std::span<const std::byte> payload);

  // Entries are reused, because zeroing a new one costs as much as filling it.
  HotVector<Forward> forwards_;
  size_t forward_count_ = 0;
  bool may_have_more_forwards_ = false;
  // Of change_count_, at the last UpdateLanes.
  uint32_t lanes_change_count_ = 0;
  // Counts the receives from a random start, so it also tells this endpoint's targets from others'.
  const uint64_t first_receive_number_ = wire::IdGenerator().GenerateId() / 2 + 1;
  uint64_t receive_number_ = first_receive_number_;
  // The outbox has a query or a repeated reply, which must not wait for the caller's Flush.
  bool has_urgent_output_ = false;
  EndpointCounters counters_;
  // Counts the calls of Accept and Remove, from 1.
  std::atomic<uint32_t> change_count_ = 1;
  client::EndpointLanes lanes_{*socket_, outbox_, counters_};
  wire::ReceiveBuffer receive_buffer_;
  // A copy, with which an endpoint of one allocation takes no lock.
  Admission last_admission_;
  // Held from a LoadAdmission until the end of its batch of datagrams.
  std::unique_lock<std::recursive_mutex> batch_lock_;
  client::ForwardFilter filter_{Clock::now()};
  alignas(kCacheLineBytes) wire::Outbox outbox_{*socket_};

  // Guards allocations_.
  std::recursive_mutex mutex_;
  absl::flat_hash_map<AllocationId, AcceptedAllocation> allocations_;
  // Holds the forwards of the last Receive that are not in receive_buffer_.
  client::ReplyArena arena_;
  client::ReplySource reply_source_{socket_->udp_socket()};
  // By stream ID.
  absl::flat_hash_map<uint64_t, HeldForwards> held_forwards_;
  size_t held_word_count_ = 0;
  TimePoint next_hold_expiry_time_;
  // XORed with the time of a clock query, it gives the request ID.
  const uint64_t query_mask_ = wire::IdGenerator().GenerateId();
  const ProcessOwner owner_;
  // Null until a fragment arrives.
  std::unique_ptr<wire::Reassembler> reassembler_;
  // Scratch space for a stored reply: its two sizes in one word, the results and the payload.
  std::vector<Word> answer_words_;
};

}  // namespace capsule
