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
  if (bounds.first_network.Contains(client.ip)) [[likely]] {
    return true;
  }
  return std::ranges::any_of(bounds.access->allowed_networks,
                             [&](const Network& network) { return network.Contains(client.ip); });
}

// True in the common case: the first network, the current token and epoch, and no move.
bool IsServed(const wire::Target& target, Address client, const PublishedBounds& bounds) {
  return bounds.first_network.Contains(client.ip) && target.tenant_id == bounds.tenant_id &&
         AreTokensEqual(target.token, bounds.token) && target.epoch == bounds.epoch &&
         bounds.state == ServingState::kServing;
}

// Takes a token from the tenant's bucket, if it has a limit.
bool TryAcquireRate(AllocationEntry& entry, TimePoint now) {
  const uint32_t rate_per_s = entry.bounds.max_packets_per_s;
  return rate_per_s == 0 || entry.rate_limiter->capsules.TryAcquire(now, rate_per_s);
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

bool Pipeline::HasValidToken(const wire::Target& target) const {
  const AllocationEntry* entry = allocations_.Find(target.allocation_id);
  return entry != nullptr && IsAuthentic(target, entry->bounds);
}

// `flatten` keeps the path of an admitted capsule free of calls.
[[gnu::flatten]] void Pipeline::Submit(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes);
  uint32_t program_count = 0;
  answers_throttled_.reset();
  while (true) {
    if (const std::optional<wire::RequestView> request = reader.ReadRequest()) {
      const uint32_t index = request->header->program_index;
      ParsedProgram* program = index < program_count ? &programs_[index] : nullptr;
      InFlightGroup* group = HandleRequest(*request, program, datagram.peer);
      if (group != nullptr && !group->is_traced) {
        AdmitRepeats(reader, *group, datagram.peer);
      }
      continue;
    }
    if (program_count == programs_.size()) break;
    const isa::ProgramHeader* program = reader.ReadProgram();
    if (program == nullptr) break;
    programs_[program_count].header = program;
    programs_[program_count++].is_summarized = false;
  }
  if (!reader.IsComplete() && !DeliverHandover(*this, datagram.bytes)) ++counters_.malformed;
}

Pipeline::InFlightGroup* Pipeline::HandleRequest(const wire::RequestView& request,
                                                 ParsedProgram* program, Address client) {
  const wire::RequestHeader& header = *request.header;
  AllocationEntry* entry = allocations_.Find(request.target->allocation_id);
  if (entry == nullptr) [[unlikely]] {
    ++counters_.rejected;
    AnswerUnauthenticated(header, ReplyStatus::kUnknownAllocation, client);
    return nullptr;
  }
  if (!IsAllowedSource(client, entry->bounds)) [[unlikely]] {
    Count(entry, &CapsuleCounts::rejected);
    return nullptr;
  }
  if (!IsAuthentic(*request.target, entry->bounds)) [[unlikely]] {
    Count(entry, &CapsuleCounts::rejected);
    AnswerUnauthenticated(header, ReplyStatus::kAccessDenied, client);
    return nullptr;
  }
  const ReplyStatus status = CheckRequest(request, program, *entry);
  if (status != ReplyStatus::kOk || header.type == wire::RecordType::kProbe) [[unlikely]] {
    AnswerUnexecuted(header, status, *entry, client);
    return nullptr;
  }
  Count(entry, &CapsuleCounts::executed);
  InFlightGroup& group = SelectGroup(*program, *entry, (header.flags & wire::kTraceFlag) != 0);
  group.Add(header, request.arguments, *entry, client, wall_time_us_);
  ++open_capsule_count_;
  return &group;
}

