#include "services/cache_sizer.h"

#include <cmath>
#include <cstring>
#include <utility>

#include "client_limits/limits.h"

namespace capsule::services {
namespace {

// In steps of the square root of 2, so down to an eighth.
constexpr int kSmallerSizeCount = 6;
constexpr uint32_t kMinEstimatedRowCount = 64;
constexpr std::chrono::seconds kSizeReportInterval{1};
// A cache without a sample for this long has no use for more than its minimum.
constexpr std::chrono::seconds kElasticIdleTimeout{60};

}  // namespace

std::vector<uint32_t> ListEstimatedRowCounts(const CacheLayout& layout,
                                             const AllocationSpec& spec) {
  const bool is_elastic = !spec.min_row_counts.empty();
  const uint32_t own_count = is_elastic ? spec.min_row_counts.back() : spec.tables.back().row_count;
  // The control table takes a stage.
  const uint32_t max_count =
      is_elastic ? (spec.max_word_count - kCacheControlWordCount) / layout.CountRowWords()
                 : (kStageCount - 1) / layout.CountRowWords() * kStageWords;
  std::vector<uint32_t> row_counts;
  for (int step = is_elastic ? 0 : -kSmallerSizeCount;; ++step) {
    const auto row_count = static_cast<uint32_t>(own_count * std::exp2(step / 2.0));
    if (row_count >= max_count) break;
    if (row_count >= kMinEstimatedRowCount || step == 0) row_counts.push_back(row_count);
  }
  row_counts.push_back(max_count);
  return row_counts;
}

CacheSizer::CacheSizer(OriginIo& io, const Allocation& allocation, const CacheLayout& layout,
                       CacheFiller& filler, double target_hit_ratio)
    : io_(io),
      allocation_(allocation),
      layout_(layout),
      filler_(filler),
      target_hit_ratio_(target_hit_ratio),
      next_report_time_(allocation.GetInfo().spec.max_word_count == 0 ? TimePoint::max()
                                                                      : TimePoint()),
      sample_time_(io.GetTime()) {}

// A report that fails leaves the record as it is, so the next one repeats it.
void CacheSizer::ReportDesiredSize(TimePoint now) {
  next_report_time_ = now + kSizeReportInterval;
  uint64_t word_count = 0;
  if (now - sample_time_ < kElasticIdleTimeout) {
    if (estimator_ == nullptr) return;
    word_count = forecast_.PredictWordCount(
        ChooseDesiredWordCount(estimator_->GetEstimates(), target_hit_ratio_),
        std::exchange(sample_count_, 0));
  }
  const AllocationSpec spec = allocation_.GetInfo().spec;
  word_count = std::min(word_count, spec.max_word_count);
  if (IsWorthReporting(word_count, spec.desired_word_count)) {
    io_.RequestUpdate({.desired_word_count = word_count}, [](const absl::Status&) {});
  }
}

[[gnu::noinline]] bool CacheSizer::HandleForward(const Forward& forward) {
  if (!forward.arguments.empty() || !forward.words.empty() || forward.payload.empty()) return false;
  const auto kind = static_cast<SizingKind>(forward.payload[0]);
  const std::string_view bytes = forward.payload.substr(1);
  if (kind == SizingKind::kSamples && bytes.size() % sizeof(ReadSample) == 0) {
    RecordSamples(bytes);
    return true;
  }
  if (kind != SizingKind::kQuery) return false;
  std::vector<HitRatioEstimate> estimates;
  if (estimator_ != nullptr) estimates = estimator_->GetEstimates();
  io_.SendReply(
      forward.target, kOriginOk,
      {reinterpret_cast<const char*>(estimates.data()), std::span(estimates).size_bytes()});
  return true;
}

// Dropping whole capsules leaves the keys' shares of the reads as they are.
void CacheSizer::RecordSamples(std::string_view bytes) {
  const TimePoint now = sample_time_ = io_.GetTime();
  if (budget_time_ > now) return;
  const auto sample_count = static_cast<int64_t>(bytes.size() / sizeof(ReadSample));
  sample_count_ += sample_count;
  budget_time_ = std::max(budget_time_, now - kSampleBurstDuration) +
                 sample_count * Duration(std::chrono::seconds(1)) / kMaxSampleRate;
  if (estimator_ == nullptr) {
    estimator_ = std::make_unique<HitRatioEstimator>(
        layout_, ListEstimatedRowCounts(layout_, allocation_.GetInfo().spec));
    filler_.StartRecordingSizes();
  }
  for (; !bytes.empty(); bytes.remove_prefix(sizeof(ReadSample))) {
    ReadSample sample;
    std::memcpy(&sample, bytes.data(), sizeof(sample));
    estimator_->RecordRead(sample, filler_.EstimateValueSize(sample.key_hash));
  }
}

}  // namespace capsule::services
