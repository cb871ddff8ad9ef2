// Turns the slots of pending capsules into a datagram.
#pragma once

#include <cstring>

#include "client/pending_capsules.h"
#include "wire/request_writer.h"

namespace capsule::client {

class CapsuleEncoder {
 public:
  CapsuleEncoder(wire::RequestWriter::Storage& storage, const wire::SenderRecord& sender,
                 const PendingCapsules& capsules)
      : writer_(storage, sender), capsules_(capsules) {}

  enum class Result { kAppended, kDatagramFull, kAllocationReleased };

  [[gnu::always_inline]] Result AppendCapsule(const CapsuleSlot& slot, uint64_t request_id,
                                              uint8_t flags) {
    const bool shares_target = previous_ == slot.flow;
    if (!shares_target) {
      credentials_ = slot.flow->route.LoadCredentials();
      if (credentials_.generation != slot.flow->generation) [[unlikely]] {
        previous_ = nullptr;
        return Result::kAllocationReleased;
      }
    }
    const auto [arguments, payload] = capsules_.GetContents(slot);
    wire::RequestHeader* header =
        writer_.AppendCapsule(slot.program->bytes(), arguments, payload, shares_target);
    if (header == nullptr) return Result::kDatagramFull;
    if (header->HasTarget()) SetTarget(slot.flow->epoch(), header->target());
    header->flags = flags | (slot.options.trace ? wire::kTraceFlag : 0);
    header->is_background = slot.options.is_background ? 1 : 0;
    header->hints = slot.options.retry_on_throttle ? wire::kPriorityHint : 0;
    header->request_id = capsules_.MaskRequestId(request_id);
    previous_ = slot.flow;
    return Result::kAppended;
  }

  bool empty() const { return writer_.empty(); }
  std::span<const std::byte> FinishDatagram() const { return writer_.FinishDatagram(); }

 private:
  void SetTarget(uint32_t epoch, wire::Target& target) const {
    target.allocation_id = credentials_.allocation_id;
    target.tenant_id = credentials_.tenant_id;
    target.epoch = epoch;
    std::memcpy(target.token.data(), &credentials_.token_low, sizeof(Word));
    std::memcpy(target.token.data() + sizeof(Word), &credentials_.token_high, sizeof(Word));
  }

  wire::RequestWriter writer_;
  const PendingCapsules& capsules_;
  const Flow* previous_ = nullptr;
  Credentials credentials_{};
};

}  // namespace capsule::client
