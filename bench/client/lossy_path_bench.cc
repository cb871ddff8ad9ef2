// Retransmission and congestion control on an emulated network with a round trip of 1 ms. Channels,
// switches and the endpoint share one thread. See journal/congestion-control.md.
#include <fmt/core.h>

#include <algorithm>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "client/emulated_network.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 1ms;
constexpr std::chrono::seconds kRunDuration = 3s;
constexpr Duration kStallInterval = 50ms;
// Goodput is measured after it.
constexpr std::chrono::seconds kWarmUpDuration = 1s;

struct Scenario {
  std::string name;
  NetworkConditions conditions;
  double capsules_per_s;
  size_t channel_count = 1;
  // Every second capsule goes to the endpoint.
  bool has_forwards = false;
  Duration move_interval = 1h;
  // The switches do not run for this long in each kStallInterval.
  Duration stall_duration{};
};

class Run {
 public:
  explicit Run(const Scenario& scenario) : scenario_(scenario), channels_(scenario.channel_count) {
    network_.conditions.one_way_delay = kRoundTrip / 2;
    endpoint_->Accept(network_.allocation()).IgnoreError();
    for (auto& channel : channels_) channel = Channel::Open().value();
  }

  void Measure() {
    TimePoint move_time = start_ + scenario_.move_interval;
    for (TimePoint now = start_; now < start_ + kRunDuration || pending_count_ > 0;) {
      if (now < start_ + kRunDuration) SubmitDueCapsules(now);
      if (now >= move_time) {
        network_.MoveAllocation();
        move_time += scenario_.move_interval;
      }
      if ((now - start_) % kStallInterval < kStallInterval - scenario_.stall_duration) {
        network_.RunTurn();
      }
      for (const Forward& forward : endpoint_->Receive()) endpoint_->Reply(forward.target, {});
      endpoint_->Flush();
      for (const auto& channel : channels_) RecordCompletions(channel->Poll());
      const TimePoint previous = std::exchange(now, Clock::now());
      longest_turn_ = std::max(longest_turn_, now - previous);
    }
  }

  void PrintResult() {
    std::ranges::sort(latencies_);
    const auto get_round_trips = [&](double quantile) {
      return 1.0 * latencies_[quantile * (latencies_.size() - 1)] / kRoundTrip;
    };
    uint64_t retransmitted_count = 0;
    uint64_t recovered_count = 0;
    for (const auto& channel : channels_) {
      retransmitted_count += channel->GetCounters().retransmitted_datagrams;
      recovered_count += channel->GetCounters().recovered_datagrams;
    }
    fmt::print(
        "{}\n  answered {}, executed {}, failed {}, refused by Submit {}, goodput {}/s\n"
        "  round trips: p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}; longest turn of the loop {:.1f}\n"
        "  datagrams retransmitted {}, recovered {}\n",
        scenario_.name, latencies_.size(), network_.GetWord(0), failed_count_, refused_count_,
        steady_count_ / (kRunDuration - kWarmUpDuration).count(), get_round_trips(0.5),
        get_round_trips(0.99), get_round_trips(0.999), 1.0 * longest_turn_ / kRoundTrip,
        retransmitted_count, recovered_count);
  }

 private:
  void SubmitDueCapsules(TimePoint now) {
    const double due_count = (now - start_) / 1.0s * scenario_.capsules_per_s;
    for (; offered_count_ < due_count; ++offered_count_) {
      const Word is_forwarded = scenario_.has_forwards ? offered_count_ % 2 : 0;
      const Request request{.arguments = {&is_forwarded, 1},
                            .tag = static_cast<uint64_t>((now - start_).count())};
      Channel& channel = *channels_[offered_count_ % channels_.size()];
      ++(channel.Submit(network_.allocation(), program_, request) ? pending_count_
                                                                  : refused_count_);
    }
  }

  void RecordCompletions(std::span<const Completion> completions) {
    const Duration elapsed = Clock::now() - start_;
    pending_count_ -= completions.size();
    for (const Completion& completion : completions) {
      if (!completion.IsOk()) {
        ++failed_count_;
        continue;
      }
      latencies_.push_back(elapsed - Duration(completion.tag));
      if (elapsed >= kWarmUpDuration && elapsed < kRunDuration) ++steady_count_;
    }
  }

  const Scenario scenario_;
  const Program program_ = pipeline::AssembleOrAbort(R"(
      .array counts
      .argument is_forwarded
      .result total
        add_fetch total, counts[0], 1
        jeq is_forwarded, 0, answer
        forward 0
      answer:
        reply)");
  const std::unique_ptr<Endpoint> endpoint_ = Endpoint::Open({pipeline::kClient.ip, 0}).value();
  EmulatedNetwork network_{scenario_.conditions, endpoint_->GetAddress()};
  std::vector<std::unique_ptr<Channel>> channels_;
  std::vector<Duration> latencies_;
  uint64_t offered_count_ = 0;
  uint64_t pending_count_ = 0;
  uint64_t refused_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t steady_count_ = 0;
  Duration longest_turn_{};
  const TimePoint start_ = Clock::now();
};

std::vector<Scenario> MakeScenarios() {
  constexpr NetworkConditions kLossy = {
      .loss = 0.01, .duplication = 0.01, .reordering = 0.01, .reorder_delay = kRoundTrip};
  // A full datagram holds 47 of these capsules.
  constexpr double kCapacityPerS = 200'000;
  constexpr double kBytesPerS = kCapacityPerS / 47 * kMaxDatagramBytes;
  const auto make_link = [](Duration queue, double loss = 0) {
    return NetworkConditions{.loss = loss, .bytes_per_s = kBytesPerS, .max_queueing_delay = queue};
  };
  return {{"lossless", {}, 5'000, 1, true},
          {"stalls", {}, 20'000, 1, true, 1h, 10ms},
          {"lossy", kLossy, 5'000, 1, true},
          {"lossy_fast", kLossy, 20'000, 1, true},
          {"lossy_moves", kLossy, 5'000, 1, true, 100ms},
          {"at_capacity", make_link(5ms), kCapacityPerS},
          {"overload", make_link(5ms), 3 * kCapacityPerS},
          {"overload_short_queue", make_link(500us), 3 * kCapacityPerS},
          {"overload_long_queue", make_link(5s), 3 * kCapacityPerS},
          {"overload_lossy", make_link(5ms, 0.01), 3 * kCapacityPerS},
          {"overload_16_channels", make_link(5ms), 3 * kCapacityPerS, 16}};
}

}  // namespace
}  // namespace capsule

// The argument is a prefix of the names of the scenarios to run.
int main(int argc, char** argv) {
  for (const capsule::Scenario& scenario : capsule::MakeScenarios()) {
    if (argc > 1 && !scenario.name.starts_with(argv[1])) continue;
    const auto run = std::make_unique<capsule::Run>(scenario);
    run->Measure();
    run->PrintResult();
  }
}
