#include "client/pending_capsules.h"

#include <random>

#include "base/words.h"
#include "wire/send_buffer.h"

namespace capsule::client {

PendingCapsules::PendingCapsules(const ChannelOptions& options)
    : request_id_mask_(uint64_t{std::random_device("getentropy")()} << kGenerationShift),
      options_(options) {}

[[gnu::noinline]] bool PendingCapsules::ExtendSlot(CapsuleSlot& slot, const Request& request) {
  if (request.arguments.size() > kMaxArgumentWords ||
      request.bypass_words.size() > kMaxResultWords ||
      (!request.payload.empty() &&
       request.payload.size() >
           wire::GetMaxPayloadBytes(*slot.program, request.arguments.size()))) {
    return false;
  }
  slot.options.has_extension = true;
  slot.arguments[0] = extensions_.Acquire();
  SlotExtension& extension = extensions_[slot.arguments[0]];
  CopyWords(request.arguments, extension.arguments.data());
  extension.bypass_endpoint_index = request.bypass_endpoint_index;
  extension.bypass_words.assign(request.bypass_words.begin(), request.bypass_words.end());
  extension.bypass_revision = request.bypass_revision;
  extension.payload.clear();
  if (!request.payload.empty()) extension.payload.append(request.payload);
  return true;
}

[[gnu::noinline]] bool PendingCapsules::PrepareRepeatedAttempt(uint32_t slot_index, TimePoint now) {
  CapsuleSlot& slot = slots_[slot_index];
  if (now >= slot.start_time.Expand(now) + options_.timeout) {
    CompleteWithoutReply(slot_index, Outcome::kUnavailable);
    return false;
  }
  if (slot.GetAttemptCountAfter(1) % (1 << kAttemptBits) == 0) slot.generation = ++last_generation_;
  return true;
}

inline Completion& PendingCapsules::AddCompletion(uint32_t slot_index, const CapsuleSlot& slot) {
  if (completed_count_ == completions_.size()) [[unlikely]] {
    completions_.emplace_back();
    completed_slots_.resize(std::max(completed_slots_.size(), completions_.size()));
  }
  completed_slots_[completed_count_] = slot_index;
  Completion& completion = completions_[completed_count_++];
  completion.tag = slot.tag;
  completion.attempt_count = std::min<uint32_t>(slot.progress.attempt_count, UINT8_MAX);
  completion.epoch = slot.flow->epoch();
  return completion;
}

void PendingCapsules::CompleteWithReply(uint32_t slot_index, const wire::ReplyView& reply,
                                        TimePoint now) {
  // A copy, which the stores below cannot alias.
  const wire::ReplyHeader header = *reply.header;
  const CapsuleSlot& slot = slots_[slot_index];
  const bool is_from_endpoint = (header.flags & wire::kEndpointFlag) != 0;
  const bool is_delayed = (header.flags & (wire::kDeferredFlag | wire::kResentFlag)) != 0 ||
                          slot.progress.attempt_count > 1;
  Flow& flow = *slot.flow;
  flow.credits.RecordReply(is_delayed         ? Credits::Source::kDelayed
                           : is_from_endpoint ? Credits::Source::kEndpoint
                                              : Credits::Source::kSwitch,
                           now - slot.start_time.Expand(now), now - last_poll_time_);
  if (now >= flow.credits.GetIntervalEnd()) [[unlikely]] {
    flow.credits.Update({flow.pending_count, flow.CountInFlight(), options_.timeout}, now);
  }
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = header.status >= ReplyStatus::kIndexOutOfRange ? Outcome::kFaulted
                       : is_from_endpoint                             ? Outcome::kEndpointReplied
                                                                      : Outcome::kReplied;
  completion.status = header.status;
  completion.instruction_index = header.instruction_index;
  completion.version = header.version;
  completion.bypassed = (header.flags & wire::kBypassFlag) != 0;
  completion.results = reply.results;
  completion.payload = {reinterpret_cast<const char*>(reply.payload.data()), reply.payload.size()};
  completion.trace = {};
  if ((header.flags & wire::kTraceFlag) != 0) [[unlikely]] {
    completion.payload = {};
    completion.trace = reply.GetTrace();
  }
}

Completion& PendingCapsules::CompleteWithoutReply(uint32_t slot_index, Outcome outcome) {
  const CapsuleSlot& slot = slots_[slot_index];
  // "Not executed" would be false if an earlier attempt, which got no answer, was executed.
  const bool is_unknown = slot.progress.unanswered_count > 0 && outcome >= Outcome::kThrottled;
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = is_unknown ? Outcome::kTimeout : outcome;
  completion.status = slot.progress.status;
  completion.instruction_index = 0;
  completion.bypassed = false;
  completion.version = 0;
  completion.results = {};
  completion.payload = {};
  completion.trace = {};
  return completion;
}

std::optional<Completion> PendingCapsules::TakeCompletion(uint32_t slot_index, size_t& position) {
  while (position < completed_count_ && completed_slots_[position] != slot_index) ++position;
  if (position == completed_count_) return std::nullopt;
  const Completion completion = completions_[position];
  std::shift_left(completions_.begin() + position, completions_.begin() + completed_count_, 1);
  std::shift_left(completed_slots_.begin() + position, completed_slots_.begin() + completed_count_,
                  1);
  --completed_count_;
  return completion;
}

}  // namespace capsule::client
