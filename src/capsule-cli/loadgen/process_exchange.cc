#include "loadgen/process_exchange.h"

#include <cstring>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "cli_limits/limits.h"

namespace capsule::loadgen {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BystanderSummary, name, p99_increases_us, loss_increases,
                                   pooled_p99_increase_us, pooled_loss_increase)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeCounts, completed, refused)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NoticeVerdict, loss_times_ns, recovery_times_ns,
                                   unrecovered_count, unnotified_count, lost_without_handle_count,
                                   violations)
// The fields that a tenant process measures, apart from those with histograms.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, setup, thread_verified_counts, sent_count,
                                   batch_count, generator_busy_ratio, start_utilization,
                                   mean_utilization, end_utilization, end_tenant_count,
                                   service_gaps_ns, notices)

namespace {

constexpr size_t kMaxMessageBytes = size_t{1} << 30;

template <typename Value>
  requires std::is_trivially_copyable_v<Value>
nlohmann::json EncodeArray(const std::vector<Value>& values) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(values.data());
  return nlohmann::json::binary(std::vector(bytes, bytes + std::span(values).size_bytes()));
}

template <typename Value>
std::vector<Value> DecodeArray(const nlohmann::json& json) {
  const std::vector<uint8_t>& bytes = json.get_binary();
  std::vector<Value> values(bytes.size() / sizeof(Value));
  std::memcpy(values.data(), bytes.data(), std::span(values).size_bytes());
  return values;
}

template <typename Stats>
void AddByPhase(const nlohmann::json& json, std::vector<Stats>& sums) {
  const std::vector<Stats> parts = DecodeArray<Stats>(json);
  sums.resize(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) sums[index].Add(parts[index]);
}

std::string GetReadyName(uint32_t process_index) { return fmt::format("ready-{}", process_index); }
std::string GetResultName(uint32_t process_index) {
  return fmt::format("result-{}", process_index);
}

}  // namespace

bool ProcessExchange::HasMessage(const std::string& name) const {
  return access((directory_ / name).c_str(), F_OK) == 0;
}

