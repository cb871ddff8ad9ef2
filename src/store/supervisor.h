// Runs an allocator's etcd member as a child process, and holds it back until it is safe to vote.
//
// The member starts when the others commit a write without it, or else when DecideStart() allows.
// It restarts by the same rules. docs/store.md describes the cases.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "fleet/fleet_file.h"
#include "store/cluster_admin.h"
#include "store/start_policy.h"

namespace capsule::store {

// The member's Unix socket in the data directory, which only file permissions guard. etcd
// serves it with less work than its TLS port, and requires the name to end with a port.
inline constexpr char kMemberSocketName[] = "etcd-socket:0";

struct SupervisorOptions {
  uint32_t own_id = 0;
  std::vector<AllocatorConfig> allocators;
  TlsFiles tls;
  // Private to this user. Gets etcd/, etcd.log and kMemberSocketName.
  std::filesystem::path data_directory;
  std::string etcd_program = "etcd";
  // Go's scheduler and garbage collector occupy every processor that etcd may use, so more than it
  // needs lengthen the tail of a commit. See journal/resize-tail.md.
  uint32_t max_processor_count = 2;
  // The operator vouches that the own directory is current: the first start needs no evidence.
  bool trust_data_directory = false;
  // Updates `sequences` when the put is that of a cell's head. Called on any thread.
  std::function<void(const std::string& key, const std::string& value, CellSequences& sequences)>
      record_sequence;
  // Asks the other allocators for their reports and, if `include_switches`, the switches for their
  // sequences. Called on the supervisor's thread, which it may block for a bounded time.
  std::function<Survey(bool include_switches)> survey_fleet;
};

class Supervisor {
 public:
  // Fails when the etcd program does not run or a TLS file is unreadable.
  static absl::StatusOr<std::unique_ptr<Supervisor>> Start(SupervisorOptions options);
  ~Supervisor() { Stop(); }

  // Stops the member for good. It first hands over the Raft leadership if it has it.
  void Stop();

  // True from the member's first linearizable read until it ends. Thread-safe.
  bool is_serving() const { return is_serving_; }

  // Thread-safe. Reads up to 128 MB of the member's log.
  absl::StatusOr<MemberReport> GetReport() const;

 private:
  // How to start the member. Without `initial_cluster` it restarts from its directory.
  struct StartPlan {
    bool is_bootstrap = false;
    std::string initial_cluster;
  };

  Supervisor(SupervisorOptions options, AllocatorConfig own_config,
             std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index);

  void RunLoop();
  // An error is the reason to wait.
  absl::StatusOr<StartPlan> PlanStart(Duration time_waited);
  absl::StatusOr<StartPlan> PlanStartWithQuorum();
  absl::StatusOr<StartPlan> PlanStartWithoutQuorum(Duration time_waited);
  absl::Status CheckFreeSpace() const;
  std::vector<std::string> BuildArguments(const StartPlan& plan) const;
  // Returns when the member has ended or the supervisor is stopping.
  void RunMember(const StartPlan& plan);
  // Returns false, early, when the supervisor is stopping.
  bool SleepUnlessStopping(Duration duration);

  SupervisorOptions options_;
  const AllocatorConfig own_config_;
  const std::filesystem::path member_directory_;
  ClusterAdmin admin_;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_serving_ = false;
  // The member last ended with an error of its own before it had served a read.
  std::atomic<bool> start_failed_ = false;

  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;  // Guarded by mutex_.
  std::thread thread_;
};

}  // namespace capsule::store
