#include "loadgen/samplers.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <utility>

namespace capsule::loadgen {
namespace {

constexpr double kBurstRateFactor = 4;
constexpr double kMeanBurstNs = 200'000;
// Below this rate a burst almost never holds two capsules, and stepping over bursts is slow.
constexpr double kMinBurstyRatePerS = 1;

uint32_t ComputeThreshold(double height) { return static_cast<uint32_t>(height * UINT32_MAX); }

double DrawBurstLength(Random& random) { return kMeanBurstNs * (0.5 + random.DrawFraction()); }

}  // namespace

const std::array<double, ExponentialSampler::kLayerCount + 1> ExponentialSampler::kEdges = [] {
  // With this start of the tail, the last layer ends at 0.
  constexpr double kTailStart = 7.69711747013104972;
  const double area = (kTailStart + 1) * std::exp(-kTailStart);
  std::array<double, kLayerCount + 1> edges = {kTailStart + 1, kTailStart};
  for (size_t layer = 2; layer < kLayerCount; ++layer) {
    edges[layer] = -std::log(area / edges[layer - 1] + std::exp(-edges[layer - 1]));
  }
  return edges;
}();

double ExponentialSampler::DrawAtEdge(size_t layer, double value, Random random) {
  if (layer == 0) return kEdges[1] + random.DrawExponential();
  const double height =
      std::lerp(std::exp(-kEdges[layer]), std::exp(-kEdges[layer + 1]), random.DrawFraction());
  return height < std::exp(-value) ? value : random.DrawExponential();
}

WeightedSampler::WeightedSampler(std::span<const double> weights) {
  const double total = std::reduce(weights.begin(), weights.end());
  const auto count = static_cast<uint32_t>(weights.size());
  columns_.resize(count);
  for (uint32_t index = 0; index < count; ++index) columns_[index] = {UINT32_MAX, index};
  if (total <= 0) return;
  // Two cursors take the place of work lists, because each join and leave builds a sampler.
  const auto get_height = [&, scale = count / total](uint32_t index) {
    return weights[index] * scale;
  };
  const auto find_column = [&](uint32_t index, bool is_tall) {
    while (index < count && (get_height(index) >= 1) != is_tall) ++index;
    return index;
  };
  uint32_t short_index = find_column(0, /*is_tall=*/false);
  uint32_t tall_index = find_column(0, /*is_tall=*/true);
  for (double tall_height = tall_index < count ? get_height(tall_index) : 0; tall_index < count;) {
    if (tall_height < 1) {
      const uint32_t alias = find_column(tall_index + 1, /*is_tall=*/true);
      if (alias == count) return;
      columns_[std::exchange(tall_index, alias)] = {ComputeThreshold(tall_height), alias};
      tall_height += get_height(alias) - 1;
    } else {
      if (short_index == count) return;
      columns_[short_index] = {ComputeThreshold(get_height(short_index)), tall_index};
      tall_height += get_height(short_index) - 1;
      short_index = find_column(short_index + 1, /*is_tall=*/false);
    }
  }
}

ZipfSampler::ZipfSampler(uint32_t count, double exponent) {
  std::vector<double> weights;
  for (uint32_t rank = 0; rank < count;) {
    const uint32_t width = std::clamp(rank / 128, 1U, count - rank);
    first_ranks_.push_back(rank);
    weights.push_back(width * GetZipfWeight(rank + (width - 1) / 2.0, exponent));
    rank += width;
  }
  first_ranks_.push_back(count);
  buckets_ = WeightedSampler(weights);
}

void ArrivalProcess::SetRate(ArrivalKind kind, double rate_per_s, double now_ns, Random& random) {
  const bool is_bursty = kind == ArrivalKind::kBursty && rate_per_s >= kMinBurstyRatePerS;
  kind_ = kind;
  burst_end_ns_ = INFINITY;
  if (rate_per_s <= 0) {
    next_ns_ = INFINITY;
    return;
  }
  gap_ns_ = 1e9 / rate_per_s / (is_bursty ? kBurstRateFactor : 1);
  // Both first gaps are those of the stationary process, so frequent calls do not bias the rate.
  next_ns_ = now_ns + gap_ns_ * (kind == ArrivalKind::kConstant ? random.DrawFraction()
                                                                : random.DrawExponential());
  if (!is_bursty) return;
  const bool starts_in_burst = random.DrawFraction() < 1 / kBurstRateFactor;
  // A given time falls into a burst with a probability that is proportional to its length.
  const double burst_ns = kMeanBurstNs * std::sqrt(0.25 + 2 * random.DrawFraction());
  burst_end_ns_ = now_ns + (starts_in_burst ? burst_ns * random.DrawFraction() : 0);
  SkipSilences(random);
}

void ArrivalProcess::SkipSilences(Random& random) {
  while (next_ns_ >= burst_end_ns_) {
    const double silence_ns = (kBurstRateFactor - 1) * kMeanBurstNs * random.DrawExponential();
    next_ns_ += silence_ns;
    burst_end_ns_ += silence_ns + DrawBurstLength(random);
  }
}

void MergedArrivals::SetRate(ArrivalKind kind, double rate_per_s, std::span<const double> weights,
                             double now_ns, Random& random) {
  const double total_weight = std::reduce(weights.begin(), weights.end());
  processes_.resize(weights.size());
  heap_.clear();
  for (uint32_t index = 0; index < weights.size(); ++index) {
    processes_[index].SetRate(kind, rate_per_s * weights[index] / total_weight, now_ns, random);
    heap_.emplace_back(processes_[index].GetNextTime(), index);
  }
  std::ranges::make_heap(heap_, std::greater());
}

uint32_t MergedArrivals::ScheduleNextArrival(Random& random) {
  std::ranges::pop_heap(heap_, std::greater());
  const uint32_t index = heap_.back().second;
  processes_[index].ScheduleNextArrival(random);
  heap_.back().first = processes_[index].GetNextTime();
  std::ranges::push_heap(heap_, std::greater());
  return index;
}

double DrawSize(SizeDistribution distribution, double shape, Random& random) {
  constexpr double kMaxLogSize = 40;
  double log_size = 0;
  switch (distribution) {
    case SizeDistribution::kLognormal:
      log_size = shape * std::normal_distribution<double>()(random);
      break;
    case SizeDistribution::kPareto:
      log_size = random.DrawExponential() / shape;
      break;
    case SizeDistribution::kUniform:
      return random.DrawFraction();
    case SizeDistribution::kBimodal:
      return random.DrawFraction() < 0.1 ? shape : 1;
  }
  return std::exp(std::clamp(log_size, -kMaxLogSize, kMaxLogSize));
}

}  // namespace capsule::loadgen
