// Runs an allocator's etcd member as a child process, and holds it back until it is safe to vote.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "store/member_process.h"
#include "store/start_planner.h"

namespace capsule::store {

class Supervisor {
 public:
  // Fails when the etcd program does not run, a TLS file is unreadable, or another host has
  // replaced this one.
  static absl::StatusOr<std::unique_ptr<Supervisor>> Start(SupervisorOptions options);
  ~Supervisor() { Stop(); }

  // Stops the member for good. It first hands over the Raft leadership if it has it.
  void Stop();

  // Starts an election at once if the member of `allocator_id` was the Raft leader. Thread-safe.
  void HandlePeerCrash(uint32_t allocator_id);

  // True from the member's first linearizable read until it ends. Thread-safe.
  bool is_serving() const { return is_serving_; }
  // It also answered the last check, and had a leader then. Thread-safe.
  bool IsHealthy() const { return is_serving_ && has_leader_; }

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
  absl::Status CheckFreeSpace() const;
  // Returns when the member has ended or the supervisor is stopping.
  void RunMember(const InitialCluster& cluster);
  // Returns the exit code, or nothing when the member is to be stopped.
  std::optional<int> MonitorMember(MemberProcess& member);
  absl::Status CompleteJoin(MemberProcess& member);
  void CheckHealth();
  // Returns false if the member's data is damaged or superseded.
  bool CheckData(DatabaseCheck& database_check);
  // Succeeds if the database is not, or no longer, an unverified copy.
  absl::Status VerifyCopy(MemberProcess& member);
  // After a start or a copy, etcd has no entry from before its newest snapshot.
  void ResetLogStart();
  // See MemberReport::compacted_position. Thread-safe.
  LogPosition GetCompactedPosition() const;
  bool TrustsCopy() const { return options_.trust_data_directory && !has_served_; }
  // Whether the store would keep or regain its quorum without the data of the running member.
  bool CanReplaceMember();
  // Two members have each begun to create a store, and the other has gained the majority.
  bool HasLostBootstrapRace();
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
  std::atomic<bool> has_leader_ = false;
  // The member last ended with an error of its own before it had served a read.
  std::atomic<bool> start_failed_ = false;
  std::atomic<bool> has_served_ = false;
  // The leader has offered its database to the member with the current directory.
  std::atomic<bool> has_refused_copy_ = false;

  // The supervisor's thread only.
  ClusterAdmin admin_;
  StartPlanner planner_{options_, admin_};
  // Whether the other members had a quorum at the member's last start.
  bool has_joined_quorum_ = false;
  // From the start of an empty member until it must have a Raft log. Doubles when it expires.
  Duration log_creation_timeout_;
  // The last comparison of the database with those of the other members has failed.
  bool has_damaged_records_ = false;
  // An error while the member runs with damaged records because the quorum needs it.
  absl::Status damage_status_;
  // Why etcd last ended, until the member serves again.
  EtcdFailure last_failure_;
  // The allocator whose newer data replaces that of this member.
  std::optional<uint32_t> superseding_id_;
  // When SetProblem() next writes to the log.
  TimePoint warning_time_;

  mutable std::mutex mutex_;
  std::condition_variable wake_condition_;
  // Guarded by mutex_.
  bool is_stopping_ = false;
  std::optional<uint32_t> crashed_peer_id_;
  std::string problem_;
  // See ResetLogStart().
  LogPosition log_start_;
  std::thread thread_;
};

}  // namespace capsule::store
