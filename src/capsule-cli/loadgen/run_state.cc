#include "loadgen/run_state.h"

#include <fmt/core.h>

#include <thread>

namespace capsule::loadgen {

void TrafficStats::Add(const TrafficStats& other) {
  for (size_t index = 0; index < counts.size(); ++index) counts[index] += other.counts[index];
  cache_hit_count += other.cache_hit_count;
  cache_miss_count += other.cache_miss_count;
  latencies.Add(other.latencies);
  lags.Add(other.lags);
  faulted_latencies.Add(other.faulted_latencies);
}

void ChurnStats::Add(const ChurnStats& other) {
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index].completed += other.counts[index].completed;
    counts[index].refused += other.counts[index].refused;
    counts[index].failed += other.counts[index].failed;
  }
  resize_in_place.Add(other.resize_in_place);
  resize_with_move.Add(other.resize_with_move);
  move_pauses.Add(other.move_pauses);
  move_count += other.move_count;
  max_moved_neighbor_count = std::max(max_moved_neighbor_count, other.max_moved_neighbor_count);
}

void MessageLog::Add(const std::string& message) {
  constexpr size_t kMaxDistinctMessages = 12;
  const std::lock_guard lock(mutex_);
  ++count_;
  if (messages_.size() < kMaxDistinctMessages || messages_.contains(message)) ++messages_[message];
}

void MessageLog::AddLines(const std::vector<std::string>& lines, uint64_t count) {
  for (const std::string& line : lines) Add(line);
  const std::lock_guard lock(mutex_);
  count_ += count - lines.size();
}

uint64_t MessageLog::GetCount() const {
  const std::lock_guard lock(mutex_);
  return count_;
}

std::vector<std::string> MessageLog::FormatLines() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> lines;
  uint64_t unlisted_count = count_;
  for (const auto& [message, count] : messages_) {
    lines.push_back(count == 1 ? message : fmt::format("{} ({} times)", message, count));
    unlisted_count -= count;
  }
  if (unlisted_count > 0) lines.push_back(fmt::format("and {} more", unlisted_count));
  return lines;
}

RunState::RunState(const Workload& workload, uint32_t switch_count, uint32_t tenant_count,
                   std::function<bool()> is_cancelled, std::optional<uint32_t> process_index)
    : workload(workload),
      switch_count(switch_count),
      process_index(process_index),
      overall_tenant_count(tenant_count),
      tenant_count(process_index
                       ? (tenant_count - *process_index - 1) / workload.generator.process_count + 1
                       : tenant_count),
      tracked_key_count(std::min(std::clamp((16U << 20) / tenant_count, 256U, 16384U),
                                 GetMaxOverPhases(workload, &TrafficConfig::key_count))),
      is_cancelled(std::move(is_cancelled)) {
  for (const Phase& phase : workload.phases) {
    total_rates_.push_back(phase.traffic.rate_per_switch * switch_count *
                           GetProcessShare(phase.traffic.tenant_zipf));
  }
}

double RunState::GetProcessShare(double zipf_exponent) const {
  if (!process_index) return 1;
  double own_weight = 0;
  double overall_weight = 0;
  for (uint32_t rank = 0; rank < overall_tenant_count; ++rank) {
    overall_weight += GetZipfWeight(rank, zipf_exponent);
    if (rank < tenant_count) own_weight += GetZipfWeight(ToOverallRank(rank), zipf_exponent);
  }
  return own_weight / overall_weight;
}

double RunState::ScheduleStart(double requested_unix_s, double min_delay_s) {
  using Seconds = std::chrono::duration<double>;
  const double now_unix_s = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
  const double start_unix_s =
      std::max(requested_unix_s, now_unix_s + min_delay_s + workload.generator.warmup_s);
  start_.store(Clock::now() + duration_cast<Duration>(Seconds(start_unix_s - now_unix_s)));
  if (requested_unix_s > 0 && now_unix_s > requested_unix_s) {
    warnings.Add("the tenants were not ready at the time of --start-at");
  }
  return start_unix_s;
}

void RunState::SleepUntil(int64_t time_ns) const {
  // Hundreds of tenant processes that woke together would delay each other's capsules.
  const Duration check_interval =
      std::chrono::milliseconds(process_index ? 700 + *process_index * 37 % 700 : 200);
  while (time_ns - GetNowNs() > check_interval.count()) {
    if (is_cancelled()) return;
    std::this_thread::sleep_for(check_interval);
  }
  std::this_thread::sleep_until(start_.load() + std::chrono::nanoseconds(time_ns));
}

}  // namespace capsule::loadgen
