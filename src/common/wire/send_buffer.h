// Packs records for one destination into consecutive datagrams that one GSO send can carry.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>

#include "base/words.h"
#include "capsule/program.h"
#include "wire/request_writer.h"

namespace capsule::wire {

// The datagrams that fit in the 65,507-byte limit of one UDP send.
inline constexpr size_t kMaxDatagramsPerSend = 52;

// The largest payload of a capsule with `program` and at most kMaxArgumentWords arguments.
size_t GetMaxPayloadBytes(const Program& program, size_t argument_count);

// What goes into the sender records of the next datagrams with capsules.
struct Numbering {
  uint64_t sender_id = 0;
  uint64_t next_sequence = 1;
  // The sender awaits no reply to an earlier datagram.
  uint64_t first_unacknowledged = 0;
  // The buffer counts as full when the next datagram would get this number.
  uint64_t end_sequence = UINT64_MAX;
};

// A record that does not fit kMaxDatagramBytes gets a datagram of its own, in two fragments.
//
// Every datagram but the last is padded to kMaxDatagramBytes. Each Append method returns false,
// and changes nothing, if the buffer is full: send it, call Clear() and append again. A record
// that exceeds kMaxRecordBytes is a programmer error. Not thread-safe.
class SendBuffer {
 public:
  // Pages are touched only as they fill. Requires 1 <= max_datagram_count <= kMaxDatagramsPerSend.
  explicit SendBuffer(Address destination = {}, size_t max_datagram_count = kMaxDatagramsPerSend);
  // Fills `storage`, which is aligned for Word and holds kMaxDatagramsPerSend datagrams.
  explicit SendBuffer(std::shared_ptr<std::byte[]> storage)
      : storage_(std::move(storage)), capacity_bytes_(kMaxDatagramsPerSend * kMaxDatagramBytes) {
    Clear();
  }
  SendBuffer(SendBuffer&&) = default;
  SendBuffer& operator=(SendBuffer&&) = default;

  // Copies the program too, unless the current datagram already holds it. Omits the target
  // after a capsule with the same target.
  // Requires payload.size() <= GetMaxPayloadBytes(program) and at most kMaxArgumentWords arguments.
  bool AppendCapsule(const Target& target, uint64_t request_id, const Program& program,
                     std::span<const Word> arguments, std::span<const std::byte> payload = {},
                     uint8_t flags = 0);
  // Takes the result of a RequestWriter, as a datagram of its own.
  bool AppendDatagram(std::span<const std::byte> datagram);
  bool AppendProbe(const Target& target, uint64_t request_id, uint8_t hints = 0) {
    return AppendControlRequest(
        {.type = RecordType::kProbe, .hints = hints, .request_id = request_id}, target, {});
  }
  // For a request that has no program. Sets the count and `payload_size` of the header.
  bool AppendControlRequest(const RequestHeader& header, const Target& target,
                            std::span<const Word> arguments,
                            std::span<const std::byte> payload = {});

  // These set the counts and `payload_size` of the header.
  bool AppendReply(const ReplyHeader& header, std::span<const Word> results,
                   std::span<const std::byte> payload = {}) {
    auto* record = AppendRecord(header, results, {}, payload);
    if (record == nullptr) return false;
    record->result_count = results.size();
    return true;
  }
  bool AppendForward(const ForwardHeader& header, std::span<const Word> arguments,
                     std::span<const Word> results, std::span<const std::byte> payload) {
    auto* record = AppendRecord(header, arguments, results, payload);
    if (record == nullptr) return false;
    record->argument_count = arguments.size();
    record->result_count = results.size();
    return true;
  }

  // True if the current datagram can take the record.
  bool HasRoom(size_t record_bytes) const {
    return record_bytes <= static_cast<size_t>(record_limit_ - next_);
  }
  // Starts a datagram unless HasRoom(record_bytes). Returns false if the buffer is full.
  bool MakeRoom(size_t record_bytes) {
    return HasRoom(record_bytes) || StartDatagram(record_bytes, /*has_sender=*/false);
  }

