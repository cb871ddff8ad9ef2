#include "pipeline/lane_table.h"

#include <algorithm>

#include "base/check.h"
#include "pipeline/reply_record.h"

namespace capsule::pipeline {

using lane::FrameType;
using State = SwitchLane::State;

namespace {

// An endpoint may reply twice, or to a forward of another lane.
void CountEndpointReply(SwitchLane& lane) {
  lane.outstanding_forward_count -= lane.outstanding_forward_count > 0 ? 1 : 0;
}

}  // namespace

SwitchLane::SwitchLane(const lane::Ticket& ticket, const AddressLease& lease,
                       lane::LaneMemory& memory)
    : reader({memory.to_switch.data(), &memory.to_switch_control}),
      memory(memory),
      client(ticket.peer),
      tenant_id(ticket.tenant_id),
      role(ticket.role),
      writer({memory.to_tenant.data(), &memory.to_tenant_control}),
      is_relayed(ticket.is_relayed != 0),
      allocation_id(ticket.allocation_id),
      lease(lease) {}

void LaneTable::Add(SwitchLane& lane, TimePoint now) {
  const size_t index = std::ranges::find(lanes_, nullptr) - lanes_.begin();
  CAPSULE_CHECK(index < kMaxLaneCount, "the switch has {} lanes", index);
  if (index == lanes_.size()) lanes_.emplace_back();
  lanes_[index] = &lane;
  lane.client = lane::MakeClientWord(lane.peer(), index);
  for (auto* list : {&written_lanes_, &held_lanes_, &closing_lanes_}) {
    list->reserve(lanes_.capacity());
  }
  if (lane.role != lane::Role::kEndpoint) return;
  EndpointLanes& siblings = endpoint_lanes_[lane.allocation_id];
  siblings.push_back(&lane);
  SwitchLane* const first = *std::ranges::find(siblings, lane.peer(), &SwitchLane::peer);
  // A claim can be delayed on a link that its tenant has given up.
  if (first != &lane)
    StartClosing(first->lease.proof_time() > lane.lease.proof_time() ? lane : *first);
  // The allocation may have changed since the offer.
  const AllocationEntry* entry = allocations_.Find(lane.allocation_id);
  if (entry == nullptr || std::ranges::count(entry->bounds.endpoints, lane.peer()) == 0) {
    return StartClosing(lane);
  }
  lane.lease.UpdateToken(entry->bounds, now);
}

void LaneTable::StartClosing(SwitchLane& lane) {
  if (lane.state != State::kOpen) return;
  lane.state = State::kClosing;
  lane.memory.to_switch_control.is_closing = 1;
  lane::FenceRings();
  closing_lanes_.push_back(&lane);
  if (lane.role != lane::Role::kEndpoint) return;
  EndpointLanes& siblings = endpoint_lanes_.at(lane.allocation_id);
  siblings.erase(std::ranges::find(siblings, &lane));
  if (siblings.empty()) endpoint_lanes_.erase(lane.allocation_id);
  ForgetEndpointLanes(lane.allocation_id);
}

void LaneTable::CloseIfUnused(SwitchLane& lane, TimePoint activity_time, TimePoint now) {
  const bool is_channel = lane.role == lane::Role::kChannel;
  const TimePoint start_time =
      is_channel ? activity_time : lane.retirement_time.value_or(lane.lease.token_expiry());
  const Duration timeout = lane.outstanding_forward_count > 0 ? kOutstandingForwardTimeout
                           : lane.retirement_time             ? Duration::zero()
                                                              : kIdleTimeout;
  if (now - timeout < start_time) return;
  lane.has_expired = true;
  StartClosing(lane);
}

void LaneTable::ChallengeIfDetached(SwitchLane& lane, TimePoint now) {
  if (lane.role == lane::Role::kEndpoint && lane.is_relayed && lane.state == State::kOpen &&
      lane.outstanding_forward_count > 0 && lane.GetLinkSource().ip == 0) {
    SendDueChallenge(lane, now, /*is_in_doubt=*/true);
  }
}

void LaneTable::RecordRouteChange(Network network, TimePoint now) {
  for (SwitchLane* lane : lanes_) {
    if (lane == nullptr || !lane->CanOutliveRoute() || !network.Contains(lane->peer().ip)) continue;
    lane->lease.Suspend(now);
    ForgetEndpointLanes(lane->allocation_id);
  }
}

void LaneTable::Close(SwitchLane& lane) {
  StartClosing(lane);
  if (std::exchange(lane.state, State::kClosed) == State::kClosed) return;
  if (lane.is_held) {
    std::erase(held_lanes_, &lane);
    return;
  }
  lane::WriteClose(lane.writer, lane.reader.GetPosition());
  RecordWrite(lane);
}

void LaneTable::Remove(SwitchLane& lane) {
  lanes_[lane.client >> lane::kClientLaneShift] = nullptr;
}

void LaneTable::Commit(bool holds_lease) {
  for (SwitchLane* lane : written_lanes_) {
    if (lane->staged_frame == nullptr || lane->is_held) continue;
    if (holds_lease) [[likely]] {
      lane::StoreHeader(std::exchange(lane->staged_frame, nullptr), lane->staged_header);
    } else {
      lane->is_held = true;
      held_lanes_.push_back(lane);
    }
  }
}

void LaneTable::ReleaseHeldLanes() {
  for (SwitchLane* lane : held_lanes_) {
    lane->is_held = false;
    lane::StoreHeader(std::exchange(lane->staged_frame, nullptr), lane->staged_header);
    RecordWrite(*lane);
  }
  held_lanes_.clear();
}

void LaneTable::ClearWrittenLanes() {
  for (SwitchLane* lane : written_lanes_) lane->is_written = false;
  written_lanes_.clear();
}

void LaneTable::CloseHeldLanes(uint32_t tenant_id) {
  for (size_t index = held_lanes_.size(); index-- > 0;) {
    if (held_lanes_[index]->tenant_id == tenant_id) Close(*held_lanes_[index]);
  }
}

void LaneTable::RetainEndpoints(const PublishedBounds& bounds, std::span<const Address> endpoints,
                                TimePoint now) {
  ForgetEndpointLanes(bounds.allocation_id);
  const auto found = endpoint_lanes_.find(bounds.allocation_id);
  if (found == endpoint_lanes_.end()) return;
  // Backward, because StartClosing removes the element, and with the last one the list.
  SwitchLane* const* lanes = found->second.data();
  for (size_t index = found->second.size(); index-- > 0;) {
    SwitchLane& lane = *lanes[index];
    if (lane.tenant_id != bounds.tenant_id) {
      StartClosing(lane);
    } else if (std::ranges::count(endpoints, lane.peer()) > 0) {
      lane.retirement_time.reset();
      lane.lease.UpdateToken(bounds, now);
    } else {
      lane.retirement_time = lane.retirement_time.value_or(now);
      CloseIfUnused(lane, now, now);
    }
  }
}

void LaneTable::ForgetEndpointLanes(AllocationId allocation_id) {
  if (AllocationEntry* entry = allocations_.Find(allocation_id)) entry->endpoint_check_time = {};
}

LaneTable::EndpointState LaneTable::GetEndpointState(SwitchLane& lane, TimePoint now) {
  if (lane.writer.HasRoom(kMinForwardRoom)) {
    lane.full_time.reset();
    return EndpointState::kReady;
  }
  const uint32_t released_count = lane.writer.GetReleasedCount();
  if (std::exchange(lane.full_released_count, released_count) != released_count ||
      !lane.full_time) {
    lane.full_time = now;
  }
  const Duration timeout = lane.is_relayed ? kRelayedEndpointStallTimeout : kEndpointStallTimeout;
  return now - *lane.full_time < timeout ? EndpointState::kFull : EndpointState::kUnavailable;
}

bool LaneTable::MayWaitForEndpoint(SwitchLane& channel, TimePoint now) {
  if (now < channel.refusal_end_time) return false;
  const uint32_t frame_number = channel.reader.read_count();
  if (std::exchange(channel.waiting_frame_number, frame_number) != frame_number)
    channel.wait_start_time = now;
  if (now - channel.wait_start_time < kMaxEndpointWait) return true;
  channel.refusal_end_time = now + kMaxEndpointWait;
  return false;
}

std::span<SwitchLane* const> LaneTable::GetEndpointLanes(AllocationId allocation_id) const {
  const auto found = endpoint_lanes_.find(allocation_id);
  return found == endpoint_lanes_.end() ? std::span<SwitchLane* const>() : found->second;
}

SwitchLane* LaneTable::FindEndpointLane(AllocationId allocation_id, Address address) const {
  const std::span<SwitchLane* const> lanes = GetEndpointLanes(allocation_id);
  const auto lane = std::ranges::find(lanes, address, &SwitchLane::peer);
  return lane != lanes.end() && (*lane)->IsAttached() ? *lane : nullptr;
}

LaneTable::EndpointState LaneTable::UpdateEndpointLanes(AllocationEntry& entry, TimePoint now) {
  const size_t count = std::min<size_t>(entry.bounds.access->endpoints.size(), kMaxEndpoints);
  EndpointState worst = EndpointState::kReady;
  TimePoint check_time = now + AddressLease::kUrgentInterval;
  for (size_t index = 0; index < count; ++index) {
    const Address address = entry.bounds.endpoints[index];
    SwitchLane* const lane = FindEndpointLane(entry.bounds.allocation_id, address);
    const bool has_lease = lane != nullptr && now < lane->lease.GetEndTime();
    entry.endpoint_lanes[index] = has_lease ? lane : nullptr;
    if (address == Address{}) continue;
    if (lane != nullptr) SendDueChallenge(*lane, now);
    if (has_lease) check_time = std::min(check_time, lane->lease.GetEndTime());
    worst = std::max(worst, has_lease ? GetEndpointState(*lane, now) : EndpointState::kUnavailable);
  }
  entry.endpoint_check_time = worst == EndpointState::kReady ? check_time : TimePoint();
  return worst;
}

void LaneTable::SendDueChallenge(SwitchLane& lane, TimePoint now, bool is_in_doubt) {
  const AddressLease::Need need = lane.lease.GetChallengeNeed(now, is_in_doubt);
  if (need == AddressLease::Need::kRegular ||
      (need == AddressLease::Need::kUrgent &&
       urgent_challenge_limiter_.TryAcquire(now, kMaxUrgentChallengesPerS))) {
    send_challenge_(lane.peer(), lane.lease.MakeChallenge(lane.allocation_id, now));
  }
}

void LaneTable::RecordEndpointStart(AllocationEntry& entry, uint64_t lane_id, TimePoint now) {
  const std::span<SwitchLane* const> lanes = GetEndpointLanes(entry.bounds.allocation_id);
  if (std::ranges::any_of(lanes,
                          [&](const SwitchLane* lane) { return lane->lease.lane_id() == lane_id; }))
    return;
  for (SwitchLane* lane : lanes) lane->lease.Suspend(now);
  UpdateEndpointLanes(entry, now);
}

void LaneTable::ApplyAddressProof(const AllocationEntry& entry, const lane::AddressProof& proof,
                                  TimePoint now) {
  for (SwitchLane* lane : GetEndpointLanes(entry.bounds.allocation_id)) {
    if (lane->lease.lane_id() == proof.lane_id &&
        lane->lease.ApplyProof(proof, entry.bounds, now) == AddressLease::Verdict::kOtherHolder) {
      return StartClosing(*lane);
    }
  }
}

FrameResult LaneTable::RenewLease(SwitchLane& source, lane::FrameHeader header, TimePoint now) {
  const auto view =
      lane::ParseEndpointFrame(FrameType::kAddressProof, header, source.reader.frame());
  const auto proof = view ? lane::ParseAddressProof(view->results) : std::nullopt;
  if (!proof) return FrameResult::kMalformed;
  if (const AllocationEntry* entry = allocations_.Find(source.allocation_id))
    source.lease.ApplyProof(*proof, entry->bounds, now);
  source.reader.Consume(header);
  return FrameResult::kConsumed;
}

[[gnu::flatten]] FrameResult LaneTable::RelayReply(SwitchLane& source, lane::FrameHeader header) {
  const auto view =
      lane::ParseEndpointFrame(FrameType::kEndpointReply, header, source.reader.frame());
  if (!view) [[unlikely]] {
    return FrameResult::kMalformed;
  }
  const Word client = __atomic_load_n(&view->frame->client, __ATOMIC_RELAXED);
  SwitchLane* const channel = FindLane(client);
  const bool is_open = channel != nullptr && channel->client == client &&
                       channel->tenant_id == source.tenant_id &&
                       channel->role == lane::Role::kChannel && channel->state != State::kClosed;
  const uint8_t flags = header.flags() & ~(wire::kTraceFlag | lane::kRetryFlag);
  if (is_open && channel->writer.HasRoom(kMinRoom)) [[likely]] {
    Word* const frame = channel->writer.GetFrame();
    Word* const results =
        StoreReplyHeader({.flags = static_cast<uint8_t>(flags | wire::kEndpointFlag),
                          .result_count = header.result_count(),
                          .payload_size = static_cast<uint16_t>(header.payload_size()),
                          .request_id = view->frame->request_id,
                          .epoch = view->frame->epoch,
                          .version = view->frame->version},
                         frame + 1);
    const Word* const end = lane::CopyPayload(view->payload, CopyWords(view->results, results));
    channel->writer.Publish(lane::FrameHeader(FrameType::kReply), end - frame);
    RecordWrite(*channel);
    CountEndpointReply(*channel);
    CountEndpointReply(source);
  } else {
    lane::WriteEndpointReply(source.writer, FrameType::kReturnedReply,
                             flags | (is_open ? lane::kRetryFlag : 0), *view->frame, view->results,
                             view->payload);
    RecordWrite(source);
    if (!is_open) CountEndpointReply(source);
    ForgetEndpointLanes(source.allocation_id);
  }
  source.reader.Consume(header);
  return FrameResult::kConsumed;
}

}  // namespace capsule::pipeline
