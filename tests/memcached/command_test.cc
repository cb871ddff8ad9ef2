#include "memcached/command.h"

#include <gtest/gtest.h>

#include <string>

#include "memcached/coherence.h"

namespace capsule::memcached {
namespace {

using namespace std::string_literals;

struct Case {
  std::string input;
  CommandKind kind;
  std::string line{};
  std::string keys{};
  std::string error{};
  bool noreply = false;
};

TEST(ParseCommandTest, ParsesACommandOnlyWhenItIsComplete) {
  using enum CommandKind;
  const std::string long_key(251, 'k');
  const std::string bad_format = "CLIENT_ERROR bad command line format";
  const std::vector<Case> cases = {
      {"get a  b\r\n", kRead, "get a  b", " a  b"},
      {"gats 5 a\n", kReadAndTouch, "gats 5 a", " a"},
      {"set k 1 -1 4 noreply\r\n\r\n\r\n\r\n", kWrite, "set k 1 -1 4", "k", "", true},
      {"cas k 1 0 0 9\r\n\r\n", kWrite, "cas k 1 0 0 9", "k"},
      {"delete noreply\r\n", kWrite, "delete noreply", "noreply"},
      {"delete k 0 noreply\r\n", kWrite, "delete k 0", "k", "", true},
      {" incr k 1 \r\n", kWrite, "incr k 1", "k"},
      {"flush_all 10 noreply\r\n", kFlush, "flush_all 10", "", "", true},
      {"get\r\n", kInvalid, "", "", "ERROR"},
      {"\r\n", kInvalid, "", "", "ERROR"},
      {"mg k v\r\n", kInvalid, "", "", "ERROR"},
      {"set k 0 0\r\n", kInvalid, "", "", "ERROR"},
      {"set k 0 0 1 a b c d e\r\n", kInvalid, "", "", "ERROR"},
      {"get a " + long_key + "\r\n", kInvalid, "", "", bad_format},
      {"set " + long_key + " 0 0 1\r\nx\r\n", kInvalid, "", "", bad_format},
      {"set k -1 0 1\r\nx\r\n", kInvalid, "", "", bad_format},
      {"set k 0 0 -1\r\n", kInvalid, "", "", bad_format},
      {"set k 0 0 1\r\nxyz", kInvalid, "", "", "CLIENT_ERROR bad data chunk"},
      {"set k 0 0 4294967295\r\n", kClose, "", "", "SERVER_ERROR object too large for cache"},
      {"delete a\0b\r\n"s, kClose, "", "", bad_format},
      {"incr k noreply\r\n", kInvalid, "", "", bad_format, true},
      {"delete k noreply noreply\r\n", kInvalid, "", "", bad_format, true},
      {"delete" + std::string(1024, ' ') + "k\r\n", kClose, "", "", "CLIENT_ERROR line too long"},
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
    const Command command = ParseCommand(input).value_or(Command{.error = "incomplete"});
    EXPECT_EQ(input, "next");
    EXPECT_EQ(command.kind, expected.kind);
    EXPECT_EQ(command.line, expected.line);
    EXPECT_EQ(command.keys, expected.keys);
    EXPECT_EQ(command.error, expected.error);
    EXPECT_EQ(command.noreply, expected.noreply);
  }
}

TEST(ParseCommandTest, ClosesOnAnEndlessLineAndOnTheBinaryProtocol) {
  for (const std::string& text : {std::string(kMaxLineBytes, 'x'), "\x80"s}) {
    std::string_view input = text;
    EXPECT_EQ(ParseCommand(input).value_or(Command{}).kind, CommandKind::kClose);
  }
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

}  // namespace
}  // namespace capsule::memcached
