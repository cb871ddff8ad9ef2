// The send path of a Channel: slots, batches and the window.
#include <algorithm>

#include "base/check.h"
#include "base/polling_clock.h"
#include "base/words.h"
#include "client/capsule_encoder.h"
#include "client/channel_impl.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

// A batch that has been blocked for this fraction of ChannelOptions::timeout shows an overload. It
// may then hold the second fraction of what the path carried in that time, and at least
// kMinBlockedBatchSize capsules. See journal/udp-overload.md.
constexpr int kBacklogTimeoutDivisor = 8;
constexpr int kOverloadBacklogDivisor = 8;
constexpr uint32_t kMinBlockedBatchSize = 256;
// In datagrams. Further capsules wait in the batch, where they will share datagrams. A ring loses
// nothing, so the window alone would grow until the ring overflows to UDP.
constexpr uint32_t kMaxRingBacklog = 2;
// This fraction of max_pending is for switches with few datagrams in flight.
constexpr uint32_t kReservedSlotDivisor = 16;

}  // namespace

uint32_t Channel::Impl::Submit(client::Route& route, const Program& program,
                               const Request& request) {
  const uint32_t slot_index = slots_.Acquire();
  CapsuleSlot& slot = slots_[slot_index];
  ++counters_.submitted;
  slot.generation = ++last_generation_;
  slot.epoch = route.GetAdoptedEpoch();
  slot.route_generation = route.GetGeneration();
  slot.progress =
      CapsuleSlot::Progress{.argument_count = static_cast<uint16_t>(request.arguments.size()),
                            .idempotent = request.idempotent,
                            .expect_reply = request.expect_reply,
                            .trace = request.trace,
                            .retry_on_reply = request.retry_on_reply,
                            .may_bypass = request.bypass == Bypass::kIfUnavailable};
  slot.tag = request.tag;
  slot.route = &route;
  slot.program = &program;
  last_program_bytes_ = program.bytes().size();
  if (route.owner().IsInherited()) [[unlikely]] {
    CompleteWithoutReply(slot_index, Outcome::kInherited);
    return slot_index;
  }
  if (request.arguments.size() <= slot.arguments.size() && request.payload.empty() &&
      request.bypass_endpoint_index == 0 && request.bypass_words.empty()) {
    // Word by word: a wider load of what the caller has just stored stalls on store forwarding.
    if (!request.arguments.empty()) {
      slot.arguments[0] = request.arguments.front();
      slot.arguments[1] = request.arguments.back();
    }
  } else if (!ExtendSlot(slot, request)) {
    CompleteWithoutReply(slot_index, Outcome::kInvalid);
    return slot_index;
  }
  if (request.bypass != Bypass::kNever) {
    if (request.bypass == Bypass::kIfUnavailable && !request.idempotent) {
      CompleteWithoutReply(slot_index, Outcome::kInvalid);
      return slot_index;
    }
    if (request.bypass == Bypass::kAlways || !route.IsSwitchAvailable()) {
      StartBypass(slot_index);
      return slot_index;
    }
  }
  const Word address = route.GetUsableAddress();
  if (address == 0) [[unlikely]] {
    Dispatch(slot_index);
    return slot_index;
  }
  Destination& destination = destinations_.GetDestination(address);
  destination.batch.PushBack(client::Batch::MakeEntry(slot_index, &program));
  const size_t size = destination.batch.size();
  if (size >= options_.max_batch) [[unlikely]] {
    SendFullBatch(destination);
  } else if (size == 1 && !destination.is_blocked) {
    const bool is_due = options_.max_fill_delay.count() == 0;
    SetBatchDeadline(destination, is_due ? TimePoint() : Clock::now() + options_.max_fill_delay);
  }
  return slot_index;
}

[[gnu::flatten]] bool Channel::Submit(const Allocation& allocation, const Program& program,
                                      const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsInherited()) [[unlikely]] {
    return impl_->SubmitInChild(request);
  }
  if (impl_->IsFull(*allocation.route_)) return false;
  impl_->Submit(*allocation.route_, program, request);
  return true;
}

