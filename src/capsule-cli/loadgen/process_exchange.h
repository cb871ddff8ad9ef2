// The files through which a benchmark and its tenant processes communicate. All run the same
// program on one machine.
#pragma once

#include <filesystem>

#include "cli_limits/limits.h"
#include "loadgen/report.h"

namespace capsule::loadgen {

class ProcessExchange {
 public:
  explicit ProcessExchange(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // For a tenant process.
  // Announces that its tenants exist. Returns the start time in seconds since 1970.
  absl::StatusOr<double> WaitForStart(const RunState& state) const;
  // Returns when the parent interrupts it, after which it may delete its tenants.
  absl::Status SubmitResult(const RunState& state, const Measurements& measurements,
                            const BystanderComparison& bystanders) const;

  // For the leader of their session.
  bool IsReady(uint32_t process_index) const;
  // Announces that all of them are ready. `pids` is by process index.
  absl::Status AnnounceProcesses(const std::vector<pid_t>& pids) const;

  // For the benchmark, in this order.
  bool HasProcesses() const;
  absl::StatusOr<std::vector<pid_t>> ReadProcessIds(const RunState& state) const;
  absl::Status AnnounceStart(double start_unix_s) const;
  bool HasResult(uint32_t process_index) const;
  absl::Status MergeResult(uint32_t process_index, RunState& state, Measurements& measurements,
                           BystanderComparison& bystanders) const;

 private:
  bool HasMessage(const std::string& name) const;
  absl::Status WriteMessage(const std::string& name, const nlohmann::json& message) const;
  absl::StatusOr<nlohmann::json> WaitForMessage(const std::string& name,
                                                const RunState& state) const;

  std::filesystem::path directory_;
};

}  // namespace capsule::loadgen
