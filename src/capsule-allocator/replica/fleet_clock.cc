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

int64_t FleetClock::GetTimeMs() { return AdvanceTo(GetConfirmedWallTimeMs()); }

int64_t FleetClock::GetConfirmedWallTimeMs() {
  const int64_t wall_time_ms = absl::ToUnixMillis(absl::Now());
  const std::optional<int64_t> steady_time_ms = steady_clock_->FindTimeMs(Clock::now());
  if (!steady_time_ms) return wall_time_ms;
  const std::lock_guard lock(mutex_);
  int64_t max_other_time_ms = 0;
  for (const auto& [id, offset_ms] : record_.wall_offsets_ms()) {
    if (id != replica_id_ && replica_ids_.contains(id))
      max_other_time_ms = std::max(max_other_time_ms, *steady_time_ms - offset_ms);
  }
  const bool is_ahead =
      max_other_time_ms != 0 && wall_time_ms > max_other_time_ms + kMaxClockLeadMs;
  return is_ahead ? max_other_time_ms : wall_time_ms;
}

int64_t FleetClock::EstimateSteadyTimeMs() {
  const int64_t time_ms = GetTimeMs();
  const std::lock_guard lock(mutex_);
  const int64_t wall_time_ms = absl::ToUnixMillis(absl::Now());
  // Release 0.2.0 stores times of the wall clock.
  if (!record_.has_steady_offset_ms()) return wall_time_ms;
  // The fleet's time is the last resort: it follows any replica's wall clock ahead, and then stands
  // still during an outage.
  const auto offset = record_.wall_offsets_ms().find(replica_id_);
  if (offset == record_.wall_offsets_ms().end()) return time_ms + record_.steady_offset_ms();
  std::vector<int64_t> estimates_ms = {wall_time_ms + offset->second};
  for (const auto& [id, offset_ms] : record_.wall_offsets_ms()) {
    const auto other = wall_offsets_.find(id);
    if (id == replica_id_ || other == wall_offsets_.end()) continue;
    estimates_ms.push_back((GetMonotonicTime() + other->second).count() + offset_ms);
  }
  if (estimates_ms.size() > 2) std::ranges::sort(estimates_ms);
  return std::max(record_.steady_time_ms(), estimates_ms[(estimates_ms.size() - 1) / 2]);
}

void FleetClock::ObserveWallTime(uint32_t replica_id, int64_t time_ms) {
  const std::lock_guard lock(mutex_);
  wall_offsets_[replica_id] = milliseconds(time_ms) - GetMonotonicTime();
}

Task<void> FleetClock::SynchronizeForever() {
  while (true) {
    const absl::Status status = co_await Synchronize();
    // At equal intervals, the same replica can lose every conflict.
    const Duration delay =
        absl::IsAborted(status) ? allocator::kTickInterval : kClockSynchronizationInterval;
    co_await SleepFor(delay);
  }
}

Task<void> FleetClock::WaitUntilShared() {
  const milliseconds lead(GetTimeMs() - absl::ToUnixMillis(absl::Now()));
  // One interval to store it, one to read it, and one for a conflict or a slow store.
  if (lead > kClockSynchronizationInterval) co_await SleepFor(3 * kClockSynchronizationInterval);
}

Task<absl::Status> FleetClock::Synchronize() {
  store::Transaction transaction;
  transaction.guard_key = kClockKey;
  const store::ReadResult value = co_await ReadKey(store_, kClockKey);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  transaction.expected_value = *value;
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record, ParseRecord<proto::FleetClockRecord>(
                                               kClockKey, transaction.expected_value.value_or("")));
  // The offsets in the first record may predate an outage, so the own wall clock counts before
  // them.
  AdvanceTo(std::max(record.time_ms(), GetTimeMs()));
  {
    const std::lock_guard lock(mutex_);
    record_ = record;
  }
  bool has_new_offset = false;
  if (const auto time_ms = steady_clock_->FindTimeMs(Clock::now())) {
    const int64_t offset_ms = *time_ms - absl::ToUnixMillis(absl::Now());
    auto& offsets = *record.mutable_wall_offsets_ms();
    has_new_offset = !offsets.contains(replica_id_) || std::abs(offsets[replica_id_] - offset_ms) >
                                                           kClockSynchronizationInterval.count();
    offsets[replica_id_] = offset_ms;
  }
  if (!has_new_offset && GetTimeMs() < record.time_ms() + kClockSynchronizationInterval.count())
    co_return absl::OkStatus();
  record.set_time_ms(GetTimeMs());
  if (const auto time_ms = steady_clock_->FindTimeMs(Clock::now())) {
    record.set_steady_time_ms(*time_ms);
    record.set_steady_offset_ms(*time_ms - record.time_ms());
  }
  transaction.puts.push_back({kClockKey, record.SerializeAsString()});
  const store::CommitResult result = co_await Commit(store_, transaction);
  if (has_new_offset && result.outcome == store::CommitOutcome::kConflict) {
    co_return absl::AbortedError("another replica has written the clock");
  }
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
