// The public methods of an Endpoint, and its replies.
#include "capsule/endpoint.h"

#include "base/check.h"
#include "base/status.h"
#include "client/allocation_tracker.h"
#include "client/capsule_slot.h"
#include "client/endpoint_impl.h"
#include "client/reply_relay.h"

namespace capsule {
namespace {

// The first word of a stored reply has the payload size above the result count.
constexpr int kResultCountBits = 8;

}  // namespace

absl::Status Endpoint::Impl::CheckIdConflictLocked(const Allocation& allocation) const {
  const auto entry = allocations_.find(allocation.GetId());
  if (entry == allocations_.end()) return absl::OkStatus();
  const uint64_t fleet_id = allocation.tracker_->fleet_id();
  if (fleet_id != 0 && fleet_id == entry->second.allocation.tracker_->fleet_id())
    return absl::OkStatus();
  // Either record may precede a rotation of the token or a move.
  const AllocationInfo accepted = entry->second.allocation.GetInfo();
  const AllocationInfo info = allocation.GetInfo();
  if (entry->second.allocation.tracker_ == allocation.tracker_ ||
      accepted.state == AllocationState::kDeleted || accepted.token == info.token ||
      (info.switch_address.port != 0 && accepted.switch_address == info.switch_address)) {
    return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kAlreadyExists,
                   "this address already serves an allocation {} with another token and switch, "
                   "probably of another fleet; use one Endpoint or CacheServer for each fleet",
                   FormatAllocationId(info.id));
}

absl::Status Endpoint::Impl::CheckIdConflict(const Allocation& allocation) {
  const std::scoped_lock lock(mutex_);
  return CheckIdConflictLocked(allocation);
}

absl::Status Endpoint::Impl::Accept(const Allocation& allocation, uint64_t tag) {
  const std::scoped_lock lock(mutex_);
  CAPSULE_RETURN_IF_ERROR(CheckIdConflictLocked(allocation));
  AcceptedAllocation& accepted = allocations_[allocation.GetId()];
  const bool is_same_allocation =
      accepted.allocation && accepted.allocation.route_->Load().deleted == 0;
  accepted = {allocation,
              {allocation.GetId(), &*allocation.route_, tag},
              is_same_allocation ? accepted.acceptance_number : change_count_.load(),
              accepted.lane_id};
  ++change_count_;
  allocation.route_->RecordEndpoint();
  ReportStart(accepted);
  return absl::OkStatus();
}

// The outbox belongs to the thread that polls.
void Endpoint::Impl::ReportStart(const AcceptedAllocation& accepted) {
  const Allocation& allocation = accepted.allocation;
  const client::RouteState route = allocation.route_->Load();
  if (route.GetSwitchAddress().port == 0) return;
  wire::SendBuffer buffer(route.GetSwitchAddress(), /*max_datagram_count=*/1);
  buffer.AppendControlRequest(
      {.type = wire::RecordType::kClockQuery,
       .flags = wire::kLaneRequestFlag,
       .request_id = accepted.lane_id},
      MakeEndpointTarget(allocation.GetId(), route, wire::DeriveForwardSecret(route.GetToken())),
      std::array{
          SignStatement(route.GetToken(), lane::Statement::kEndpointStart, accepted.lane_id)});
  socket_->udp_socket().Send(buffer);
}

void Endpoint::Impl::Remove(AllocationId id) {
  const std::scoped_lock lock(mutex_);
  allocations_.erase(id);
  ++change_count_;
}

std::optional<wire::Target> Endpoint::Impl::FindTarget(AllocationId id) {
  const std::scoped_lock lock(mutex_);
  const auto accepted = allocations_.find(id);
  if (accepted == allocations_.end()) return std::nullopt;
  return MakeEndpointTarget(id, accepted->second.allocation.route_->Load(),
                            accepted->second.admission.secret);
}

uint64_t ReplyTarget::GetCapsuleId() const { return request_id & ~client::kAttemptMask; }

inline bool Endpoint::Impl::Reply(const ReplyTarget& target, std::span<const Word> results,
                                  std::string_view payload) {
  if (results.size() > kMaxResultWords || payload.size() > kMaxPayloadBytes) return false;
  ++counters_.replies;
  MarkChanged();
  const std::span payload_bytes = std::as_bytes(std::span(payload));
  const uint8_t flags = target.receive_number == receive_number_ ? 0 : wire::kDeferredFlag;
  if ((target.flags & client::kLaneTargetFlag) == 0 || !IsOwnTarget(target) ||
      !lanes_.SendReply(target, flags, results, payload_bytes)) {
    ReplyByUdp(target, results, payload_bytes);
  }
  return true;
}

[[gnu::noinline]] void Endpoint::Impl::ReplyByUdp(const ReplyTarget& target,
                                                  std::span<const Word> results,
                                                  std::span<const std::byte> payload) {
  const wire::ReplayCache::Handle answer{target.answer_index, target.answer_generation};
  if ((target.flags & client::kLaneTargetFlag) == 0 && IsOwnTarget(target) &&
      filter_.cache().IsUnanswered(answer)) {
    std::array<Word, 1 + kMaxResultWords + kMaxPayloadBytes / sizeof(Word)> words;
    words[0] = payload.size() << kResultCountBits | results.size();
    Word* end = CopyWords(results, &words[1]);
    if (!payload.empty()) {
      const size_t word_count = (payload.size() + sizeof(Word) - 1) / sizeof(Word);
      end[word_count - 1] = 0;
      std::memcpy(std::exchange(end, end + word_count), payload.data(), payload.size());
    }
    filter_.cache().AppendAnswer(answer, {words.data(), end});
  }
  SendReply(target, results, payload);
}

void Endpoint::Impl::Flush() {
  if (lanes_.NeedsFlush()) {
    lane::FenceRings();
    lanes_.FlushAfterFence();
  }
  if (!outbox_.empty()) outbox_.Flush();
}

TimePoint Endpoint::Impl::FlushForPoller(TimePoint /*now*/) {
  if (lanes_.NeedsFlush()) lanes_.FlushAfterFence();
  if (!outbox_.empty()) outbox_.Flush();
  return may_have_more_forwards_ ? TimePoint() : TimePoint::max();
}

void Endpoint::Impl::FlushLastReplies() {
  Flush();
  lanes_.Close();
  Flush();
}

void Endpoint::Impl::RepeatReply(const ReplyTarget& target) {
  filter_.cache().CopyAnswer({target.answer_index, target.answer_generation}, answer_words_);
  if (answer_words_.empty()) return;
  const std::span<const Word> words = std::span(answer_words_).subspan(1);
  const size_t result_count = answer_words_[0] % (1 << kResultCountBits);
  SendReply(target, words.first(result_count),
            std::as_bytes(words.subspan(result_count)).first(answer_words_[0] >> kResultCountBits));
  has_urgent_output_ = true;
}

[[gnu::noinline]] void Endpoint::Impl::SendReply(const ReplyTarget& target,
                                                 std::span<const Word> results,
                                                 std::span<const std::byte> payload) {
  const uint8_t flags = (target.flags & ~client::kLaneTargetFlag) | wire::kEndpointFlag |
                        (target.receive_number == receive_number_ ? 0 : wire::kDeferredFlag);
  if ((flags & wire::kBypassFlag) != 0 && target.switch_ip != 0) [[unlikely]] {
    return reply_source_.SendRecord(target.switch_ip, target.client, [&](auto& buffer) {
      buffer.AppendReply({.flags = flags,
                          .request_id = target.request_id,
                          .epoch = target.epoch,
                          .version = target.version},
                         results, payload);
    });
  }
  std::optional<wire::Target> relay_target;
  // The client of a lane does not retransmit, so it could not ask for a relay.
  if ((target.flags & (wire::kRelayFlag | client::kLaneTargetFlag)) != 0) [[unlikely]] {
    relay_target = FindTarget(target.allocation_id);
  }
  if (!relay_target || (flags & wire::kRelayOnlyFlag) == 0) [[likely]] {
    const auto [header, words] = outbox_.AddRecord<wire::ReplyHeader>(
        wire::PackAddress(target.client), results.size(), payload);
    header.flags = flags;
    header.result_count = results.size();
    header.request_id = target.request_id;
    header.epoch = target.epoch;
    header.version = target.version;
    CopyWords(results, words);
  }
  if (relay_target)
    client::AddRelayRequest(outbox_, *relay_target, target, flags, results, payload);
}

absl::StatusOr<std::unique_ptr<Endpoint>> Endpoint::Open(Address local_address) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, port::Socket::Open(local_address));
  return std::unique_ptr<Endpoint>(new Endpoint(std::make_unique<Impl>(std::move(socket))));
}

