// What every thread of a run shares, and the figures that the threads produce.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "loadgen/histogram.h"
#include "loadgen/samplers.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

// After the last fault ends, the fleet is recovering and not in a steady state.
inline constexpr int64_t kRecoveryNs = 3'000'000'000;
// No capsule is offered later than this after the end of the run.
inline constexpr int64_t kMaxFinalLagNs = 100'000'000;

// Each scheduled capsule is counted under exactly one of these.
enum class CapsuleResult : uint8_t {
  kVerified,
  kWrong,
  // The generator fell too far behind.
  kNotSent,
  // Its channel refused it until generator.max_lag_ms had passed.
  kBackpressure,
  kTimeout,
  kLostEpoch,
  kThrottled,
  kUnavailable,
  kRejected,
  kDeclined,
  // Correct, but answered without the switch.
  kBypassed,
};
inline constexpr std::array kCapsuleResultNames = {
    "verified",  "wrong",       "not_sent", "backpressure", "timeout", "lost_epoch",
    "throttled", "unavailable", "rejected", "declined",     "bypassed"};

struct TrafficStats {
  uint64_t& operator[](CapsuleResult result) { return counts[static_cast<size_t>(result)]; }
  uint64_t operator[](CapsuleResult result) const { return counts[static_cast<size_t>(result)]; }
  uint64_t GetScheduledCount() const { return std::reduce(counts.begin(), counts.end()); }
  uint64_t GetOfferedCount() const {
    return GetScheduledCount() - (*this)[CapsuleResult::kNotSent] -
           (*this)[CapsuleResult::kBackpressure];
  }
  void Add(const TrafficStats& other);

  std::array<uint64_t, kCapsuleResultNames.size()> counts{};
  uint64_t cache_hit_count = 0;
  uint64_t cache_miss_count = 0;
  // Of verified capsules, from the scheduled send time.
  Histogram latencies;
  // The part of `latencies` from tenants whose own switch had a fault.
  Histogram faulted_latencies;
  // From the scheduled time to the send.
  Histogram lags;
};

struct ChangeCounts {
  uint64_t completed = 0;
  uint64_t refused = 0;
  uint64_t failed = 0;
};

struct ChurnStats {
  void Add(const ChurnStats& other);

  // Indexed by ChangeKind.
  std::array<ChangeCounts, kChangeNames.size()> counts{};
  // From the scheduled time to the acknowledgement.
  Histogram resize_in_place;
  Histogram resize_with_move;
  Histogram move_pauses;
  // Allocations that changed their switch, on request or to make room.
  uint64_t move_count = 0;
  uint32_t max_moved_neighbor_count = 0;
};

// Messages with the number of occurrences of each. Thread-safe.
class MessageLog {
 public:
  // Keeps the first few distinct messages, and counts all.
  void Add(const std::string& message);
  // Takes over the lines and the count of a log in another process.
  void AddLines(const std::vector<std::string>& lines, uint64_t count);
  uint64_t GetCount() const;
  std::vector<std::string> FormatLines() const;

 private:
  mutable std::mutex mutex_;
  uint64_t count_ = 0;
  std::map<std::string, uint64_t> messages_;
};

// Times are nanoseconds from the start of the traffic.
class RunState {
 public:
  RunState(const Workload& workload, uint32_t switch_count, uint32_t tenant_count,
           std::function<bool()> is_cancelled, std::optional<uint32_t> process_index = {});

  // Both times are in seconds since 1970. The result is later if `requested_unix_s` has passed.
  double ScheduleStart(double requested_unix_s, double min_delay_s = 0.05);
  int64_t GetNowNs() const { return ToRunTime(Clock::now()); }
  int64_t ToRunTime(TimePoint time) const { return (time - start_.load()).count(); }
  // Returns early once the run is cancelled.
  void SleepUntil(int64_t time_ns) const;
  int64_t GetWarmupStartNs() const { return -ToNanoseconds(workload.generator.warmup_s); }
  int64_t GetEndNs() const { return ToNanoseconds(workload.duration_s); }
  // A capsule that was scheduled before the result is no longer offered.
  int64_t GetOfferLimitNs(int64_t now_ns) const {
    if (now_ns > GetEndNs() + kMaxFinalLagNs) return now_ns;
    return now_ns - ToNanoseconds(workload.generator.max_lag_ms / 1e3);
  }
  // Of this process.
  double GetTotalRate(size_t phase_index) const { return total_rates_[phase_index]; }

  // Ranks count the tenants of this process. This is the rank among those of all processes.
  uint32_t ToOverallRank(uint32_t rank) const {
    return process_index ? rank * workload.generator.process_count + *process_index : rank;
  }
  // The part of a Zipf distribution over all tenants that falls on those of this process.
  double GetProcessShare(double zipf_exponent) const;
  // Differs between tenant processes.
  Random MakeRandom(uint64_t stream) const {
    return {workload.seed, stream + (uint64_t{process_index.value_or(0)} << 40)};
  }

  // The part of the switches' words.
  double ToUtilization(double word_count) const {
    return word_count / (kStageCount * kStageWords) / switch_count;
  }

  static int64_t ToNanoseconds(double seconds) { return static_cast<int64_t>(seconds * 1e9); }

  const Workload& workload;
  // The share of the fleet that this process drives.
  const uint32_t switch_count;
  // Present in a tenant process.
  const std::optional<uint32_t> process_index;
  const uint32_t overall_tenant_count;
  const uint32_t tenant_count;
  // A bound on the memory of the models. See models.h.
  const uint32_t tracked_key_count;

  // Thread-safe.
  const std::function<bool()> is_cancelled;

  // The sum of the weights of every tenant set.
  std::atomic<double> total_weight = 0;
  // Bystanders are not compared before this time, because of a fault.
  std::atomic<int64_t> comparison_resume_ns = 0;

  MessageLog wrong_answers;
  // Broken promises other than wrong answers.
  MessageLog violations;
  // Failures that break no promise.
  MessageLog warnings;

 private:
  std::vector<double> total_rates_;
  // Until it is set, far enough ahead that the events of the setup have negative times.
  std::atomic<TimePoint> start_ = Clock::now() + std::chrono::years(1);
};

}  // namespace capsule::loadgen
