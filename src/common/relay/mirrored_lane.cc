#include "relay/mirrored_lane.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "lane/doorbell.h"
#include "lane/frames.h"

namespace capsule::relay {
namespace {

using lane::FrameHeader;
using lane::FrameType;

// A tenant releases only whole chunks, and these frames cannot fill its ring.
constexpr uint32_t kMaxUnreleasedTenantFrames = lane::kChunkCount / 4;

// The last frame of a record starts before this many words.
constexpr size_t kFullRecordWords = kMaxRecordWords - 1 - kMaxEncodedFrameWords;
static_assert(kMaxRecordWords > 1 + kMaxEncodedFrameWords);

uint32_t CountProgramWords(const Word* program) {
  const auto header = std::bit_cast<isa::ProgramHeader>(__atomic_load_n(program, __ATOMIC_RELAXED));
  return std::min<uint32_t>(header.GetProgramBytes() / sizeof(Word), lane::kMaxProgramWords);
}

// May exceed lane::kMaxFrameWords for a malformed frame.
uint32_t CountFrameWords(FrameHeader header, const Word* frame) {
  const uint32_t content_count = header.argument_count() + lane::CountWords(header.payload_size());
  switch (header.type()) {
    case FrameType::kCapsule: {
      const uint32_t count = lane::kFrameWords<lane::CapsuleFrame> + content_count;
      return count + (header.segment_index() == lane::kInlineProgram
                          ? CountProgramWords(frame + count)
                          : 0);
    }
    case FrameType::kReply: {
      const wire::ReplyHeader& reply = reinterpret_cast<const lane::ReplyFrame*>(frame)->reply;
      return lane::kFrameWords<lane::ReplyFrame> + reply.result_count +
             lane::CountWords(reply.payload_size);
    }
    case FrameType::kClose:
      return lane::kFrameWords<lane::CloseFrame>;
    default:
      return lane::kFrameWords<lane::EndpointFrame> + content_count + header.result_count();
  }
}

}  // namespace

void MirroredLane::SetMemory(lane::Mapping mapping, FileDescriptor doorbell, uint32_t tenant_id) {
  mapping_ = std::move(mapping);
  doorbell_ = std::move(doorbell);
  tenant_id_ = tenant_id;
  input_ = side_ == Side::kTenant ? mapping_.to_tenant() : mapping_.to_switch();
}

void MirroredLane::StartOutput(lane::RingPosition position) {
  const lane::RingMemory ring =
      side_ == Side::kTenant ? mapping_.to_switch() : mapping_.to_tenant();
  reader_ = lane::RingReader(ring, position);
  output_control_ = ring.control;
  PublishOutputPosition();
  written_released_count_.reset();
  has_written_closing_ = false;
  encoder_ = {};
  decoder_ = {};
}

bool MirroredLane::PublishOutputPosition() {
  if (side_ != Side::kTenant ||
      output_control_->unsent_position.exchange(reader_.GetPosition()).line !=
          lane::kRevokedPosition.line) [[likely]] {
    return true;
  }
  static Word empty_ring = 0;
  reader_ = lane::RingReader({&empty_ring, output_control_}, {reader_.read_count(), /*line=*/0});
  return false;
}

void MirroredLane::SetInputPosition(lane::RingPosition position) {
  input_position_ = {position.frame_number, position.line % lane::kRingLines};
  signaled_count_ = position.frame_number;
}

inline Word* MirroredLane::WriteHeader(Word* output, RecordType type, size_t word_count,
                                       uint8_t segment) const {
  *output = std::bit_cast<Word>(
      RecordHeader{type, segment, static_cast<uint16_t>(word_count), stream_id_});
  return output + 1;
}

inline bool MirroredLane::LacksSegment(FrameHeader header) const {
  return header.type() == FrameType::kCapsule && header.segment_index() != lane::kInlineProgram &&
         !written_segments_[header.segment_index()];
}

Word* MirroredLane::WriteSegment(Word* output, uint8_t segment) {
  written_segments_[segment] = true;
  const Word* const program = &mapping_.memory().programs[segment * lane::kSegmentWords];
  const uint32_t count = CountProgramWords(program);
  return std::copy_n(program, count, WriteHeader(output, RecordType::kSegment, count, segment));
}

Word* MirroredLane::WriteFrames(Word* output, size_t word_limit) {
  Word* const start = output;
  PrefetchForWrite(&output_control_->unsent_position);
  FrameHeader header = reader_.LoadHeader();
  if (LacksSegment(header)) [[unlikely]]
    output = WriteSegment(output, header.segment_index());
  Word* const body = output + 1;
  auto* end = reinterpret_cast<std::byte*>(body);
  const std::byte* const limit = end + std::min(word_limit, kFullRecordWords) * sizeof(Word);
  do {
    const Word* const frame = reader_.frame();
    has_written_close_frame_ |= header.type() == FrameType::kClose;
    reader_.Consume(header);
    Prefetch(reader_.frame());
    end = encoder_.Encode(
        header, {frame, std::min(CountFrameWords(header, frame), lane::kMaxFrameWords)}, end);
    header = reader_.LoadHeader();
  } while (end < limit && reader_.IsFrame(header) && !LacksSegment(header));
  if (!PublishOutputPosition()) [[unlikely]]
    return start;
  Word* const body_end = FrameEncoder::Finish(body, end);
  WriteHeader(output, RecordType::kFrame, body_end - body);
  return body_end;
}

Word* MirroredLane::WriteControlFields(Word* output) {
  const uint32_t released_count = input_.control->released_count.load(std::memory_order_acquire);
  if (std::exchange(written_released_count_, released_count) != released_count) {
    output = WriteHeader(output, RecordType::kRelease, 1);
    *output++ = released_count;
  }
  if (reports_closing_ && !has_written_closing_ && input_.control->is_closing != 0) {
    has_written_closing_ = true;
    output = WriteHeader(output, RecordType::kClosing, 0);
  }
  return output;
}

bool MirroredLane::AwaitsRelease() const {
  return input_position_.frame_number - written_released_count_.value_or(0) >
         (side_ == Side::kTenant ? kMaxUnreleasedTenantFrames : 0);
}

inline bool MirroredLane::ApplyFrames(std::span<const Word> body) {
  EncodedFrames frames(body);
  do {
    Word* const destination = GetInputFrame();
    const std::optional<FrameHeader> header = decoder_.Decode(frames, destination);
    if (!header) [[unlikely]]
      return false;
    if (header->type() == FrameType::kClose) [[unlikely]]
      output_control_->is_closing = 1;
    input_position_ = {input_position_.frame_number + 1, header->next_line()};
    // The reader looks there next, and must not take older bytes for a frame.
    if (lane::LoadHeader(GetInputFrame()).stamp() ==
        FrameHeader::GetStamp(input_position_.frame_number)) [[unlikely]] {
      lane::StoreHeader(GetInputFrame(), 0);
    }
    lane::StoreHeader(destination, header->word());
  } while (frames.HasFrame());
  return true;
}

bool MirroredLane::ApplyRecord(RecordHeader header, std::span<const Word> body) {
  if (header.type == RecordType::kFrame && !body.empty()) [[likely]]
    return ApplyFrames(body);
  if (header.type == RecordType::kRelease && body.size() == 1) {
    output_control_->released_count.store(body[0], std::memory_order_release);
  } else if (header.type == RecordType::kSegment && body.size() <= lane::kMaxProgramWords &&
             header.segment_index != lane::kInlineProgram) {
    std::ranges::copy(body,
                      &mapping_.memory().programs[header.segment_index * lane::kSegmentWords]);
  } else if (header.type == RecordType::kClosing) {
    output_control_->is_closing = 1;
  } else {
    return false;
  }
  return true;
}

void MirroredLane::SignalReader() {
  const uint32_t first = std::exchange(signaled_count_, input_position_.frame_number);
  if (input_.control->doorbell_number.load(std::memory_order_relaxed) - first <
      signaled_count_ - first) {
    side_ == Side::kTenant ? lane::WakeTenant(doorbell_) : lane::WakeSwitch(doorbell_);
  }
}

}  // namespace capsule::relay