Endpoint::Endpoint(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Endpoint::~Endpoint() {
  if (impl_->owner().IsInherited()) {
    LeakObject(std::move(impl_));
  } else {
    impl_->FlushLastReplies();
  }
}

absl::Status Endpoint::CheckIdConflict(const Allocation& allocation) const {
  impl_->owner().AbortIfInherited("Endpoint");
  return impl_->CheckIdConflict(allocation);
}

absl::Status Endpoint::Accept(const Allocation& allocation, uint64_t tag) {
  impl_->owner().AbortIfInherited("Endpoint");
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  allocation.route_->owner().AbortIfInherited("Allocation");
  return impl_->Accept(allocation, tag);
}

void Endpoint::Remove(AllocationId id) {
  impl_->owner().AbortIfInherited("Endpoint");
  impl_->Remove(id);
}

std::span<const Forward> Endpoint::Poll(std::chrono::nanoseconds timeout) {
  impl_->owner().AbortIfInherited("Endpoint");
  impl_->Flush();
  return impl_->Receive(timeout);
}

std::span<const Forward> Endpoint::Receive() {
  impl_->owner().AbortIfInherited("Endpoint");
  return impl_->Receive({});
}

bool Endpoint::MayHaveMoreForwards() const { return impl_->MayHaveMoreForwards(); }

[[gnu::flatten]] bool Endpoint::Reply(const ReplyTarget& target, std::span<const Word> results,
                                      std::string_view payload) {
  impl_->owner().AbortIfInherited("Endpoint");
  return impl_->Reply(target, results, payload);
}

void Endpoint::Flush() {
  impl_->owner().AbortIfInherited("Endpoint");
  impl_->Flush();
}

void Endpoint::PrefetchPoll() const { impl_->socket().lanes().PrefetchHeaders(); }

bool Endpoint::NeedsPoll(TimePoint now) {
  impl_->owner().AbortIfInherited("Endpoint");
  return impl_->NeedsPoll(now);
}

Address Endpoint::GetAddress() const { return impl_->socket().local_address(); }

int Endpoint::GetFileDescriptor() const {
  impl_->owner().AbortIfInherited("Endpoint");
  return impl_->socket().GetDescriptor();
}

const EndpointCounters& Endpoint::GetCounters() const { return impl_->counters(); }

}  // namespace capsule
