// The deparser: turns a finished group into replies and forwards, each kind in arrival order.
#include "pipeline/pipeline.h"

namespace capsule::pipeline {
namespace {

using ReplyWords = std::array<Word, sizeof(wire::ReplyHeader) / sizeof(Word)>;

// A bit cast would store each field and load the words, which waits until the stores have retired.
ReplyWords PackReplyHeader(const wire::ReplyHeader& header) {
  return {static_cast<Word>(header.type) | Word{header.flags} << 8 |
              Word{header.result_count} << 16 | static_cast<Word>(header.status) << 24 |
              Word{header.payload_size} << 32 | Word{header.instruction_index} << 48,
          header.request_id, header.epoch | Word{header.version} << 32};
}

void StoreWords(Word* destination, std::same_as<Word> auto... words) {
  (std::memcpy(destination++, &words, sizeof(Word)), ...);
}

}  // namespace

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

[[gnu::flatten]] void Pipeline::Emit(const LoneCapsules::Element& element, ReplyStatus status) {
  const auto& [request, capsule] = element;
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
  const auto& [header, entry, client, origin] = request;
  // Requests are at least kMinRequestBytes apart, so this is unique in the datagram.
  const size_t position = (reinterpret_cast<const std::byte*>(header) -
                           reinterpret_cast<const std::byte*>(origin.sender)) /
                          sizeof(wire::RequestHeader);
  static_assert(wire::kMaxReassembledBytes / sizeof(wire::RequestHeader) <
                1 << wire::kForwardPositionBits);
  const StoredForward stored{
      .header = {.type = wire::RecordType::kForward,
                 .result_count = instruction.immediate,
                 .request_id = header->request_id,
                 .epoch = bounds.epoch,
                 .version = bounds.version},
      .allocation_id = bounds.allocation_id,
      .endpoint = wire::PackAddress(bounds.endpoints[index]),
      .number = origin.sender->sequence << wire::kForwardPositionBits | position,
      .execution_time_ns = GetClockNs()};
  const std::span results(AddForward(stored, *header, origin, bounds, client),
                          instruction.immediate);
  capsules.CopyResults(lane, results);
  constexpr size_t kHeaderWords = sizeof(stored) / sizeof(Word);
  if (Word* copy = senders_.cache().TryExtendAnswer(origin.answer, kHeaderWords + results.size())) {
    const ReplyWords header_words = PackReplyHeader(stored.header);
    StoreWords(copy, header_words[0], header_words[1], header_words[2], stored.allocation_id,
               stored.endpoint, stored.number, stored.execution_time_ns);
    static_assert(kHeaderWords == 7);
    capsules.CopyResults(lane, {copy + kHeaderWords, results.size()});
    return true;
  }
  senders_.cache().AppendAnswer(origin.answer, wire::GetRecordWords(StoredForward(stored), 0));
  senders_.cache().AppendAnswer(origin.answer, results);
  return true;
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

template <typename Capsules>
void Pipeline::EmitReply(const AdmittedRequest& request, const Capsules& capsules, size_t lane,
                         ReplyStatus status, std::span<const TraceStep> trace) {
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const auto& [header, entry, client, origin] = request;
  const bool has_results = status == ReplyStatus::kOk || status == ReplyStatus::kForwarded;
  const isa::Instruction& instruction = capsules.GetLastInstruction(lane);
  const uint8_t result_count = has_results ? instruction.immediate : 0;
  const auto [reply, words] = outbox_->AddRecord<wire::ReplyHeader>(
      client, result_count, std::as_bytes(trace), bounds.tenant_id);
  const ReplyWords header_words = PackReplyHeader(
      {.flags = static_cast<uint8_t>(header->flags & (wire::kTraceFlag | wire::kResentFlag)),
       .result_count = result_count,
       .status = status,
       .payload_size = static_cast<uint16_t>(trace.size_bytes()),
       .instruction_index = static_cast<uint16_t>(&instruction - capsules.program->instructions()),
       .request_id = header->request_id,
       .epoch = bounds.epoch,
       .version = bounds.version});
  const auto write_record = [&](Word* record) {
    StoreWords(record, header_words[0], header_words[1], header_words[2]);
    capsules.CopyResults(lane, {record + header_words.size(), result_count});
  };
  write_record(reinterpret_cast<Word*>(&reply));
  const size_t word_count = header_words.size() + result_count;
  if (Word* copy =
          trace.empty() ? senders_.cache().TryExtendAnswer(origin.answer, word_count) : nullptr) {
    return write_record(copy);
  }
  senders_.cache().AppendAnswer(
      origin.answer, wire::GetRecordWords(reply, result_count + trace.size_bytes() / sizeof(Word)));
}

}  // namespace capsule::pipeline
