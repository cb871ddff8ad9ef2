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

Word GetEndpointSecret(const wire::Target& target) {
  return std::bit_cast<std::array<Word, 2>>(target.token)[1];
}

bool HasCredentials(const wire::RequestHeader& header, const wire::Target& target,
                    const PublishedBounds& bounds, TimePoint now) {
  if (target.tenant_id != bounds.tenant_id) return false;
  if (header.IsFromEndpoint()) [[unlikely]] {
    const Word secret = GetEndpointSecret(target);
    return secret == bounds.forward_secret ||
           std::ranges::any_of(bounds.access->replaced_tokens, [&](const ReplacedToken& replaced) {
             return now < replaced.expiry && secret == replaced.forward_secret;
           });
  }
  if (AreTokensEqual(target.token, bounds.token)) [[likely]]
    return true;
  return std::ranges::any_of(bounds.access->replaced_tokens, [&](const ReplacedToken& replaced) {
    return now < replaced.expiry && AreTokensEqual(target.token, replaced.token);
  });
}

// True in the common case: the first network, the current token and epoch, and no move.
bool IsServed(const wire::Target& target, Address client, const PublishedBounds& bounds) {
  return bounds.first_network.Contains(client.ip) && target.tenant_id == bounds.tenant_id &&
         AreTokensEqual(target.token, bounds.token) && target.epoch == bounds.epoch &&
         bounds.state == ServingState::kServing;
}

// Takes a token from the tenant's bucket, if it has a limit.
bool TryAcquireRate(const wire::RequestHeader& header, AllocationEntry& entry, TimePoint now) {
  const uint32_t rate_per_s = entry.bounds.max_packets_per_s;
  return rate_per_s == 0 ||
         entry.rate_limiter->capsules.TryAcquire(now, rate_per_s, header.is_background != 0);
}

}  // namespace

bool Pipeline::IsAuthentic(const wire::RequestHeader& header) const {
  const wire::Target& target = header.target();
  const AllocationEntry* entry = allocations_.Find(target.allocation_id);
  return entry != nullptr && HasCredentials(header, target, entry->bounds, now_);
}

// `flatten` keeps the path of an admitted capsule free of calls.
[[gnu::flatten]] void Pipeline::ParseDatagram(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes);
  if (!reader.HasValidHeader()) [[unlikely]] {
    return HandleUnreadableDatagram(datagram);
  }
  AdmitDatagram(reader.sender());
  uint32_t program_count = 0;
  while (true) {
    if (const std::optional<wire::RequestView> request = reader.ReadRequest()) {
      const uint32_t index = request->header->program_index;
      ParsedProgram* program = index < program_count ? &programs_[index] : nullptr;
      AllocationEntry* entry = HandleRequest(*request, program, datagram.peer);
      if (entry == nullptr) continue;
      const bool is_traced = (request->header->flags & wire::kTraceFlag) != 0;
      if (!is_traced && entry->last_group_number < completed_count_ &&
          !reader.HasRepeats(*request->header, min_group_size_ - 1)) {
        AdmitLoneCapsule(*request, *program, *entry, datagram.peer);
        continue;
      }
      InFlightGroup& group = SelectGroup(*program, *entry, is_traced);
      group.Add(*request->header, request->arguments, *entry, datagram.peer, origin_, time_us_);
      ++open_capsule_count_;
      if (!is_traced) AdmitRepeats(reader, group, datagram.peer);
      continue;
    }
    if (program_count == programs_.size()) break;
    const isa::ProgramHeader* program = reader.ReadProgram();
    if (program == nullptr) break;
    programs_[program_count].header = program;
    programs_[program_count++].is_summarized = false;
  }
  if (!reader.IsComplete()) ++counters_.malformed;
}

void Pipeline::AdmitDatagram(const wire::SenderRecord& sender) {
  using Verdict = wire::ReplayCache::Verdict;
  answers_throttled_.reset();
  has_answered_unknown_sender_ = false;
  const std::optional<SenderTable::Admission> admission = senders_.AdmitDatagram(sender, now_);
  if (!admission) [[unlikely]] {
    origin_ = {&sender, 0, {}};
    datagram_status_ = ReplyStatus::kUnknownSender;
    return;
  }
  origin_ = {&sender, admission->stream_id, admission->handle};
  if (admission->verdict == Verdict::kNew) [[likely]] {
    datagram_status_ = ReplyStatus::kOk;
  } else if (admission->verdict == Verdict::kTooOld) {
    datagram_status_ = ReplyStatus::kTooOld;
  } else {
    datagram_status_ = ReplyStatus::kDuplicate;
    // The first copy may be in flight.
    Drain();
    senders_.cache().CopyAnswer(admission->handle, repeated_answer_);
  }
}

