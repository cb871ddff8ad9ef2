// The parsers of datagrams and frames, and the checks that a request must pass before it has any
// effect.
#include <algorithm>
#include <bit>

#include "pipeline/pipeline.h"
#include "pipeline/reply_record.h"

namespace capsule::pipeline {
namespace {

// Takes the same time wherever the tokens differ.
bool AreTokensEqual(const wire::Token& left, const wire::Token& right) {
  const auto left_words = std::bit_cast<std::array<uint64_t, 2>>(left);
  const auto right_words = std::bit_cast<std::array<uint64_t, 2>>(right);
  return ((left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1])) == 0;
}

bool HasCredentials(const wire::RequestHeader& header, const wire::Target& target,
                    const PublishedBounds& bounds, TimePoint now) {
  if (target.tenant_id != bounds.tenant_id) return false;
  if (header.IsFromEndpoint()) [[unlikely]] {
    const Word secret = target.GetEndpointSecret();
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

Priority GetPriority(const wire::RequestHeader& header) {
  if (header.is_background != 0) return Priority::kBackground;
  return (header.hints & wire::kPriorityHint) != 0 ? Priority::kHigh : Priority::kNormal;
}

// Takes a token from the tenant's bucket, if it has a limit.
bool TryAcquireRate(const wire::RequestHeader& header, AllocationEntry& entry, TimePoint now) {
  const uint32_t rate_per_s = entry.bounds.max_packets_per_s;
  return rate_per_s == 0 ||
         entry.rate_limiter->capsules.TryAcquire(now, rate_per_s, GetPriority(header));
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
      InFlightGroup* group = StartCapsule(*request, *program, *entry, datagram.peer, origin_,
                                          reader.HasRepeats(*request->header, min_group_size_ - 1));
      if (group != nullptr && !group->is_traced) AdmitRepeats(reader, *group, datagram.peer);
      continue;
    }
    if (program_count == programs_.size()) break;
    const isa::ProgramHeader* program = reader.ReadProgram();
    if (program == nullptr) break;
    programs_[program_count++] = {program, nullptr};
  }
  if (!reader.IsComplete()) ++counters_.malformed;
}

void Pipeline::AdmitDatagram(const wire::SenderRecord& sender) {
  using Verdict = wire::ReplayCache::Verdict;
  answers_throttled_.reset();
  has_answered_unknown_sender_ = false;
  const std::optional<SenderTable::Admission> admission = senders_.AdmitDatagram(sender, now_);
  if (!admission) [[unlikely]] {
    origin_ = {nullptr, &sender, 0, {}};
    datagram_status_ = ReplyStatus::kUnknownSender;
    return;
  }
  origin_ = {nullptr, &sender, admission->stream_id, admission->handle};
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

wire::RequestView Pipeline::CopyFrame(lane::FrameHeader header, const lane::CapsuleView& view) {
  Word* const record = &frame_copies_.words[frame_copies_.word_count];
  const Word flags =
      header.flags() & ~(lane::kOneWayFlag | lane::kBackgroundFlag | lane::kPriorityFlag);
  const Word is_background = (header.flags() & lane::kBackgroundFlag) != 0 ? 1 : 0;
  const Word hints = ((header.flags() & lane::kOneWayFlag) != 0 ? wire::kOneWayHint : 0) |
                     ((header.flags() & lane::kPriorityFlag) != 0 ? wire::kPriorityHint : 0);
  StoreWords(record, static_cast<Word>(wire::RecordType::kCapsule) | flags << 8 |
                         Word{header.argument_count()} << 16 | Word{header.payload_size()} << 32 |
                         is_background << 48 | hints << 56);
  // The rest of a frame has the layout of a record. The first line is always there.
  const size_t word_count = lane::kFrameWords<lane::CapsuleFrame> + view.arguments.size() +
                            lane::CountWords(view.payload.size());
  const auto* const frame = reinterpret_cast<const Word*>(view.frame);
  std::memcpy(record + 1, frame + 1, (lane::kLineWords - 1) * sizeof(Word));
  if (word_count > lane::kLineWords) {
    CopyWords({frame + lane::kLineWords, frame + word_count}, record + lane::kLineWords);
  }
  // Keeps the compiler from loading a word of the frame again in place of its copy.
  asm("" : : "r"(record) : "memory");
  frame_copies_.word_count += word_count;
  ++frame_copies_.count;
  const auto& request = *reinterpret_cast<const wire::RequestHeader*>(record);
  const Word* const arguments = record + lane::kFrameWords<lane::CapsuleFrame>;
  return {
      &request,
      &request.target(),
      {arguments, view.arguments.size()},
      {reinterpret_cast<const std::byte*>(arguments + view.arguments.size()), view.payload.size()}};
}

[[gnu::flatten]] FrameResult Pipeline::ParseCapsuleFrame(SwitchLane& lane,
                                                         lane::FrameHeader header) {
  const auto view = lane::ParseCapsule(header, lane.reader.frame(), lane.memory.programs.data());
  if (!view) [[unlikely]] {
    return FrameResult::kMalformed;
  }
  const Word program_header = __atomic_load_n(view->program, __ATOMIC_RELAXED);
  const ValidationCache::Entry* known = validation_cache_.Find(program_header, view->program);
  // Capsules in flight run the cache's entries.
  if (known == nullptr || frame_copies_.count == LaneTable::kMaxInFlight) [[unlikely]] {
    Drain();
    if (known == nullptr) known = &validation_cache_.Insert(program_header, view->program);
    if (!LaneTable::CanRead(lane)) return FrameResult::kBlocked;
  }
  const wire::RequestView request = CopyFrame(header, *view);
  if (request.target->tenant_id != lane.tenant_id) [[unlikely]] {
    return FrameResult::kMalformed;
  }
  // A copy of the member would wait for the stores to it.
  const Origin origin{&lane, nullptr, 0, {}};
  origin_ = origin;
  if (AllocationEntry* entry = Authenticate(request, lane.peer())) [[likely]] {
    if (lane.is_relayed && !entry->bounds.IsAllowedAddress(lane.GetLinkSource())) [[unlikely]] {
      return FrameResult::kMalformed;
    }
    ReplyStatus status = CheckServing(*request.target, entry->bounds);
    uint8_t refusal_flags = 0;
    if (status == ReplyStatus::kOk && known->summary.has_forward &&
        (now_ >= entry->endpoint_check_time || lane.has_expired)) [[unlikely]] {
      const auto verdict = CheckEndpoints(*entry, lane, (header.flags() & lane::kOneWayFlag) != 0);
      if (!verdict) return FrameResult::kBlocked;
      status = *verdict;
      // The channel tells a full endpoint from a paused allocation by this flag.
      if (status == ReplyStatus::kBusy) refusal_flags = wire::kEndpointFlag;
    }
    ParsedProgram program{&known->program(), &known->summary};
    if (status == ReplyStatus::kOk) status = CheckCapsule(*request.header, &program, *entry);
    if (status == ReplyStatus::kOk) [[likely]] {
      StartCapsule(request, program, *entry, lane.peer(), origin, /*has_repeats=*/false);
    } else {
      AnswerUnexecuted(*request.header, status, *entry, lane.peer(), refusal_flags);
    }
  } else if (const AllocationEntry* denied = allocations_.Find(request.target->allocation_id);
             denied != nullptr && denied->bounds.tenant_id == lane.tenant_id &&
             !denied->bounds.IsAllowedAddress(lane.peer())) {
    // The lane would stay silent for good, although its host may have an allowed address by now.
    return FrameResult::kMalformed;
  }
  lane.reader.Consume(header);
  return FrameResult::kConsumed;
}

[[gnu::noinline]] std::optional<ReplyStatus> Pipeline::CheckEndpoints(AllocationEntry& entry,
                                                                      SwitchLane& lane,
                                                                      bool is_one_way) {
  if (lane.has_expired && !is_one_way) return ReplyStatus::kNeedsUdp;
  const LaneTable::EndpointState state = lanes_.UpdateEndpointLanes(entry, now_);
  if (state == LaneTable::EndpointState::kFull) {
    if (LaneTable::MayWaitForEndpoint(lane, now_)) return std::nullopt;
    return is_one_way ? ReplyStatus::kOk : ReplyStatus::kBusy;
  }
  if (state == LaneTable::EndpointState::kReady) return ReplyStatus::kOk;
  OfferEndpointLanes(entry);
  return is_one_way ? ReplyStatus::kOk : ReplyStatus::kNeedsUdp;
}

AllocationEntry* Pipeline::Authenticate(const wire::RequestView& request, Address client) {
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
  if (!HasCredentials(*request.header, *request.target, entry->bounds, now_)) [[unlikely]] {
    if (RecordTokenReport(request, *entry)) return nullptr;
    Count(entry, &CapsuleCounts::rejected);
    AnswerUnauthenticated(request, ReplyStatus::kAccessDenied, client);
    return nullptr;
  }
  return entry;
}

AllocationEntry* Pipeline::HandleRequest(const wire::RequestView& request, ParsedProgram* program,
                                         Address client) {
  const wire::RequestHeader& header = *request.header;
  AllocationEntry* entry = Authenticate(request, client);
  if (entry == nullptr) [[unlikely]] {
    return nullptr;
  }
  if (header.IsFromEndpoint()) [[unlikely]] {
    entry->bounds.RecordEndpointSecret(request.target->GetEndpointSecret());
    RepeatTokenNotice(request, *entry);
    HandleEndpointRequest(request, *entry, client);
    return nullptr;
  }
  if (datagram_status_ != ReplyStatus::kOk && header.IsCapsule()) [[unlikely]] {
    AnswerUnadmitted(request, entry, client);
    return nullptr;
  }
  const bool is_probe = header.type == wire::RecordType::kProbe;
  if (is_probe && (header.flags & wire::kLaneRequestFlag) != 0) [[unlikely]] {
    HandleLaneRequest(header, *entry, client);
    return nullptr;
  }
  ReplyStatus status = CheckServing(*request.target, entry->bounds);
  if (status == ReplyStatus::kOk && !is_probe) status = CheckCapsule(header, program, *entry);
  if (status != ReplyStatus::kOk || is_probe) [[unlikely]] {
    if (is_probe) RepeatTokenNotice(request, *entry);
    AnswerUnexecuted(header, status, *entry, client);
    return nullptr;
  }
  return entry;
}

Pipeline::InFlightGroup* Pipeline::StartCapsule(const wire::RequestView& request,
                                                const ParsedProgram& program,
                                                AllocationEntry& entry, Address client,
                                                const Origin& origin, bool has_repeats) {
  Count(&entry, &CapsuleCounts::executed);
  const bool is_traced = (request.header->flags & wire::kTraceFlag) != 0;
  if (!is_traced && entry.last_group_number < completed_count_ && !has_repeats) {
    AdmitLoneCapsule(request, program, entry, client, origin);
    return nullptr;
  }
  InFlightGroup& group = SelectGroup(program, entry, is_traced);
  group.Add(*request.header, request.arguments, entry, client, origin, time_us_);
  ++open_capsule_count_;
  return &group;
}

void Pipeline::AdmitLoneCapsule(const wire::RequestView& request, const ParsedProgram& program,
                                AllocationEntry& entry, Address client, const Origin& origin) {
  LoneCapsules& lone = lone_capsules_;
  auto& [admitted, capsule, status] = lone.elements[lone.size++];
  admitted = {request.header, &entry, wire::PackAddress(client), origin};
  capsule.program = program.header;
  capsule.bounds = {&entry.bounds};
  capsule.frame = &lone.registers[lone.register_count];
  capsule.times_us = {time_us_};
  capsule.nonce_base = interpreter_.ReserveNonces(program.header->instruction_count);
  lone.register_count += LoneCapsule::CountFrameWords(*program.header);
  lone.row_count =
      RunIngress(capsule, *program.summary, request.arguments, &lone.rows[lone.row_count]) -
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

ReplyStatus Pipeline::CheckServing(const wire::Target& target,
                                   const PublishedBounds& bounds) const {
  if (!holds_lease_) return ReplyStatus::kNoLease;
  if (target.epoch != bounds.epoch) return ReplyStatus::kWrongEpoch;
  if (bounds.state != ServingState::kServing) [[unlikely]] {
    if (bounds.state == ServingState::kMoved) return ReplyStatus::kMoved;
    if (bounds.activation == nullptr || !*bounds.activation) return ReplyStatus::kBusy;
  }
  return ReplyStatus::kOk;
}

ReplyStatus Pipeline::CheckCapsule(const wire::RequestHeader& header, ParsedProgram* program,
                                   AllocationEntry& entry) {
  if (!TryAcquireRate(header, entry, now_)) return ReplyStatus::kThrottled;
  if (program == nullptr) return ReplyStatus::kInvalidProgram;
  if (program->summary == nullptr) Summarize(*program);
  const isa::Validation& validation = program->summary->validation;
  if (validation.violation != isa::Violation::kNone || header.payload_size > kMaxPayloadBytes ||
      header.argument_count != program->header->argument_count ||
      (header.flags & ~wire::kCapsuleFlags) != 0) [[unlikely]] {
    return ReplyStatus::kInvalidProgram;
  }
  if (validation.required_array_count > entry.bounds.array_count) [[unlikely]] {
    return ReplyStatus::kUnknownArray;
  }
  return ReplyStatus::kOk;
}

[[gnu::noinline]] void Pipeline::Summarize(ParsedProgram& program) {
  const auto* words = reinterpret_cast<const Word*>(program.header);
  const ValidationCache::Entry* known = validation_cache_.Find(words[0], words);
  if (known == nullptr) known = &validation_cache_.Insert(words[0], words);
  program.summary = &(summaries_[&program - programs_.data()] = known->summary);
}

Pipeline::InFlightGroup& Pipeline::SelectGroup(const ParsedProgram& program,
                                               const AllocationEntry& entry, bool is_traced) {
  uint64_t& number =
      youngest_group_numbers_[program.summary->identity % youngest_group_numbers_.size()];
  if (!is_traced && number >= std::max(closed_count_, entry.last_group_number) &&
      number < admitted_count_) {
    InFlightGroup& group = GetInFlight(number);
    if (group.capsules.summary.identity == program.summary->identity &&
        group.capsules.size < kLaneCount && !group.is_traced) {
      return group;
    }
  }
  number = admitted_count_;
  return OpenGroup(program, is_traced);
}

}  // namespace capsule::pipeline
