#include "memcached/command.h"

#include <gtest/gtest.h>

#include <string>

#include "memcached/binary_protocol.h"
#include "memcached/coherence.h"
#include "memcached/expiry_detector.h"

namespace capsule::memcached {
namespace {

using namespace std::string_literals;

struct Case {
  std::string input;
  CommandKind kind;
  std::string keys{};
  std::string reply{};
};

TEST(ParseCommandTest, ParsesACommandOnlyWhenItIsComplete) {
  using enum CommandKind;
  const std::string long_key(251, 'k');
  const std::string bad_format = "CLIENT_ERROR bad command line format";
  const std::vector<Case> cases = {
      {"get a  b\r\n", kRead, " a  b"},
      {"gats 5 a\n", kReadAndTouch, " a"},
      {"set k 1 -1 4 noreply\r\n\r\n\r\n\r\n", kRelay, "k"},
      {"cas k 1 0 +0 9\r\n\r\n", kRelay, "k"},
      {"delete noreply\r\n", kRelay, "noreply"},
      {" incr k 1 \r\n", kRelay, "k"},
      {"set k 0 0 1\r\nxyz", kRelay, "k"},
      {"delete a\0b\r\n"s, kRelay, "a"},
      {"mg k v\r\n", kRelay, "k"},
      {"ms k 2 T5\r\nmn\r\n", kRelay, "k"},
      {"md aw== b\r\n", kRelay, "aw=="},
      {"md a*w== b\r\n", kFlush, "a*w=="},
      {"flush_all 10 noreply\r\n", kFlush},
      {"mn\r\n", kLocal, "", "MN"},
      {"get\r\n", kLocal, "", "ERROR"},
      {"\r\n", kLocal, "", "ERROR"},
      {"set k 0 0\r\n", kLocal, "", "ERROR"},
      {"set k 0 0 1 a b c d e\r\n", kLocal, "", "ERROR"},
      {"get a " + long_key + "\r\n", kRelay, "", ""},
      {"set " + long_key + " 0 0 1\r\n", kLocal, "", bad_format},
      {"set k -1 0 1\r\n", kLocal, "", bad_format},
      {"set k 0 0 -1\r\n", kLocal, "", bad_format},
      {"set k 0 0 -1 noreply\r\n", kLocal},
      {"set k 0 0 4294967297\r\n", kLocal, "", bad_format},
      {"ms k\r\n", kLocal, "", bad_format},
      {"set k 0 0 2000000000\r\n", kOversizedStore, "k", "SERVER_ERROR object too large for cache"},
      {"GET / HTTP/1.1\r\n", kClose},
      {"quit\r\n", kClose},
  };
  for (const Case& expected : cases) {
    SCOPED_TRACE(expected.input);
    for (size_t length = 0; length < expected.input.size(); ++length) {
      std::string_view prefix = std::string_view(expected.input).substr(0, length);
      ASSERT_FALSE(ParseCommand(prefix));
      ASSERT_EQ(prefix.size(), length);
    }
    const std::string text = expected.input + "next";
    std::string_view input = text;
    const Command command = ParseCommand(input).value_or(Command{.reply = "incomplete"});
    EXPECT_EQ(input, "next");
    EXPECT_EQ(command.kind, expected.kind);
    EXPECT_EQ(command.bytes, expected.input);
    EXPECT_EQ(command.keys, expected.keys);
    EXPECT_EQ(command.reply, expected.reply);
  }
}

TEST(ParseCommandTest, RelaysNoLineThatCouldMakeTheOriginDisconnect) {
  const std::string long_line = "delete" + std::string(3000, ' ');
  for (const auto& [text, kind] :
       {std::pair(long_line, CommandKind::kClose),
        {long_line + "k\r\n", CommandKind::kLocal},
        {"get " + std::string(kMaxLineBytes, 'x'), CommandKind::kClose}}) {
    std::string_view input = text;
    EXPECT_EQ(ParseCommand(input).value().kind, kind);
  }
}

TEST(ParseCommandTest, EndsACommandWhereAStrictOriginDoes) {
  for (const std::string& expected :
       {" set k 0 0 2\r\n"s, "ms k 2 !\r\n"s, "set k 0 0 +2\r\n"s, "set k 0 0 2\0\r\n"s,
        "set k x 0 2\r\nmn\r\n"s, "set k 0 0 2 a b\r\nmn\r\n"s}) {
    const std::string text = expected + "mn\r\n";
    std::string_view input = text;
    EXPECT_EQ(ParseCommand(input, Dialect::kStrict).value().bytes, expected);
  }
}

TEST(ParseCommandTest, BothDumpsEndWithoutANoOp) {
  for (std::string_view input : {"lru_crawler metadump all\r\n", "lru_crawler mgdump 1\r\n"}) {
    EXPECT_EQ(ParseCommand(input).value().reply_format, ReplyFormat::kDump);
  }
}

TEST(ParseBinaryCommandTest, FindsTheKeyOfACompletePacket) {
  // A set with 8 bytes of extras, the key "key" and the value "v".
  const std::string packet = "\x80\x01\0\3\x08\0\0\0\0\0\0\x0c"s + std::string(20, '\0') + "keyv";
  for (size_t length = 1; length < packet.size(); ++length) {
    EXPECT_FALSE(ParseBinaryCommand(std::string_view(packet).substr(0, length)));
  }
  EXPECT_EQ(ParseBinaryCommand(packet + packet).value().bytes.size(), packet.size());
  EXPECT_EQ(ParseBinaryCommand(packet).value().keys, "key");
  EXPECT_EQ(ParseBinaryCommand("get").value().kind, CommandKind::kClose);
}

TEST(CoherenceTest, ScheduledFlushLimitsOnlyItemsThatWereReadBeforeItsEnd) {
  Coherence coherence;
  const auto make_time = [](int time_s) { return TimePoint(std::chrono::seconds(time_s)); };
  coherence.ScheduleFlush(make_time(1), make_time(50), make_time(56));
  coherence.ScheduleFlush(make_time(2), make_time(20), make_time(26));
  EXPECT_EQ(coherence.GetDeadline(make_time(55)), make_time(20));
  EXPECT_EQ(coherence.GetDeadline(make_time(56)), TimePoint::max());
  coherence.ScheduleFlush(make_time(60), make_time(90), make_time(96));
  EXPECT_EQ(coherence.GetDeadline(make_time(61)), make_time(90));
}

TEST(CoherenceTest, WritesFlushesAndSuspensionsPreventFills) {
  Coherence coherence;
  const TimePoint now = Clock::now();
  coherence.BeginWrite(1);
  coherence.BeginWrite(1);
  coherence.EndWrite(1);
  EXPECT_EQ(coherence.GetFillGeneration(1, now), std::nullopt);
  EXPECT_EQ(coherence.GetFillGeneration(2, now), 0);
  coherence.EndWrite(1);
  coherence.BeginFlush();
  EXPECT_EQ(coherence.GetFillGeneration(1, now), std::nullopt);
  coherence.EndFlush();
  EXPECT_EQ(coherence.GetFillGeneration(1, now), 3);
  coherence.SuspendFills(now + std::chrono::seconds(9));
  coherence.SuspendFills(now + std::chrono::seconds(1));
  EXPECT_EQ(coherence.GetFillGeneration(1, now + std::chrono::seconds(8)), std::nullopt);
  EXPECT_EQ(coherence.GetFillGeneration(1, now + std::chrono::seconds(9)), 5);
  coherence.BeginWrite(1);
  EXPECT_EQ(coherence.GetGeneration(1), 6);
  EXPECT_EQ(coherence.GetGeneration(2), 3);
}

TEST(ExpiryDetectorTest, ProofOutlastsOnlyWritesOfOtherKeys) {
  const auto detector = std::make_unique<ExpiryDetector>();
  const auto confirm_generation = [&](uint32_t generation) {
    return detector->ConfirmNoExpiry({.key_hash = 1, .generation = generation},
                                     detector->GetTickCount());
  };
  for (int64_t time_s = 1; time_s <= 3; ++time_s) {
    EXPECT_FALSE(confirm_generation(0));
    detector->RecordOriginTime(time_s);
  }
  EXPECT_TRUE(confirm_generation(0));
  detector->RecordWrite(1 + (Word{1} << 32));
  EXPECT_TRUE(confirm_generation(1));
  detector->RecordWrite(1);
  EXPECT_FALSE(confirm_generation(2));
}

}  // namespace
}  // namespace capsule::memcached
