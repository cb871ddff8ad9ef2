// Observes this allocator's etcd member, and makes it campaign on request. It decides nothing: see
// replica/leader_judge.h.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "fleet/fleet_file.h"
#include "store/etcd_transport.h"
#include "store/member_health.h"
#include "store/sync_meter.h"

namespace capsule::store {

struct MemberMonitorOptions {
  uint32_t own_id = 0;
  std::vector<AllocatorConfig> allocators;
  TlsFiles tls;
  // Both are called on the monitor's thread. No call goes to a member that does not serve.
  std::function<bool()> is_serving;
  std::function<void()> on_elected;
};

// Thread-safe. It has a thread of its own, because the Supervisor's calls can block for seconds.
class MemberMonitor {
 public:
  // `options.allocators` must include `options.own_id`.
  static absl::StatusOr<std::unique_ptr<MemberMonitor>> Start(MemberMonitorOptions options);
  ~MemberMonitor();

  MemberHealth GetHealth() const;
  // A measurement costs the member some milliseconds, so none is taken by default.
  void SetMeasuresSyncs(bool measures_syncs);
  // Starts an etcd election, if the member still follows `leader_member_id`.
  void RequestCampaign(uint64_t leader_member_id);

 private:
  using Status = etcdserverpb::StatusResponse;

  MemberMonitor(MemberMonitorOptions options, std::unique_ptr<BlockingEtcdClient> client);

  void RunLoop();
  MemberHealth CheckMember(std::optional<uint64_t> deposed_member_id, bool measures_syncs);
  void StartCampaign();
  void ObserveStatus(const Status& status);
  // One round of the test for MemberHealth::is_leader_stalled. The next status decides it.
  void ProbeLeader();
  std::set<uint32_t> FindUnreachableMembers();

  const MemberMonitorOptions options_;
  const size_t own_index_;
  const std::unique_ptr<BlockingEtcdClient> client_;

  // The monitor's thread only.
  SyncMeter sync_meter_;
  Status status_;
  // When the commit index or the leader of `status_` last changed.
  TimePoint change_time_;
  TimePoint commit_time_;
  bool has_committed_in_term_ = true;
  // Of `status_` at the last campaign.
  uint64_t campaign_term_ = 0;
  // The rounds of ProbeLeader() since `change_time_` that indicate a stall.
  uint32_t stalled_round_count_ = 0;
  // By allocator ID: the last calls in a row that its member has not answered.
  std::map<uint32_t, uint32_t> failure_counts_;

  mutable std::mutex mutex_;
  std::condition_variable wake_condition_;
  // Guarded by mutex_.
  MemberHealth health_;
  bool is_stopping_ = false;
  // Of the requested campaign.
  std::optional<uint64_t> deposed_member_id_;
  bool measures_syncs_ = false;
  std::thread thread_;
};

}  // namespace capsule::store
