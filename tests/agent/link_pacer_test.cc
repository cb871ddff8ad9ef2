// The links of one host on a simulated network, whose two directions are queues that all share.
#include "relay/link_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

namespace capsule::relay {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

struct PathOptions {
  double packets_per_s = 1e7;
  double bytes_per_s = 1e10;
  Duration round_trip_time = microseconds(100);
};

// The relay sends requests, and the switch a reply of the same size for each.
class SimulatedHost {
 public:
  static constexpr size_t kFrameBytes = 100;

  struct Results {
    // Of the whole exchange, in milliseconds.
    double GetLatencyMs(double quantile) {
      std::ranges::sort(latencies);
      const auto index = static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1));
      return std::chrono::duration<double, std::milli>(latencies.at(index)).count();
    }

    std::vector<Duration> latencies;
    size_t packet_count = 0;
    Duration max_queueing_delay{};
  };

  SimulatedHost(size_t link_count, PathOptions path) : path_(path), links_(link_count) {}

  void set_path(PathOptions path) { path_ = path; }
  // Both directions deliver nothing for `duration`.
  void Stall(Duration duration) {
    for (Direction& direction : directions_) direction.idle_time = now_ + duration;
  }

  // Requests arrive at random links. A link refuses them while `max_backlog` frames wait at its
  // ends, as a channel does without credits.
  Results Run(Duration duration, double requests_per_s, size_t max_backlog = 10'000) {
    constexpr Duration kStep = microseconds(20);
    std::poisson_distribution<int> arrivals(requests_per_s * ToSeconds(kStep));
    results_ = {};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      for (int count = arrivals(random_); count > 0; --count) {
        auto& [relay, gateway] = links_[random_() % links_.size()].ends;
        if (relay.frames.size() + gateway.frames.size() < max_backlog) relay.frames.push_back(now_);
      }
      for (const size_t side : {0, 1}) {
        Deliver(side);
        for (size_t index = 0; index < links_.size(); ++index) Send(side, index);
      }
    }
    return std::move(results_);
  }

 private:
  struct End {
    LinkPacer pacer;
    // The start times of those that wait.
    std::deque<TimePoint> frames;
  };
  struct SimulatedLink {
    std::array<End, 2> ends = {{{LinkPacer(Side::kTenant), {}}, {LinkPacer(Side::kSwitch), {}}}};
  };
  struct Packet {
    TimePoint arrival_time;
    size_t link_index;
    std::vector<TimePoint> frames;
    std::optional<Heartbeat> heartbeat;
  };
  struct Direction {
    TimePoint idle_time;
    std::deque<Packet> packets;
  };

  static double ToSeconds(Duration duration) {
    return std::chrono::duration<double>(duration).count();
  }

  void Send(size_t side, size_t link_index) {
    auto& [pacer, frames] = links_[link_index].ends[side];
    if (now_ < pacer.send_time()) return;
    const size_t max_byte_count = pacer.GetAvailableBytes();
    const auto count = static_cast<ptrdiff_t>(
        std::min(frames.size(), (max_byte_count + kFrameBytes - 1) / kFrameBytes));
    if (count == 0 && !pacer.NeedsHeartbeat()) return;
    const size_t byte_count = count * kFrameBytes;
    Direction& direction = directions_[side];
    const std::chrono::duration<double> service_time(
        std::max(1 / path_.packets_per_s, static_cast<double>(byte_count) / path_.bytes_per_s));
    results_.max_queueing_delay = std::max(results_.max_queueing_delay, direction.idle_time - now_);
    direction.idle_time =
        std::max(direction.idle_time, now_) + std::chrono::duration_cast<Duration>(service_time);
    direction.packets.push_back({direction.idle_time + path_.round_trip_time / 2,
                                 link_index,
                                 {frames.begin(), frames.begin() + count},
                                 pacer.RecordSend(byte_count, now_)});
    frames.erase(frames.begin(), frames.begin() + count);
    ++results_.packet_count;
  }

  void Deliver(size_t sender_side) {
    std::deque<Packet>& packets = directions_[sender_side].packets;
    for (; !packets.empty() && packets.front().arrival_time <= now_; packets.pop_front()) {
      const Packet& packet = packets.front();
      End& end = links_[packet.link_index].ends[1 - sender_side];
      for (const TimePoint start_time : packet.frames)
        sender_side == 0 ? end.frames.push_back(start_time)
                         : results_.latencies.push_back(now_ - start_time);
      ASSERT_TRUE(!packet.heartbeat || end.pacer.RecordHeartbeat(*packet.heartbeat, now_));
    }
  }

  PathOptions path_;
  std::vector<SimulatedLink> links_;
  std::array<Direction, 2> directions_;
  TimePoint now_ = TimePoint() + seconds(100);
  std::mt19937 random_{1};
  Results results_;
};