[[gnu::noinline]] void Pipeline::HandleUnreadableDatagram(const wire::Datagram& datagram) {
  if (wire::IsFragment(datagram.bytes)) {
    const bool is_first =
        wire::FindDatagramHeader(datagram.bytes)->part == wire::DatagramPart::kFirstFragment;
    // No tenant could be charged for it.
    if (is_first && wire::FindRequestInFragment(datagram.bytes) == nullptr) {
      ++counters_.malformed;
      return;
    }
    wire::Datagram whole = datagram;
    whole.bytes = reassembler_.AddFragment(datagram);
    if (whole.bytes.empty()) return;
    ParseDatagram(whole);
    // The next fragment may overwrite the bytes.
    Drain();
  } else if (!DeliverHandover(*this, datagram.bytes)) {
    ++counters_.malformed;
    RefuseVersion1(datagram);
  }
}

AllocationEntry* Pipeline::HandleRequest(const wire::RequestView& request, ParsedProgram* program,
                                         Address client) {
  const wire::RequestHeader& header = *request.header;
  AllocationEntry* entry = allocations_.Find(request.target->allocation_id);
  if (entry == nullptr) [[unlikely]] {
    // An endpoint can read a forward long after the allocation has moved away.
    if (AnswerClockQuery(request, nullptr, client)) return nullptr;
    ++counters_.rejected;
    AnswerUnauthenticated(request, ReplyStatus::kUnknownAllocation, client);
    return nullptr;
  }
  if (!entry->bounds.IsAllowedAddress(client)) [[unlikely]] {
    Count(entry, &CapsuleCounts::rejected);
    return nullptr;
  }
  if (!HasCredentials(header, *request.target, entry->bounds, now_)) [[unlikely]] {
    Count(entry, &CapsuleCounts::rejected);
    AnswerUnauthenticated(request, ReplyStatus::kAccessDenied, client);
    return nullptr;
  }
  if (header.IsFromEndpoint()) [[unlikely]] {
    entry->bounds.RecordEndpointSecret(GetEndpointSecret(*request.target));
    HandleEndpointRequest(request, *entry, client);
    return nullptr;
  }
  if (datagram_status_ != ReplyStatus::kOk && header.IsCapsule()) [[unlikely]] {
    AnswerUnadmitted(request, entry, client);
    return nullptr;
  }
  const ReplyStatus status = CheckRequest(request, program, *entry);
  if (status != ReplyStatus::kOk || header.type == wire::RecordType::kProbe) [[unlikely]] {
    AnswerUnexecuted(header, status, *entry, client);
    return nullptr;
  }
  Count(entry, &CapsuleCounts::executed);
  return entry;
}

void Pipeline::AdmitLoneCapsule(const wire::RequestView& request, const ParsedProgram& program,
                                AllocationEntry& entry, Address client) {
  LoneCapsules& lone = lone_capsules_;
  auto& [admitted, capsule] = lone.elements[lone.size++];
  admitted = {request.header, &entry, wire::PackAddress(client), origin_};
  capsule.program = program.header;
  capsule.bounds = {&entry.bounds};
  capsule.frame = &lone.registers[lone.register_count];
  capsule.times_us = {time_us_};
  capsule.nonce_base = interpreter_.ReserveNonces(program.header->instruction_count);
  lone.register_count += LoneCapsule::CountFrameWords(*program.header);
  lone.row_count =
      RunIngress(capsule, program.summary, request.arguments, &lone.rows[lone.row_count]) -
      lone.rows.data();
  if (lone.size == LoneCapsules::kCapacity) CompleteLoneCapsules();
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
    if (!TryAcquireRate(header, *entry, now_)) [[unlikely]] {
      return false;
    }
    ++entry->counters.executed;
    group.Add(header, {arguments, argument_count}, *entry, client, origin_, time_us_);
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
  if (!TryAcquireRate(*request.header, entry, now_)) return ReplyStatus::kThrottled;

  if (program == nullptr) return ReplyStatus::kInvalidProgram;
  if (!program->is_summarized) Summarize(*program);
  if (request.header->payload_size > program->max_payload_bytes ||
      request.header->argument_count != program->header->argument_count ||
      (request.header->flags & ~wire::kCapsuleFlags) != 0) [[unlikely]] {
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
  program.max_payload_bytes =
      program.summary.validation.violation == isa::Violation::kNone ? int{kMaxPayloadBytes} : -1;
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

}  // namespace capsule::pipeline
