// The deparser: turns a finished group into replies and forwards, each kind in arrival order.
#include "pipeline/pipeline.h"

namespace capsule::pipeline {

// `flatten` keeps the loops over the lanes free of calls.
[[gnu::flatten]] void Pipeline::Emit(const InFlightGroup& group) {
  const CapsuleGroup& capsules = group.capsules;
  LaneMask endpoint_fault_lanes = 0;
  ForEachLane(capsules.forwarding_lanes, [&](size_t lane) {
    if (!EmitForward(group, lane)) endpoint_fault_lanes |= GetLaneBit(lane);
  });
  const LaneMask fault_lanes =
      endpoint_fault_lanes | capsules.index_fault_lanes | capsules.repeat_fault_lanes;
  if (fault_lanes != 0 || group.is_traced) [[unlikely]] {
    return EmitRepliesOfAnyStatus(group, endpoint_fault_lanes);
  }
  ForEachLane(capsules.replying_lanes,
              [&](size_t lane) { EmitReply(group, lane, ReplyStatus::kOk, {}); });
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
      Count(FindEntry(group, lane), &CapsuleCounts::faulted);
    }
    EmitReply(group, lane, status, std::span(group.trace).first(group.trace_size));
  });
}

bool Pipeline::EmitForward(const InFlightGroup& group, size_t lane) {
  const CapsuleGroup& capsules = group.capsules;
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const isa::Instruction& instruction = capsules.GetLastInstruction(lane);
  const Word index = capsules.frame[instruction.sources[0]][lane];
  if (index >= bounds.endpoints.size() || bounds.endpoints[index] == Address{}) [[unlikely]] {
    return false;
  }
  Count(FindEntry(group, lane), &CapsuleCounts::forwarded);
  const auto& [header, entry, client] = group.requests[lane];
  const std::span<const Word> arguments = wire::GetArguments(*header);
  const size_t result_count = instruction.immediate;
  const auto [forward, words] = outbox_->AddRecord<wire::ForwardHeader>(
      wire::PackAddress(bounds.endpoints[index]), arguments.size() + result_count,
      wire::GetPayload(*header), bounds.tenant_id);
  forward.argument_count = arguments.size();
  forward.result_count = result_count;
  forward.client_port = wire::UnpackAddress(client).port;
  forward.request_id = header->request_id;
  forward.epoch = bounds.epoch;
  forward.version = bounds.version;
  forward.allocation_id = bounds.allocation_id;
  forward.tenant_id = bounds.tenant_id;
  forward.client_ip = wire::UnpackAddress(client).ip;
  forward.secrets = bounds.forward_secrets;
  capsules.CopyResults(lane, {CopyWords(arguments, words), result_count});
  return true;
}

void Pipeline::EmitReply(const InFlightGroup& group, size_t lane, ReplyStatus status,
                         std::span<const TraceStep> trace) {
  const CapsuleGroup& capsules = group.capsules;
  const PublishedBounds& bounds = *capsules.bounds[lane];
  const auto& [header, entry, client] = group.requests[lane];
  const bool has_results = status == ReplyStatus::kOk || status == ReplyStatus::kForwarded;
  const uint32_t result_count = has_results ? capsules.GetLastInstruction(lane).immediate : 0;
  const auto [reply, words] = outbox_->AddRecord<wire::ReplyHeader>(
      client, result_count, std::as_bytes(trace), bounds.tenant_id);
  reply.flags = header->flags;
  reply.result_count = result_count;
  reply.status = status;
  reply.instruction_index = capsules.last_instruction_indexes[lane];
  reply.request_id = header->request_id;
  reply.epoch = bounds.epoch;
  reply.version = bounds.version;
  capsules.CopyResults(lane, {words, result_count});
}

}  // namespace capsule::pipeline
