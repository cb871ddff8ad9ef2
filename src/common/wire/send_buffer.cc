#include "wire/send_buffer.h"

#include <algorithm>

#include "base/check.h"
#include "base/fork.h"
#include "wire/id_generator.h"

namespace capsule::wire {
namespace {

uint64_t GenerateFragmentId() {
  thread_local IdGenerator ids;
  thread_local ProcessOwner owner;
  // Forked children would repeat each other's IDs, and a receiver would join their fragments.
  if (owner.IsInherited()) {
    ids = {};
    owner = {};
  }
  return ids.GenerateId();
}

}  // namespace

size_t GetMaxPayloadBytes(const Program& program, size_t argument_count) {
  return std::min(kMaxPayloadBytes,
                  kMaxCapsuleBytes - program.bytes().size() - argument_count * sizeof(Word));
}

SendBuffer::SendBuffer(Address destination, size_t max_datagram_count)
    : destination_(destination), capacity_bytes_(max_datagram_count * kMaxDatagramBytes) {
  CAPSULE_CHECK(max_datagram_count >= 1 && max_datagram_count <= kMaxDatagramsPerSend,
                "max_datagram_count is {}", max_datagram_count);
  storage_ = std::make_unique_for_overwrite<std::byte[]>(capacity_bytes_);
  Clear();
}

bool SendBuffer::AppendCapsule(const Target& target, uint64_t request_id, const Program& program,
                               std::span<const Word> arguments, std::span<const std::byte> payload,
                               uint8_t flags) {
  const std::span<const std::byte> code = program.bytes();
  const size_t short_bytes = GetRecordBytes<RequestHeader>(arguments.size(), payload.size());
  bool is_short =
      last_capsule_end_ == next_ && *last_target_ == target && short_bytes >= kMinRequestBytes;
  const auto get_capsule_bytes = [&] { return short_bytes + (is_short ? 0 : sizeof(Target)); };
  uint32_t program_index = FindProgram(code);
  if (!HasRoom(get_capsule_bytes() + (program_index < program_count_ ? 0 : code.size())) ||
      program_count_ == 0 || program_index == kMaxProgramsPerDatagram) {
    is_short = false;
    program_index = 0;
    if (!StartDatagram(code.size() + get_capsule_bytes(), /*has_sender=*/true)) return false;
  }
  if (program_index == program_count_) {
    program_offsets_[program_count_++] = bytes().size();
    CopyBytes(code, Extend(code.size()));
  }
  RequestHeader* header =
      WriteCapsuleRecord(Extend(get_capsule_bytes()), is_short, program_index, arguments, payload);
  if (!is_short) last_target_ = &(header->target() = target);
  header->flags = flags;
  header->request_id = request_id;
  // The header and the target follow the longest program within the first fragment.
  SplitIfOversized();
  last_capsule_end_ = next_;
  return true;
}

bool SendBuffer::AppendDatagram(std::span<const std::byte> datagram) {
  const std::span<const std::byte> records = datagram.subspan(sizeof(DatagramHeader));
  if (!StartDatagram(records.size(), /*has_sender=*/false)) return false;
  CopyBytes(records, Extend(records.size()));
  SplitIfOversized();
  return true;
}

bool SendBuffer::AppendControlRequest(const RequestHeader& header, const Target& target,
                                      std::span<const Word> arguments,
                                      std::span<const std::byte> payload) {
  RequestHeader* record = AppendRecord(
      header, std::bit_cast<std::array<Word, kTargetWords>>(target), arguments, payload);
  if (record == nullptr) return false;
  record->argument_count = arguments.size();
  return true;
}

void SendBuffer::RenumberDatagrams() {
  for (std::byte* start = storage_.get(); start < datagram_end_; start += kMaxDatagramBytes) {
    const DatagramPart part = reinterpret_cast<const DatagramHeader*>(start)->part;
    std::byte* record =
        start + (part == DatagramPart::kWhole ? sizeof(DatagramHeader) : sizeof(FragmentHeader));
    if (part != DatagramPart::kSecondFragment &&
        static_cast<RecordType>(*record) == RecordType::kSender) {
      WriteSenderRecord(record);
    }
  }
}

std::span<const std::byte> SendBuffer::GetDatagram(size_t index) const {
  const std::span<const std::byte> rest = bytes().subspan(index * kMaxDatagramBytes);
  return rest.first(std::min(rest.size(), kMaxDatagramBytes));
}

bool SendBuffer::StartDatagram(size_t record_bytes, bool has_sender) {
  const size_t body_bytes = record_bytes + (has_sender ? sizeof(SenderRecord) : 0);
  CAPSULE_CHECK(body_bytes <= 2 * kMaxFragmentBodyBytes,
                "records of {} bytes exceed the limit of {}", body_bytes,
                2 * kMaxFragmentBodyBytes);
  const bool is_oversized = sizeof(DatagramHeader) + body_bytes > kMaxDatagramBytes;
  const size_t padded_bytes = (is_oversized ? 2 : 1) * kMaxDatagramBytes;
  if (datagram_end_ - storage_.get() + padded_bytes > capacity_bytes_ ||
      (has_sender && numbering_.next_sequence == numbering_.end_sequence)) {
    return false;
  }
  if (next_ != datagram_end_) std::memset(next_, 0, datagram_end_ - next_);
  datagram_start_ = datagram_end_;
  datagram_end_ += padded_bytes;
  new (datagram_start_) DatagramHeader();
  next_ = datagram_start_ + (is_oversized ? sizeof(FragmentHeader) : sizeof(DatagramHeader));
  record_limit_ = is_oversized ? next_ + body_bytes : datagram_end_;
  program_count_ = 0;
  if (has_sender) WriteSenderRecord(Extend(sizeof(SenderRecord)));
  return true;
}

void SendBuffer::WriteSenderRecord(std::byte* position) {
  new (position) SenderRecord(MakeSenderRecord(numbering_.sender_id, numbering_.next_sequence++,
                                               numbering_.first_unacknowledged));
}

void SendBuffer::SplitIfOversized() {
  std::byte* const second_start = datagram_start_ + kMaxDatagramBytes;
  if (next_ <= second_start) return;
  const uint64_t id = GenerateFragmentId();
  std::memmove(second_start + sizeof(FragmentHeader), second_start, next_ - second_start);
  record_limit_ = next_ += sizeof(FragmentHeader);
  const uint16_t second_size = next_ - second_start;
  new (datagram_start_)
      FragmentHeader{{.part = DatagramPart::kFirstFragment, .size = kMaxDatagramBytes}, id};
  new (second_start)
      FragmentHeader{{.part = DatagramPart::kSecondFragment, .size = second_size}, id};
  datagram_start_ = second_start;
}

uint32_t SendBuffer::FindProgram(std::span<const std::byte> program) const {
  // Backward, because capsules of one program tend to follow each other.
  for (uint32_t index = program_count_; index-- > 0;) {
    const std::byte* candidate = storage_.get() + program_offsets_[index];
    // Equal headers imply equal sizes, so the second comparison stays inside the candidate.
    if (std::memcmp(candidate, program.data(), sizeof(isa::ProgramHeader)) == 0 &&
        std::memcmp(candidate, program.data(), program.size()) == 0) {
      return index;
    }
  }
  return program_count_;
}

}  // namespace capsule::wire
