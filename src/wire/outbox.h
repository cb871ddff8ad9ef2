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

  template <typename Header>
  struct UnfilledRecord {
    Header& header;
    Word* words;
  };

  // As SendBuffer::AppendUnfilledRecord. The caller fills the record before the next call.
  template <typename Header>
  UnfilledRecord<Header> AddRecord(Address destination, size_t word_count,
                                   std::span<const std::byte> payload) {
    Header* header = GetBuffer(destination).AppendUnfilledRecord<Header>(word_count, payload);
    if (header == nullptr) [[unlikely]] {
      Flush();
      header = GetBuffer(destination).AppendUnfilledRecord<Header>(word_count, payload);
    }
    return {*header, reinterpret_cast<Word*>(header + 1)};
  }

  void Flush();

 private:
  static constexpr size_t kSlotCount = 256;

  struct Slot {
    // PackAddress of the destination. No address has the default.
    Word key = ~Word{0};
    SendBuffer* buffer = nullptr;
  };

  static size_t GetFirstSlot(Word key) { return key * 0x9e3779b97f4a7c15 >> 56; }

  SendBuffer& GetBuffer(Address destination) {
    const Word key = PackAddress(destination);
    const Slot& slot = slots_[GetFirstSlot(key)];
    if (slot.key == key) [[likely]] {
      return *slot.buffer;
    }
    return FindOrOpenBuffer(key);
  }
  SendBuffer& FindOrOpenBuffer(Word key);

  DatagramSink& sink_;
  // The first `open_count_` buffers are in use.
  std::vector<SendBuffer> buffers_;
  size_t open_count_ = 0;
  // Linear probing by destination.
  std::array<Slot, kSlotCount> slots_;
  // By buffer.
  std::array<uint8_t, kMaxDestinations> slot_indexes_ = {};
};

}  // namespace capsule::wire
