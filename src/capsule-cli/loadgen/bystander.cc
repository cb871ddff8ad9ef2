#include "loadgen/bystander.h"

#include <algorithm>
#include <cmath>

namespace capsule::loadgen {
namespace {

constexpr double kFalseAlarmProbability = 0.01;
// The median of fewer blocks can be decided by one scheduler stall.
constexpr size_t kMinBlocksForMedian = 5;

double GetLossRatio(uint64_t loss_count, const CompactHistogram& latencies) {
  return loss_count == 0 ? 0 : loss_count / static_cast<double>(loss_count + latencies.GetCount());
}

double GetMedian(const std::vector<double>& sorted) {
  return (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
}

// The sign test's bound: the true median is lower with at most `probability`. 0 if none exists.
double GetMedianLowerBound(const std::vector<double>& sorted, double probability) {
  double bound = 0;
  double term = std::exp2(-static_cast<double>(sorted.size()));
  double cumulative = term;
  for (size_t index = 0; index < sorted.size() && cumulative <= probability; ++index) {
    bound = sorted[index];
    term *= static_cast<double>(sorted.size() - index) / static_cast<double>(index + 1);
    cumulative += term;
  }
  return bound;
}

}  // namespace

void BystanderSamples::Add(const BystanderSamples& other) {
  for (size_t sample_set = 0; sample_set < latencies_.size(); ++sample_set) {
    latencies_[sample_set].Add(other.latencies_[sample_set]);
    loss_counts_[sample_set] += other.loss_counts_[sample_set];
  }
}

BystanderSummary BystanderSamples::Summarize(std::string name) const {
  BystanderSummary summary;
  summary.name = std::move(name);
  std::array<CompactHistogram, 2> pooled_latencies;
  std::array<uint64_t, 2> pooled_loss_counts{};
  for (size_t baseline = 0; baseline < latencies_.size(); baseline += 2) {
    const size_t churn = baseline + 1;
    if (std::min(latencies_[baseline].GetCount(), latencies_[churn].GetCount()) <
        kMinSamplesForP99) {
      continue;
    }
    summary.p99_increases_us.push_back(latencies_[churn].GetQuantileUs(0.99) -
                                       latencies_[baseline].GetQuantileUs(0.99));
    summary.loss_increases.push_back(GetLossRatio(loss_counts_[churn], latencies_[churn]) -
                                     GetLossRatio(loss_counts_[baseline], latencies_[baseline]));
    for (const size_t sample_set : {baseline, churn}) {
      pooled_latencies[sample_set % 2].Add(latencies_[sample_set]);
      pooled_loss_counts[sample_set % 2] += loss_counts_[sample_set];
    }
  }
  std::ranges::sort(summary.p99_increases_us);
  std::ranges::sort(summary.loss_increases);
  summary.pooled_p99_increase_us =
      pooled_latencies[1].GetQuantileUs(0.99) - pooled_latencies[0].GetQuantileUs(0.99);
  summary.pooled_loss_increase = GetLossRatio(pooled_loss_counts[1], pooled_latencies[1]) -
                                 GetLossRatio(pooled_loss_counts[0], pooled_latencies[0]);
  return summary;
}

BystanderVerdict JudgeBystanders(std::span<const BystanderSummary> summaries,
                                 size_t verdict_count) {
  const auto is_comparable = [](const BystanderSummary& summary) {
    return summary.p99_increases_us.size() >= kMinBlocksForMedian;
  };
  BystanderVerdict verdict;
  verdict.compared_count = std::ranges::count_if(summaries, is_comparable);
  for (const BystanderSummary& summary : summaries) {
    if (!is_comparable(summary)) continue;
    const double increase_us = GetMedian(summary.p99_increases_us);
    if (verdict.worst_name.empty() || increase_us > verdict.p99_increase_us) {
      verdict.worst_name = summary.name;
      verdict.p99_increase_us = increase_us;
      verdict.pooled_p99_increase_us = summary.pooled_p99_increase_us;
    }
    verdict.noise_us = std::max(verdict.noise_us, -increase_us);
    verdict.loss_increase = std::max(verdict.loss_increase, summary.pooled_loss_increase);
    // Bonferroni correction over the summaries and their two tests.
    const double probability =
        kFalseAlarmProbability / (2 * verdict_count * verdict.compared_count);
    verdict.proven_p99_increase_us = std::max(
        verdict.proven_p99_increase_us, GetMedianLowerBound(summary.p99_increases_us, probability));
    verdict.proven_loss_increase = std::max(
        verdict.proven_loss_increase, GetMedianLowerBound(summary.loss_increases, probability));
  }
  return verdict;
}

void BystanderComparison::AddTenant(const std::string& name, uint32_t rack,
                                    const std::map<size_t, BystanderSamples>& samples) {
  if (samples.empty()) return;
  BystanderSamples total;
  for (const auto& [phase_index, phase_samples] : samples) {
    total.Add(phase_samples);
    pools_[phase_index].Select(phases_[phase_index], rack).Add(phase_samples);
    summaries_[phase_index].push_back(phase_samples.Summarize(name));
  }
  summaries_.back().push_back(total.Summarize(name));
}

void BystanderComparison::AddPools(std::span<const PooledSamples> pools) {
  for (size_t index = 0; index < pools_.size(); ++index) {
    pools_[index].changed_rack.Add(pools[index].changed_rack);
    pools_[index].other_racks.Add(pools[index].other_racks);
  }
}

void BystanderComparison::AddSummaries(
    const std::vector<std::vector<BystanderSummary>>& summaries) {
  for (size_t index = 0; index < summaries_.size(); ++index) {
    std::ranges::copy(summaries[index], std::back_inserter(summaries_[index]));
  }
}

std::vector<BystanderVerdict> BystanderComparison::ComputeVerdicts() const {
  constexpr const char* kPoolName = "all tenants together";
  std::vector<std::vector<BystanderSummary>> summaries = summaries_;
  std::vector<BystanderVerdict> verdicts;
  BystanderSamples total;
  for (size_t index = 0; index < pools_.size(); ++index) {
    BystanderSamples pool = pools_[index].changed_rack;
    summaries[index].push_back(pool.Summarize("the tenants of the changed rack"));
    pool.Add(pools_[index].other_racks);
    summaries[index].push_back(pool.Summarize(kPoolName));
    verdicts.push_back(JudgeBystanders(summaries[index], pools_.size()));
    total.Add(pool);
  }
  summaries.back().push_back(total.Summarize(kPoolName));
  verdicts.push_back(JudgeBystanders(summaries.back()));
  return verdicts;
}

}  // namespace capsule::loadgen
