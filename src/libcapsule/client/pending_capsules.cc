#include "client/pending_capsules.h"

#include <random>

#include "base/polling_clock.h"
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
  slot.options.has_extension = had_extension_ = true;
  slot.arguments[0] = extensions_.Acquire();
  SlotExtension& extension = extensions_[slot.arguments[0]];
  CopyRecentWords(request.arguments.data(), request.arguments.size(), extension.arguments.data());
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

bool PendingCapsules::ExpireQueuedCapsule(uint32_t slot_index, TimePoint now) {
  const CapsuleSlot& slot = slots_[slot_index];
  if (slot.start_time.Expand(now) + options_.timeout > slot.flow->timeout_time) return false;
  CompleteWithoutReply(slot_index, Outcome::kUnavailable);
  return true;
}

void PendingCapsules::MakeRoomForCompletion() {
  if (std::exchange(has_delivered_, false)) completions_.swap(delivered_completions_);
  if (completed_count_ == completions_.size()) completions_.emplace_back();
  completion_capacity_ = completions_.size();
  completed_slots_.resize(std::max(completed_slots_.size(), completions_.size()));
}

Completion& PendingCapsules::CompleteWithoutReply(uint32_t slot_index, Outcome outcome) {
  const CapsuleSlot& slot = slots_[slot_index];
  // "Not executed" would be false if an earlier attempt, which got no answer, was executed.
  const bool is_unknown = slot.progress.unanswered_count > 0 && outcome >= Outcome::kThrottled;
  if (outcome == Outcome::kTimeout) slot.flow->timeout_time = ReadCoarseClock();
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