  // Appends a record with `payload`, and returns its header, which has default values but for
  // `payload_size`. The caller fills it in, and the `word_count` words after it. Requires HasRoom.
  template <typename Header>
  Header* AppendUnfilledRecord(size_t word_count, std::span<const std::byte> payload) {
    std::byte* start = Extend(GetRecordBytes<Header>(word_count, payload.size()));
    // GCC would initialize a ForwardHeader with `rep stosq`, which waits for all earlier stores.
    static constexpr Header kDefaultHeader;
    auto* record = static_cast<Header*>(std::memcpy(start, &kDefaultHeader, sizeof(Header)));
    if (!payload.empty()) [[unlikely]] {
      record->payload_size = payload.size();
      CopyPayload(payload, start + GetRecordBytes<Header>(word_count, 0));
      // What the caller has yet to fill lies in the first fragment.
      SplitIfOversized();
    }
    return record;
  }
  // Changes the header of the current datagram.
  void SetVersion(uint8_t version) {
    reinterpret_cast<DatagramHeader*>(datagram_start_)->version = version;
  }

  // Not affected by Clear.
  Numbering& numbering() { return numbering_; }
  // Gives each datagram with capsules a new sender record, so that it executes again.
  void RenumberDatagrams();

  // Touches the first `byte_count` bytes, which must be within the capacity. Requires empty().
  void Prefault(size_t byte_count) { std::memset(storage_.get(), 0, byte_count); }
  void Clear() {
    last_capsule_end_ = nullptr;
    program_count_ = 0;
    tenant_id_ = 0;
    tenant_count_ = 0;
    next_ = record_limit_ = datagram_start_ = datagram_end_ = storage_.get();
  }

  Address destination() const { return destination_; }
  void set_destination(Address destination) { destination_ = destination; }

  // A switch calls this for each record, with 0 for an unauthenticated sender.
  void RecordTenant(uint32_t tenant_id) {
    if (tenant_count_ == 0) tenant_id_ = tenant_id;
    tenant_count_ |= tenant_id == tenant_id_ ? 1 : 2;
  }
  // The first tenant recorded since Clear, or 0.
  uint32_t tenant_id() const { return tenant_id_; }
  bool has_several_tenants() const { return tenant_count_ > 1; }

  bool empty() const { return bytes().empty(); }
  size_t datagram_count() const { return (datagram_end_ - storage_.get()) / kMaxDatagramBytes; }
  // All the datagrams, back to back. Valid until the next Append or Clear.
  std::span<const std::byte> bytes() const { return {storage_.get(), next_}; }
  // Requires index < datagram_count().
  std::span<const std::byte> GetDatagram(size_t index) const;

 private:
  // Pads the current datagram and starts one with room for `record_bytes`, unless it is the last.
  bool StartDatagram(size_t record_bytes, bool has_sender);
  void WriteSenderRecord(std::byte* position);
  // Turns the current datagram into two fragments if it exceeds kMaxDatagramBytes.
  void SplitIfOversized();
  // Returns program_count_ if the current datagram does not hold `program`.
  uint32_t FindProgram(std::span<const std::byte> program) const;

  // Requires HasRoom(record_bytes).
  std::byte* Extend(size_t record_bytes) {
    std::byte* record = next_;
    next_ += record_bytes;
    reinterpret_cast<DatagramHeader*>(datagram_start_)->size = next_ - datagram_start_;
    return record;
  }

  template <typename Header>
  Header* AppendRecord(const Header& header, std::span<const Word> first_words,
                       std::span<const Word> second_words, std::span<const std::byte> payload) {
    const size_t word_count = first_words.size() + second_words.size();
    if (!MakeRoom(GetRecordBytes<Header>(word_count, payload.size()))) return nullptr;
    Header* record = AppendUnfilledRecord<Header>(word_count, payload);
    *record = header;
    record->payload_size = payload.size();
    CopyWords(second_words, CopyWords(first_words, reinterpret_cast<Word*>(record + 1)));
    return record;
  }

  // The end of the records and their limit, and the bounds of the current datagram with padding.
  std::byte* next_;
  std::byte* record_limit_;
  std::byte* datagram_start_;
  std::byte* datagram_end_;
  Address destination_;
  uint32_t tenant_id_ = 0;
  // Any value above 1 means several.
  uint32_t tenant_count_ = 0;
  std::shared_ptr<std::byte[]> storage_;
  uint32_t capacity_bytes_;
  Numbering numbering_;
  // The target of the last AppendCapsule, and the end of its record.
  const Target* last_target_ = nullptr;
  const std::byte* last_capsule_end_ = nullptr;
  // The program records of the current datagram. It has a sender record if it has any.
  uint32_t program_count_ = 0;
  std::array<uint16_t, kMaxProgramsPerDatagram> program_offsets_ = {};
};

// Where finished datagrams go: a socket, or a simulated network.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Delivery is best effort. Does not keep the buffers, and skips empty ones.
  virtual void Send(std::span<const SendBuffer> buffers) = 0;
};

}  // namespace capsule::wire