[[gnu::noinline]] bool Channel::Impl::SubmitInChild(const Request& request) {
  if (inherited_.pending.size() == options_.max_pending) return false;
  inherited_.pending.push_back({.tag = request.tag, .outcome = Outcome::kInherited});
  return true;
}

[[gnu::noinline]] bool Channel::Impl::IsPendingLimitReached(const client::Route& route) {
  const Word address = route.GetUsableAddress();
  if (slots_.used_count() >= options_.max_pending || !route.IsSwitchAvailable()) return true;
  const Destination* destination = destinations_.FindDestination(address);
  if (destination == nullptr || destination->in_flight_count == 0) return false;
  const bool is_window_full = destination->GetFreeWindow() == 0;
  // A burst could otherwise take every slot before the silence is noticed.
  if (options_.max_pending - slots_.used_count() <= options_.max_pending / kReservedSlotDivisor) {
    return is_window_full || destination->in_flight_count >=
                                 static_cast<uint32_t>(client::CongestionWindow::kInitialSize);
  }
  return is_window_full && last_poll_time_ >= GetSilenceDeadline(*destination);
}

[[gnu::noinline]] bool Channel::Impl::IsBatchFull(const client::Route& route) {
  const Word address = route.GetUsableAddress();
  if (address == 0 || !route.IsSwitchAvailable()) return false;
  const Destination& destination = destinations_.GetDestination(address);
  return destination.batch.size() >= destination.max_batch_size;
}

[[gnu::noinline]] bool Channel::Impl::ExtendSlot(CapsuleSlot& slot, const Request& request) {
  if (request.arguments.size() > kMaxArgumentWords ||
      request.bypass_words.size() > kMaxResultWords ||
      (!request.payload.empty() &&
       request.payload.size() >
           wire::GetMaxPayloadBytes(*slot.program, request.arguments.size()))) {
    return false;
  }
  slot.progress.has_extension = true;
  slot.arguments[0] = extensions_.Acquire();
  client::SlotExtension& extension = extensions_[slot.arguments[0]];
  CopyWords(request.arguments, extension.arguments.data());
  extension.bypass_endpoint_index = request.bypass_endpoint_index;
  extension.bypass_words.assign(request.bypass_words.begin(), request.bypass_words.end());
  extension.payload.clear();
  if (!request.payload.empty()) extension.payload.append(request.payload);
  return true;
}

[[gnu::noinline]] void Channel::Impl::Dispatch(uint32_t slot_index) {
  CapsuleSlot& slot = slots_[slot_index];
  const client::RouteState route = slot.route->Load();
  if (route.generation != slot.route_generation) {
    CompleteWithoutReply(slot_index, Outcome::kCancelled);
  } else if (ShouldBypass(slot)) {
    StartBypass(slot_index);
  } else if (route.IsUsable(slot.epoch)) {
    Destination& destination =
        destinations_.GetDestination(wire::PackAddress(route.GetSwitchAddress()));
    const client::Batch::Entry entry = client::Batch::MakeEntry(slot_index, slot.program);
    // Its timeout is running, unlike that of the capsules that have not been sent.
    if (destination.is_blocked && slot.progress.attempt_count > 0) {
      return destination.batch.PushFront({&entry, 1});
    }
    destination.batch.PushBack(entry);
    if (!destination.is_blocked) SetBatchDeadline(destination, TimePoint());
  } else if (slot.epoch < route.latest_epoch) {
    CompleteWithoutReply(slot_index, Outcome::kLost);
  } else if (route.deleted) {
    CompleteWithoutReply(slot_index, Outcome::kRejected);
  } else {
    Park(slot_index);
  }
}

[[gnu::noinline]] void Channel::Impl::SendFullBatch(Destination& destination) {
  if (destination.is_blocked) return;
  const TimePoint now = ReadPollingClock();
  ReceiveOneWayAnswers(now);
  client::StagedSend send(*socket_);
  SendBatch(destination, send, now);
}

