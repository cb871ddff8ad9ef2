#include "store/sync_meter.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "store/peer_client.h"

namespace capsule::store {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::milliseconds(250);
// A measurement takes about 5 ms of the member's time, which adds to the load of a busy host.
constexpr int kMinIntervalFactor = 10;
constexpr Duration kFastDiskInterval = std::chrono::seconds(1);
constexpr Duration kFastSyncTime = std::chrono::milliseconds(8);

std::optional<double> FindValue(std::string_view metrics, std::string_view prefix) {
  const size_t offset = metrics.find(prefix);
  if (offset == std::string_view::npos) return std::nullopt;
  metrics.remove_prefix(offset + prefix.size());
  double value = 0;
  if (!absl::SimpleAtod(std::string(metrics.substr(0, metrics.find('\n'))), &value))
    return std::nullopt;
  return value;
}

}  // namespace

std::optional<SyncTotals> ParseSyncTotals(std::string_view metrics) {
  const auto seconds = FindValue(metrics, "\netcd_disk_wal_fsync_duration_seconds_sum ");
  const auto count = FindValue(metrics, "\netcd_disk_wal_fsync_duration_seconds_count ");
  if (!seconds || !count) return std::nullopt;
  return SyncTotals{*seconds, *count};
}

void SyncMeter::MeasureIfDue() {
  const bool is_fast = means_.size() == 2 && GetMeanRange().second < kFastSyncTime;
  const Duration interval = std::max(is_fast ? kFastDiskInterval : kMeasurementInterval,
                                     kMinIntervalFactor * measurement_duration_);
  if (Clock::now() < measurement_time_ + interval) return;
  measurement_time_ = Clock::now();
  const httplib::Result result = MakePeerClient(client_address_, tls_, kMeasurementInterval)
                                     ->Get("/metrics", {{"Accept-Encoding", "identity"}});
  measurement_duration_ = Clock::now() - measurement_time_;
  if (const auto totals = result ? ParseSyncTotals(result->body) : std::nullopt) AddTotals(*totals);
}

void SyncMeter::AddTotals(SyncTotals totals) {
  // The member has restarted.
  if (totals_ && totals.count < totals_->count) Reset();
  if (totals_ && totals.count == totals_->count) return;
  if (const std::optional<SyncTotals> previous = std::exchange(totals_, totals)) {
    const std::chrono::duration<double> mean((totals.seconds - previous->seconds) /
                                             (totals.count - previous->count));
    means_.push_back(
        std::max<Duration>(std::chrono::round<Duration>(mean), std::chrono::microseconds(1)));
    if (means_.size() > 2) means_.pop_front();
  }
}

void SyncMeter::Reset() {
  totals_.reset();
  means_.clear();
}

std::pair<Duration, Duration> SyncMeter::GetMeanRange() const {
  if (means_.size() < 2) return {};
  return std::minmax(means_.front(), means_.back());
}

}  // namespace capsule::store
