#include "relay/frame_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/words.h"

namespace capsule::relay {
namespace {

using EncodedWordCount = uint16_t;

// A word's code below this is the number of low bytes that follow of its XOR with the reference.
// From this on, it counts the low bytes of the word itself.
constexpr uint32_t kFirstLiteralCode = 9;
constexpr uint32_t kCodeBits = 4;
constexpr uint32_t kCodeCount = 1 << kCodeBits;
constexpr Word kMaxLiteral = (Word{1} << 8 * (kCodeCount - 1 - kFirstLiteralCode)) - 1;
// Puts the header's next line beside its stamp. Both change in every frame.
constexpr int kHeaderRotation = 64 - lane::FrameHeader::kNextLineShift;
static_assert(kCodedWordCount * kCodeBits == 64);

struct CodeMeaning {
  Word value_mask;
  Word reference_mask;
  size_t byte_count;
};

constexpr std::array<CodeMeaning, kCodeCount> kCodeMeanings = [] {
  std::array<CodeMeaning, kCodeCount> meanings = {};
  for (uint32_t code = 0; code < kCodeCount; ++code) {
    const uint32_t byte_count = code % kFirstLiteralCode;
    meanings[code] = {byte_count == 0 ? 0 : ~Word{0} >> (64 - 8 * byte_count),
                      code < kFirstLiteralCode ? ~Word{0} : 0, byte_count};
  }
  return meanings;
}();

// Without a branch, because whether a word has changed is hard to predict.
uint32_t CountLowBytes(Word word) {
  return (std::bit_width(word | 1) + 7 - static_cast<uint32_t>(word == 0)) / 8;
}

size_t CountCodeBytes(uint32_t coded_count) { return (coded_count + 1) / 2; }

}  // namespace

std::byte* FrameEncoder::Encode(lane::FrameHeader header, std::span<const Word> frame,
                                std::byte* output) {
  const EncodedWordCount word_count = frame.size();
  const uint32_t coded_count = std::min<uint32_t>(word_count, kCodedWordCount);
  std::memcpy(output, &word_count, sizeof(word_count));
  std::byte* const code_bytes = output + sizeof(word_count);
  std::byte* end = code_bytes + CountCodeBytes(coded_count);
  const auto encode_word = [&](uint32_t index, Word word) -> uint32_t {
    const Word difference = word ^ std::exchange(reference_[index], word);
    const Word literal_mask = -static_cast<Word>(word < std::min(difference, kMaxLiteral));
    const Word value = (word & literal_mask) | (difference & ~literal_mask);
    const uint32_t byte_count = CountLowBytes(value);
    std::memcpy(end, &value, sizeof(value));
    end += byte_count;
    return byte_count + (kFirstLiteralCode & literal_mask);
  };
  const auto load_word = [&](uint32_t index) {
    return __atomic_load_n(&frame[index], __ATOMIC_RELAXED);
  };
  uint32_t even_code = encode_word(0, std::rotl(header.word(), kHeaderRotation));
  uint32_t index = 1;
  for (; index < coded_count; index += 2) {
    code_bytes[index / 2] =
        std::byte(even_code | encode_word(index, load_word(index)) << kCodeBits);
    if (index + 1 < coded_count) even_code = encode_word(index + 1, load_word(index + 1));
  }
  if (coded_count % 2 != 0) code_bytes[coded_count / 2] = std::byte(even_code);
  const std::span rest = std::as_bytes(frame.subspan(coded_count));
  if (!rest.empty()) CopyBytes(rest, end);
  return end + rest.size();
}

Word* FrameEncoder::Finish(Word* start, std::byte* end) {
  std::memset(end, 0, sizeof(Word));
  return start + lane::CountWords(end - reinterpret_cast<std::byte*>(start));
}

Word EncodedFrames::LoadWord(size_t offset) const {
  const size_t load_offset = std::min(offset, bytes_.size() - sizeof(Word));
  Word word;
  std::memcpy(&word, &bytes_[load_offset], sizeof(word));
  return word >> (8 * (offset - load_offset) % 64);
}

bool EncodedFrames::HasFrame() const {
  return offset_ < bytes_.size() && static_cast<EncodedWordCount>(LoadWord(offset_)) != 0;
}

std::optional<lane::FrameHeader> FrameDecoder::Decode(EncodedFrames& input, Word* frame) {
  // The stores below could alias `input`.
  const EncodedFrames record = input;
  size_t offset = record.offset_;
  const uint32_t word_count = static_cast<EncodedWordCount>(record.LoadWord(offset));
  if (word_count == 0 || word_count > lane::kMaxFrameWords) [[unlikely]]
    return std::nullopt;
  const uint32_t coded_count = std::min(word_count, kCodedWordCount);
  offset += sizeof(EncodedWordCount);
  Word codes = record.LoadWord(offset);
  offset += CountCodeBytes(coded_count);
  const auto decode_word = [&](uint32_t index) {
    const CodeMeaning& meaning = kCodeMeanings[codes % kCodeCount];
    const Word value = record.LoadWord(offset) & meaning.value_mask;
    codes >>= kCodeBits;
    offset += meaning.byte_count;
    return reference_[index] = value ^ (reference_[index] & meaning.reference_mask);
  };
  const Word header = std::rotr(decode_word(0), kHeaderRotation);
  for (uint32_t index = 1; index < coded_count; ++index) frame[index] = decode_word(index);
  const size_t rest_size = (word_count - coded_count) * sizeof(Word);
  if (offset + rest_size > record.bytes_.size()) [[unlikely]]
    return std::nullopt;
  if (rest_size != 0) CopyBytes(record.bytes_.subspan(offset, rest_size), frame + coded_count);
  input.offset_ = offset + rest_size;
  return lane::FrameHeader(header);
}

}  // namespace capsule::relay
