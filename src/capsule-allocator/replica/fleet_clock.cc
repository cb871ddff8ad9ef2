#include "replica/fleet_clock.h"

#include <absl/time/clock.h>

#include "allocator_limits/limits.h"
#include "capsule/store.pb.h"

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;

constexpr char kClockKey[] = "capsule/clock";

milliseconds GetMonotonicTime() {
  return std::chrono::floor<milliseconds>(Clock::now().time_since_epoch());
}

}  // namespace

int64_t FleetClock::AdvanceTo(int64_t time_ms) {
  const std::lock_guard lock(mutex_);
  const milliseconds monotonic_time = GetMonotonicTime();
  offset_ = std::max(offset_, milliseconds(time_ms) - monotonic_time);
  return (monotonic_time + offset_).count();
}

int64_t FleetClock::GetTimeMs() { return AdvanceTo(absl::ToUnixMillis(absl::Now())); }

int64_t FleetClock::EstimateSteadyTimeMs() {
  const int64_t time_ms = GetTimeMs();
  const std::lock_guard lock(mutex_);
  // Release 0.2.0 stores times of the wall clock.
  return steady_offset_ms_ ? time_ms + *steady_offset_ms_ : absl::ToUnixMillis(absl::Now());
}

Task<void> FleetClock::SynchronizeForever() {
  while (true) {
    (co_await Synchronize()).IgnoreError();
    co_await SleepFor(kClockSynchronizationInterval);
  }
}

Task<absl::Status> FleetClock::Synchronize() {
  store::Transaction transaction;
  transaction.guard_key = kClockKey;
  const store::ReadResult value = co_await ReadKey(store_, kClockKey);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  transaction.expected_value = *value;
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record, ParseRecord<proto::FleetClockRecord>(
                                               kClockKey, transaction.expected_value.value_or("")));
  AdvanceTo(record.time_ms());
  if (record.has_steady_offset_ms()) {
    const std::lock_guard lock(mutex_);
    steady_offset_ms_ = record.steady_offset_ms();
  }
  if (GetTimeMs() < record.time_ms() + kClockSynchronizationInterval.count())
    co_return absl::OkStatus();
  record.set_time_ms(GetTimeMs());
  if (const auto time_ms = steady_clock_->FindTimeMs(Clock::now())) {
    record.set_steady_offset_ms(*time_ms - record.time_ms());
  }
  transaction.puts.push_back({kClockKey, record.SerializeAsString()});
  co_await Commit(store_, transaction);
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
