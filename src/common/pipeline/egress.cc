// The deparser: turns a finished group into replies and forwards, each kind in arrival order.
#include "pipeline/pipeline.h"
#include "pipeline/reply_record.h"

namespace capsule::pipeline {

// `flatten` keeps the loops over the lanes free of calls.
[[gnu::flatten]] void Pipeline::Emit(const InFlightGroup& group) {
  const CapsuleGroup& capsules = group.capsules;
  LaneMask endpoint_fault_lanes = 0;
  ForEachLane(capsules.forwarding_lanes, [&](size_t lane) {
    if (!EmitForward(group.requests[lane], capsules, lane))
      endpoint_fault_lanes |= GetLaneBit(lane);
  });
  const LaneMask fault_lanes =
      endpoint_fault_lanes | capsules.index_fault_lanes | capsules.repeat_fault_lanes;
  if (fault_lanes != 0 || group.is_traced) [[unlikely]] {
    return EmitRepliesOfAnyStatus(group, endpoint_fault_lanes);
  }
  ForEachLane(capsules.replying_lanes, [&](size_t lane) {
    EmitReply(group.requests[lane], capsules, lane, ReplyStatus::kOk, {});
  });
}

[[gnu::noinline]] void Pipeline::EmitRepliesOfAnyStatus(const InFlightGroup& group,
                                                        LaneMask endpoint_fault_lanes) {
  const CapsuleGroup& capsules = group.capsules;
  ForEachLane(capsules.GetAllLanes(), [&](size_t lane) {
    const auto is_in = [&](LaneMask lanes) { return (lanes & GetLaneBit(lane)) != 0; };
    const ReplyStatus status = is_in(endpoint_fault_lanes) ? ReplyStatus::kEndpointOutOfRange
                               : is_in(capsules.index_fault_lanes)  ? ReplyStatus::kIndexOutOfRange
                               : is_in(capsules.repeat_fault_lanes) ? ReplyStatus::kRepeatOutOfRange
                               : is_in(capsules.replying_lanes)     ? ReplyStatus::kOk
                               : is_in(capsules.forwarding_lanes)   ? ReplyStatus::kForwarded
                                                                    : ReplyStatus::kDropped;
    if (status == ReplyStatus::kForwarded || status == ReplyStatus::kDropped) {
      if (!group.is_traced) return;
    } else if (status != ReplyStatus::kOk) {
      Count(group.requests[lane].entry, &CapsuleCounts::faulted);
    }
    EmitReply(group.requests[lane], capsules, lane, status,
              std::span(group.trace).first(group.trace_size));
  });
}

[[gnu::flatten]] void Pipeline::Emit(const LoneCapsules::Element& element) {
  const AdmittedRequest& request = element.request;
  const LoneCapsule& capsule = element.capsule;
  ReplyStatus status = element.status;
  if (status == ReplyStatus::kDropped) return;
  if (status == ReplyStatus::kForwarded) {
    if (EmitForward(request, capsule, 0)) return;
    status = ReplyStatus::kEndpointOutOfRange;
  }
  if (status != ReplyStatus::kOk) Count(request.entry, &CapsuleCounts::faulted);
  EmitReply(request, capsule, 0, status, {});
}

template <typename Capsules>
bool Pipeline::EmitForward(const AdmittedRequest& request, const Capsules& capsules, size_t lane) {
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const isa::Instruction& instruction = capsules.GetLastInstruction(lane);
  const Word index = capsules.frame[instruction.sources[0]][lane];
  if (index >= bounds.endpoints.size() || bounds.endpoints[index] == Address{}) [[unlikely]] {
    return false;
  }
  Count(request.entry, &CapsuleCounts::forwarded);
  const wire::RequestHeader* const header = request.header;
  if (request.origin.lane != nullptr && EmitLaneForward(request, capsules, lane, index))
    return true;
  const auto [origin, number] = NumberForward(request);
  const StoredForward stored{.header = {.type = wire::RecordType::kForward,
                                        .result_count = instruction.immediate,
                                        .request_id = header->request_id,
                                        .epoch = bounds.epoch,
                                        .version = bounds.version},
                             .allocation_id = bounds.allocation_id,
                             .endpoint = wire::PackAddress(bounds.endpoints[index]),
                             .number = number,
                             .execution_time_ns = GetClockNs()};
  const std::span results(AddForward(stored, *header, origin, bounds, request.client),
                          instruction.immediate);
  capsules.CopyResults(lane, results);
  constexpr size_t kHeaderWords = sizeof(stored) / sizeof(Word);
  if (Word* copy = senders_.cache().TryExtendAnswer(origin.answer, kHeaderWords + results.size())) {
    StoreWords(StoreReplyHeader(stored.header, copy), stored.allocation_id, stored.endpoint,
               stored.number, stored.execution_time_ns);
    static_assert(kHeaderWords == 7);
    capsules.CopyResults(lane, {copy + kHeaderWords, results.size()});
    return true;
  }
  senders_.cache().AppendAnswer(origin.answer, wire::GetRecordWords(StoredForward(stored), 0));
  senders_.cache().AppendAnswer(origin.answer, results);
  return true;
}

template <typename Capsules>
bool Pipeline::EmitLaneForward(const AdmittedRequest& request, const Capsules& capsules,
                               size_t lane, size_t endpoint_index) {
  const wire::RequestHeader& header = *request.header;
  SwitchLane* const endpoint = request.entry->endpoint_lanes[endpoint_index];
  // Any other capsule was admitted only because every endpoint had a lane with room.
  if ((header.hints & wire::kOneWayHint) != 0 &&
      (endpoint == nullptr || !endpoint->writer.HasRoom(LaneTable::kMinRoom))) [[unlikely]] {
    return false;
  }
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const uint8_t result_count = capsules.GetLastInstruction(lane).immediate;
  Word* const frame = endpoint->writer.GetFrame();
  Word* const arguments =
      StoreWords(frame + 1, header.request_id, bounds.epoch | Word{bounds.version} << 32,
                 request.origin.lane->client);
  Word* const results = CopyWords(wire::GetArguments(header), arguments);
  capsules.CopyResults(lane, {results, result_count});
  const Word* const end = lane::CopyPayload(wire::GetPayload(header), results + result_count);
  lanes_.Stage(*endpoint,
               lane::FrameHeader(lane::FrameType::kForward, /*flags=*/0, header.argument_count,
                                 result_count, header.payload_size),
               end - frame);
  if (request.entry->relay_credit_count < UINT16_MAX) ++request.entry->relay_credit_count;
  ++endpoint->outstanding_forward_count;
  ++request.origin.lane->outstanding_forward_count;
  if (!endpoint->writer.HasRoom(LaneTable::kMinForwardRoom)) [[unlikely]] {
    request.entry->endpoint_check_time = {};
  }
  return true;
}

std::pair<Pipeline::Origin, uint64_t> Pipeline::NumberForward(const AdmittedRequest& request) {
  const Origin& origin = request.origin;
  if (SwitchLane* const lane = origin.lane) [[unlikely]] {
    static constexpr wire::SenderRecord kAcknowledgedAtOnce;
    if (lane->stream_id == 0) lane->stream_id = senders_.OpenStream();
    return {{nullptr, &kAcknowledgedAtOnce, lane->stream_id, {}},
            ++lane->udp_forward_count << wire::kForwardPositionBits};
  }
  // Requests are at least kMinRequestBytes apart, so this is unique in the datagram.
  const size_t position = (reinterpret_cast<const std::byte*>(request.header) -
                           reinterpret_cast<const std::byte*>(origin.sender)) /
                          sizeof(wire::RequestHeader);
  static_assert(wire::kMaxReassembledBytes / sizeof(wire::RequestHeader) <
                1 << wire::kForwardPositionBits);
  return {origin, origin.sender->sequence << wire::kForwardPositionBits | position};
}

Word* Pipeline::AddForward(const StoredForward& stored, const wire::RequestHeader& request,
                           const Origin& origin, const PublishedBounds& bounds, Word client,
                           uint64_t replaced_secret) {
  const std::span<const Word> arguments = wire::GetArguments(request);
  const auto [forward, words] = outbox_->AddRecord<wire::ForwardHeader>(
      stored.endpoint, arguments.size() + stored.header.result_count, wire::GetPayload(request),
      bounds.tenant_id);
  forward.flags = request.flags & wire::kForwardFlags;
  forward.argument_count = arguments.size();
  forward.result_count = stored.header.result_count;
  forward.client_port = wire::UnpackAddress(client).port;
  forward.request_id = request.request_id;
  forward.epoch = stored.header.epoch;
  forward.version = stored.header.version;
  forward.allocation_id = bounds.allocation_id;
  forward.unacknowledged_count = origin.sender->unacknowledged_count;
  forward.client_ip = wire::UnpackAddress(client).ip;
  forward.secrets = {bounds.forward_secret, bounds.forward_secret};
  if (bounds.has_replaced_tokens) [[unlikely]] {
    forward.secrets[1] = replaced_secret != 0 ? replaced_secret
                                              : bounds.ChooseReplacedSecret(
                                                    now_, (request.flags & wire::kResentFlag) != 0);
  }
  forward.stream_id = origin.stream_id;
  forward.number = stored.number;
  forward.execution_time_ns = stored.execution_time_ns;
  return CopyWords(arguments, words);
}

template <typename Function>
const Word* Pipeline::AddReply(SwitchLane* lane, Word client, uint32_t tenant_id,
                               const wire::ReplyHeader& header, std::span<const std::byte> payload,
                               Function write_results) {
  const auto add_to_outbox = [&] {
    return outbox_->AddRecord<wire::ReplyHeader>(client, header.result_count, payload, tenant_id);
  };
  Word* const record =
      lane != nullptr ? lane->writer.GetFrame() + 1 : add_to_outbox().words - kReplyHeaderWords;
  Word* const results = StoreReplyHeader(header, record);
  write_results(results);
  if (lane != nullptr) {
    const Word* const end = lane::CopyPayload(payload, results + header.result_count);
    lanes_.Stage(*lane, lane::FrameHeader(lane::FrameType::kReply), 1 + (end - record));
  }
  return record;
}

void Pipeline::SendReply(wire::ReplyHeader reply, std::span<const Word> results,
                         const AllocationEntry* entry, Address client,
                         std::span<const std::byte> payload) {
  reply.result_count = results.size();
  reply.payload_size = payload.size();
  AddReply(origin_.lane, wire::PackAddress(client), entry == nullptr ? 0 : entry->bounds.tenant_id,
           reply, payload, [&](Word* words) { CopyWords(results, words); });
}

template <typename Capsules>
void Pipeline::EmitReply(const AdmittedRequest& request, const Capsules& capsules, size_t lane,
                         ReplyStatus status, std::span<const TraceStep> trace) {
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const auto& [header, entry, client, origin] = request;
  const bool has_results = status == ReplyStatus::kOk || status == ReplyStatus::kForwarded;
  const isa::Instruction& instruction = capsules.GetLastInstruction(lane);
  const uint8_t result_count = has_results ? instruction.immediate : 0;
  const wire::ReplyHeader reply{
      .flags = static_cast<uint8_t>(header->flags & (wire::kTraceFlag | wire::kResentFlag)),
      .result_count = result_count,
      .status = status,
      .payload_size = static_cast<uint16_t>(trace.size_bytes()),
      .instruction_index = static_cast<uint16_t>(&instruction - capsules.program->instructions()),
      .request_id = header->request_id,
      .epoch = bounds.epoch,
      .version = bounds.version};
  const Word* const record =
      AddReply(origin.lane, client, bounds.tenant_id, reply, std::as_bytes(trace),
               [&](Word* results) { capsules.CopyResults(lane, {results, result_count}); });
  if (origin.lane != nullptr) return;
  const size_t word_count = kReplyHeaderWords + result_count;
  if (Word* copy =
          trace.empty() ? senders_.cache().TryExtendAnswer(origin.answer, word_count) : nullptr) {
    return capsules.CopyResults(lane, {StoreReplyHeader(reply, copy), result_count});
  }
  senders_.cache().AppendAnswer(origin.answer,
                                {record, word_count + trace.size_bytes() / sizeof(Word)});
}

}  // namespace capsule::pipeline