// Without the fsync of WriteFileAtomically, which would compete with etcd.
absl::Status ProcessExchange::WriteMessage(const std::string& name,
                                           const nlohmann::json& message) const {
  const std::string path = directory_ / name;
  const std::string partial_path = path + ".partial";
  std::ofstream file(partial_path);
  nlohmann::json::to_cbor(message, file);
  if (file.flush() && rename(partial_path.c_str(), path.c_str()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot write {}", path);
}

absl::StatusOr<nlohmann::json> ProcessExchange::WaitForMessage(const std::string& name,
                                                               const RunState& state) const {
  while (!HasMessage(name)) {
    if (state.is_cancelled()) return absl::CancelledError("the run was interrupted");
    std::this_thread::sleep_for(kExchangePollInterval);
  }
  CAPSULE_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(directory_ / name, kMaxMessageBytes));
  return nlohmann::json::from_cbor(bytes);
}

absl::StatusOr<double> ProcessExchange::WaitForStart(const RunState& state) const {
  CAPSULE_RETURN_IF_ERROR(WriteMessage(GetReadyName(state.process_index.value_or(0)), true));
  CAPSULE_ASSIGN_OR_RETURN(const nlohmann::json start, WaitForMessage("start", state));
  return start.get<double>();
}

absl::Status ProcessExchange::SubmitResult(const RunState& state, const Measurements& measurements,
                                           const BystanderComparison& bystanders) const {
  nlohmann::json result = {{"measurements", measurements},
                           {"traffic", EncodeArray(measurements.phase_traffic)},
                           {"churn", EncodeArray(measurements.phase_churn)},
                           {"memory", EncodeArray(measurements.memory_events)},
                           {"pools", EncodeArray(bystanders.GetPools())},
                           {"summaries", bystanders.GetSummaries()}};
  for (const MessageLog* log : {&state.wrong_answers, &state.violations, &state.warnings}) {
    result["logs"].push_back({{"lines", log->FormatLines()}, {"count", log->GetCount()}});
  }
  CAPSULE_RETURN_IF_ERROR(WriteMessage(GetResultName(state.process_index.value_or(0)), result));
  while (!state.is_cancelled()) std::this_thread::sleep_for(kExchangePollInterval);
  return absl::OkStatus();
}

bool ProcessExchange::IsReady(uint32_t process_index) const {
  return HasMessage(GetReadyName(process_index));
}

absl::Status ProcessExchange::AnnounceProcesses(const std::vector<pid_t>& pids) const {
  return WriteMessage("processes", pids);
}

bool ProcessExchange::HasProcesses() const { return HasMessage("processes"); }

absl::StatusOr<std::vector<pid_t>> ProcessExchange::ReadProcessIds(const RunState& state) const {
  CAPSULE_ASSIGN_OR_RETURN(const nlohmann::json pids, WaitForMessage("processes", state));
  return pids.get<std::vector<pid_t>>();
}

absl::Status ProcessExchange::AnnounceStart(double start_unix_s) const {
  return WriteMessage("start", start_unix_s);
}

bool ProcessExchange::HasResult(uint32_t process_index) const {
  return HasMessage(GetResultName(process_index));
}

absl::Status ProcessExchange::MergeResult(uint32_t process_index, RunState& state,
                                          Measurements& measurements,
                                          BystanderComparison& bystanders) const {
  CAPSULE_ASSIGN_OR_RETURN(const nlohmann::json result,
                           WaitForMessage(GetResultName(process_index), state));
  AddByPhase(result["traffic"], measurements.phase_traffic);
  AddByPhase(result["churn"], measurements.phase_churn);
  std::ranges::copy(DecodeArray<MemoryEvent>(result["memory"]),
                    std::back_inserter(measurements.memory_events));
  bystanders.AddPools(DecodeArray<PooledSamples>(result["pools"]));
  bystanders.AddSummaries(result["summaries"]);
  for (size_t index = 0;
       MessageLog * log : {&state.wrong_answers, &state.violations, &state.warnings}) {
    const nlohmann::json& entry = result["logs"][index++];
    log->AddLines(entry["lines"], entry["count"]);
  }

  const auto part = result["measurements"].get<Measurements>();
  measurements.setup.completed += part.setup.completed;
  measurements.setup.refused += part.setup.refused;
  measurements.thread_verified_counts.push_back(part.thread_verified_counts.front());
  measurements.generator_busy_ratio +=
      (part.generator_busy_ratio - measurements.generator_busy_ratio) /
      measurements.thread_verified_counts.size();
  measurements.sent_count += part.sent_count;
  measurements.batch_count += part.batch_count;
  measurements.start_utilization += part.start_utilization;
  measurements.mean_utilization += part.mean_utilization;
  measurements.end_utilization += part.end_utilization;
  measurements.end_tenant_count += part.end_tenant_count;
  ServiceGaps gaps(state.workload);
  gaps.Add(part.service_gaps_ns);
  if (!measurements.service_gaps_ns.empty()) gaps.Add(measurements.service_gaps_ns);
  measurements.service_gaps_ns = gaps.GetMaximaNs();
  NoticeVerdict& notices = measurements.notices;
  std::ranges::copy(part.notices.violations, std::back_inserter(notices.violations));
  std::ranges::copy(part.notices.loss_times_ns, std::back_inserter(notices.loss_times_ns));
  std::ranges::sort(notices.loss_times_ns);
  std::ranges::copy(part.notices.recovery_times_ns, std::back_inserter(notices.recovery_times_ns));
  std::ranges::sort(notices.recovery_times_ns);
  notices.unrecovered_count += part.notices.unrecovered_count;
  notices.unnotified_count += part.notices.unnotified_count;
  notices.lost_without_handle_count += part.notices.lost_without_handle_count;
  return absl::OkStatus();
}

}  // namespace capsule::loadgen