TEST(LinkPacerTest, SendsAtOnceOnAnIdlePath) {
  SimulatedHost host(48, {.round_trip_time = milliseconds(2)});
  EXPECT_LT(host.Run(seconds(1), 5000).GetLatencyMs(0.99), 2.2);
}

TEST(LinkPacerTest, KeepsAFewPacketsOfEachLinkQueuedWhateverThePacketRate) {
  for (const size_t link_count : {4, 48, 400}) {
    for (const size_t packets_per_s : {10'000, 90'000}) {
      SCOPED_TRACE(testing::Message() << link_count << " links, " << packets_per_s << " packets/s");
      SimulatedHost host(link_count, {.packets_per_s = static_cast<double>(packets_per_s),
                                      .round_trip_time = milliseconds(2)});
      // For one packet of each link.
      const auto round_time = microseconds(1'000'000 * link_count / packets_per_s);
      host.Run(milliseconds(500), 2000);
      host.Run(milliseconds(500) + 100 * round_time, 200'000);
      SimulatedHost::Results results = host.Run(milliseconds(500), 200'000);
      const double round_ms = static_cast<double>(round_time.count()) / 1000;
      EXPECT_GT(results.latencies.size(), 97'000);
      EXPECT_LT(results.GetLatencyMs(0.5), 3 + 2 * round_ms);
      EXPECT_LT(results.GetLatencyMs(0.99), 6 + 4 * round_ms);
    }
  }
}

TEST(LinkPacerTest, StalledPathGetsFewPacketsAndLatencyIsNormalSoonAfter) {
  SimulatedHost host(48, {.packets_per_s = 30'000, .round_trip_time = milliseconds(2)});
  const double normal_ms = host.Run(seconds(1), 300'000).GetLatencyMs(0.99);
  host.Stall(milliseconds(500));
  EXPECT_LT(host.Run(milliseconds(500), 300'000).packet_count, 48 * 2 * 18);
  host.Run(milliseconds(300), 300'000);
  EXPECT_LT(host.Run(milliseconds(200), 300'000).GetLatencyMs(0.99), 1.5 * normal_ms);
}

TEST(LinkPacerTest, FloodFillsASlowPathButNotItsQueue) {
  for (const double bytes_per_s : {125e3, 1.25e6, 12.5e6}) {
    SCOPED_TRACE(bytes_per_s);
    SimulatedHost host(1, {.bytes_per_s = bytes_per_s});
    const double max_frames_per_s = bytes_per_s / SimulatedHost::kFrameBytes;
    host.Run(seconds(1), 10);
    const auto max_backlog = static_cast<size_t>(max_frames_per_s / 2);
    host.Run(seconds(2), 5 * max_frames_per_s, max_backlog);
    const SimulatedHost::Results results = host.Run(seconds(4), 5 * max_frames_per_s, max_backlog);
    EXPECT_GT(static_cast<double>(results.latencies.size()), 0.8 * 4 * max_frames_per_s);
    EXPECT_LT(results.max_queueing_delay, kMaxQueueingDelay);
  }
}

TEST(LinkPacerTest, QueueOfASlowPathIsShortAgainAfterRepeatedStalls) {
  for (const int stall_ms : {200, 300, 400, 600}) {
    for (const int gap_ms : {10, 20, 40, 80}) {
      SimulatedHost host(1, {.bytes_per_s = 125e3});
      host.Run(seconds(2), 5000, /*max_backlog=*/500);
      for (int count = 0; count < 4; ++count) {
        host.Stall(milliseconds(stall_ms));
        host.Run(milliseconds(stall_ms + gap_ms), 5000, /*max_backlog=*/500);
      }
      host.Run(seconds(10), 5000, /*max_backlog=*/500);
      EXPECT_LT(host.Run(seconds(2), 5000, /*max_backlog=*/500).max_queueing_delay,
                2 * kMaxQueueingDelay)
          << "stalls of " << stall_ms << " ms with gaps of " << gap_ms << " ms";
    }
  }
}

TEST(LinkPacerTest, CarriesTheLoadAfterARouteBecomesLonger) {
  SimulatedHost host(4, {});
  host.Run(seconds(1), 100'000);
  host.set_path({.round_trip_time = milliseconds(200)});
  host.Run(seconds(8), 100'000);
  SimulatedHost::Results results = host.Run(seconds(2), 100'000);
  EXPECT_GT(results.latencies.size(), 195'000);
  EXPECT_LT(results.GetLatencyMs(0.5), 2 * 200);
}

// B968
TEST(LinkPacerTest, LongerRouteHasTheLatencyOfALinkThatStartedOnIt) {
  for (const int round_trip_ms : {15, 150}) {
    const PathOptions path{.round_trip_time = milliseconds(round_trip_ms)};
    SimulatedHost host(4, {});
    host.Run(seconds(1), 4000);
    host.set_path(path);
    host.Run(seconds(8), 4000);
    SimulatedHost control(4, path);
    control.Run(seconds(2), 4000);
    EXPECT_LT(host.Run(seconds(2), 4000).GetLatencyMs(0.5),
              1.05 * control.Run(seconds(2), 4000).GetLatencyMs(0.5));
  }
}

TEST(LinkPacerTest, SteadyQueueStaysShortAndIsNotTakenForALongerRoute) {
  for (const size_t link_count : {48, 200}) {
    SimulatedHost host(link_count, {.packets_per_s = 5000, .round_trip_time = milliseconds(2)});
    host.Run(milliseconds(500), 1000);
    host.Run(seconds(3), 50'000);
    SimulatedHost::Results results = host.Run(seconds(12), 50'000);
    const double round_ms = static_cast<double>(link_count) / 5;
    EXPECT_LT(results.GetLatencyMs(0.5), 3 + 2 * round_ms);
    EXPECT_LT(results.GetLatencyMs(0.99), 6 + 4 * round_ms);
  }
}

TEST(LinkPacerTest, RefusesTheEchoOfAHeartbeatThatItHasNotSent) {
  LinkPacer pacer(Side::kSwitch);
  EXPECT_TRUE(pacer.RecordHeartbeat({1, /*echoed_number=*/0, 0, 0}, {}));
  EXPECT_FALSE(pacer.RecordHeartbeat({2, /*echoed_number=*/1, 0, 0}, {}));
}

TEST(LinkPacerTest, KeepsABoundedHistoryForAPeerThatEchoesNothing) {
  LinkPacer pacer(Side::kSwitch);
  int heartbeat_count = 0;
  for (int count = 0; count < 10'000; ++count) heartbeat_count += pacer.RecordSend(8, {}) ? 1 : 0;
  EXPECT_LE(heartbeat_count, 1024);
  EXPECT_EQ(pacer.GetAvailableBytes(), 0);
  EXPECT_FALSE(pacer.NeedsHeartbeat());
}

}  // namespace
}  // namespace capsule::relay
