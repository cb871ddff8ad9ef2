// The send path of a DatagramTransport: batches and the window.
#include <algorithm>

#include "base/host_addresses.h"
#include "client/capsule_encoder.h"
#include "client/datagram_transport.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

// A batch that has been blocked for this fraction of ChannelOptions::timeout shows an overload. It
// may then hold the second fraction of what the path carried in that time, and at least
// kMinBlockedBatchSize capsules. See journal/udp-overload.md.
constexpr int kBacklogTimeoutDivisor = 8;
constexpr int kOverloadBacklogDivisor = 8;
constexpr uint32_t kMinBlockedBatchSize = 256;

}  // namespace

[[gnu::noinline]] bool DatagramTransport::HasFullBacklog(const Flow& flow) {
  if (flow.switch_address == 0 || !flow.route.IsSwitchAvailable()) return false;
  const Destination& destination = destinations_.GetDestination(flow.switch_address);
  return destination.batch.size() >= destination.max_batch_size;
}

Destination* DatagramTransport::QueueNewCapsule(uint32_t slot_index, Word switch_address) {
  const ChannelOptions& options = capsules_.options();
  Destination& destination = destinations_.GetDestination(switch_address);
  destination.batch.PushBack(Batch::MakeEntry(slot_index, capsules_[slot_index].program));
  const size_t size = destination.batch.size();
  if (size == 1 || destination.is_blocked)
    destination.path_delay = capsules_[slot_index].flow->route.GetPathDelay();
  if (destination.is_blocked) return nullptr;
  if (size >= options.max_batch) return &destination;
  if (size == 1) {
    const bool is_due = options.max_fill_delay.count() == 0;
    SetBatchDeadline(destination,
                     std::max(is_due ? TimePoint() : Clock::now() + options.max_fill_delay,
                              destination.GetEarliestSendTime()));
  }
  return nullptr;
}

void DatagramTransport::SendFullBatch(Destination& destination, TimePoint now) {
  StagedSend send(socket_);
  SendBatch(destination, send, now);
}

void DatagramTransport::QueueAttempt(uint32_t slot_index, Word switch_address) {
  const CapsuleSlot& slot = capsules_[slot_index];
  Destination& destination = destinations_.GetDestination(switch_address);
  const Batch::Entry entry = Batch::MakeEntry(slot_index, slot.program);
  // Its timeout is running, unlike that of the capsules that have not been sent.
  if (destination.is_blocked && slot.progress.attempt_count > 0) {
    return destination.batch.PushFront({&entry, 1});
  }
  destination.batch.PushBack(entry);
  if (destination.is_blocked) return;
  destination.path_delay = slot.flow->route.GetPathDelay();
  const bool is_full = destination.batch.size() >= capsules_.options().max_batch;
  SetBatchDeadline(destination, is_full ? TimePoint() : destination.GetEarliestSendTime());
}

void DatagramTransport::SetBatchDeadline(Destination& destination, TimePoint deadline) {
  destination.batch_deadline = deadline;
  next_batch_deadline_ = std::min(next_batch_deadline_, deadline);
  capsules_.ScheduleWork(deadline);
  if (std::exchange(destination.is_open, true)) return;
  destination.next_open = std::exchange(first_open_, &destination);
}

