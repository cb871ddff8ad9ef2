// Runs an allocator's etcd member as a child process, and holds it back until it is safe to vote.
//
// The member starts when the others commit a write without it, or else when every member has
// reported its log and DecideStart() allows. It restarts by the same rules. docs/store.md describes
// the cases.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "store/cluster_admin.h"
#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace capsule::store {

struct SupervisorOptions {
  uint32_t own_id = 0;
  std::vector<AllocatorConfig> allocators;
  EtcdOptions etcd;
  // The operator accepts the loss of what only absent allocators have. The reports of a majority
  // are then enough for the first start.
  bool trust_data_directory = false;
  // Asks the other allocators for their reports. Called on the supervisor's thread.
  std::function<MemberReports(Duration timeout)> collect_reports;
  // Called on the supervisor's thread when the member follows a live leader after a peer's crash.
  std::function<void()> on_live_leader = [] {};
};

class Supervisor {
 public:
  // Fails when the etcd program does not run or a TLS file is unreadable.
  static absl::StatusOr<std::unique_ptr<Supervisor>> Start(SupervisorOptions options);
  ~Supervisor() { Stop(); }

  // Stops the member for good. It first hands over the Raft leadership if it has it.
  void Stop();

  // Starts an election at once if the member of `allocator_id` was the Raft leader. Thread-safe.
  void HandlePeerCrash(uint32_t allocator_id);

  // True from the member's first linearizable read until it ends. Thread-safe.
  bool is_serving() const { return is_serving_; }

  // Why the member does not serve or refuses writes, and the remedy. Empty: no problem.
  // Thread-safe.
  std::string GetProblem() const;

  // Thread-safe. Reads up to 128 MB of the member's log.
  absl::StatusOr<MemberReport> GetReport() const;

 private:
  Supervisor(SupervisorOptions options, AllocatorConfig own_config,
             std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index);

  void RunLoop();
  // An error is the reason to wait.
  absl::StatusOr<InitialCluster> PlanStart(Duration time_waited);
  absl::StatusOr<InitialCluster> PlanStartWithQuorum();
  absl::StatusOr<InitialCluster> PlanStartWithoutQuorum(Duration time_waited);
  absl::Status CheckFreeSpace() const;
  // Returns when the member has ended or the supervisor is stopping.
  void RunMember(const InitialCluster& cluster);
  // Returns the exit code, or nothing when the supervisor is stopping.
  std::optional<int> MonitorMember(ChildProcess& process);
  absl::Status CompleteJoin();
  std::optional<uint32_t> TakeCrashedPeerId();
  // Succeeds when the member follows a leader other than the member of `crashed_id`.
  absl::Status ReplaceCrashedLeader(uint32_t crashed_id);
  void SetProblem(std::string problem);
  // Returns early after the crash of a peer, and with false when the supervisor is stopping.
  bool SleepUnlessStopping(Duration duration);

  const SupervisorOptions options_;
  const AllocatorConfig own_config_;
  const std::filesystem::path member_directory_;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_serving_ = false;
  // The member last ended with an error of its own before it had served a read.
  std::atomic<bool> start_failed_ = false;

  // The supervisor's thread only.
  ClusterAdmin admin_;
  bool has_served_ = false;
  // Why etcd last ended, until the member serves again.
  EtcdFailure last_failure_;
  // Of the allocators that were absent when the member started under trust_data_directory.
  std::set<std::string> absent_peer_urls_;
  // When SetProblem() next writes to the log.
  TimePoint warning_time_;

  mutable std::mutex mutex_;
  std::condition_variable wake_condition_;
  // Guarded by mutex_.
  bool is_stopping_ = false;
  std::optional<uint32_t> crashed_peer_id_;
  std::string problem_;
  std::thread thread_;
};

}  // namespace capsule::store
