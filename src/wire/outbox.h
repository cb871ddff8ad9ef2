// Batches replies and forwards for many destinations. Used by switches and by endpoints.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "wire/send_buffer.h"

namespace capsule::wire {

// Records reach the sink on Flush(), or earlier when the outbox is full. Records for one
// destination keep their order. Allocates nothing after construction. Not thread-safe.
class Outbox {
 public:
  static constexpr size_t kDefaultDestinations = 64;
  static constexpr size_t kMaxDestinations = 128;

  // `sink` must outlive the outbox. Requires 1 <= destination_count <= kMaxDestinations.
  explicit Outbox(DatagramSink& sink, size_t destination_count = kDefaultDestinations);

  void AddReply(Address destination, const ReplyHeader& header, std::span<const Word> results,
                std::span<const std::byte> payload = {}) {
    while (!GetBuffer(destination).AppendReply(header, results, payload)) Flush();
  }

  void AddForward(Address destination, const ForwardHeader& header, std::span<const Word> arguments,
                  std::span<const Word> results, std::span<const std::byte> payload) {
    while (!GetBuffer(destination).AppendForward(header, arguments, results, payload)) Flush();
  }

  void Flush();

 private:
  SendBuffer& GetBuffer(Address destination) {
    const Word key = PackAddress(destination);
    for (size_t slot = GetFirstSlot(key);; slot = (slot + 1) % kSlotCount) {
      if (slots_[slot] == 0) return OpenBuffer(destination, slot);
      SendBuffer& buffer = buffers_[slots_[slot] - 1];
      if (buffer.destination() == destination) return buffer;
    }
  }
  SendBuffer& OpenBuffer(Address destination, size_t slot);

  static constexpr size_t kSlotCount = 256;
  static size_t GetFirstSlot(Word key) { return key * 0x9e3779b97f4a7c15 >> 56; }

  DatagramSink& sink_;
  // The first `open_count_` buffers are in use.
  std::vector<SendBuffer> buffers_;
  size_t open_count_ = 0;
  // Open addressing by destination: a buffer's index plus one, or 0.
  std::array<uint8_t, kSlotCount> slots_ = {};
};

}  // namespace capsule::wire
