// The answers to requests that run no program: refusals, repeated datagrams, and the requests of
// endpoints.
#include <algorithm>

#include "pipeline/pipeline.h"

namespace capsule::pipeline {
namespace {

// Returns the counter for a request that was not executed.
uint64_t CapsuleCounts::* GetCounter(ReplyStatus status) {
  switch (status) {
    case ReplyStatus::kBusy:
    case ReplyStatus::kMoved:
    case ReplyStatus::kNeedsUdp:
      return &CapsuleCounts::deferred;
    case ReplyStatus::kThrottled:
      return &CapsuleCounts::throttled;
    case ReplyStatus::kInvalidProgram:
    case ReplyStatus::kUnknownArray:
      return &CapsuleCounts::malformed;
    default:
      return &CapsuleCounts::rejected;
  }
}

wire::ReplyHeader MakeReplyHeader(const wire::RequestHeader& request, ReplyStatus status) {
  return {.flags = static_cast<uint8_t>(request.flags & wire::kResentFlag),
          .status = status,
          .request_id = request.request_id};
}

bool IsAccessCurrent(const Bounds& bounds, TimePoint now) {
  return bounds.state != ServingState::kMoved || now < bounds.forwarding_expiry;
}

}  // namespace

bool Pipeline::TryAcquireOverhead(AllocationEntry* entry) {
  if (entry == nullptr) return TryAcquireUnauthenticatedReply(now_);
  const uint32_t rate_per_s = entry->bounds.max_packets_per_s;
  return rate_per_s == 0 ||
         entry->rate_limiter->overhead.TryAcquire(now_, std::max(rate_per_s, kMinOverheadPerS));
}

void Pipeline::StoreRefusal(wire::ReplyHeader reply, std::span<const Word> results) {
  reply.result_count = results.size();
  senders_.cache().AppendAnswer(origin_.answer, wire::GetRecordWords(reply, 0));
  senders_.cache().AppendAnswer(origin_.answer, results);
}

void Pipeline::AnswerUnauthenticated(const wire::RequestView& request, ReplyStatus status,
                                     Address client) {
  const wire::ReplyHeader reply = MakeReplyHeader(*request.header, status);
  // Nobody repeats a frame, and its sender has shown that it receives the answer.
  if (origin_.lane != nullptr) return SendReply(reply, {}, nullptr, client);
  if (request.header->IsCapsule()) {
    // A refusal says that no copy was executed, which only the first copy can establish.
    if (datagram_status_ != ReplyStatus::kOk && origin_.sender->sender_id != 0) {
      return AnswerUnadmitted(request, nullptr, client);
    }
    StoreRefusal(reply, {});
  }
  if (TryAcquireOverhead(nullptr)) SendReply(reply, {}, nullptr, client);
}

void Pipeline::AnswerUnexecuted(const wire::RequestHeader& header, ReplyStatus status,
                                AllocationEntry& entry, Address client, uint8_t flags) {
  const auto counter = GetCounter(status);
  if (header.IsCapsule() || (status != ReplyStatus::kOk && counter == &CapsuleCounts::rejected)) {
    Count(&entry, counter);
  }
  wire::ReplyHeader reply = MakeReplyHeader(header, status);
  reply.flags |= flags;
  // Without a lease the epoch may have been superseded, so the switch does not state one.
  if (status != ReplyStatus::kNoLease) {
    reply.epoch = entry.bounds.epoch;
    reply.version = entry.bounds.version;
  }
  const Word moved_to = wire::PackAddress(entry.bounds.moved_to);
  const std::span results(&moved_to, status == ReplyStatus::kMoved ? 1U : 0U);
  if (header.IsCapsule()) StoreRefusal(reply, results);
  if (status == ReplyStatus::kThrottled && origin_.lane == nullptr) {
    if (!answers_throttled_.has_value()) {
      answers_throttled_ = entry.rate_limiter->refusals.TryAcquire(now_, kMaxRefusedDatagramsPerS);
    }
    if (!*answers_throttled_) return;
  }
  SendReply(reply, results, &entry, client);
}

void Pipeline::AnswerUnadmitted(const wire::RequestView& request, AllocationEntry* entry,
                                Address client) {
  if (has_answered_unknown_sender_ || !TryAcquireOverhead(entry)) return;
  if (datagram_status_ == ReplyStatus::kDuplicate && RepeatOutput(request, entry, client)) return;
  wire::ReplyHeader reply = MakeReplyHeader(*request.header, datagram_status_);
  Word sender_id = 0;
  if (datagram_status_ == ReplyStatus::kUnknownSender) {
    has_answered_unknown_sender_ = true;
    if (origin_.sender->sender_id != 0) {
      const int64_t duration_us = senders_.GetHistoryDuration(now_) / std::chrono::microseconds(1);
      reply.version = std::min<int64_t>(duration_us, UINT32_MAX);
    } else if (entry != nullptr) {
      if (!entry->rate_limiter->senders.TryAcquire(now_, kMaxNewSendersPerS)) return;
      sender_id = OpenSender(entry->bounds.tenant_id);
    }
  }
  SendReply(reply, {&sender_id, sender_id == 0 ? 0U : 1U}, entry, client);
}

bool Pipeline::RepeatOutput(const wire::RequestView& request, const AllocationEntry* entry,
                            Address client) {
  const bool may_reveal_results =
      entry != nullptr && holds_lease_ && IsAccessCurrent(entry->bounds, now_);
  bool has_forwarded = false;
  for (std::span<const Word> rest = repeated_answer_; !rest.empty();) {
    wire::ReplyHeader reply;
    std::memcpy(static_cast<void*>(&reply), rest.data(), sizeof(reply));
    const bool is_forward = reply.type == wire::RecordType::kForward;
    const size_t header_bytes = is_forward ? sizeof(StoredForward) : sizeof(reply);
    const std::span record =
        rest.first((header_bytes + reply.payload_size) / sizeof(Word) + reply.result_count);
    rest = rest.subspan(record.size());
    if (reply.request_id != request.header->request_id ||
        (WasExecuted(reply.status) &&
         !(may_reveal_results && reply.epoch == entry->bounds.epoch))) {
      continue;
    }
    const std::span results = record.subspan(header_bytes / sizeof(Word), reply.result_count);
    if (!is_forward) {
      reply.flags = (reply.flags & wire::kTraceFlag) | (request.header->flags & wire::kResentFlag);
      SendReply(reply, results, entry, client, std::as_bytes(record).last(reply.payload_size));
      return true;
    }
    StoredForward forward;
    std::memcpy(static_cast<void*>(&forward), record.data(), sizeof(forward));
    // The sender may have changed the request since its first copy, and the endpoint may have been
    // removed or have left the allowed networks.
    if (!std::exchange(has_forwarded, true) &&
        forward.allocation_id == entry->bounds.allocation_id &&
        std::ranges::count(entry->bounds.endpoints, wire::UnpackAddress(forward.endpoint)) > 0 &&
        request.arguments.size() <= kMaxArgumentWords &&
        request.payload.size() <= kMaxPayloadBytes) {
      const auto add_copy = [&](uint64_t replaced_secret) {
        CopyWords(results, AddForward(forward, *request.header, origin_, entry->bounds,
                                      wire::PackAddress(client), replaced_secret));
      };
      add_copy(0);
      if (const uint64_t secret = entry->bounds.ChooseEndpointSecret(now_)) add_copy(secret);
    }
  }
  return false;
}

bool Pipeline::AnswerClockQuery(const wire::RequestView& request, AllocationEntry* entry,
                                Address endpoint) {
  if (request.header->type != wire::RecordType::kClockQuery || request.arguments.size() != 1 ||
      !senders_.HasIssuedStream(request.arguments[0])) {
    return false;
  }
  if (TryAcquireOverhead(entry)) {
    SendReply(MakeReplyHeader(*request.header, ReplyStatus::kOk),
              std::array{request.arguments[0], GetClockNs()}, entry, endpoint);
  }
  return true;
}

void Pipeline::HandleEndpointRequest(const wire::RequestView& request, AllocationEntry& entry,
                                     Address endpoint) {
  const std::span<const Word> arguments = request.arguments;
  if (request.header->type == wire::RecordType::kClockQuery) {
    if ((request.header->flags & wire::kLaneRequestFlag) != 0)
      return HandleAddressMessage(request, entry);
    if (arguments.size() != 1) return Count(&entry, &CapsuleCounts::malformed);
    AnswerClockQuery(request, &entry, endpoint);
    return;
  }
  if (arguments.size() < wire::kRelayPrefixWords ||
      arguments.size() > wire::kRelayPrefixWords + kMaxResultWords ||
      request.payload.size() > kMaxPayloadBytes) {
    return Count(&entry, &CapsuleCounts::malformed);
  }
  const Address client = wire::UnpackAddress(arguments[0]);
  if (!entry.bounds.IsAllowedAddress(client)) return Count(&entry, &CapsuleCounts::rejected);
  if (!IsAccessCurrent(entry.bounds, now_)) return;
  if (!TryAcquireOverhead(&entry)) {
    if (entry.relay_credit_count == 0) return;
    --entry.relay_credit_count;
  }
  wire::ReplyHeader reply = MakeReplyHeader(*request.header, ReplyStatus::kOk);
  reply.flags = (request.header->flags & ~wire::kTraceFlag) | wire::kEndpointFlag;
  reply.epoch = request.target->epoch;
  reply.version = arguments[1];
  SendReply(reply, arguments.subspan(wire::kRelayPrefixWords), &entry, client, request.payload);
}

void Pipeline::HandleLaneRequest(const wire::RequestHeader& probe, AllocationEntry& entry,
                                 Address client) {
  // The endpoints come first, so that their lanes are ready for the channel's first frame. Those
  // of an allocation that never forwards may be plain UDP servers, which must get no offer.
  if ((probe.flags & wire::kEndpointFlag) != 0 &&
      lanes_.UpdateEndpointLanes(entry, now_) == LaneTable::EndpointState::kUnavailable) {
    OfferEndpointLanes(entry);
  }
  OfferLane(entry, lane::Role::kChannel, client, lane::MakeChannelKey(probe.request_id));
}

void Pipeline::HandleAddressMessage(const wire::RequestView& request, AllocationEntry& entry) {
  if (const auto proof = lane::ParseAddressProof(request.arguments))
    return lanes_.ApplyAddressProof(entry, *proof, now_);
  const uint64_t lane_id = request.header->request_id;
  const auto token = entry.bounds.FindToken(request.target->GetEndpointSecret());
  if (token && request.arguments.size() == 1 &&
      request.arguments[0] ==
          SignStatement(token->token, lane::Statement::kEndpointStart, lane_id) &&
      entry.rate_limiter->lane_offers.TryAcquire(now_, kMaxLaneOffersPerS)) {
    lanes_.RecordEndpointStart(entry, lane_id, now_);
  }
}

void Pipeline::OfferEndpointLanes(AllocationEntry& entry) {
  const PublishedBounds& bounds = entry.bounds;
  if (now_ < entry.next_offer_time || bounds.state == ServingState::kMoved) return;
  entry.next_offer_time = now_ + kMinOfferInterval;
  const size_t count = std::min<size_t>(bounds.access->endpoints.size(), kMaxEndpoints);
  for (size_t index = 0; index < count; ++index) {
    const Address address = bounds.endpoints[index];
    if (address == Address{} || lanes_.FindEndpointLane(bounds.allocation_id, address) != nullptr ||
        std::ranges::count(std::span(bounds.endpoints).first(index), address) > 0) {
      continue;
    }
    OfferLane(entry, lane::Role::kEndpoint, address, bounds.token);
    // The endpoint may not have the current token yet.
    const auto replaced = bounds.FindToken(bounds.ChooseReplacedSecret(now_, /*is_resent=*/true));
    if (replaced && replaced->token != bounds.token)
      OfferLane(entry, lane::Role::kEndpoint, address, replaced->token);
  }
}

void Pipeline::OfferLane(AllocationEntry& entry, lane::Role role, Address peer,
                         const lane::Key& shared_key) {
  if (offer_lane_ == nullptr ||
      !entry.rate_limiter->lane_offers.TryAcquire(now_, kMaxLaneOffersPerS)) {
    return;
  }
  offer_lane_({.ticket = {.peer = wire::PackAddress(peer),
                          .allocation_id = entry.bounds.allocation_id,
                          .tenant_id = entry.bounds.tenant_id,
                          .role = role},
               .shared_key = shared_key,
               .time = now_});
}

void Pipeline::RefuseVersion1(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes, wire::kRetiredVersion);
  do {
    while (const std::optional<wire::RequestView> request = reader.ReadRequest()) {
      const AllocationEntry* entry = allocations_.Find(request->target->allocation_id);
      if (entry != nullptr && !entry->bounds.IsAllowedAddress(datagram.peer)) continue;
      if (!TryAcquireOverhead(nullptr)) return;
      outbox_->AddVersionRefusal(datagram.peer, request->header->request_id);
    }
  } while (reader.ReadProgram() != nullptr);
}

}  // namespace capsule::pipeline
