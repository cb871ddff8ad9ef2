// Writes and parses the frames of a lane.
//
// A parser takes the header, which its caller has loaded once, and bounds every size. The views
// that it returns point into memory that the peer can change at any time, so a switch copies them
// before it looks at their contents.
#pragma once

#include <cstring>
#include <optional>
#include <span>

#include "base/words.h"
#include "lane/ring.h"
#include "wire/reader.h"

namespace capsule::lane {

// Pads the last word with zeros, and returns the end of the copy.
inline Word* CopyPayload(std::span<const std::byte> payload, Word* destination) {
  if (payload.empty()) return destination;
  Word* const end = destination + CountWords(payload.size());
  end[-1] = 0;
  CopyBytes(payload, destination);
  return end;
}

// ---- Capsules ----

struct CapsuleView {
  const CapsuleFrame* frame;
  std::span<const Word> arguments;
  std::span<const std::byte> payload;
  // kMaxProgramWords are readable. The program's own header gives its size.
  const Word* program;
};

// `inline_program` is empty unless `segment_index` is kInlineProgram. Requires writer.HasRoom(),
// and sizes within the limits of capsule/limits.h.
inline void WriteCapsule(RingWriter& writer, uint8_t flags, uint64_t request_id,
                         const wire::Target& target, uint8_t segment_index,
                         std::span<const Word> arguments, std::span<const std::byte> payload,
                         std::span<const std::byte> inline_program = {}) {
  auto& frame = writer.GetFrameAs<CapsuleFrame>();
  frame.request_id = request_id;
  frame.target = target;
  Word* end = CopyRecentWords(arguments.data(), arguments.size(),
                              writer.GetFrame() + kFrameWords<CapsuleFrame>);
  end = CopyPayload(inline_program, CopyPayload(payload, end));
  writer.Publish(
      FrameHeader(FrameType::kCapsule, flags, arguments.size(), segment_index, payload.size()),
      end - writer.GetFrame());
}

// `programs` is LaneMemory::programs of the same lane.
inline std::optional<CapsuleView> ParseCapsule(FrameHeader header, const Word* frame,
                                               const Word* programs) {
  if (header.type() != FrameType::kCapsule || header.argument_count() > kMaxArgumentWords ||
      header.payload_size() > kMaxPayloadBytes) [[unlikely]] {
    return std::nullopt;
  }
  const Word* const arguments = frame + kFrameWords<CapsuleFrame>;
  const Word* const payload = arguments + header.argument_count();
  return CapsuleView{reinterpret_cast<const CapsuleFrame*>(frame),
                     {arguments, payload},
                     {reinterpret_cast<const std::byte*>(payload), header.payload_size()},
                     header.segment_index() == kInlineProgram
                         ? payload + CountWords(header.payload_size())
                         : programs + header.segment_index() * kSegmentWords};
}

// ---- Replies ----

// For a tenant, which relies on its switch not to change a published frame.
inline std::optional<wire::ReplyView> ParseReply(FrameHeader header, const Word* frame) {
  const wire::ReplyHeader& reply = reinterpret_cast<const ReplyFrame*>(frame)->reply;
  const size_t result_count = reply.result_count;
  const size_t payload_size = reply.payload_size;
  if (header.type() != FrameType::kReply || result_count > kMaxResultWords ||
      payload_size > kMaxPayloadBytes) [[unlikely]] {
    return std::nullopt;
  }
  const Word* const results = frame + kFrameWords<ReplyFrame>;
  return wire::ReplyView{
      &reply,
      {results, result_count},
      {reinterpret_cast<const std::byte*>(results + result_count), payload_size}};
}

// ---- Forwards and the replies of endpoints ----

struct EndpointView {
  const EndpointFrame* frame;
  std::span<const Word> arguments;
  std::span<const Word> results;
  std::span<const std::byte> payload;
};

// For kEndpointReply, kReturnedReply and kAddressProof. `fields.header` is ignored. Has the
// requirements of WriteCapsule.
inline void WriteEndpointReply(RingWriter& writer, FrameType type, uint8_t flags,
                               const EndpointFrame& fields, std::span<const Word> results,
                               std::span<const std::byte> payload) {
  auto& frame = writer.GetFrameAs<EndpointFrame>();
  frame.request_id = fields.request_id;
  frame.epoch = fields.epoch;
  frame.version = fields.version;
  frame.client = fields.client;
  const Word* const end =
      CopyPayload(payload, CopyRecentWords(results.data(), results.size(),
                                           writer.GetFrame() + kFrameWords<EndpointFrame>));
  writer.Publish(FrameHeader(type, flags, /*argument_count=*/0, results.size(), payload.size()),
                 end - writer.GetFrame());
}

// Returns nothing unless the frame has `type`, one of those of an EndpointFrame.
inline std::optional<EndpointView> ParseEndpointFrame(FrameType type, FrameHeader header,
                                                      const Word* frame) {
  if (header.type() != type || header.argument_count() > kMaxArgumentWords ||
      header.result_count() > kMaxResultWords || header.payload_size() > kMaxPayloadBytes)
      [[unlikely]] {
    return std::nullopt;
  }
  const Word* const arguments = frame + kFrameWords<EndpointFrame>;
  const Word* const results = arguments + header.argument_count();
  const Word* const payload = results + header.result_count();
  return EndpointView{reinterpret_cast<const EndpointFrame*>(frame),
                      {arguments, results},
                      {results, payload},
                      {reinterpret_cast<const std::byte*>(payload), header.payload_size()}};
}

// ---- Closing ----

// Requires writer.HasRoom().
inline void WriteClose(RingWriter& writer, RingPosition first_unread) {
  writer.GetFrameAs<CloseFrame>().first_unread = first_unread;
  writer.Publish(FrameHeader(FrameType::kClose), kFrameWords<CloseFrame>);
}

inline std::optional<RingPosition> ParseClose(FrameHeader header, const Word* frame) {
  if (header.type() != FrameType::kClose) return std::nullopt;
  return reinterpret_cast<const CloseFrame*>(frame)->first_unread;
}

}  // namespace capsule::lane
