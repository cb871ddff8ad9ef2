#include "relay/frame_codec.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "lane/doorbell.h"
#include "lane/frames.h"
#include "relay/mirrored_lane.h"

namespace capsule::relay {
namespace {

using Frame = std::vector<Word>;

// The buffers have exactly the documented sizes, so that ASan finds an access beyond them.
std::vector<Word> EncodeFrames(FrameEncoder& encoder, const std::vector<Frame>& frames) {
  std::vector<Word> words(frames.size() * kMaxEncodedFrameWords);
  auto* end = reinterpret_cast<std::byte*>(words.data());
  for (const Frame& frame : frames) end = encoder.Encode(lane::FrameHeader(frame[0]), frame, end);
  return {words.data(), FrameEncoder::Finish(words.data(), end)};
}

// Each word repeats its predecessor, differs from it in its low bits, or is new.
Frame MakeSimilarFrame(Frame frame, std::mt19937_64& random) {
  frame.resize(1 + random() % (random() % 8 == 0 ? lane::kMaxFrameWords : 2 * kCodedWordCount));
  for (Word& word : frame) {
    const Word value = random() >> random() % 64;
    const std::array<Word, 5> choices = {word, word ^ value, value, 0, random()};
    word = choices[random() % choices.size()];
  }
  return frame;
}

TEST(FrameCodecTest, RestoresEveryWordOfEveryFrame) {
  std::mt19937_64 random(1);
  FrameEncoder encoder;
  FrameDecoder decoder;
  Frame last_frame;
  for (int round = 0; round < 20'000; ++round) {
    std::vector<Frame> frames(1 + random() % 4);
    for (Frame& frame : frames) frame = last_frame = MakeSimilarFrame(last_frame, random);
    const std::vector<Word> record = EncodeFrames(encoder, frames);
    EncodedFrames input(record);
    for (const Frame& frame : frames) {
      ASSERT_TRUE(input.HasFrame());
      Frame decoded(frame.size());
      const std::optional<lane::FrameHeader> header = decoder.Decode(input, decoded.data());
      ASSERT_TRUE(header);
      decoded[0] = header->word();
      ASSERT_EQ(decoded, frame);
    }
    ASSERT_FALSE(input.HasFrame());
  }
}

TEST(FrameCodecTest, LargestFrameOfRandomWordsFitsItsBound) {
  FrameEncoder encoder;
  Frame frame(lane::kMaxFrameWords);
  std::ranges::generate(frame, std::mt19937_64(2));
  EXPECT_LT(EncodeFrames(encoder, {frame}).size(), kMaxEncodedFrameWords);
}

TEST(FrameCodecTest, RefusesATruncatedFrame) {
  for (const size_t word_count : {3, 16, 40}) {
    FrameEncoder encoder;
    Frame frame(word_count);
    std::ranges::generate(frame, std::mt19937_64(3));
    const std::vector<Word> record = EncodeFrames(encoder, {frame});
    for (auto end = record.begin() + 1; end != record.end(); ++end) {
      const std::vector<Word> prefix(record.begin(), end);
      EncodedFrames input(prefix);
      EXPECT_FALSE(FrameDecoder().Decode(input, frame.data()));
    }
  }
}

TEST(FrameCodecTest, RandomInputStaysWithinItsRecordAndOneFrame) {
  std::mt19937_64 random(4);
  FrameDecoder decoder;
  Frame frame(lane::kMaxFrameWords + 1);
  size_t decoded_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    std::vector<Word> record(1 + random() % 400);
    for (Word& word : record) {
      word = random() & 0x01ff'01ff'01ff'01ff;
      word &= random();
    }
    for (EncodedFrames input(record); input.HasFrame() && decoder.Decode(input, frame.data());)
      ++decoded_count;
    ASSERT_EQ(frame.back(), 0);
  }
  EXPECT_GT(decoded_count, 10'000);
}

TEST(FrameCodecTest, CapsuleWithTheSameTargetAndOneRandomArgumentTakesUnder24Bytes) {
  MirroredLane mirror(Side::kTenant, 1);
  mirror.SetMemory(lane::Mapping(lane::CreateLaneFile(), 0), lane::CreateDoorbell(), 1);
  mirror.StartOutput({});
  std::mt19937_64 random(5);
  wire::Target target = {.allocation_id = random(), .tenant_id = 7, .epoch = 3};
  std::ranges::generate(target.token, std::ref(random));
  constexpr size_t kFrameCount = 1000;
  lane::RingWriter writer(mirror.mapping().to_switch());
  for (size_t index = 0; index < kFrameCount; ++index)
    lane::WriteCapsule(writer, 0, index << 32 | index % 64, target, 0, {{random()}}, {});

  std::vector<Word> output(MirroredLane::kMaxWrittenWords);
  size_t word_count = 0;
  while (mirror.HasFrame())
    word_count += mirror.WriteFrames(output.data(), SIZE_MAX) - output.data();

  EXPECT_EQ(mirror.output_frame_number(), kFrameCount);
  EXPECT_LT(word_count * sizeof(Word), 24 * kFrameCount);
}

}  // namespace
}  // namespace capsule::relay
