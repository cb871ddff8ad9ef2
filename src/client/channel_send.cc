// The send path of a Channel: slots, batches and encoding.
#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/words.h"
#include "client/channel_impl.h"

namespace capsule {
namespace {

void SetTarget(const client::Credentials& credentials, uint32_t epoch, wire::Target& target) {
  target.allocation_id = credentials.allocation_id;
  target.tenant_id = credentials.tenant_id;
  target.epoch = epoch;
  std::memcpy(target.token.data(), &credentials.token_low, sizeof(Word));
  std::memcpy(target.token.data() + sizeof(Word), &credentials.token_high, sizeof(Word));
}

bool HaveSameTarget(const client::CapsuleSlot& left, const client::CapsuleSlot& right) {
  return left.route == right.route && left.route_generation == right.route_generation &&
         left.epoch == right.epoch;
}

}  // namespace

inline void Channel::Impl::AddToBatch(uint32_t slot_index, const Program& program,
                                      Word packed_address, bool is_urgent) {
  client::Destination& destination = destinations_.GetDestination(packed_address);
  destination.batch.Add(slot_index, &program);
  const size_t size = destination.batch.size();
  if (size == 1 || size >= options_.max_batch || is_urgent) [[unlikely]] {
    ScheduleBatch(destination, is_urgent);
  }
}

uint32_t Channel::Impl::Submit(client::Route& route, const Program& program,
                               const Request& request) {
  const uint32_t slot_index = slots_.Acquire();
  CapsuleSlot& slot = slots_[slot_index];
  slot.generation = ++counters_.submitted;
  slot.epoch = route.GetAdoptedEpoch();
  slot.route_generation = route.GetGeneration();
  slot.progress = {.argument_count = static_cast<uint16_t>(request.arguments.size()),
                   .idempotent = request.idempotent,
                   .expect_reply = request.expect_reply,
                   .trace = request.trace};
  slot.tag = request.tag;
  slot.route = &route;
  slot.program = &program;
  if (request.arguments.size() <= slot.arguments.size() && request.payload.empty()) {
    // Word by word: a wider load of what the caller has just stored stalls on store forwarding.
    if (!request.arguments.empty()) {
      slot.arguments[0] = request.arguments.front();
      slot.arguments[1] = request.arguments.back();
    }
  } else if (!ExtendSlot(slot, request)) {
    Fail(slot_index, Outcome::kInvalid);
    return slot_index;
  }
  if (const Word address = route.GetUsableAddress(); address != 0) [[likely]] {
    AddToBatch(slot_index, program, address, /*is_urgent=*/false);
  } else {
    Dispatch(slot_index, /*is_urgent=*/false);
  }
  return slot_index;
}

bool Channel::Submit(const Allocation& allocation, const Program& program, const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsFull()) return false;
  impl_->Submit(*allocation.route_, program, request);
  return true;
}

[[gnu::noinline]] bool Channel::Impl::ExtendSlot(CapsuleSlot& slot, const Request& request) {
  if (request.arguments.size() > kMaxArgumentWords ||
      (!request.payload.empty() &&
       request.payload.size() > wire::GetMaxPayloadBytes(*slot.program))) {
    return false;
  }
  slot.progress.has_extension = true;
  slot.arguments[0] = extensions_.Acquire();
  client::SlotExtension& extension = extensions_[slot.arguments[0]];
  CopyWords(request.arguments, extension.arguments.data());
  extension.payload.clear();
  if (!request.payload.empty()) extension.payload.append(request.payload);
  return true;
}

[[gnu::noinline]] void Channel::Impl::Dispatch(uint32_t slot_index, bool is_urgent) {
  const CapsuleSlot& slot = slots_[slot_index];
  const client::RouteState route = slot.route->Load();
  if (route.generation != slot.route_generation) {
    Fail(slot_index, Outcome::kCancelled);
  } else if (route.IsUsable(slot.epoch)) {
    AddToBatch(slot_index, *slot.program, wire::PackAddress(route.GetSwitchAddress()), is_urgent);
  } else if (slot.epoch < route.latest_epoch) {
    Fail(slot_index, Outcome::kLost);
  } else if (route.deleted) {
    Fail(slot_index, Outcome::kRejected);
  } else {
    Park(slot_index);
  }
}

