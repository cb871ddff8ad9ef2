// Batches replies and forwards for many destinations. Used by switches and by endpoints.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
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
                std::span<const std::byte> payload = {}, uint32_t tenant_id = 0) {
    const size_t record_bytes = GetRecordBytes<ReplyHeader>(results.size(), payload.size());
    SendBuffer& buffer = MakeRoom(PackAddress(destination), record_bytes);
    buffer.RecordTenant(tenant_id);
    buffer.AppendReply(header, results, payload);
  }

  // As SendBuffer::AppendControlRequest.
  void AddControlRequest(Address destination, const RequestHeader& header, const Target& target,
                         std::span<const Word> arguments, std::span<const std::byte> payload = {});
  // Answers a request of kRetiredVersion, in that version.
  void AddVersionRefusal(Address destination, uint64_t request_id);

  template <typename Header>
  struct UnfilledRecord {
    Header& header;
    Word* words;
  };

  // As SendBuffer::AppendUnfilledRecord. The caller fills the record before the next call.
  // `destination` is a result of PackAddress.
  template <typename Header>
  UnfilledRecord<Header> AddRecord(Word destination, size_t word_count,
                                   std::span<const std::byte> payload, uint32_t tenant_id = 0) {
    const size_t record_bytes = GetRecordBytes<Header>(word_count, payload.size());
    auto [key, buffer] = slots_[GetFirstSlot(destination)];
    if (key != destination || !buffer->HasRoom(record_bytes)) [[unlikely]] {
      buffer = &MakeRoom(destination, record_bytes);
    }
    buffer->RecordTenant(tenant_id);
    auto* header = buffer->AppendUnfilledRecord<Header>(word_count, payload);
    // For the next records.
    PrefetchBytes(reinterpret_cast<std::byte*>(header) + kPrefetchBytes, kPrefetchBytes);
    return {*header, reinterpret_cast<Word*>(header + 1)};
  }

  void Flush();
  // Sends the records of up to `destination_count` destinations, in round-robin order over calls.
  void FlushNext(size_t destination_count);

  bool empty() const { return open_count_ == 0; }
  // One for each destination since the outbox was last empty. FlushNext may have emptied some.
  std::span<const SendBuffer> open_buffers() const {
    return std::span(buffers_).first(open_count_);
  }
  // Calls SendBuffer::Prefault for the first `destination_count` destinations. Requires empty().
  void Prefault(size_t destination_count, size_t byte_count);

 private:
  static constexpr size_t kSlotCount = 256;
  static constexpr size_t kPrefetchBytes = 128;

  struct Slot {
    // PackAddress of the destination. No address has the default.
    Word key = ~Word{0};
    SendBuffer* buffer = nullptr;
  };

  static size_t GetFirstSlot(Word key) { return key * 0x9e3779b97f4a7c15 >> 56; }

  // Returns the buffer of `key`, with room for the record. It may send.
  SendBuffer& MakeRoom(Word key, size_t record_bytes);
  SendBuffer& FindOrOpenBuffer(Word key);
  void SendAndClear(std::span<SendBuffer> buffers);

  DatagramSink& sink_;
  // The first `open_count_` buffers have a destination. If there are any, one has records.
  std::vector<SendBuffer> buffers_;
  size_t open_count_ = 0;
  // Where FlushNext continues.
  size_t next_index_ = 0;
  // Linear probing by destination.
  std::array<Slot, kSlotCount> slots_;
  // By buffer.
  std::array<uint8_t, kMaxDestinations> slot_indexes_ = {};
};

}  // namespace capsule::wire
