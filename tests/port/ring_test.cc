#include "port/ring.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <deque>
#include <random>
#include <set>
#include <vector>

#include "port/link_table.h"

namespace capsule::port {
namespace {

using enum RingWriter::Result;
using Bytes = std::vector<std::byte>;

class RingTest : public testing::Test {
 protected:
  static constexpr uint64_t kFirstStamp = 0x9e3779b97f4a7c15;

  Bytes GenerateBytes(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random_()); });
    return bytes;
  }

  bool HasDatagram() {
    while (reader_.HasFrame() && reader_.GetFrame().bytes.empty()) reader_.ConsumeFrame();
    return reader_.HasFrame();
  }

  Bytes ReadFrame() {
    const std::span<const std::byte> bytes = reader_.GetFrame().bytes;
    Bytes copy(bytes.begin(), bytes.end());
    reader_.ConsumeFrame();
    return copy;
  }

  // On the heap, so that ASan checks its bounds.
  const std::unique_ptr<LinkMemory> memory_ = std::make_unique<LinkMemory>();
  const RingMemory ring_{memory_->data[1], kFirstStamp};
  RingWriter writer_{ring_};
  RingReader reader_{ring_};
  std::mt19937_64 random_;
};

TEST_F(RingTest, EqualsAQueueForAnyBacklog) {
  std::deque<Bytes> expected;
  size_t refusal_count = 0;
  for (int round = 0; round < 100; ++round) {
    for (size_t count = random_() % 400; count > 0; --count) {
      Bytes datagram = GenerateBytes(1 + random_() % kMaxDatagramBytes);
      if (writer_.Write(datagram, 0) == kWritten) {
        expected.push_back(std::move(datagram));
      } else {
        ++refusal_count;
        ASSERT_GE(expected.size(), kChunkCount - 3);
      }
    }
    for (size_t count = random_() % 400; count > 0 && !expected.empty(); --count) {
      ASSERT_TRUE(HasDatagram());
      ASSERT_EQ(ReadFrame(), expected.front());
      expected.pop_front();
    }
    ASSERT_EQ(HasDatagram(), !expected.empty());
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(RingTest, UsesTwoChunksWithoutABacklog) {
  std::set<size_t> chunk_indexes;
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_EQ(writer_.Write(Bytes(200), 0), kWritten);
    chunk_indexes.insert((reader_.GetFrame().bytes.data() - ring_.data) / kChunkBytes);
    reader_.ConsumeFrame();
  }
  EXPECT_EQ(chunk_indexes, (std::set<size_t>{0, 1}));
}

TEST_F(RingTest, OnlyTheFirstFrameAfterARequestNeedsADoorbell) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(reader_.RequestDoorbell());
    ASSERT_FALSE(reader_.HasFrame());
    ASSERT_EQ(writer_.Write(Bytes(1 + random_() % kMaxDatagramBytes), 0), kNeedsDoorbell);
    ASSERT_FALSE(reader_.RequestDoorbell());
    ASSERT_EQ(writer_.Write(Bytes(1 + random_() % kMaxDatagramBytes), 0), kWritten);
    while (reader_.HasFrame()) reader_.ConsumeFrame();
  }
}

TEST_F(RingTest, ClosingRefusesTheNextFrameAndKeepsTheEarlierOnes) {
  for (size_t size = 1; size <= 100; ++size) writer_.Write(Bytes(size), 0);
  reader_.Close();
  EXPECT_EQ(writer_.Write(Bytes(1), 0), kRefused);
  for (size_t size = 1; size <= 100; ++size) {
    ASSERT_TRUE(HasDatagram());
    EXPECT_EQ(ReadFrame().size(), size);
  }
}

TEST_F(RingTest, RandomHeadersKeepTheReaderInsideTheMapping) {
  auto* header = reinterpret_cast<FrameHeader*>(ring_.data + sizeof(RingControl));
  for (uint64_t count = 0; count < 200'000; ++count) {
    header->size = random_();
    header->next_line = random_();
    header->stamp = kFirstStamp + count;
    ASSERT_TRUE(reader_.HasFrame());
    const std::span<const std::byte> bytes = reader_.GetFrame().bytes;
    ASSERT_LE(bytes.size(), kMaxDatagramBytes);
    ASSERT_GE(bytes.data(), ring_.data);
    ASSERT_LE(bytes.data() + bytes.size(), reinterpret_cast<std::byte*>(memory_.get() + 1));
    ReadFrame();
    header = reinterpret_cast<FrameHeader*>(ring_.data +
                                            header->next_line * kCacheLineBytes % kRingBytes);
  }
}

TEST_F(RingTest, RandomReadCountsKeepTheWriterInsideItsRing) {
  const Bytes datagram(kMaxDatagramBytes, std::byte{0xff});
  for (int count = 0; count < 200'000; ++count) {
    ring_.control().read_count =
        count % 2 == 0 ? random_() : writer_.write_count() - random_() % 500;
    writer_.Write(std::span(datagram).first(random_() % (kMaxDatagramBytes + 1)), 0);
  }
  EXPECT_GT(writer_.write_count(), 100'000);
  EXPECT_EQ(std::ranges::count(memory_->data[0], std::byte{0}), kRingBytes);
  EXPECT_EQ(memory_->cookie, 0);
}

TEST(LinkMemoryTest, CannotBeResized) {
  const FileDescriptor file = CreateLinkMemory();
  EXPECT_NE(MapLinkMemory(file), nullptr);
  EXPECT_NE(ftruncate(file.get(), 0), 0);
}

TEST(LinkMemoryTest, FileWithoutSealsIsNotMapped) {
  const FileDescriptor file(memfd_create("unsealed", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), sizeof(LinkMemory)), 0);
  EXPECT_EQ(MapLinkMemory(file), nullptr);
}

// The reader's next frame lies beyond the first page of its ring.
class RemovedLinkTest : public testing::Test {
 protected:
  RemovedLinkTest() {
    const Bytes datagram(kMaxDatagramBytes, std::byte{0xff});
    for (int count = 0; count < 5; ++count) offerer_.writer.Write(datagram, 0);
    for (int count = 0; count < 4; ++count) acceptor_.reader.ConsumeFrame();
  }

  const FileDescriptor file_ = CreateLinkMemory();
  const LinkDescription description_{.first_stamp = 0x9e3779b97f4a7c15};
  Link offerer_{Link::Side::kOfferer, {}, description_, MapLinkMemory(file_), {}};
  Link acceptor_{Link::Side::kAcceptor, {}, description_, MapLinkMemory(file_), {}};
};

TEST_F(RemovedLinkTest, FrameThatIsDiscardedDuringItsCopyIsNotDelivered) {
  ASSERT_TRUE(acceptor_.reader.HasFrame());
  const RingReader::Frame frame = acceptor_.reader.GetFrame();
  ASSERT_EQ(frame.bytes.size(), kMaxDatagramBytes);
  offerer_.Close();
  offerer_.DiscardFrames();
  wire::ReceiveBuffer buffer(1);
  ReceiveFrame(acceptor_, frame, buffer);
  EXPECT_TRUE(buffer.datagrams().empty());
  EXPECT_FALSE(acceptor_.reader.HasFrame());
}

}  // namespace
}  // namespace capsule::port
