// Runs tshark with the dissector on capture files of datagrams from the production encoder.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/file.h"
#include "fleet/child_process.h"
#include "isa/opcode_table.h"
#include "support/test_helpers.h"
#include "wire/send_buffer.h"

namespace capsule::wire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kScriptOption =
    "lua_script:" CAPSULE_SOURCE_DIRECTORY "/tools/wireshark/capsule.lua";
constexpr Target kTarget = {0x1000000000abc, 7, 3, {1, 2}};

template <typename Value>
void AppendBytes(std::string& text, const Value& value) {
  text.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

class DissectorTest : public testing::Test {
 protected:
  // The link type of the capture is raw IPv4.
  DissectorTest() {
    AppendBytes(capture_, std::array<uint32_t, 6>{0xa1b2c3d4, 0x40002, 0, 0, 65535, 101});
  }

  void AddPacket(std::span<const std::byte> payload) {
    const auto size = static_cast<uint16_t>(28 + payload.size());
    AppendBytes(capture_, std::array<uint32_t, 4>{0, 0, size, size});
    for (const int field :
         {0x4500, int{size}, 0, 0, 0x4011, 0, 0x7f00, 1, 0x7f00, 1, 40000, 40001, size - 20, 0}) {
      AppendBytes(capture_, htons(field));
    }
    capture_.append(reinterpret_cast<const char*>(payload.data()), payload.size());
  }

  // Copies of `buffer_`, each with `change_count` random bytes.
  void AddDamagedPackets(int change_count) {
    std::mt19937 random(1);
    for (int packet = 0; packet < 1000; ++packet) {
      std::vector bytes(buffer_.bytes().begin(), buffer_.bytes().end());
      for (int change = 0; change < change_count; ++change) {
        bytes[4 + random() % (bytes.size() - 4)] =
            static_cast<std::byte>(random() >> random() % 32);
      }
      AddPacket(bytes);
    }
  }

  std::string RunTshark(const std::vector<std::string>& options) {
    const std::string path = directory_.path() / "capture.pcap";
    EXPECT_OK(WriteFileAtomically(path, capture_));
    std::vector<std::string> arguments = {"tshark", "-n", "-X", kScriptOption, "-r", path};
    arguments.insert(arguments.end(), options.begin(), options.end());
    ProcessOptions process;
    process.arguments = arguments;
    const CommandResult result = RunCommand(process).value();
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_THAT(result.output, Not(HasSubstr("Lua Error")));
    return result.output;
  }

  // One line for each packet, with the values of the fields capsule.<name> separated by "|".
  std::vector<std::string> GetFields(const std::vector<std::string>& names) {
    std::vector<std::string> options = {"-T", "fields", "-E", "separator=|"};
    for (const std::string& name : names) options.insert(options.end(), {"-e", "capsule." + name});
    std::vector<std::string> lines = absl::StrSplit(RunTshark(options), '\n');
    std::erase_if(lines, [](const std::string& line) { return line.find('|') == line.npos; });
    return lines;
  }

  const Program program_ = Program::Assemble(R"(
    .array counts
    .argument index, amount
    .result total
      add_fetch total, counts[index], amount
      add total, total, 1000
      reply)")
                               .value();
  SendBuffer buffer_;

 private:
  TemporaryDirectory directory_;
  std::string capture_;
};

std::span<const std::byte> ToBytes(std::string_view text) { return std::as_bytes(std::span(text)); }

TEST_F(DissectorTest, DecodesRequests) {
  buffer_.AppendCapsule(kTarget, 11, program_, std::array<Word, 2>{5, UINT64_MAX}, ToBytes("abc"));
  buffer_.AppendProbe(kTarget, 12);
  AddPacket(buffer_.bytes());
  EXPECT_THAT(GetFields({"type", "request_id", "tenant_id", "epoch", "argument", "payload",
                         "constant", "allocation_id", "malformed"}),
              ElementsAre("7,1,2,3|11,12|7,7|3,3|5,18446744073709551615|616263|1000|"
                          "0x0001000000000abc,0x0001000000000abc|"));
  EXPECT_THAT(RunTshark({}), HasSubstr("program=1 capsule=1 probe=1"));
}

TEST_F(DissectorTest, DecodesSenderRecordsAndFragments) {
  buffer_.numbering() = {.sender_id = 0xab, .next_sequence = 9, .first_unacknowledged = 7};
  buffer_.AppendCapsule(kTarget, 11, program_, std::array<Word, 2>{});
  buffer_.AppendReply({}, {}, std::vector<std::byte>(kMaxPayloadBytes));
  AddPacket(buffer_.bytes());
  EXPECT_THAT(GetFields({"sender_id", "sequence", "unacknowledged_count", "part", "malformed"}),
              ElementsAre("0x00000000000000ab|9|2|0,1,2|"));
}

TEST_F(DissectorTest, DecodesAShortCapsule) {
  buffer_.AppendCapsule(kTarget, 11, program_, std::array<Word, 2>{1, 2});
  buffer_.AppendCapsule(kTarget, 12, program_, std::array<Word, 2>{3, 4}, ToBytes("abc"));
  AddPacket(buffer_.bytes());
  EXPECT_THAT(GetFields({"type", "request_id", "tenant_id", "argument", "payload", "malformed"}),
              ElementsAre("7,1,2,6|11,12|7|1,2,3,4|616263|"));
}

TEST_F(DissectorTest, DecodesRepliesAndForwards) {
  const TraceStep step = {.stage = 4, .row = 9, .old_value = 1, .new_value = 2};
  buffer_.AppendReply({.flags = kTraceFlag, .request_id = 1, .version = 8}, std::array<Word, 1>{6},
                      std::as_bytes(std::span(&step, 1)));
  AddPacket(buffer_.bytes());
  buffer_.Clear();
  buffer_.AppendReply({.status = ReplyStatus::kMoved}, std::array{PackAddress({0x0a010203, 700})});
  AddPacket(buffer_.bytes());
  buffer_.Clear();
  buffer_.AppendForward({.client_port = 900, .version = 5, .client_ip = 0x0a000001},
                        std::array<Word, 1>{1}, std::array<Word, 2>{2, 3}, ToBytes("z"));
  AddPacket(buffer_.bytes());
  EXPECT_THAT(GetFields({"version", "trace.stage", "trace.row", "trace.new_value", "moved_ip",
                         "moved_port", "client_ip", "client_port", "payload"}),
              ElementsAre("8|4|9|2|||||", "0||||10.1.2.3|700|||", "5||||||10.0.0.1|900|7a"));
  EXPECT_THAT(GetFields({"argument", "result"}), ElementsAre("|6", testing::_, "1|2,3"));
}

TEST_F(DissectorTest, SplitsASegmentedSend) {
  std::vector<int> request_ids;
  for (int id = 0; id < 200; ++id) {
    ASSERT_TRUE(buffer_.AppendCapsule(kTarget, id, program_, std::array<Word, 2>{}));
    request_ids.push_back(id);
  }
  ASSERT_GT(buffer_.datagram_count(), 3);
  AddPacket(buffer_.bytes());
  EXPECT_THAT(GetFields({"request_id", "malformed"}),
              ElementsAre(fmt::format("{}|", fmt::join(request_ids, ","))));
}

TEST_F(DissectorTest, NamesEveryOpcodeAndStatusAsTheLibraryDoes) {
  std::vector<std::string> expected_lines;
  for (uint8_t value = 0; value < 128; ++value) {
    const std::string_view name = GetReplyStatusName(ReplyStatus{value});
    if (name == GetReplyStatusName(ReplyStatus{255})) continue;
    buffer_.AppendReply({.status = ReplyStatus{value}}, {});
    expected_lines.push_back(fmt::format("Status: {} ({})", name, value));
  }
  AddPacket(buffer_.bytes());
  std::string datagram;
  AppendBytes(datagram, DatagramHeader{.size = 8 * (2 + isa::kOpcodeCount)});
  AppendBytes(datagram, isa::ProgramHeader{.instruction_count = isa::kOpcodeCount});
  for (uint8_t value = 0; value < isa::kOpcodeCount; ++value) {
    AppendBytes(datagram, isa::Instruction{.opcode = isa::Opcode{value}});
    expected_lines.push_back(
        fmt::format("opcode: {} ({})", isa::kOpcodeTable[value].mnemonic, value));
  }
  AddPacket(ToBytes(datagram));
  const std::string output = RunTshark({"-V"});
  for (const std::string& line : expected_lines) EXPECT_NE(output.find(line), output.npos) << line;
}

TEST_F(DissectorTest, ReportsDamagedDatagramsWithoutAnError) {
  buffer_.AppendCapsule(kTarget, 1, program_, std::array<Word, 2>{}, ToBytes("abc"));
  buffer_.AppendReply({.flags = kTraceFlag}, std::array<Word, 1>{}, ToBytes("not a trace"));
  buffer_.AppendForward({}, {}, {}, {});
  AddPacket(buffer_.bytes().first(40));
  EXPECT_THAT(RunTshark({"-V"}), HasSubstr("the size exceeds the captured bytes"));
  AddDamagedPackets(/*change_count=*/8);
  EXPECT_THAT(RunTshark({"-V"}), HasSubstr("a record exceeds the size"));
}

}  // namespace
}  // namespace capsule::wire