[[gnu::noinline]] void Channel::Impl::ScheduleBatch(client::Destination& destination,
                                                    bool is_urgent) {
  client::Batch& batch = destination.batch;
  if (batch.size() >= options_.max_batch) {
    client::StagedSend send(*socket_);
    SendBatch(destination, send, Clock::now());
    return;
  }
  const bool is_due = is_urgent || options_.max_fill_delay.count() == 0;
  batch.deadline = is_due ? TimePoint() : Clock::now() + options_.max_fill_delay;
  next_batch_deadline_ = std::min(next_batch_deadline_, batch.deadline);
  if (!std::exchange(batch.is_listed, true)) open_destinations_.push_back(&destination);
}

void Channel::Impl::SendBatches(TimePoint limit) {
  if (open_destinations_.empty() || next_batch_deadline_ > limit) return;
  const TimePoint now = Clock::now();
  client::StagedSend send(*socket_);
  next_batch_deadline_ = TimePoint::max();
  std::erase_if(open_destinations_, [&](client::Destination* destination) {
    client::Batch& batch = destination->batch;
    if (batch.size() > 0 && batch.deadline <= limit) SendBatch(*destination, send, now);
    batch.is_listed = batch.size() > 0;
    if (batch.is_listed) next_batch_deadline_ = std::min(next_batch_deadline_, batch.deadline);
    return !batch.is_listed;
  });
}

void Channel::Impl::SendBatch(client::Destination& destination, client::StagedSend& send,
                              TimePoint now) {
  const Address address = wire::UnpackAddress(destination.packed_address);
  timers_.BeginSend({&destination, now}, now);
  wire::SendBuffer* buffer = &send.OpenBuffer(address);
  ++counters_.batches;
  const CapsuleSlot* previous = nullptr;
  client::Credentials credentials{};
  const std::span<const uint32_t> slot_indexes = destination.batch.TakeAll(sorted_slots_);
  for (const uint32_t slot_index : slot_indexes) __builtin_prefetch(&slots_[slot_index]);
  for (const uint32_t slot_index : slot_indexes) {
    CapsuleSlot& slot = slots_[slot_index];
    std::span<const Word> arguments(slot.arguments.data(), slot.progress.argument_count);
    std::span<const std::byte> payload;
    if (slot.progress.has_extension) {
      const client::SlotExtension& extension = extensions_[slot.arguments[0]];
      arguments = {extension.arguments.data(), arguments.size()};
      payload = std::as_bytes(std::span(extension.payload));
    }
    wire::SharedFields shared;
    if (previous != nullptr) {
      shared = {.program = previous->program == slot.program,
                .target = HaveSameTarget(*previous, slot)};
    }
    if (!shared.target) {
      credentials = slot.route->LoadCredentials();
      if (credentials.generation != slot.route_generation) [[unlikely]] {
        Fail(slot_index, Outcome::kCancelled);
        previous = nullptr;
        continue;
      }
    }
    wire::RequestHeader* header = buffer->AppendRequest(*slot.program, arguments, payload, shared);
    if (header == nullptr) [[unlikely]] {
      buffer = &send.OpenBuffer(address);
      ++counters_.batches;
      header = buffer->AppendRequest(*slot.program, arguments, payload, {});
    }
    if (header->type == wire::RecordType::kCapsule) {
      SetTarget(credentials, slot.epoch, header->target());
    }
    previous = &slot;
    slot.RecordAttempt(now);
    header->flags = slot.progress.trace ? wire::kTraceFlag : 0;
    header->request_id = slot.GetRequestId(slot_index) ^ request_id_mask_;
    ++counters_.sent;
    if (slot.progress.expect_reply) {
      StartReplyTimer(slot_index, slot);
    } else {
      Fail(slot_index, Outcome::kSent);
    }
  }
}

}  // namespace capsule
