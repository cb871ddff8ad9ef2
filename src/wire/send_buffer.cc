#include "wire/send_buffer.h"

#include <algorithm>

#include "base/check.h"

namespace capsule::wire {

size_t GetMaxPayloadBytes(const Program& program) {
  const size_t request_bytes =
      program.bytes().size() +
      GetRecordBytes<RequestHeader>(kTargetWords + program.argument_count(), 0);
  const size_t forward_bytes =
      GetRecordBytes<ForwardHeader>(program.argument_count() + program.result_count(), 0);
  return kMaxRecordBytes - std::max(request_bytes, forward_bytes);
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
  SharedFields shared;
  if (last_capsule_end_ == next_) {
    shared = {.program = FindProgram(program.bytes()) == last_program_index_,
              .target = *last_target_ == target};
  }
  RequestHeader* header = AppendRequest(program, arguments, payload, shared);
  if (header == nullptr) return false;
  if (header->type == RecordType::kCapsule) last_target_ = &(header->target() = target);
  header->flags = flags;
  header->request_id = request_id;
  last_capsule_end_ = next_;
  return true;
}

RequestHeader* SendBuffer::AppendRequestOfAnyProgram(const Program& program,
                                                     std::span<const Word> arguments,
                                                     std::span<const std::byte> payload) {
  const std::span<const std::byte> code = program.bytes();
  const size_t capsule_bytes =
      GetRecordBytes<RequestHeader>(kTargetWords + arguments.size(), payload.size());
  uint32_t program_index = FindProgram(code);
  const size_t required_bytes = capsule_bytes + (program_index < program_count_ ? 0 : code.size());
  if (!HasRoom(required_bytes) || program_index == kMaxProgramsPerDatagram) {
    if (!StartDatagram(code.size() + capsule_bytes)) return nullptr;
    program_index = 0;
  }
  if (program_index == program_count_) {
    program_offsets_[program_count_++] = bytes().size();
    std::memcpy(Extend(code.size()), code.data(), code.size());
  }
  last_program_index_ = program_index;
  return AppendRequestOfSameProgram<RecordType::kCapsule>(arguments, payload);
}

bool SendBuffer::AppendProbe(const Target& target, uint64_t request_id) {
  const RequestHeader header{.type = RecordType::kProbe, .request_id = request_id};
  return AppendRecord(header, std::bit_cast<std::array<Word, kTargetWords>>(target), {}, {}) !=
         nullptr;
}

std::span<const std::byte> SendBuffer::GetDatagram(size_t index) const {
  const std::span<const std::byte> rest = bytes().subspan(index * kMaxDatagramBytes);
  return rest.first(std::min(rest.size(), kMaxDatagramBytes));
}

bool SendBuffer::StartDatagram(size_t record_bytes) {
  CAPSULE_CHECK(record_bytes <= kMaxRecordBytes, "a record of {} bytes exceeds the limit of {}",
                record_bytes, kMaxRecordBytes);
  if (datagram_end_ == storage_.get() + capacity_bytes_) return false;
  std::memset(next_, 0, datagram_end_ - next_);
  datagram_start_ = datagram_end_;
  datagram_end_ += kMaxDatagramBytes;
  new (datagram_start_) DatagramHeader();
  next_ = datagram_start_ + sizeof(DatagramHeader);
  program_count_ = 0;
  return true;
}

void SendBuffer::CopyPayload(std::span<const std::byte> payload, std::byte* destination) {
  const size_t last_word_offset = (payload.size() - 1) / kRecordAlignment * kRecordAlignment;
  std::memset(destination + last_word_offset, 0, kRecordAlignment);
  std::memcpy(destination, payload.data(), payload.size());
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
