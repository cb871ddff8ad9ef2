// Zero-copy parsing of one datagram. Views point into the datagram and share its lifetime.
//
//   RecordReader reader(datagram.bytes);
//   while (const std::optional<ReplyView> reply = reader.ReadReply()) Handle(*reply);
//   if (!reader.IsComplete()) ++malformed_count;
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "wire/format.h"

namespace capsule::wire {

struct Datagram {
  // The source of a received datagram, or the destination of one to send.
  Address peer;
  std::span<const std::byte> bytes;
  // When it reached a switch's port: the low bits of the monotonic clock. Only for statistics.
  uint32_t arrival_time_ns = 0;
};

// A capsule or a probe.
struct RequestView {
  const RequestHeader* header;
  // In this record or an earlier one.
  const Target* target;
  std::span<const Word> arguments;
  std::span<const std::byte> payload;
};

// These require the header of a record that a RecordReader has accepted.
inline std::span<const Word> GetArguments(const RequestHeader& header) {
  return {reinterpret_cast<const Word*>(&header + 1) + header.GetTargetWordCount(),
          header.argument_count};
}
inline std::span<const std::byte> GetPayload(const RequestHeader& header) {
  const std::span arguments = GetArguments(header);
  return {reinterpret_cast<const std::byte*>(arguments.data() + arguments.size()),
          header.payload_size};
}

struct ReplyView {
  const ReplyHeader* header;
  std::span<const Word> results;
  std::span<const std::byte> payload;

  // Empty unless the capsule was traced.
  std::span<const TraceStep> GetTrace() const {
    if ((header->flags & kTraceFlag) == 0) return {};
    return {reinterpret_cast<const TraceStep*>(payload.data()), payload.size() / sizeof(TraceStep)};
  }
  // Requires the status kMoved.
  Address GetMovedAddress() const { return UnpackAddress(results.empty() ? 0 : results[0]); }
};

struct ForwardView {
  const ForwardHeader* header;
  std::span<const Word> arguments;
  std::span<const Word> results;
  std::span<const std::byte> payload;
};

// Requires the header of a record that a RecordReader has accepted.
inline ForwardView MakeForwardView(const ForwardHeader& header) {
  const auto* arguments = reinterpret_cast<const Word*>(&header + 1);
  const Word* results = arguments + header.argument_count;
  const auto* payload = reinterpret_cast<const std::byte*>(results + header.result_count);
  return {&header,
          {arguments, results},
          {results, header.result_count},
          {payload, header.payload_size}};
}

// Returns null unless `datagram` has the magic and a valid size, and is aligned to kRecordAlignment
// in memory.
inline const DatagramHeader* FindDatagramHeader(std::span<const std::byte> datagram) {
  if (datagram.size() < sizeof(DatagramHeader) || datagram.size() > kMaxReassembledBytes ||
      reinterpret_cast<uintptr_t>(datagram.data()) % kRecordAlignment != 0) {
    return nullptr;
  }
  const auto* header = reinterpret_cast<const DatagramHeader*>(datagram.data());
  const bool is_valid =
      header->magic == kMagic && header->size >= sizeof(*header) && header->size <= datagram.size();
  return is_valid ? header : nullptr;
}

// Returns the sender ID if `datagram` has a sender record, and otherwise any value.
inline uint64_t GuessSenderId(std::span<const std::byte> datagram) {
  constexpr size_t kOffset = sizeof(DatagramHeader) + offsetof(SenderRecord, sender_id);
  uint64_t sender_id = 0;
  if (datagram.size() >= kOffset + sizeof(sender_id)) {
    std::memcpy(&sender_id, &datagram[kOffset], sizeof(sender_id));
  }
  return sender_id;
}

// Each Read method consumes the next record if it has that type and is well formed. Otherwise it
// returns nothing and consumes nothing.
class RecordReader {
 public:
  // Consumes the sender record. A fragment counts as malformed; see Reassembler.
  explicit RecordReader(std::span<const std::byte> datagram, uint8_t version = kVersion) {
    const DatagramHeader* header = FindDatagramHeader(datagram);
    if (header == nullptr || header->version != version || header->part != DatagramPart::kWhole) {
      return;
    }
    next_ = datagram.data() + sizeof(*header);
    remaining_bytes_ = header->size - sizeof(*header);
    const auto* sender = Peek<SenderRecord>();
    if (sender != nullptr && sender->type == RecordType::kSender &&
        sender->sequence <= kMaxSequence) {
      sender_ = sender;
      Consume(sizeof(*sender));
    }
  }

  bool HasValidHeader() const { return next_ != nullptr; }
  // Has the sender ID 0 if the datagram has no sender record.
  const SenderRecord& sender() const { return *sender_; }

  // True if the datagram header was valid and every record has been consumed.
  bool IsComplete() const { return next_ != nullptr && remaining_bytes_ == 0; }

  // Checks the framing only. isa::ValidateProgram checks the contents.
  const isa::ProgramHeader* ReadProgram() {
    const auto* header = Peek<isa::ProgramHeader>();
    if (header == nullptr || header->format != isa::kProgramFormat) return nullptr;
    return Consume(header->GetProgramBytes()) ? header : nullptr;
  }

