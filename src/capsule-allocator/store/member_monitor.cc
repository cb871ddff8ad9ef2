#include "store/member_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/raft_campaign.h"

namespace capsule::store {
namespace {

using std::chrono::milliseconds;

constexpr Duration kCallTimeout = milliseconds(200);
// Renewals of the ledger and polls of the tenants commit more often than this.
constexpr Duration kMaxCommitInterval = milliseconds(200);
constexpr Duration kProbeWriteTimeout = milliseconds(50);
constexpr uint32_t kStalledRoundCount = 3;
// For a leader that has never committed. It answers no read, so only time is evidence.
constexpr uint32_t kNewLeaderStalledRoundCount = 8;
// Longer than two etcd elections.
constexpr Duration kLeaderlessTimeout = std::chrono::seconds(1);
// No such key exists.
constexpr char kProbeKey[] = "/capsule-probe";

}  // namespace

absl::StatusOr<std::unique_ptr<MemberMonitor>> MemberMonitor::Start(MemberMonitorOptions options) {
  std::vector<Address> endpoints;
  endpoints.reserve(options.allocators.size());
  for (const AllocatorConfig& config : options.allocators) {
    endpoints.push_back(config.etcd_client_address);
  }
  CAPSULE_ASSIGN_OR_RETURN(auto client, BlockingEtcdClient::Create(endpoints, options.tls));
  return std::unique_ptr<MemberMonitor>(new MemberMonitor(std::move(options), std::move(client)));
}

MemberMonitor::MemberMonitor(MemberMonitorOptions options,
                             std::unique_ptr<BlockingEtcdClient> client)
    : options_(std::move(options)),
      own_index_(std::ranges::find(options_.allocators, options_.own_id, &AllocatorConfig::id) -
                 options_.allocators.begin()),
      client_(std::move(client)),
      sync_meter_(options_.allocators.at(own_index_).etcd_client_address, options_.tls),
      thread_([this] { RunLoop(); }) {}

MemberMonitor::~MemberMonitor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_condition_.notify_all();
  thread_.join();
}

MemberHealth MemberMonitor::GetHealth() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

void MemberMonitor::SetMeasuresSyncs(bool measures_syncs) {
  const std::lock_guard lock(mutex_);
  measures_syncs_ = measures_syncs;
}

void MemberMonitor::RequestCampaign(uint64_t leader_member_id) {
  const std::lock_guard lock(mutex_);
  deposed_member_id_ = leader_member_id;
  wake_condition_.notify_all();
}

void MemberMonitor::RunLoop() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto deposed_member_id = std::exchange(deposed_member_id_, std::nullopt);
    const bool campaigns = deposed_member_id.has_value();
    const bool measures_syncs = measures_syncs_;
    lock.unlock();
    const TimePoint start_time = Clock::now();
    const MemberHealth health = CheckMember(deposed_member_id, measures_syncs);
    lock.lock();
    health_ = health;
    const bool probes = !campaigns && health.has_leader && !health.is_leader &&
                        !health.is_leader_stalled &&
                        start_time >= change_time_ + kMaxCommitInterval;
    if (probes) {
      lock.unlock();
      ProbeLeader();
      lock.lock();
    }
    const Duration interval = campaigns ? milliseconds(10)
                              : probes  ? kProbeWriteTimeout
                                        : kHeartbeatInterval;
    wake_condition_.wait_until(lock, start_time + interval,
                               [this] { return is_stopping_ || deposed_member_id_; });
  }
}