void DatagramTransport::SendDueBatches(TimePoint limit, TimePoint now) {
  next_batch_deadline_ = TimePoint::max();
  StagedSend send(socket_);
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

[[gnu::flatten, gnu::noinline]] void DatagramTransport::SendBatch(Destination& destination,
                                                                  StagedSend& send, TimePoint now) {
  const Address address = wire::UnpackAddress(destination.packed_address);
  destination.PrepareSend(now);
  Batch& batch = destination.batch;
  if (destination.is_blocked) [[unlikely]] {
    DivertBlockedCapsules(batch, now);
  }
  destination.is_paused = false;
  if (destination.IsSettingUp() && batch.size() > 0) [[unlikely]] {
    const CapsuleSlot& first = capsules_[Batch::GetSlotIndex(batch.GetFront(1)[0])];
    destination.path_delay = first.flow->route.GetPathDelay();
    destination.UpdateSetUpWindow(/*has_lane=*/first.flow->lane != nullptr, now);
    // The caller of a capsule that expects no reply may not poll again.
    destination.is_paused = destination.IsPausing(now) && first.options.expect_reply;
  }
  while (batch.size() > 0 && destination.GetFreeWindow() > 0 && !destination.is_paused) {
    std::span entries = batch.GetFront(batch.size());
    if (entries.size() > 1) {
      entries = entries.first(
          std::min<size_t>({entries.size(), capsules_.options().max_batch,
                            destination.GetFreeWindow() * SentDatagram::kMaxCapsuleCount}));
      Batch::GroupByProgram(entries);
      for (const auto entry : entries) Prefetch(&capsules_[Batch::GetSlotIndex(entry)]);
    }
    wire::SendBuffer* buffer = nullptr;
    size_t count = 0;
    do {
      wire::RequestWriter::Storage storage;
      const auto [datagram, capsule_count] =
          EncodeDatagram(destination, entries.subspan(count), storage, now);
      count += capsule_count;
      if (datagram.empty()) continue;
      while (buffer == nullptr || !buffer->AppendDatagram(datagram))
        buffer = &send.OpenBuffer(address);
    } while (count < entries.size() && destination.GetFreeWindow() > 0);
    batch.PopFront(count);
    if (destination.sender_id != 0) {
      capsules_.counters().sent += count;
      ++capsules_.counters().batches;
      if (destination.IsSettingUp()) [[unlikely]] {
        destination.StartSetUpPause(capsules_.options().timeout, now);
      }
    }
    if (destination.is_blocked) destination.interval_sent_count += count;
  }
  if (destination.is_blocked || batch.size() > 0) [[unlikely]] {
    SetBlocked(destination, batch.size() > 0, now);
  }
}

[[gnu::noinline]] void DatagramTransport::DivertBlockedCapsules(Batch& batch, TimePoint now) {
  for (; batch.size() > 0; batch.PopFront(1)) {
    const uint32_t slot_index = Batch::GetSlotIndex(batch.GetFront(1)[0]);
    if (!capsules_.ExpireQueuedCapsule(slot_index, now) && !dispatcher_.SendInLane(slot_index))
      return;
  }
}

[[gnu::noinline]] void DatagramTransport::SetBlocked(Destination& destination, bool is_blocked,
                                                     TimePoint now) {
  if (is_blocked && !destination.is_blocked) destination.block_time = now;
  if (is_blocked) ScheduleTimers(destination, GetBlockedDeadline(destination));
  if (is_blocked != std::exchange(destination.is_blocked, is_blocked)) {
    blocked_count_ += is_blocked ? 1 : -1;
    destination.max_batch_size = UINT32_MAX;
  } else if (now - destination.interval_start_time >=
             Duration(capsules_.options().timeout) / kBacklogTimeoutDivisor) {
    destination.max_batch_size =
        std::max(destination.interval_sent_count / kOverloadBacklogDivisor, kMinBlockedBatchSize);
  } else {
    return;
  }
  destination.interval_start_time = now;
  destination.interval_sent_count = 0;
}

[[gnu::noinline]] bool DatagramTransport::ExpectsRelayedLane(const Destination& destination) {
  const Address address = wire::UnpackAddress(destination.packed_address);
  return socket_.lanes().is_enabled() && !IsLocalIp(address.ip) &&
         port::LaneSet::CanReachSwitch(address);
}

inline uint32_t DatagramTransport::TrackDatagram(Destination& destination, uint64_t sequence,
                                                 TimePoint now) {
  if (destination.sender_id == 0) [[unlikely]] {
    ++sender_id_request_count_;
    if (!std::exchange(destination.has_requested_sender_id, true)) {
      sender_id_deadline_ = now + kMaxSenderIdWait;
      if (ExpectsRelayedLane(destination)) destination.LimitWindowForSetUp(now);
    }
  }
  ScheduleTimers(destination, now + GetRetransmissionTimeout(destination));
  return sent_.Add(destination, sequence, now);
}

inline DatagramTransport::EncodedDatagram DatagramTransport::EncodeDatagram(
    Destination& destination, std::span<const Batch::Entry> entries,
    wire::RequestWriter::Storage& storage, TimePoint now) {
  const uint64_t sequence = destination.next_sequence;
  const uint64_t first_unacknowledged =
      destination.oldest == kNoDatagram ? sequence : sent_[destination.oldest].sequence;
  // Without a sender ID the capsules only ask for one, which does not count as an attempt.
  const bool can_execute = destination.sender_id != 0;
  const uint8_t flags = destination.GetRelayFlags();
  CapsuleEncoder encoder(
      storage, wire::MakeSenderRecord(destination.sender_id, sequence, first_unacknowledged),
      capsules_);
  uint32_t datagram_index = kNoDatagram;
  size_t count = 0;
  for (; count < entries.size(); ++count) {
    const uint32_t slot_index = Batch::GetSlotIndex(entries[count]);
    CapsuleSlot& slot = capsules_[slot_index];
    if (slot.progress.attempt_count > 0 && !capsules_.PrepareRepeatedAttempt(slot_index, now))
        [[unlikely]] {
      continue;
    }
    const uint32_t attempt_count = slot.GetAttemptCountAfter(can_execute ? 1 : 0);
    const auto result =
        encoder.AppendCapsule(slot, slot.GetRequestId(slot_index, attempt_count), flags);
    if (result != CapsuleEncoder::Result::kAppended) [[unlikely]] {
      if (result == CapsuleEncoder::Result::kDatagramFull) break;
      capsules_.CompleteWithoutReply(slot_index, Outcome::kCancelled);
      continue;
    }
    slot.RecordStartTime(now);
    slot.progress.attempt_count = attempt_count;
    if (!slot.options.expect_reply && can_execute) {
      dispatcher_.CompleteOneWay(slot_index, now);
      continue;
    }
    if (!slot.options.expect_reply) [[unlikely]] {
      one_way_request_time_ = now;
    }
    if (datagram_index == kNoDatagram) datagram_index = TrackDatagram(destination, sequence, now);
    SentDatagram& datagram = sent_[datagram_index];
    datagram.slot_indexes[datagram.size] = slot_index;
    datagram.waiting_count = ++datagram.size;
    slot.attempt_index = datagram_index;
    slot.progress.stage = CapsuleSlot::Stage::kInDatagram;
  }
  if (encoder.empty()) return {{}, count};
  ++destination.next_sequence;
  return {encoder.FinishDatagram(), count};
}

}  // namespace capsule::client
