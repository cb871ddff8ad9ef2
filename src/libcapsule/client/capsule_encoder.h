// Turns the slots of pending capsules into a datagram.
#pragma once

#include <cstring>

#include "base/indexed_pool.h"
#include "client/capsule_slot.h"
#include "wire/request_writer.h"

namespace capsule::client {

struct CapsuleContents {
  std::span<const Word> arguments;
  std::span<const std::byte> payload{};
};

inline CapsuleContents GetCapsuleContents(const CapsuleSlot& slot,
                                          const IndexedPool<SlotExtension>& extensions) {
  const size_t count = slot.progress.argument_count;
  if (!slot.progress.has_extension) return {{slot.arguments.data(), count}};
  const SlotExtension& extension = extensions[slot.arguments[0]];
  return {{extension.arguments.data(), count}, std::as_bytes(std::span(extension.payload))};
}

class CapsuleEncoder {
 public:
  CapsuleEncoder(wire::RequestWriter::Storage& storage, const wire::SenderRecord& sender,
                 const IndexedPool<SlotExtension>& extensions)
      : writer_(storage, sender), extensions_(extensions) {}

  enum class Result { kAppended, kDatagramFull, kAllocationReleased };

  [[gnu::always_inline]] Result AppendCapsule(const CapsuleSlot& slot, uint64_t request_id,
                                              uint8_t flags) {
    const bool shares_target = previous_ != nullptr && previous_->route == slot.route &&
                               previous_->epoch == slot.epoch &&
                               previous_->route_generation == slot.route_generation;
    if (!shares_target) {
      credentials_ = slot.route->LoadCredentials();
      if (credentials_.generation != slot.route_generation) [[unlikely]] {
        previous_ = nullptr;
        return Result::kAllocationReleased;
      }
    }
    const auto [arguments, payload] = GetCapsuleContents(slot, extensions_);
    wire::RequestHeader* header =
        writer_.AppendCapsule(slot.program->bytes(), arguments, payload, shares_target);
    if (header == nullptr) return Result::kDatagramFull;
    if (header->HasTarget()) SetTarget(slot.epoch, header->target());
    header->flags = flags | (slot.progress.trace ? wire::kTraceFlag : 0);
    header->request_id = request_id;
    previous_ = &slot;
    return Result::kAppended;
  }

  bool empty() const { return writer_.empty(); }
  std::span<const std::byte> FinishDatagram() const { return writer_.FinishDatagram(); }
  // Of the last appended capsule.
  uint32_t tenant_id() const { return credentials_.tenant_id; }

 private:
  void SetTarget(uint32_t epoch, wire::Target& target) const {
    target.allocation_id = credentials_.allocation_id;
    target.tenant_id = credentials_.tenant_id;
    target.epoch = epoch;
    std::memcpy(target.token.data(), &credentials_.token_low, sizeof(Word));
    std::memcpy(target.token.data() + sizeof(Word), &credentials_.token_high, sizeof(Word));
  }

  wire::RequestWriter writer_;
  const IndexedPool<SlotExtension>& extensions_;
  const CapsuleSlot* previous_ = nullptr;
  Credentials credentials_{};
};

}  // namespace capsule::client
