// Encodes each frame of a lane against that lane's previous frame. docs/agent.md has the format.
//
// A frame repeats its target, and most of its other words are small or change little. The encoder
// and the decoder of a stream keep the same private copy of the last words, so every encoded frame
// must be decoded, in order. Neither trusts its input.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "lane/format.h"

namespace capsule::relay {

// A frame's later words, which are mostly its payload, are copied.
inline constexpr uint32_t kCodedWordCount = 16;
// Includes the word that FrameEncoder may write beyond its result.
inline constexpr size_t kMaxEncodedFrameWords = lane::kMaxFrameWords + 3;

class FrameEncoder {
 public:
  // Encodes `header` and the words of `frame` after the first, each of which it loads once.
  // Requires 1 to lane::kMaxFrameWords words. Returns the end of the output.
  std::byte* Encode(lane::FrameHeader header, std::span<const Word> frame, std::byte* output);
  // Pads the frames from `start` to `end` with zeros, and returns the end of their last word.
  static Word* Finish(Word* start, std::byte* end);

 private:
  std::array<Word, kCodedWordCount> reference_ = {};
};

// The frames of one record that have not been decoded.
class EncodedFrames {
 public:
  // Requires at least one word.
  explicit EncodedFrames(std::span<const Word> words) : bytes_(std::as_bytes(words)) {}

  bool HasFrame() const;

 private:
  friend class FrameDecoder;

  // Returns the 8 bytes at `offset`. Those beyond the record are unspecified.
  Word LoadWord(size_t offset) const;

  std::span<const std::byte> bytes_;
  size_t offset_ = 0;
};

class FrameDecoder {
 public:
  // Removes the next frame from `input`, and writes its words but the first to `frame`, which has
  // room for lane::kMaxFrameWords. Returns its header, or nothing if it is malformed.
  std::optional<lane::FrameHeader> Decode(EncodedFrames& input, Word* frame);

 private:
  std::array<Word, kCodedWordCount> reference_ = {};
};

}  // namespace capsule::relay
