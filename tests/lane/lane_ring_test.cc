#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "lane/frames.h"

namespace capsule::lane {
namespace {

using testing::ElementsAre;

class LaneRingTest : public testing::Test {
 protected:
  // Every word after the header is `value`.
  void Write(Word value, uint32_t word_count = 2) {
    ASSERT_TRUE(writer_.HasRoom());
    std::fill(writer_.GetFrame() + 1, writer_.GetFrame() + word_count, value);
    writer_.Publish(FrameHeader(FrameType::kReply), word_count);
  }
  Word Read() {
    EXPECT_TRUE(reader_.HasFrame());
    const Word value = reader_.frame()[1];
    reader_.Consume(reader_.LoadHeader());
    return value;
  }

  const std::unique_ptr<LaneMemory> memory_ = std::make_unique<LaneMemory>();
  const RingMemory ring_{memory_->to_switch.data(), &memory_->to_switch_control};
  RingWriter writer_{ring_};
  RingReader reader_{ring_};
};

TEST_F(LaneRingTest, DeliversFramesOfAnySizeInOrderAndNeverTakesOldBytesForOne) {
  std::mt19937_64 random(1);
  std::deque<std::pair<Word, uint32_t>> unread;
  for (int round = 0; round < 3000; ++round) {
    for (size_t count = random() % 60; count > 0 && writer_.HasRoom(); --count) {
      // Every 128th value looks like the next stamp.
      unread.emplace_back(random() | 1,
                          2 + random() % (random() % 4 == 0 ? kMaxFrameWords - 1 : 20));
      Write(unread.back().first, unread.back().second);
    }
    for (size_t count = random() % 64; count > 0 && !unread.empty(); --count, unread.pop_front()) {
      ASSERT_EQ(reader_.frame()[unread.front().second - 1], unread.front().first);
      ASSERT_EQ(Read(), unread.front().first);
    }
    reader_.Release();
    ASSERT_EQ(reader_.HasFrame(), !unread.empty());
  }
}

TEST_F(LaneRingTest, HoldsAsManyFramesAsItPromises) {
  ASSERT_TRUE(writer_.HasRoom(kChunkCount - 1));
  for (Word value = 0; value < kChunkCount - 1; ++value) Write(value, kMaxFrameWords);
  EXPECT_FALSE(writer_.HasRoom());
  EXPECT_EQ(Read(), 0);
  EXPECT_FALSE(writer_.HasRoom());
  reader_.Release();
  EXPECT_TRUE(writer_.HasRoom());
  EXPECT_FALSE(writer_.HasRoom(2));
}

TEST_F(LaneRingTest, UsesTwoChunksWithoutABacklog) {
  for (Word value = 0; value < 1000; ++value) {
    Write(value);
    ASSERT_EQ(Read(), value);
    reader_.Release();
    ASSERT_LT(reader_.GetPosition().line, 2 * kChunkLines);
  }
}

TEST_F(LaneRingTest, AsksForOneDoorbellForEachRequest) {
  Write(1);
  EXPECT_TRUE(writer_.TakeDoorbellRequest());
  Write(2);
  EXPECT_FALSE(writer_.TakeDoorbellRequest());
  Read();
  Read();
  reader_.RequestDoorbell();
  EXPECT_FALSE(writer_.TakeDoorbellRequest());
  Write(3);
  Write(4);
  EXPECT_TRUE(writer_.TakeDoorbellRequest());
  EXPECT_FALSE(writer_.TakeDoorbellRequest());
}

TEST_F(LaneRingTest, AStagedFrameHidesTheFramesAfterIt) {
  Word* const frame = writer_.GetFrame();
  frame[1] = 1;
  const Word header = writer_.Advance(FrameHeader(FrameType::kReply), 2);
  Write(2);
  EXPECT_FALSE(reader_.HasFrame());
  StoreHeader(frame, header);
  EXPECT_EQ(Read(), 1);
  EXPECT_EQ(Read(), 2);
}

TEST_F(LaneRingTest, TheWriterFindsItsUnreadFrames) {
  for (Word value = 0; value < 100; ++value) Write(value);
  for (int count = 0; count < 60; ++count) Read();
  reader_.Release();
  ASSERT_TRUE(writer_.HasRoom(kChunkCount - 2));
  for (const RingPosition position : {reader_.GetPosition(), writer_.GetFirstRetainedPosition()}) {
    ASSERT_LE(position.frame_number, 60);
    reader_ = RingReader(ring_, position);
    for (Word value = position.frame_number; value < 100; ++value) ASSERT_EQ(Read(), value);
    EXPECT_FALSE(reader_.HasFrame());
  }
}

TEST_F(LaneRingTest, ACapsuleWithTwoArgumentsFillsOneLine) {
  WriteCapsule(writer_, wire::kTraceFlag, 9, {.allocation_id = 5}, 3, {{1, 2}}, {});
  const FrameHeader header = reader_.LoadHeader();
  EXPECT_EQ(header.next_line(), 1);
  EXPECT_EQ(header.flags(), wire::kTraceFlag);
  const auto view = ParseCapsule(header, reader_.frame(), memory_->programs.data());
  ASSERT_TRUE(view);
  EXPECT_EQ(view->frame->request_id, 9);
  EXPECT_EQ(view->frame->target.allocation_id, 5);
  EXPECT_THAT(view->arguments, ElementsAre(1, 2));
  EXPECT_EQ(view->program, &memory_->programs[3 * kSegmentWords]);
}

TEST_F(LaneRingTest, NoHeaderLeadsAParserBeyondTheMemory) {
  const Word* const last_line = &memory_->to_tenant[(kRingLines - 1) * kLineWords];
  const Word* const end = memory_->padding.data() + memory_->padding.size();
  for (const uint8_t segment_index : {uint8_t{kInlineProgram - 1}, kInlineProgram}) {
    const auto view = ParseCapsule(
        FrameHeader(FrameType::kCapsule, 0, kMaxArgumentWords, segment_index, kMaxPayloadBytes),
        last_line, memory_->programs.data());
    ASSERT_TRUE(view);
    EXPECT_LE(view->program + kMaxProgramWords,
              segment_index == kInlineProgram ? end : memory_->to_switch.data());
  }
  for (const FrameType type : {FrameType::kCapsule, FrameType::kEndpointReply}) {
    for (const FrameHeader header :
         {FrameHeader(type, 0, kMaxArgumentWords + 1),
          FrameHeader(type, 0, 0, 0, kMaxPayloadBytes + 1),
          FrameHeader(FrameType::kEndpointReply, 0, 0, kMaxResultWords + 1),
          FrameHeader(FrameType::kClose)}) {
      EXPECT_FALSE(ParseCapsule(header, last_line, memory_->programs.data()));
      EXPECT_FALSE(ParseEndpointFrame(FrameType::kEndpointReply, header, last_line));
    }
  }
}

}  // namespace
}  // namespace capsule::lane
