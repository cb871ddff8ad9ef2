// Encodes one datagram of capsules.
#pragma once

#include <array>
#include <span>

#include "base/words.h"
#include "wire/format.h"

namespace capsule::wire {

// `first_unacknowledged` is the oldest sequence number whose reply the sender still awaits.
inline SenderRecord MakeSenderRecord(uint64_t sender_id, uint64_t sequence,
                                     uint64_t first_unacknowledged) {
  const uint32_t count = std::min<uint64_t>(sequence - first_unacknowledged, UINT32_MAX);
  return {.unacknowledged_count = count, .sender_id = sender_id, .sequence = sequence};
}

// Also zeroes the padding, which must not reveal what `destination` held before. Requires a byte.
inline void CopyPayload(std::span<const std::byte> payload, std::byte* destination) {
  const size_t last_word_offset = (payload.size() - 1) / kRecordAlignment * kRecordAlignment;
  std::memset(destination + last_word_offset, 0, kRecordAlignment);
  CopyBytes(payload, destination);
}

// The caller sets the flags, the request ID and, unless `is_short`, the target.
inline RequestHeader* WriteCapsuleRecord(std::byte* record, bool is_short, uint8_t program_index,
                                         std::span<const Word> arguments,
                                         std::span<const std::byte> payload) {
  Word* const end = CopyWords(arguments, reinterpret_cast<Word*>(record + sizeof(RequestHeader)) +
                                             (is_short ? 0 : kTargetWords));
  if (!payload.empty()) CopyPayload(payload, reinterpret_cast<std::byte*>(end));
  return new (record)
      RequestHeader{.type = is_short ? RecordType::kShortCapsule : RecordType::kCapsule,
                    .argument_count = static_cast<uint8_t>(arguments.size()),
                    .program_index = program_index,
                    .payload_size = static_cast<uint16_t>(payload.size())};
}

// Has no array of its own, so that the compiler keeps a local one in registers.
class RequestWriter {
 public:
  struct Storage {
    alignas(64) std::array<std::byte, kMaxReassembledBytes> bytes;
    // The originals of the datagram's program records.
    std::array<const std::byte*, kMaxProgramsPerDatagram> programs;
  };

  RequestWriter(Storage& storage, const SenderRecord& sender) : storage_(storage) {
    new (&storage.bytes[sizeof(DatagramHeader)]) SenderRecord(sender);
  }

  // Appends a capsule, and `program` unless the datagram has one from the same address. With
  // `shares_target` the capsule has the target of the previous one. The caller sets the flags, the
  // request ID and, if the header has one, the target. Returns null if the datagram is full.
  //
  // The first capsule always fits, and may make the datagram longer than kMaxDatagramBytes.
  // Requires a total of at most kMaxCapsuleBytes.
  [[gnu::always_inline]] RequestHeader* AppendCapsule(std::span<const std::byte> program,
                                                      std::span<const Word> arguments,
                                                      std::span<const std::byte> payload,
                                                      bool shares_target) {
    const uint32_t program_index = FindProgram(program.data());
    const bool is_new_program = program_index == program_count_;
    const size_t short_bytes = GetRecordBytes<RequestHeader>(arguments.size(), payload.size());
    const bool is_short = shares_target && short_bytes >= kMinRequestBytes;
    const size_t target_bytes = is_short ? 0 : sizeof(Target);
    const size_t offset = size_ + (is_new_program ? program.size() : 0);
    const size_t end = offset + target_bytes + short_bytes;
    if (!empty() && (end > kMaxDatagramBytes || program_index == kMaxProgramsPerDatagram)) {
      return nullptr;
    }
    if (is_new_program) {
      storage_.programs[program_count_++] = program.data();
      CopyBytes(program, &storage_.bytes[size_]);
    }
    size_ = end;
    return WriteCapsuleRecord(&storage_.bytes[offset], is_short, program_index, arguments, payload);
  }

  bool empty() const { return program_count_ == 0; }
  // The result points into the storage.
  std::span<const std::byte> FinishDatagram() const {
    new (storage_.bytes.data()) DatagramHeader{.size = static_cast<uint16_t>(size_)};
    return std::span(storage_.bytes).first(size_);
  }

 private:
  // Returns program_count_ if the datagram does not hold `program`.
  uint32_t FindProgram(const std::byte* program) const {
    // Backward, because capsules of one program tend to follow each other.
    for (uint32_t index = program_count_; index-- > 0;) {
      if (storage_.programs[index] == program) return index;
    }
    return program_count_;
  }

  Storage& storage_;
  size_t size_ = sizeof(DatagramHeader) + sizeof(SenderRecord);
  uint32_t program_count_ = 0;
};

}  // namespace capsule::wire