void Channel::Impl::SetBatchDeadline(Destination& destination, TimePoint deadline) {
  destination.batch_deadline = deadline;
  next_batch_deadline_ = std::min(next_batch_deadline_, deadline);
  if (std::exchange(destination.is_open, true)) return;
  destination.next_open = std::exchange(first_open_, &destination);
}

void Channel::Impl::SendDueBatches(TimePoint limit, TimePoint now) {
  next_batch_deadline_ = TimePoint::max();
  client::StagedSend send(*socket_);
  for (Destination** position = &first_open_; *position != nullptr;) {
    Destination& destination = **position;
    if (destination.batch_deadline > limit && destination.batch.size() > 0) {
      next_batch_deadline_ = std::min(next_batch_deadline_, destination.batch_deadline);
      position = &destination.next_open;
    } else {
      destination.is_open = false;
      *position = destination.next_open;
      SendBatch(destination, send, now);
    }
  }
}

[[gnu::noinline]] bool Channel::Impl::HasRingBacklog(Address address) const {
  return socket_->CountQueuedDatagrams(address) >= kMaxRingBacklog;
}

[[gnu::flatten, gnu::noinline]] void Channel::Impl::SendBatch(Destination& destination,
                                                              client::StagedSend& send,
                                                              TimePoint now) {
  const Address address = wire::UnpackAddress(destination.packed_address);
  socket_->ConfirmPeer(address);
  destination.PrepareSend(now);
  client::Batch& batch = destination.batch;
  while (batch.size() > 0 && destination.GetFreeWindow() > 0 &&
         (destination.in_flight_count < kMaxRingBacklog || !HasRingBacklog(address))) {
    std::span entries = batch.GetFront(batch.size());
    if (entries.size() > 1) {
      entries = entries.first(
          std::min<size_t>({entries.size(), options_.max_batch,
                            destination.GetFreeWindow() * SentDatagram::kMaxCapsuleCount}));
      client::Batch::GroupByProgram(entries);
      for (const auto entry : entries) Prefetch(&slots_[client::Batch::GetSlotIndex(entry)]);
    }
    wire::SendBuffer* buffer = nullptr;
    size_t count = 0;
    do {
      wire::RequestWriter::Storage storage;
      const auto [datagram, capsule_count] =
          EncodeDatagram(destination, entries.subspan(count), storage, now);
      count += capsule_count;
      if (datagram.empty() || (buffer == nullptr && socket_->SendByRing(address, datagram, now)))
        continue;
      while (buffer == nullptr || !buffer->AppendDatagram(datagram))
        buffer = &send.OpenBuffer(address);
    } while (count < entries.size() && destination.GetFreeWindow() > 0);
    batch.PopFront(count);
    if (destination.sender_id != 0) {
      counters_.sent += count;
      ++counters_.batches;
    }
    if (destination.is_blocked) destination.interval_sent_count += count;
  }
  if (destination.is_blocked || batch.size() > 0) [[unlikely]] {
    SetBlocked(destination, batch.size() > 0, now);
  }
}

[[gnu::noinline]] void Channel::Impl::SetBlocked(Destination& destination, bool is_blocked,
                                                 TimePoint now) {
  if (is_blocked) ScheduleTimers(destination, GetSilenceDeadline(destination));
  if (is_blocked != std::exchange(destination.is_blocked, is_blocked)) {
    blocked_count_ += is_blocked ? 1 : -1;
    destination.max_batch_size = UINT32_MAX;
  } else if (now - destination.interval_start_time >=
             Duration(options_.timeout) / kBacklogTimeoutDivisor) {
    destination.max_batch_size =
        std::max(destination.interval_sent_count / kOverloadBacklogDivisor, kMinBlockedBatchSize);
  } else {
    return;
  }
  destination.interval_start_time = now;
  destination.interval_sent_count = 0;
}

inline uint32_t Channel::Impl::TrackDatagram(Destination& destination, uint64_t sequence,
                                             TimePoint now) {
  if (destination.sender_id == 0) [[unlikely]] {
    ++sender_id_request_count_;
    if (!std::exchange(destination.has_requested_sender_id, true)) {
      sender_id_deadline_ = now + kMaxSenderIdWait;
    }
  }
  ScheduleTimers(destination, now + GetRetransmissionTimeout(destination));
  return sent_.Add(destination, sequence, now);
}