  std::optional<RequestView> ReadRequest() {
    const auto* header = Peek<RequestHeader>();
    if (header == nullptr) return std::nullopt;
    const size_t size = GetRecordBytes<RequestHeader>(
        header->GetTargetWordCount() + header->argument_count, header->payload_size);
    const bool is_request = header->HasTarget()
                                ? header->type == RecordType::kCapsule ||
                                      header->type == RecordType::kProbe || header->IsFromEndpoint()
                                : target_ != nullptr && size >= kMinRequestBytes;
    if (!is_request || !Consume(size)) return std::nullopt;
    if (header->HasTarget()) target_ = &header->target();
    return RequestView{header, target_, GetArguments(*header), GetPayload(*header)};
  }

  // True if at least `count` records follow that look like `previous`, the last record read. It
  // does not check that they are well formed.
  bool HasRepeats(const RequestHeader& previous, size_t count) const {
    const size_t short_size =
        GetRecordBytes<RequestHeader>(previous.argument_count, previous.payload_size);
    for (size_t offset = 0; count > 0; --count) {
      if (offset + short_size > remaining_bytes_) return false;
      const auto* header = reinterpret_cast<const RequestHeader*>(next_ + offset);
      if ((GetFirstWord(header) ^ GetFirstWord(&previous)) > UINT8_MAX) return false;
      offset += short_size + header->GetTargetWordCount() * sizeof(Word);
    }
    return true;
  }

  // Consumes up to `max_count` capsules whose flags, program and sizes equal those of `previous`,
  // the last record read, while the functions return true. `accept_target(target)` is called for
  // each that is not short, and then `accept(header, arguments)`.
  template <typename TargetFunction, typename Function>
  void ReadRepeats(const RequestHeader& previous, size_t max_count, TargetFunction accept_target,
                   Function accept) {
    const Word fields = GetFirstWord(&previous) & ~Word{UINT8_MAX};
    const size_t short_size =
        GetRecordBytes<RequestHeader>(previous.argument_count, previous.payload_size);
    const std::byte* next = next_;
    const std::byte* const end = next + remaining_bytes_;
    for (; max_count > 0 && static_cast<size_t>(end - next) >= short_size; --max_count) {
      const auto& header = *reinterpret_cast<const RequestHeader*>(next);
      const Word type = GetFirstWord(next) ^ fields;
      const std::byte* rest = next;
      if (type == static_cast<Word>(RecordType::kCapsule)) {
        if (static_cast<size_t>(end - next) < short_size + sizeof(Target) ||
            !accept_target(header.target()))
          break;
        // If the record is not consumed here, it is the next that ReadRequest returns.
        target_ = &header.target();
        rest += sizeof(Target);
      } else if (type != static_cast<Word>(RecordType::kShortCapsule) ||
                 short_size < kMinRequestBytes) {
        break;
      }
      if (!accept(header, reinterpret_cast<const Word*>(rest + sizeof(RequestHeader)))) break;
      next = rest + short_size;
    }
    Consume(next - next_);
  }

  std::optional<ReplyView> ReadReply() {
    const auto* header = Peek<ReplyHeader>();
    if (header == nullptr || header->type != RecordType::kReply ||
        header->result_count > kMaxResultWords ||
        !Consume(GetRecordBytes<ReplyHeader>(header->result_count, header->payload_size))) {
      return std::nullopt;
    }
    const std::span results = GetWordsAfter(header, header->result_count);
    return ReplyView{header, results, GetBytesAfter(results, header->payload_size)};
  }

  std::optional<ForwardView> ReadForward() {
    const auto* header = Peek<ForwardHeader>();
    if (header == nullptr || header->type != RecordType::kForward ||
        header->argument_count > kMaxArgumentWords || header->result_count > kMaxResultWords) {
      return std::nullopt;
    }
    const size_t word_count = header->argument_count + header->result_count;
    if (!Consume(GetRecordBytes<ForwardHeader>(word_count, header->payload_size))) {
      return std::nullopt;
    }
    return MakeForwardView(*header);
  }

 private:
  static Word GetFirstWord(const void* record) {
    Word word;
    std::memcpy(&word, record, sizeof(word));
    return word;
  }

  template <typename Header>
  const Header* Peek() const {
    return remaining_bytes_ < sizeof(Header) ? nullptr : reinterpret_cast<const Header*>(next_);
  }

  bool Consume(size_t size) {
    if (size > remaining_bytes_) return false;
    next_ += size;
    remaining_bytes_ -= size;
    return true;
  }

  template <typename Header>
  static std::span<const Word> GetWordsAfter(const Header* header, size_t count) {
    return {reinterpret_cast<const Word*>(header + 1), count};
  }
  static std::span<const std::byte> GetBytesAfter(std::span<const Word> words, size_t size) {
    return {reinterpret_cast<const std::byte*>(words.data() + words.size()), size};
  }

  static constexpr SenderRecord kNoSender = {};

  const SenderRecord* sender_ = &kNoSender;
  const std::byte* next_ = nullptr;
  size_t remaining_bytes_ = 0;
  // Of the last request.
  const Target* target_ = nullptr;
};

}  // namespace capsule::wire
