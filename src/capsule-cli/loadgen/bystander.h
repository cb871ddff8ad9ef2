// Compares tenants that are not being changed between windows with and without churn.
//
// Time is cut into pairs of windows. In each pair one window, chosen at random, has all of the
// churn. The pairs are assigned round-robin to kBlockCount blocks, and each block gives one
// difference of p99 latencies. Without an effect of churn the differences are independent and
// symmetric around 0, whatever the machine's noise, so the sign test applies.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "loadgen/histogram.h"
#include "loadgen/samplers.h"

namespace capsule::loadgen {

inline constexpr int64_t kWindowNs = 100'000'000;
inline constexpr uint32_t kBlockCount = 20;
// A window with fewer answers has no meaningful p99.
inline constexpr uint64_t kMinSamplesForP99 = 200;

// Whether `window`, which starts at window * kWindowNs, is the one of its pair with churn.
constexpr bool IsChurnWindow(uint64_t seed, uint64_t window) {
  return ((MixBits(MixBits(seed) + window / 2) ^ window) & 1) != 0;
}

// The differences, churn minus baseline, of one tenant or of all of them.
struct BystanderSummary {
  std::string name;
  // One entry for each block with enough samples, sorted.
  std::vector<double> p99_increases_us;
  std::vector<double> loss_increases;
  // Over all blocks together.
  double pooled_p99_increase_us = 0;
  double pooled_loss_increase = 0;
};

class BystanderSamples {
 public:
  // The index that Record takes for a capsule that is scheduled at `time_ns`.
  static uint8_t GetSampleSet(uint64_t seed, int64_t time_ns) {
    const uint64_t window = time_ns / kWindowNs;
    return window / 2 % kBlockCount * 2 + (IsChurnWindow(seed, window) ? 1 : 0);
  }

  uint32_t& GetAnswerCounter(uint8_t sample_set, int64_t latency_ns) {
    return latencies_[sample_set].GetCounter(latency_ns);
  }
  void RecordLoss(uint8_t sample_set) { ++loss_counts_[sample_set]; }
  void Add(const BystanderSamples& other);

  BystanderSummary Summarize(std::string name) const;

 private:
  std::array<CompactHistogram, 2 * kBlockCount> latencies_;
  std::array<uint64_t, 2 * kBlockCount> loss_counts_{};
};

// The samples of many tenants in one phase.
struct PooledSamples {
  BystanderSamples& Select(const Phase& phase, uint32_t rack) {
    return phase.churn.rack == rack ? changed_rack : other_racks;
  }

  // Of the rack to which the phase confines its changes, if it does.
  BystanderSamples changed_rack;
  BystanderSamples other_racks;
};

struct BystanderVerdict {
  uint32_t compared_count = 0;
  // The summary with the largest median p99 increase, and its figures.
  std::string worst_name;
  double p99_increase_us = 0;
  double pooled_p99_increase_us = 0;
  // The largest median decrease. Churn cannot lower latency, so this estimates the noise.
  double noise_us = 0;
  // The largest of any summary.
  double loss_increase = 0;
  // What some summary exceeds with 99% confidence, corrected for the number of summaries.
  double proven_p99_increase_us = 0;
  double proven_loss_increase = 0;
};

// The confidence holds for `verdict_count` verdicts together.
BystanderVerdict JudgeBystanders(std::span<const BystanderSummary> summaries,
                                 size_t verdict_count = 1);

// Collects the samples of a run, and judges each phase and the whole run.
class BystanderComparison {
 public:
  // `phases` must outlive the comparison.
  explicit BystanderComparison(std::span<const Phase> phases)
      : phases_(phases), pools_(phases.size()), summaries_(phases.size() + 1) {}

  // `samples` is by phase index.
  void AddTenant(const std::string& name, uint32_t rack,
                 const std::map<size_t, BystanderSamples>& samples);
  // For the tenants without samples of their own. `pools` has one entry for each phase.
  void AddPools(std::span<const PooledSamples> pools);

  // For the results of another process. `summaries` is in the order of the verdicts.
  void AddSummaries(const std::vector<std::vector<BystanderSummary>>& summaries);
  const std::vector<std::vector<BystanderSummary>>& GetSummaries() const { return summaries_; }
  const std::vector<PooledSamples>& GetPools() const { return pools_; }

  // One verdict for each phase, and then one for the whole run.
  std::vector<BystanderVerdict> ComputeVerdicts() const;

 private:
  std::span<const Phase> phases_;
  std::vector<PooledSamples> pools_;
  // In the order of the verdicts.
  std::vector<std::vector<BystanderSummary>> summaries_;
};

}  // namespace capsule::loadgen
