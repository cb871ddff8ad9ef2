#include "loadgen/churn.h"

#include <thread>

#include "base/status.h"

namespace capsule::loadgen {
namespace {

constexpr uint64_t kRandomStream = 1;
constexpr uint64_t kFirstAgeingStream = uint64_t{1} << 32;
// No change starts at the end of a churn window, so that few spill into the baseline one.
constexpr int64_t kActiveWindowNs = kWindowNs * 9 / 10;
// Enough threads to keep the schedule through an allocator failover. With fewer, the changes that
// wait for one cell would delay those of every other.
constexpr double kCoveredLatencyS = 1;
// Of the threads that wait for the time of their next change. The others are spare and do not wake:
// taking turns among 2,000 threads cost half a core.
constexpr size_t kMinWaitingThreadCount = 32;
constexpr size_t kMaxWaitingThreadCount = 128;
constexpr int kMaxJoinAttempts = 3;

// Only the message tells this refusal from one for lack of memory.
bool IsShed(const absl::Status& status) {
  return GetMessage(status).find("the allocator is overloaded") != std::string::npos;
}

}  // namespace

void CountChange(const absl::Status& status, ChangeKind kind, ChangeCounts& counts,
                 MessageLog& warnings) {
  if (status.ok()) {
    ++counts.completed;
  } else if (absl::IsResourceExhausted(status) ||
             (kind == ChangeKind::kJoin && absl::IsAborted(status))) {
    ++counts.refused;
  } else {
    ++counts.failed;
    warnings.Add(fmt::format("a {} failed: {}", kChangeNames[static_cast<size_t>(kind)],
                             GetMessage(status)));
  }
}

Churn::Churn(RunState& state, Population& population, const TenantSizer& sizer, double rate_factor)
    : state_(state),
      population_(population),
      sizer_(sizer),
      random_(state.MakeRandom(kRandomStream)),
      phase_stats_(state.workload.phases.size()) {
  for (const Phase& phase : state.workload.phases) {
    rates_.push_back(phase.churn.rate * rate_factor *
                     state.GetProcessShare(phase.churn.tenant_zipf));
  }
}

ChangeKind Churn::SteerChange(ChangeKind kind, double utilization) const {
  if (kind == ChangeKind::kMove) return kind;
  if (kind == ChangeKind::kJoin || kind == ChangeKind::kLeave) {
    return population_.GetTenantCount() < state_.tenant_count ? ChangeKind::kJoin
                                                              : ChangeKind::kLeave;
  }
  return population_.GetUtilization() < utilization ? ChangeKind::kGrow : ChangeKind::kShrink;
}

void Churn::PerformAgeingChange(uint64_t index, double utilization) {
  Random random(state_.workload.seed, kFirstAgeingStream + index);
  const size_t kind_index = WeightedSampler(state_.workload.phases[0].churn.mix).DrawIndex(random);
  const ChangeKind kind = SteerChange(static_cast<ChangeKind>(kind_index), utilization);
  ScheduledChange change = {0, 0, kind, random};
  if (const auto result = RequestChange(change)) {
    const std::lock_guard lock(mutex_);
    CountChange(result->status(), kind, ageing_counts_, state_.warnings);
  }
}

void Churn::Run() {
  std::vector<std::jthread> threads(std::clamp(std::ranges::max(rates_) * kCoveredLatencyS,
                                               state_.process_index ? 2. : 16., 4096.));
  for (std::jthread& thread : threads) thread = std::jthread([this] { RunThread(); });
}

std::string Churn::TakeProgress() {
  const std::lock_guard lock(mutex_);
  const Histogram resizes = std::exchange(recent_resizes_, {});
  return fmt::format("{} changes, {} refused or failed, resize p50 {:.1f} and p99 {:.1f} ms",
                     std::exchange(recent_change_count_, 0), std::exchange(recent_error_count_, 0),
                     resizes.GetQuantileUs(0.5) / 1e3, resizes.GetQuantileUs(0.99) / 1e3);
}

void Churn::RunThread() {
  std::unique_lock lock(mutex_);
  while (true) {
    // No thread exits before the last change has completed, because the exits would delay it.
    spare_thread_condition_.wait(lock, [this] {
      return has_schedule_ended_ ? active_thread_count_ == 0
                                 : waiting_thread_count_ < kMaxWaitingThreadCount;
    });
    if (has_schedule_ended_) return spare_thread_condition_.notify_all();
    ++active_thread_count_;
    ++waiting_thread_count_;
    lock.unlock();
    std::optional<ScheduledChange> change = TakeNextChange();
    if (change) state_.SleepUntil(change->time_ns);
    if (state_.is_cancelled()) change.reset();
    lock.lock();
    has_schedule_ended_ |= !change;
    if (--waiting_thread_count_ < kMinWaitingThreadCount) spare_thread_condition_.notify_one();
    lock.unlock();
    if (change && state_.process_index && change->kind <= ChangeKind::kLeave) {
      ReplaceTenant(*change);
    } else if (change) {
      PerformChange(*change);
    }
    lock.lock();
    --active_thread_count_;
  }
}

std::optional<Churn::ScheduledChange> Churn::TakeNextChange() {
  const std::lock_guard lock(mutex_);
  // A backlog from an allocator outage is dropped at the end of the run.
  while (phase_index_ < phase_stats_.size() && state_.GetNowNs() < state_.GetEndNs()) {
    const Phase& phase = state_.workload.phases[phase_index_];
    const ChurnConfig& churn = phase.churn;
    const double duty_cycle = churn.interleave ? kActiveWindowNs / (2.0 * kWindowNs) : 1;
    schedule_ns_ += random_.DrawExponential() * 1e9 * duty_cycle / rates_[phase_index_];
    if (!(schedule_ns_ < phase.end_s * 1e9)) {
      schedule_ns_ = phase.end_s * 1e9;
      ++phase_index_;
      continue;
    }
    const auto time_ns = static_cast<int64_t>(schedule_ns_);
    if (!churn.interleave || (IsChurnWindow(state_.workload.seed, time_ns / kWindowNs) &&
                              time_ns % kWindowNs < kActiveWindowNs)) {
      auto kind = static_cast<ChangeKind>(WeightedSampler(churn.mix).DrawIndex(random_));
      // No leave is shed, so an overload would otherwise empty the fleet.
      if (kind == ChangeKind::kLeave && shed_join_count_ >= 2) {
        shed_join_count_ -= 2;
        kind = ChangeKind::kJoin;
      }
      return ScheduledChange{time_ns, phase_index_, kind, Random(random_(), 0)};
    }
  }
  return std::nullopt;
}

std::optional<absl::StatusOr<AllocationChange>> Churn::ResizeTenant(ScheduledChange& change) {
  const ChurnConfig& churn = state_.workload.phases[change.phase_index].churn;
  const double factor =
      std::lerp(churn.min_resize_factor, churn.max_resize_factor, change.random.DrawFraction());
  const bool is_growth = change.kind == ChangeKind::kGrow;
  Tenant* tenant = population_.ReserveTenant(
      churn.tenant_zipf, churn.rack, change.random, [is_growth](const Tenant& candidate) {
        return is_growth ? candidate.shape.size < 1 : candidate.shape.size > 1.0 / kStageWords;
      });
  if (tenant == nullptr) return std::nullopt;
  TenantShape shape = tenant->shape;
  shape.size = std::clamp(is_growth ? shape.size * factor : shape.size / factor, 1e-6, 1.0);
  return population_.ResizeTenant(*tenant, shape, sizer_.MakeTables(shape), change.acknowledged_ns);
}

std::optional<absl::StatusOr<AllocationChange>> Churn::RequestChange(ScheduledChange& change) {
  const auto to_change = [](const absl::Status& status) -> absl::StatusOr<AllocationChange> {
    if (status.ok()) return AllocationChange{};
    return status;
  };
  const ChurnConfig& churn = state_.workload.phases[change.phase_index].churn;
  if (change.kind == ChangeKind::kGrow || change.kind == ChangeKind::kShrink) {
    return ResizeTenant(change);
  }
  if (change.kind == ChangeKind::kJoin) {
    const TenantShape shape = sizer_.DrawShape(change.random);
    return to_change(population_.AddTenant(population_.TakeVacantRank(), shape,
                                           sizer_.MakeTables(shape), churn.rack));
  }
  const bool is_move = change.kind == ChangeKind::kMove;
  // A move needs another switch, and the load needs a tenant.
  if (is_move ? state_.switch_count < 2
              : !population_.HasUnreservedTenants(state_.process_index ? 1 : 2))
    return std::nullopt;
  Tenant* tenant = population_.ReserveTenant(churn.tenant_zipf, churn.rack, change.random,
                                             [](const Tenant&) { return true; });
  if (tenant == nullptr) return std::nullopt;
  return is_move ? population_.MoveTenant(*tenant) : to_change(population_.RemoveTenant(*tenant));
}

// A tenant process has a fixed part of the load, so its joins follow its leaves.
void Churn::ReplaceTenant(ScheduledChange& change) {
  if (change.kind == ChangeKind::kLeave) PerformChange(change);
  change.kind = ChangeKind::kJoin;
  for (int attempt = 0;
       attempt < kMaxJoinAttempts && population_.GetTenantCount() < state_.tenant_count;
       ++attempt) {
    PerformChange(change);
  }
}

void Churn::PerformChange(ScheduledChange& change) {
  if (const auto target = state_.workload.phases[change.phase_index].churn.target_utilization)
    change.kind = SteerChange(change.kind, *target);
  const std::optional<absl::StatusOr<AllocationChange>> result = RequestChange(change);
  if (!result) return;
  const int64_t latency_ns = change.acknowledged_ns.value_or(state_.GetNowNs()) - change.time_ns;
  const std::lock_guard lock(mutex_);
  ChurnStats& stats = phase_stats_[change.phase_index];
  CountChange(result->status(), change.kind, stats.counts[static_cast<size_t>(change.kind)],
              state_.warnings);
  ++(result->ok() ? recent_change_count_ : recent_error_count_);
  if (change.kind == ChangeKind::kJoin && IsShed(result->status())) ++shed_join_count_;
  if (!result->ok()) return;
  const AllocationChange& outcome = **result;
  if (change.kind == ChangeKind::kGrow || change.kind == ChangeKind::kShrink) {
    const bool has_move = outcome.moved || outcome.moved_neighbor_count > 0;
    (has_move ? stats.resize_with_move : stats.resize_in_place).Record(latency_ns);
    recent_resizes_.Record(latency_ns);
  }
  if (outcome.moved) stats.move_pauses.Record(int64_t{outcome.move_pause_us} * 1000);
  stats.move_count += (outcome.moved ? 1 : 0) + outcome.moved_neighbor_count;
  stats.max_moved_neighbor_count =
      std::max(stats.max_moved_neighbor_count, outcome.moved_neighbor_count);
}

}  // namespace capsule::loadgen