[[gnu::noinline]] bool Channel::Impl::PrepareRepeatedAttempt(uint32_t slot_index, TimePoint now) {
  CapsuleSlot& slot = slots_[slot_index];
  if (now >= slot.start_time.Expand(now) + options_.timeout) {
    CompleteWithoutReply(slot_index, Outcome::kUnavailable);
    return false;
  }
  if (slot.GetAttemptCountAfter(1) % (1 << client::kAttemptBits) == 0) {
    slot.generation = ++last_generation_;
  }
  return true;
}

[[gnu::noinline]] void Channel::Impl::CompleteOneWay(uint32_t slot_index, TimePoint now) {
  if (one_way_samples_ == nullptr) {
    one_way_samples_ = std::make_unique<client::OneWaySamples>();
    one_way_check_time_ = now + kOneWayCheckInterval;
  }
  const CapsuleSlot& slot = slots_[slot_index];
  one_way_samples_->AddSample(slot.GetRequestId(slot_index, slot.progress.attempt_count), slot,
                              now);
  CompleteWithoutReply(slot_index, Outcome::kSent);
}

inline Channel::Impl::EncodedDatagram Channel::Impl::EncodeDatagram(
    Destination& destination, std::span<const client::Batch::Entry> entries,
    wire::RequestWriter::Storage& storage, TimePoint now) {
  const uint64_t sequence = destination.next_sequence;
  uint64_t first_unacknowledged =
      destination.oldest == client::kNoDatagram ? sequence : sent_[destination.oldest].sequence;
  if (one_way_samples_ != nullptr) [[unlikely]] {
    destination.RecordRingBacklog(
        socket_->CountQueuedDatagrams(wire::UnpackAddress(destination.packed_address)).value_or(0));
    first_unacknowledged = std::min(first_unacknowledged, destination.first_unread_sequence);
  }
  // Without a sender ID the capsules only ask for one, which does not count as an attempt.
  const bool can_execute = destination.sender_id != 0;
  const uint8_t flags = destination.GetRelayFlags();
  client::CapsuleEncoder encoder(
      storage, wire::MakeSenderRecord(destination.sender_id, sequence, first_unacknowledged),
      extensions_);
  uint32_t datagram_index = client::kNoDatagram;
  size_t count = 0;
  for (; count < entries.size(); ++count) {
    const uint32_t slot_index = client::Batch::GetSlotIndex(entries[count]);
    CapsuleSlot& slot = slots_[slot_index];
    if (slot.progress.attempt_count > 0 && !PrepareRepeatedAttempt(slot_index, now)) [[unlikely]] {
      continue;
    }
    const uint32_t attempt_count = slot.GetAttemptCountAfter(can_execute ? 1 : 0);
    const auto result = encoder.AppendCapsule(
        slot, slot.GetRequestId(slot_index, attempt_count) ^ request_id_mask_, flags);
    if (result != client::CapsuleEncoder::Result::kAppended) [[unlikely]] {
      if (result == client::CapsuleEncoder::Result::kDatagramFull) break;
      CompleteWithoutReply(slot_index, Outcome::kCancelled);
      continue;
    }
    socket_->RecordTenant(encoder.tenant_id());
    slot.RecordStartTime(now);
    slot.progress.attempt_count = attempt_count;
    if (!slot.progress.expect_reply && can_execute) {
      CompleteOneWay(slot_index, now);
      continue;
    }
    if (!slot.progress.expect_reply) [[unlikely]] {
      one_way_request_time_ = now;
    }
    if (datagram_index == client::kNoDatagram)
      datagram_index = TrackDatagram(destination, sequence, now);
    SentDatagram& datagram = sent_[datagram_index];
    datagram.slot_indexes[datagram.size] = slot_index;
    datagram.waiting_count = ++datagram.size;
    slot.datagram_index = datagram_index;
  }
  if (encoder.empty()) return {{}, count};
  ++destination.next_sequence;
  return {encoder.FinishDatagram(), count};
}

}  // namespace capsule
