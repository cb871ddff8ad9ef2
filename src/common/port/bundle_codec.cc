#include "port/bundle_codec.h"

#include <bit>

namespace capsule::port {
namespace {

constexpr std::array<Word, UINT8_MAX> kZeroBase = {};
// Two words and their length codes.
constexpr size_t kMaxPairBytes = 1 + 2 * sizeof(Word);

// By length code. Up to 8 it counts the low bytes of a word, and above that the high bytes plus 8.
constexpr std::array<uint8_t, 16> kByteCounts = {0, 1, 2, 3, 4, 5, 6, 7, 8, 1, 2, 3, 4, 5, 6, 7};
constexpr std::array<uint8_t, 16> kShifts = {0, 0, 0, 0, 0, 0, 0, 0, 0, 56, 48, 40, 32, 24, 16, 8};
constexpr auto kMasks = [] {
  std::array<Word, 16> masks = {};
  for (size_t code = 1; code < masks.size(); ++code)
    masks[code] = ~Word{0} >> (64 - 8 * kByteCounts[code]);
  return masks;
}();
// By the indexes of the highest and the lowest byte that is not 0.
constexpr auto kLengthCodes = [] {
  std::array<std::array<uint8_t, 8>, 8> codes = {};
  for (int high = 0; high < 8; ++high) {
    for (int low = 0; low <= high; ++low) codes[high][low] = high < 8 - low ? high + 1 : 16 - low;
  }
  return codes;
}();

// Without a branch, which would be unpredictable. 0 gets the indexes 0 and 7, and so the code 0.
uint32_t GetLengthCode(Word word) {
  return kLengthCodes[(std::bit_width(word | 1) - 1) / 8]
                     [std::countr_zero(word | Word{1} << 63) / 8];
}

// These two access 8 bytes, whatever the length.
uint32_t WriteWord(Word word, std::byte*& output) {
  const uint32_t code = GetLengthCode(word);
  word >>= kShifts[code];
  std::memcpy(output, &word, sizeof(word));
  output += kByteCounts[code];
  return code;
}

Word ReadWord(uint32_t code, const uint8_t*& input) {
  Word word = 0;
  std::memcpy(&word, input, sizeof(word));
  input += kByteCounts[code];
  return (word & kMasks[code]) << kShifts[code];
}

[[gnu::flatten]] std::byte* WriteDifferences(std::span<const Word> words, const Word* base,
                                             std::byte* output) {
  for (size_t index = 0; index < words.size(); index += 2) {
    std::byte* const codes_position = output++;
    uint32_t codes = WriteWord(words[index] ^ base[index], output);
    if (index + 1 < words.size())
      codes |= WriteWord(words[index + 1] ^ base[index + 1], output) << 4;
    *codes_position = static_cast<std::byte>(codes);
  }
  return output;
}

std::byte* WriteWithoutBase(std::span<const Word> words, std::byte* output) {
  *output++ = std::byte{0};
  *output++ = static_cast<std::byte>(words.size());
  return WriteDifferences(words, kZeroBase.data(), output);
}

// Only the fields in `first_word` are set.
template <typename Header>
Header MakeHeader(Word first_word) {
  return std::bit_cast<Header>(std::array<Word, sizeof(Header) / sizeof(Word)>{first_word});
}

}  // namespace

bool FitsBundle(std::span<const std::byte> body) {
  constexpr size_t kMaxPrefixWords = 1 + kMaxReferenceCount;
  size_t byte_count =
      2 + (kMaxPrefixWords + body.size() / sizeof(Word) + 1) / 2 + kMaxPrefixWords * sizeof(Word);
  while (byte_count + body.size() > kMaxCompressedBytes) {
    const std::optional<Word> word = ConsumeValue<Word>(body);
    if (!word) return false;
    byte_count += kByteCounts[GetLengthCode(*word)];
  }
  return true;
}

// A malformed record only compresses less.
inline BundleEncoder::Segment BundleEncoder::FindFirstRecord(std::span<const Word> words,
                                                             Word default_owner) {
  using wire::GetRecordBytes;
  using wire::RecordType;
  const auto type = static_cast<RecordType>(words[0]);
  size_t byte_count = 0;
  size_t secret_offset = SIZE_MAX;
  if (type == RecordType::kSender) {
    byte_count = sizeof(wire::SenderRecord);
    secret_offset = offsetof(wire::SenderRecord, sender_id);
  } else if (type == RecordType::kReply) {
    const auto header = MakeHeader<wire::ReplyHeader>(words[0]);
    byte_count = GetRecordBytes<wire::ReplyHeader>(header.result_count, header.payload_size);
  } else if (type == RecordType::kForward) {
    const auto header = MakeHeader<wire::ForwardHeader>(words[0]);
    byte_count = GetRecordBytes<wire::ForwardHeader>(header.argument_count + header.result_count,
                                                     header.payload_size);
    secret_offset = offsetof(wire::ForwardHeader, secrets);
  } else if (type == RecordType::kProgram) {
    byte_count = MakeHeader<isa::ProgramHeader>(words[0]).GetProgramBytes();
  } else {
    const auto header = MakeHeader<wire::RequestHeader>(words[0]);
    byte_count = GetRecordBytes<wire::RequestHeader>(
        header.GetTargetWordCount() + header.argument_count, header.payload_size);
    // The second half of the token.
    if (header.HasTarget()) secret_offset = sizeof(header) + sizeof(wire::Target) - sizeof(Word);
  }
  return {words.data(),
          secret_offset < words.size_bytes() ? words[secret_offset / sizeof(Word)] : default_owner,
          static_cast<uint32_t>(std::min(byte_count / sizeof(Word), words.size())),
          static_cast<uint8_t>(type)};
}

inline std::byte* BundleEncoder::AppendSegment(const Segment& segment, std::byte* output) {
  const Word hash =
      (segment.owner + (Word{segment.record_type} << 8 | segment.word_count) * 0x10000001) *
      0x9e3779b97f4a7c15;
  uint8_t& base_index = base_indexes_[(hash >> 48) % base_indexes_.size()];
  const Segment& base = bases_[base_index];
  if (base_index < base_count_ && base.owner == segment.owner &&
      base.word_count == segment.word_count && base.record_type == segment.record_type) {
    *output = static_cast<std::byte>(base_index + 1);
    output = WriteDifferences({segment.words, segment.word_count}, base.words, output + 1);
  } else {
    output = WriteWithoutBase({segment.words, segment.word_count}, output);
  }
  if (base_count_ < kMaxBaseCount) {
    base_index = base_count_;
    bases_[base_count_++] = segment;
  }
  return output;
}

[[gnu::flatten]] bool BundleEncoder::AppendEntry(std::span<const Word> entry, uint32_t tenant_id) {
  word_count_ += entry.size();
  if (word_count_ > kMaxBundleWords) return false;
  const auto header = MakeHeader<EntryHeader>(entry[0]);
  const Word owner =
      Word{tenant_id} << 32 | Word{header.source_port} << 16 | header.destination_port;
  Segment segment{.words = entry.data(), .word_count = 1U + header.reference_count};
  std::byte* output = &bytes_[byte_count_];
  for (std::span rest = entry;; segment = FindFirstRecord(rest, owner)) {
    output = AppendSegment(segment, output);
    rest = rest.subspan(segment.word_count);
    if (rest.empty()) break;
  }
  if (output > &bytes_[kMaxCompressedBytes] && byte_count_ == 0) [[unlikely]] {
    // The encoding that FitsBundle measures. No entry may follow, because `bases_` is outdated.
    output = WriteWithoutBase(entry, bytes_.data());
    word_count_ = kMaxBundleWords;
  }
  if (output > &bytes_[kMaxCompressedBytes]) return false;
  byte_count_ = output - bytes_.data();
  return true;
}

[[gnu::flatten]] std::span<const std::byte> DecodeBundle(std::span<const std::byte> bytes,
                                                         std::array<Word, kMaxBundleWords>& words) {
  if (bytes.size() > kMaxCompressedBytes) return {};
  // The padding saves a check for each word.
  std::array<uint8_t, kMaxCompressedBytes + kMaxPairBytes> padded_bytes;
  CopyBytes(bytes, padded_bytes.data());
  std::fill_n(&padded_bytes[bytes.size()], kMaxPairBytes, 0);
  const uint8_t* input = padded_bytes.data();
  const uint8_t* const end = input + bytes.size();
  // Of each base in `words`, and then the end of the last.
  std::array<uint16_t, kMaxBaseCount + 1> offsets;
  size_t word_count = offsets[0] = 0;
  for (size_t base_count = 0; input < end;) {
    const size_t number = *input++;
    if (number > base_count) return {};
    const Word* base = number == 0 ? kZeroBase.data() : words.data() + offsets[number - 1];
    const size_t count = number == 0 ? *input++ : offsets[number] - offsets[number - 1];
    if (count > words.size() - word_count) return {};
    Word* output = words.data() + word_count;
    for (size_t index = 0; index < count; index += 2) {
      if (input >= end) return {};
      const uint32_t codes = *input++;
      output[index] = base[index] ^ ReadWord(codes % 16, input);
      if (index + 1 < count) output[index + 1] = base[index + 1] ^ ReadWord(codes / 16, input);
    }
    word_count += count;
    if (base_count < kMaxBaseCount) offsets[++base_count] = word_count;
  }
  if (input != end) return {};
  return std::as_bytes(std::span(words).first(word_count));
}

}  // namespace capsule::port
