// One idle link on a simulated path, on which TCP and UDP can stop separately.
#include "relay/link_monitor.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class LinkMonitorTest : public testing::Test {
 protected:
  using Action = LinkMonitor::Action;
  enum class Answer : uint8_t { kEcho, kProbeAnswer };

  // Returns the time until the link ended, if it did so within `duration`.
  std::optional<Duration> Run(Duration duration) {
    for (const TimePoint start_time = now_; now_ < start_time + duration; now_ += milliseconds(1)) {
      for (; !answers_.empty() && answers_.begin()->first <= now_; answers_.erase(answers_.begin()))
        answers_.begin()->second == Answer::kEcho ? monitor_.RecordInput()
                                                  : monitor_.RecordProbeAnswer();
      if (is_busy_ && passes_tcp_) monitor_.RecordInput();
      last_action_ = monitor_.Check(measured_round_trip_time_, now_);
      if (last_action_ >= Action::kEndBrokenLink) return now_ - start_time;
      const TimePoint answer_time = std::max(now_, stall_end_time_) + round_trip_time_;
      if (last_action_ == Action::kSendProbe) {
        ++probe_count_;
        if (passes_udp_) answers_.emplace(answer_time, Answer::kProbeAnswer);
      }
      heartbeat_count_ += last_action_ == Action::kSendHeartbeat ? 1 : 0;
      if (last_action_ != Action::kNone && passes_tcp_)
        answers_.emplace(answer_time, Answer::kEcho);
    }
    return std::nullopt;
  }

  Duration round_trip_time_ = milliseconds(1);
  Duration measured_round_trip_time_ = milliseconds(1);
  bool passes_tcp_ = true;
  bool passes_udp_ = true;
  TimePoint stall_end_time_;
  bool is_busy_ = false;
  int heartbeat_count_ = 0;
  int probe_count_ = 0;
  Action last_action_ = Action::kNone;
  TimePoint now_;

 private:
  LinkMonitor monitor_;
  std::multimap<TimePoint, Answer> answers_;
};

TEST_F(LinkMonitorTest, KeepsALinkAtAnyRoundTripEvenBeforeItIsMeasured) {
  for (const int round_trip_ms : {1, 30, 170, 220, 1000}) {
    round_trip_time_ = milliseconds(round_trip_ms);
    ASSERT_EQ(Run(seconds(20)), std::nullopt) << round_trip_ms;
    measured_round_trip_time_ = round_trip_time_;
    Run(seconds(5));
    probe_count_ = 0;
    ASSERT_EQ(Run(seconds(20)), std::nullopt) << round_trip_ms;
    EXPECT_EQ(probe_count_, 0) << round_trip_ms;
  }
}

TEST_F(LinkMonitorTest, KeepsALinkWhoseSwitchOrPathStalls) {
  for (const int stall_ms : {100, 300, 1000, 5000}) {
    probe_count_ = 0;
    stall_end_time_ = now_ + milliseconds(stall_ms);
    ASSERT_EQ(Run(seconds(6)), std::nullopt) << stall_ms;
    EXPECT_LE(probe_count_, 2 + stall_ms / 200) << stall_ms;
  }
}

TEST_F(LinkMonitorTest, EndsALinkPromptlyIfOnlyUdpPasses) {
  ASSERT_EQ(Run(seconds(1)), std::nullopt);
  passes_tcp_ = false;
  EXPECT_LE(Run(seconds(1)).value(), milliseconds(270));
  EXPECT_EQ(last_action_, Action::kEndBrokenLink);
}

// B964
TEST_F(LinkMonitorTest, EndsABusyLinkWithinSevenLongRoundTrips) {
  round_trip_time_ = measured_round_trip_time_ = milliseconds(110);
  is_busy_ = true;
  ASSERT_EQ(Run(milliseconds(1090)), std::nullopt);
  passes_tcp_ = false;
  EXPECT_LE(Run(seconds(2)).value(), 3 * kLinkCheckInterval + 7 * round_trip_time_);
  EXPECT_EQ(last_action_, Action::kEndBrokenLink);
}

TEST_F(LinkMonitorTest, IdleLinkGetsOneHeartbeatInTwoTimeouts) {
  for (const int round_trip_ms : {1, 15, 100}) {
    round_trip_time_ = measured_round_trip_time_ = milliseconds(round_trip_ms);
    heartbeat_count_ = 0;
    ASSERT_EQ(Run(seconds(20)), std::nullopt);
    EXPECT_LE(heartbeat_count_, 1 + seconds(10) / (kLinkCheckInterval + 2 * round_trip_time_));
  }
}

TEST_F(LinkMonitorTest, EndsALinkPromptlyOnceUdpReturnsWithoutTcp) {
  passes_tcp_ = passes_udp_ = false;
  ASSERT_EQ(Run(seconds(3)), std::nullopt);
  passes_udp_ = true;
  EXPECT_LE(Run(seconds(1)).value(), milliseconds(350));
}

TEST_F(LinkMonitorTest, EndsALinkOnWhichNothingPasses) {
  passes_tcp_ = passes_udp_ = false;
  EXPECT_GE(Run(kMaxLinkSilence + seconds(1)).value(), kMaxLinkSilence);
  EXPECT_EQ(last_action_, Action::kEndSilentLink);
}

}  // namespace
}  // namespace capsule::relay
