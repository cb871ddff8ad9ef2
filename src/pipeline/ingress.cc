// The parser and the checks that a request must pass before it has any effect.
#include <algorithm>
#include <bit>

#include "pipeline/pipeline.h"

namespace capsule::pipeline {
namespace {

// Takes the same time wherever the tokens differ.
bool AreTokensEqual(const wire::Token& left, const wire::Token& right) {
  const auto left_words = std::bit_cast<std::array<uint64_t, 2>>(left);
  const auto right_words = std::bit_cast<std::array<uint64_t, 2>>(right);
  return ((left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1])) == 0;
}

bool IsAuthentic(const wire::Target& target, const PublishedBounds& bounds) {
  if (target.tenant_id != bounds.tenant_id) return false;
  if (AreTokensEqual(target.token, bounds.token)) [[likely]]
    return true;
  const std::optional<wire::Token>& previous_token = bounds.access->previous_token;
  return previous_token && AreTokensEqual(target.token, *previous_token);
}

bool IsAllowedSource(Address client, const PublishedBounds& bounds) {
  return bounds.first_network.Contains(client.ip) ||
         std::ranges::any_of(bounds.access->allowed_networks,
                             [&](const Network& network) { return network.Contains(client.ip); });
}

// Returns the counter for a request that was not executed.
uint64_t CapsuleCounts::* GetCounter(ReplyStatus status) {
  switch (status) {
    case ReplyStatus::kBusy:
    case ReplyStatus::kMoved:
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

}  // namespace

void Pipeline::Submit(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes);
  uint32_t program_count = 0;
  answers_throttled_.reset();
  while (true) {
    if (const std::optional<wire::RequestView> request = reader.ReadRequest()) {
      const uint32_t index = request->header->program_index;
      HandleRequest(*request, index < program_count ? &programs_[index] : nullptr, datagram.peer);
      continue;
    }
    if (program_count == programs_.size()) break;
    const isa::ProgramHeader* program = reader.ReadProgram();
    if (program == nullptr) break;
    programs_[program_count++] = {program, std::nullopt};
  }
  if (!reader.IsComplete() && !DeliverHandover(*this, datagram.bytes)) ++counters_.malformed;
}

void Pipeline::HandleRequest(const wire::RequestView& request, ParsedProgram* program,
                             Address client) {
  const wire::RequestHeader& header = *request.header;
  AllocationEntry* entry = allocations_.Find(header.target.allocation_id);
  if (entry == nullptr) [[unlikely]] {
    ++counters_.rejected;
    return AnswerUnauthenticated(header, ReplyStatus::kUnknownAllocation, client);
  }
  if (!IsAllowedSource(client, entry->bounds)) [[unlikely]] {
    return Count(entry, &CapsuleCounts::rejected);
  }
  if (!IsAuthentic(header.target, entry->bounds)) [[unlikely]] {
    Count(entry, &CapsuleCounts::rejected);
    return AnswerUnauthenticated(header, ReplyStatus::kAccessDenied, client);
  }
  const ReplyStatus status = CheckRequest(request, program, *entry);
  if (status != ReplyStatus::kOk || header.type == wire::RecordType::kProbe) [[unlikely]] {
    return AnswerUnexecuted(header, status, *entry, client);
  }
  Count(entry, &CapsuleCounts::executed);
  Admit(request, *program, entry->bounds, client);
}

ReplyStatus Pipeline::CheckRequest(const wire::RequestView& request, ParsedProgram* program,
                                   AllocationEntry& entry) {
  const PublishedBounds& bounds = entry.bounds;
  if (!holds_lease_) return ReplyStatus::kNoLease;
  if (request.header->target.epoch != bounds.epoch) return ReplyStatus::kWrongEpoch;
  if (bounds.state != ServingState::kServing) [[unlikely]] {
    if (bounds.state == ServingState::kMoved) return ReplyStatus::kMoved;
    if (bounds.activation == nullptr || !*bounds.activation) return ReplyStatus::kBusy;
  }
  if (request.header->type == wire::RecordType::kProbe) return ReplyStatus::kOk;
  const uint32_t max_packets_per_s = bounds.max_packets_per_s;
  if (max_packets_per_s != 0 && !entry.rate_limiter->capsules.TryAcquire(now_, max_packets_per_s)) {
    return ReplyStatus::kThrottled;
  }

  if (program == nullptr) return ReplyStatus::kInvalidProgram;
  const isa::ProgramHeader& header = *program->header;
  if (!program->validation) program->validation = validation_cache_.Validate(header);
  const size_t forward_bytes = wire::GetRecordBytes<wire::ForwardHeader>(
      header.argument_count + header.result_count, request.payload.size());
  if (program->validation->violation != isa::Violation::kNone ||
      request.arguments.size() != header.argument_count || forward_bytes > wire::kMaxRecordBytes ||
      (request.header->flags & ~wire::kTraceFlag) != 0) {
    return ReplyStatus::kInvalidProgram;
  }
  if (program->validation->required_array_count > bounds.array_count) {
    return ReplyStatus::kUnknownArray;
  }
  return ReplyStatus::kOk;
}

void Pipeline::AnswerUnauthenticated(const wire::RequestHeader& header, ReplyStatus status,
                                     Address client) {
  static_assert(sizeof(wire::ReplyHeader) < sizeof(wire::RequestHeader), "no amplification");
  if (!error_limiter_.TryAcquire(now_, kMaxUnauthenticatedRepliesPerS)) return;
  outbox_->AddReply(client, {.status = status, .request_id = header.request_id}, {});
}

void Pipeline::AnswerUnexecuted(const wire::RequestHeader& header, ReplyStatus status,
                                AllocationEntry& entry, Address client) {
  const auto counter = GetCounter(status);
  if (header.type == wire::RecordType::kCapsule ||
      (status != ReplyStatus::kOk && counter == &CapsuleCounts::rejected)) {
    Count(&entry, counter);
  }
  if (status == ReplyStatus::kThrottled) {
    if (!answers_throttled_.has_value()) {
      answers_throttled_ = entry.rate_limiter->refusals.TryAcquire(now_, kMaxRefusedDatagramsPerS);
    }
    if (!*answers_throttled_) return;
  }
  wire::ReplyHeader reply{.status = status, .request_id = header.request_id};
  // Without a lease the epoch may have been superseded, so the switch does not state one.
  if (status != ReplyStatus::kNoLease) {
    reply.epoch = entry.bounds.epoch;
    reply.version = entry.bounds.version;
  }
  const Word moved_to = wire::PackAddress(entry.bounds.moved_to);
  outbox_->AddReply(client, reply, {&moved_to, status == ReplyStatus::kMoved ? 1U : 0U});
}

}  // namespace capsule::pipeline
