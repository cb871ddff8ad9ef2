// Measures how long an etcd member takes to sync its Raft log, from the member's metrics.
#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <utility>

#include "base/timing.h"
#include "capsule/address.h"
#include "security/secrets.h"

namespace capsule::store {

struct SyncTotals {
  double seconds = 0;
  double count = 0;
};

// `metrics` is in the text format of Prometheus.
std::optional<SyncTotals> ParseSyncTotals(std::string_view metrics);

class SyncMeter {
 public:
  SyncMeter(Address client_address, TlsFiles tls)
      : client_address_(client_address), tls_(std::move(tls)) {}

  // Blocks while it reads the metrics.
  void MeasureIfDue();
  void AddTotals(SyncTotals totals);
  void Reset();

  // Of the last two intervals, so that one slow sync does not count. Zeros until there are two.
  std::pair<Duration, Duration> GetMeanRange() const;

 private:
  const Address client_address_;
  const TlsFiles tls_;
  TimePoint measurement_time_;
  Duration measurement_duration_{};
  // At the start of the current interval.
  std::optional<SyncTotals> totals_;
  std::deque<Duration> means_;
};

}  // namespace capsule::store
