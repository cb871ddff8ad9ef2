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

Task<void> FleetClock::SynchronizeForever() {
  while (true) {
    (co_await Synchronize()).IgnoreError();
    co_await SleepFor(kClockSynchronizationInterval);
  }
}

Task<absl::Status> FleetClock::Synchronize() {
  store::Transaction transaction;
  transaction.guard_key = kClockKey;
  CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value, co_await ReadKey(store_, kClockKey));
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record, ParseRecord<proto::FleetClockRecord>(
                                               kClockKey, transaction.expected_value.value_or("")));
  AdvanceTo(record.time_ms());
  if (GetTimeMs() < record.time_ms() + kClockSynchronizationInterval.count())
    co_return absl::OkStatus();
  record.set_time_ms(GetTimeMs());
  transaction.puts.push_back({kClockKey, record.SerializeAsString()});
  co_await Commit(store_, transaction);
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