// The checks that depend only on the datagram, the program and the first word of the header have
// passed already. Whatever fails another is left to HandleRequest.
[[gnu::noinline]] void Pipeline::AdmitRepeats(wire::RecordReader& reader, InFlightGroup& group,
                                              Address client) {
  const uint32_t required_array_count = group.capsules.summary.validation.required_array_count;
  const uint32_t first_lane = group.capsules.size;
  const wire::RequestHeader& admitted = *group.requests[first_lane - 1].header;
  AllocationEntry* entry = group.requests[first_lane - 1].entry;
  const size_t argument_count = admitted.argument_count;
  const auto accept_target = [&](const wire::Target& target) {
    entry = allocations_.Find(target.allocation_id);
    return entry != nullptr && IsServed(target, client, entry->bounds) &&
           required_array_count <= entry->bounds.array_count &&
           entry->last_group_number <= group.number;
  };
  const auto accept = [&](const wire::RequestHeader& header, const Word* arguments) {
    if (!TryAcquireRate(*entry, now_)) [[unlikely]] {
      return false;
    }
    ++entry->counters.executed;
    group.Add(header, {arguments, argument_count}, *entry, client, wall_time_us_);
    return true;
  };
  reader.ReadRepeats(admitted, kLaneCount - first_lane, accept_target, accept);
  counters_.executed += group.capsules.size - first_lane;
  open_capsule_count_ += group.capsules.size - first_lane;
}

ReplyStatus Pipeline::CheckRequest(const wire::RequestView& request, ParsedProgram* program,
                                   AllocationEntry& entry) {
  const PublishedBounds& bounds = entry.bounds;
  if (!holds_lease_) return ReplyStatus::kNoLease;
  if (request.target->epoch != bounds.epoch) return ReplyStatus::kWrongEpoch;
  if (bounds.state != ServingState::kServing) [[unlikely]] {
    if (bounds.state == ServingState::kMoved) return ReplyStatus::kMoved;
    if (bounds.activation == nullptr || !*bounds.activation) return ReplyStatus::kBusy;
  }
  if (request.header->type == wire::RecordType::kProbe) return ReplyStatus::kOk;
  if (!TryAcquireRate(entry, now_)) return ReplyStatus::kThrottled;

  if (program == nullptr) return ReplyStatus::kInvalidProgram;
  if (!program->is_summarized) Summarize(*program);
  if (request.header->payload_size > program->max_payload_bytes ||
      request.header->argument_count != program->header->argument_count ||
      (request.header->flags & ~wire::kTraceFlag) != 0) [[unlikely]] {
    return ReplyStatus::kInvalidProgram;
  }
  if (program->summary.validation.required_array_count > bounds.array_count) [[unlikely]] {
    return ReplyStatus::kUnknownArray;
  }
  return ReplyStatus::kOk;
}

[[gnu::noinline]] void Pipeline::Summarize(ParsedProgram& program) {
  const isa::ProgramHeader& header = *program.header;
  program.is_summarized = true;
  program.summary = validation_cache_.Summarize(header);
  const int forward_bytes =
      wire::GetRecordBytes<wire::ForwardHeader>(header.argument_count + header.result_count, 0);
  program.max_payload_bytes = program.summary.validation.violation == isa::Violation::kNone
                                  ? int{wire::kMaxRecordBytes} - forward_bytes
                                  : -1;
}

Pipeline::InFlightGroup& Pipeline::SelectGroup(const ParsedProgram& program,
                                               const AllocationEntry& entry, bool is_traced) {
  uint64_t& number =
      youngest_group_numbers_[program.summary.identity % youngest_group_numbers_.size()];
  if (!is_traced && number >= std::max(closed_count_, entry.last_group_number) &&
      number < admitted_count_) {
    InFlightGroup& group = GetInFlight(number);
    if (group.capsules.summary.identity == program.summary.identity &&
        group.capsules.size < kLaneCount && !group.is_traced) {
      return group;
    }
  }
  number = admitted_count_;
  return OpenGroup(program, is_traced);
}

[[gnu::noinline]] void Pipeline::AnswerUnauthenticated(const wire::RequestHeader& header,
                                                       ReplyStatus status, Address client) {
  if (!error_limiter_.TryAcquire(now_, kMaxUnauthenticatedRepliesPerS)) return;
  outbox_->AddReply(client, {.status = status, .request_id = header.request_id}, {});
}

[[gnu::noinline]] void Pipeline::AnswerUnexecuted(const wire::RequestHeader& header,
                                                  ReplyStatus status, AllocationEntry& entry,
                                                  Address client) {
  const auto counter = GetCounter(status);
  if (header.type != wire::RecordType::kProbe ||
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
  outbox_->AddReply(client, reply, {&moved_to, status == ReplyStatus::kMoved ? 1U : 0U}, {},
                    entry.bounds.tenant_id);
}

}  // namespace capsule::pipeline
