// One end of a lane between hosts. It copies the frames of one ring to a link, and those of the
// link to the other ring. It does no I/O.
//
// Invariants:
// 1. A frame has the same number and line on both hosts. Only its writer chooses them.
// 2. A ring's released count is that of its reader on the other host. So the receiver has room for
//    every frame, and the writer keeps a frame until the reader is done with it.
// 3. Hence the two memories hold all of the lane's state, and any link can continue from their
//    positions.
//
// Neither the memory nor the records are trusted. A wrong one corrupts only this lane.
#pragma once

#include <bitset>
#include <optional>
#include <span>

#include "base/file.h"
#include "lane/mapping.h"
#include "relay/format.h"
#include "relay/frame_codec.h"

namespace capsule::relay {

// Not thread-safe.
class MirroredLane {
 public:
  // The most that one call of a Write method adds.
  static constexpr size_t kMaxWrittenWords = kMaxRecordWords + 1 + lane::kMaxProgramWords;

  MirroredLane(Side side, uint32_t stream_id) : stream_id_(stream_id), side_(side) {}

  // `tenant_id` is as the switch has confirmed it.
  void SetMemory(lane::Mapping mapping, FileDescriptor doorbell, uint32_t tenant_id);
  // The methods below require SetMemory.

  // `position` is that of the first frame that the other host lacks. Both ends call this before
  // they exchange a frame, which also restarts the encoding in both directions.
  void StartOutput(lane::RingPosition position);
  // Of the next frame from the other host.
  lane::RingPosition input_position() const { return input_position_; }
  void SetInputPosition(lane::RingPosition position);

  // ---- Output, which requires StartOutput. Each Write method returns the end of its records. ----

  const Word* output_frame() const { return reader_.frame(); }
  uint8_t output_stamp() const { return reader_.stamp(); }
  bool HasFrame() const { return reader_.HasFrame(); }
  // Writes one record of frames, which ends once it has `word_limit` words. Requires HasFrame.
  Word* WriteFrames(Word* output, size_t word_limit);
  uint32_t output_frame_number() const { return reader_.read_count(); }
  // Writes what has changed among the control fields.
  Word* WriteControlFields(Word* output);
  // Whether the writer on the other host may be waiting for a released count.
  bool AwaitsRelease() const;
  // The caller may sleep if HasFrame is false after lane::FenceRings.
  void RequestDoorbell() const { reader_.RequestDoorbell(); }
  bool has_written_close_frame() const { return has_written_close_frame_; }

  // ---- Input ----

  // Takes kFrame, kSegment, kRelease and kClosing. Returns false if the record is malformed.
  bool ApplyRecord(RecordHeader header, std::span<const Word> body);
  void PrefetchInput() const {
    for (uint32_t line = 0; line < 3; ++line)
      PrefetchForWrite(GetInputFrame() + line * lane::kLineWords);
    Prefetch(input_.control);
  }
  bool HasUnsignaledFrames() const { return signaled_count_ != input_position_.frame_number; }
  // Wakes the reader if it awaits one of those frames. Requires lane::FenceRings after the last.
  void SignalReader();

  const lane::Mapping& mapping() const { return mapping_; }
  const FileDescriptor& doorbell() const { return doorbell_; }
  uint32_t tenant_id() const { return tenant_id_; }
  uint32_t stream_id() const { return stream_id_; }
  void set_stream_id(uint32_t stream_id) { stream_id_ = stream_id; }
  void set_reports_closing(bool reports_closing) { reports_closing_ = reports_closing; }

 private:
  Word* GetInputFrame() const { return input_.words + input_position_.line * lane::kLineWords; }
  // Returns false if the tenant has revoked its unsent frames. The lane then has no more output.
  bool PublishOutputPosition();
  Word* WriteHeader(Word* output, RecordType type, size_t word_count, uint8_t segment = 0) const;
  bool LacksSegment(lane::FrameHeader header) const;
  Word* WriteSegment(Word* output, uint8_t segment);
  bool ApplyFrames(std::span<const Word> body);

  lane::RingReader reader_{{}};
  lane::RingMemory input_ = {};
  lane::RingPosition input_position_;
  uint32_t signaled_count_ = 0;
  uint32_t stream_id_;

  lane::RingControl* output_control_ = nullptr;
  std::bitset<UINT8_MAX + 1> written_segments_;
  // Since StartOutput.
  std::optional<uint32_t> written_released_count_;
  bool has_written_closing_ = false;
  bool reports_closing_ = false;
  bool has_written_close_frame_ = false;
  const Side side_;
  uint32_t tenant_id_ = 0;
  lane::Mapping mapping_;
  FileDescriptor doorbell_;
  FrameEncoder encoder_;
  FrameDecoder decoder_;
};

}  // namespace capsule::relay
