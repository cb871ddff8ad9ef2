#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "pipeline/test_switch.h"
#include "wire/outbox.h"
#include "wire/reader.h"

namespace capsule::wire {
namespace {

using pipeline::AssembleOrAbort;
using pipeline::ToVector;
using testing::Each;
using testing::ElementsAre;

std::vector<Word> GetWords(const SendBuffer& buffer) {
  const auto* words = reinterpret_cast<const Word*>(buffer.bytes().data());
  return {words, words + buffer.bytes().size() / sizeof(Word)};
}

TEST(RecordTest, RequestHasTheDocumentedBytes) {
  SendBuffer buffer;
  const std::vector<std::byte> stale(200, std::byte{0xff});
  buffer.AppendReply({}, {}, stale);
  buffer.Clear();
  buffer.numbering() = {.sender_id = 0x77, .next_sequence = 9, .first_unacknowledged = 6};
  buffer.AppendCapsule({0xa1, 0xb2, 0xc3, {0xd4}}, 0xe5, AssembleOrAbort(".argument a\ndrop"),
                       {{0xf6}}, std::as_bytes(std::span("hi", 2)), kTraceFlag);
  EXPECT_THAT(GetWords(buffer), ElementsAre(0x0070'0002'5350'4143, 0x0000'0003'0000'0007, 0x77, 9,
                                            0x0000'0001'0100'0101, 2, 0x0000'0002'0001'0102, 0xe5,
                                            0xa1, 0x0000'00c3'0000'00b2, 0xd4, 0, 0xf6, 0x6968));
}

TEST(RecordTest, EveryDatagramOfABatchStandsAlone) {
  std::vector<Program> programs;
  programs.reserve(3);
  for (int index = 0; index < 3; ++index) {
    programs.push_back(AssembleOrAbort(fmt::format(".argument a\nforward {}", index)));
  }
  SendBuffer buffer;
  uint64_t capsule_count = 0;
  while (buffer.AppendCapsule({}, capsule_count, programs[capsule_count % 3], {{capsule_count}})) {
    ++capsule_count;
  }
  ASSERT_EQ(buffer.datagram_count(), kMaxDatagramsPerSend);

  uint64_t next_id = 0;
  for (size_t index = 0; index < buffer.datagram_count(); ++index) {
    RecordReader reader(buffer.GetDatagram(index));
    std::vector<Word> constants;
    while (!reader.IsComplete()) {
      if (const auto* program = reader.ReadProgram()) constants.push_back(*program->constants());
      const RequestView request = reader.ReadRequest().value();
      ASSERT_THAT(ToVector(request.arguments), ElementsAre(next_id));
      ASSERT_EQ(constants.at(request.header->program_index), next_id++ % 3);
    }
    EXPECT_EQ(constants.size(), 3);
  }
  EXPECT_EQ(next_id, capsule_count);
}

TEST(RecordTest, PaddingRevealsNothingOfEarlierContents) {
  SendBuffer buffer;
  const std::vector<std::byte> stale(1176, std::byte{0xff});
  buffer.AppendReply({}, {}, stale);
  buffer.Clear();
  buffer.AppendReply({}, {});
  buffer.AppendReply({}, std::vector<Word>(4), stale);
  ASSERT_EQ(buffer.datagram_count(), 2);
  EXPECT_THAT(ToVector(buffer.GetDatagram(0).subspan(32)), Each(std::byte{0}));
}

TEST(RecordTest, LargestProgramAndPayloadFit) {
  std::string source = ".argument a[32]\n.result b[32]\n.array data[6]\n";
  for (uint32_t index = 1; index < isa::kMaxInstructions; ++index) {
    source += index % 16 == 0 ? fmt::format("write data.{}[0], 0\n", index / 16)
                              : fmt::format("mov b.0, {}\n", index % isa::kMaxConstants);
  }
  source += "forward 0";
  const Program program = AssembleOrAbort(source);
  SendBuffer buffer({}, 2);
  EXPECT_TRUE(buffer.AppendCapsule(
      {}, 0, program, std::vector<Word>(32),
      std::vector<std::byte>(GetMaxPayloadBytes(program, program.argument_count()))));
  EXPECT_EQ(buffer.bytes().size(), 2 * kMaxDatagramBytes);
  EXPECT_FALSE(buffer.AppendProbe({}, 1));
}

TEST(RecordTest, ReaderRefusesDamagedHeaders) {
  SendBuffer buffer;
  buffer.AppendReply({}, {{1, 2}});
  // The magic, the version, the part, both bytes of the size, the type, the result count and the
  // payload size.
  for (const size_t offset : {0, 4, 5, 6, 7, 8, 10, 12}) {
    std::vector<std::byte> bytes = ToVector(buffer.bytes());
    bytes[offset] ^= std::byte{0x20};
    RecordReader reader(bytes);
    EXPECT_FALSE(reader.ReadReply()) << offset;
    EXPECT_FALSE(reader.IsComplete()) << offset;
  }
}

TEST(OutboxTest, KeepsTheOrderOfEachDestinationWhenItOverflows) {
  for (const uint16_t destination_count : {1, 5, 300}) {
    pipeline::DatagramRecorder recorder;
    Outbox outbox(recorder);
    std::map<Address, std::vector<uint64_t>> expected;
    for (uint64_t request_id = 0; request_id < 3000; ++request_id) {
      const Address destination{1, static_cast<uint16_t>(request_id * 7 % destination_count)};
      outbox.AddReply(destination, {.request_id = request_id}, std::vector<Word>(request_id % 33));
      expected[destination].push_back(request_id);
    }
    outbox.Flush();
    pipeline::Output output;
    for (auto& datagram : recorder.TakeDatagrams()) output.Add(std::move(datagram));
    std::map<Address, std::vector<uint64_t>> actual;
    for (const auto& reply : output.replies) {
      actual[reply.destination].push_back(reply.header.request_id);
    }
    EXPECT_EQ(actual, expected);
  }
}

TEST(SendBufferDeathTest, SizeLimitCountsTheSenderRecord) {
  const Program program;
  std::vector<std::byte> payload(kMaxCapsuleBytes - program.bytes().size());
  SendBuffer buffer;
  EXPECT_TRUE(buffer.AppendCapsule({}, 1, program, {}, payload));
  payload.emplace_back();
  EXPECT_DEATH(buffer.AppendCapsule({}, 2, program, {}, payload), "exceed the limit");
}

TEST(SendBufferDeathTest, ForkedChildGeneratesFragmentIdsOfItsOwn) {
  const auto generate_id = [] {
    SendBuffer buffer;
    buffer.AppendCapsule({}, 1, Program(), {}, std::vector<std::byte>(kMaxPayloadBytes));
    return reinterpret_cast<const FragmentHeader*>(buffer.bytes().data())->id;
  };
  generate_id();
  std::array<int, 2> descriptors = {};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  uint64_t child_id = 0;
  const auto report_id = [&] {
    child_id = generate_id();
    _exit(write(descriptors[1], &child_id, sizeof(child_id)));
  };
  ASSERT_EXIT(report_id(), testing::ExitedWithCode(sizeof(child_id)), "");
  ASSERT_EQ(read(descriptors[0], &child_id, sizeof(child_id)), sizeof(child_id));
  EXPECT_NE(generate_id(), child_id);
}

}  // namespace
}  // namespace capsule::wire