MemberHealth MemberMonitor::CheckMember(std::optional<uint64_t> deposed_member_id,
                                        bool measures_syncs) {
  MemberHealth health;
  const absl::StatusOr<Status> status =
      options_.is_serving() ? client_->CallAndWait(own_index_, kStatusMethod, {}, kCallTimeout)
                            : absl::UnavailableError("the member does not serve");
  if (!status.ok()) {
    change_time_ = Clock::now();
    stalled_round_count_ = 0;
    sync_meter_.Reset();
    return health;
  }
  ObserveStatus(*status);
  if (status->leader() == 0) {
    health.is_leaderless = true;
    if (Clock::now() >= change_time_ + kLeaderlessTimeout) {
      health.unreachable_ids = FindUnreachableMembers();
    }
    return health;
  }
  health.has_leader = true;
  health.leader_member_id = status->leader();
  health.is_leader = status->leader() == status->header().member_id();
  health.is_current = Clock::now() < commit_time_ + kMaxCommitInterval;
  health.is_leader_stalled =
      stalled_round_count_ >=
      (has_committed_in_term_ ? kStalledRoundCount : kNewLeaderStalledRoundCount);
  if (deposed_member_id == status->leader() && !health.is_leader) {
    StartCampaign();
  } else if (measures_syncs) {
    sync_meter_.MeasureIfDue();
  } else {
    sync_meter_.Reset();
  }
  std::tie(health.min_sync_time, health.max_sync_time) = sync_meter_.GetMeanRange();
  return health;
}

void MemberMonitor::StartCampaign() {
  // With its term, the message cannot depose a leader that is elected while it is under way. The
  // status has the term of the last applied entry, which is too low if the leader has never
  // committed. A campaign without effect indicates that too.
  Status status = status_;
  const bool is_repeat = std::exchange(campaign_term_, status.raft_term()) == status.raft_term();
  if (!has_committed_in_term_ || is_repeat) status.clear_raft_term();
  const absl::Status result =
      StartRaftCampaign(options_.allocators[own_index_].etcd_peer_address, options_.tls, status);
  spdlog::info("store: the etcd member campaigns to replace a faulty leader: {}",
               result.ok() ? "started" : GetMessage(result));
}

void MemberMonitor::ObserveStatus(const Status& status) {
  const Status previous = std::exchange(status_, status);
  const bool has_committed = status.raft_index() != previous.raft_index();
  const bool has_other_leader = status.leader() != previous.leader();
  if (!has_committed && !has_other_leader) return;
  change_time_ = Clock::now();
  stalled_round_count_ = 0;
  failure_counts_.clear();
  // The status has the term of the last applied entry.
  has_committed_in_term_ =
      has_committed && (!has_other_leader || status.raft_term() != previous.raft_term());
  if (has_other_leader && status.leader() != 0) {
    const bool is_leader = status.leader() == status.header().member_id();
    spdlog::info("store: {} leads etcd",
                 is_leader ? "this member" : fmt::format("member {:x}", status.leader()));
    if (is_leader) options_.on_elected();
  }
  if (has_committed) commit_time_ = change_time_;
}

void MemberMonitor::ProbeLeader() {
  etcdserverpb::DeleteRangeRequest write;
  write.set_key(kProbeKey);
  if (client_->CallAndWait(own_index_, kDeleteRangeMethod, write, kProbeWriteTimeout).ok()) return;
  // A linearizable read needs the Raft loops of the leader, this member and a majority, so it fails
  // while they wait for a disk or a core. It also fails if only this member is behind.
  etcdserverpb::RangeRequest read;
  read.set_key(kProbeKey);
  const bool indicates_stall =
      !has_committed_in_term_ ||
      client_->CallAndWait(own_index_, kRangeMethod, read, kCallTimeout).ok();
  stalled_round_count_ = indicates_stall ? stalled_round_count_ + 1 : 0;
}

std::set<uint32_t> MemberMonitor::FindUnreachableMembers() {
  std::set<uint32_t> ids;
  for (size_t index = 0; index < options_.allocators.size(); ++index) {
    if (index == own_index_) continue;
    const uint32_t id = options_.allocators[index].id;
    uint32_t& count = failure_counts_[id];
    count = client_->CallAndWait(index, kStatusMethod, {}, kCallTimeout).ok() ? 0 : count + 1;
    // The first call may include a handshake.
    if (count > 1) ids.insert(id);
  }
  return ids;
}

}  // namespace capsule::store
