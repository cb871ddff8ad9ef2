// Connects this allocator's etcd member to the LeaderBalancer and to the store's client.
#pragma once

#include "replica/heartbeat_table.h"
#include "replica/leader_balancer.h"
#include "store/hash_confirmer.h"
#include "store/member_monitor.h"
#include "store/store_client.h"

namespace capsule::replica {

class MemberControl {
 public:
  // `store` must outlive this object.
  explicit MemberControl(store::StoreClient& store) : store_(store) {}

  // Before the event loops run, and only for a supervised member that has peers. Sets
  // `options.on_elected`.
  absl::Status Start(store::MemberMonitorOptions options, const HeartbeatTable& heartbeats) {
    confirmer_.emplace(options.tls,
                       [&heartbeats] { return heartbeats.ListJoiningPeerAddresses(); });
    store_.SetRevisionConfirmer(
        std::bind_front(&store::HashConfirmer::ConfirmRevision, &*confirmer_));
    options.on_elected = [this] { store_.RepeatPendingCalls(); };
    CAPSULE_ASSIGN_OR_RETURN(monitor_, store::MemberMonitor::Start(std::move(options)));
    return absl::OkStatus();
  }

  StoreControl MakeStoreControl() {
    return {std::bind_front(&MemberControl::GetHealth, this),
            std::bind_front(&MemberControl::ApplyVerdict, this)};
  }

 private:
  StoreHealth GetHealth() const {
    return {monitor_ ? std::optional(monitor_->GetHealth()) : std::nullopt,
            store_.GetLoggedReadCount()};
  }

  void ApplyVerdict(const LeaderJudge::Verdict& verdict) {
    using Action = LeaderJudge::StoreAction;
    if (!monitor_) return;
    monitor_->SetMeasuresSyncs(verdict.measures_syncs);
    if (verdict.store_action == Action::kRequestLeadership) store_.MoveLeaderToLocalMember();
    if (verdict.store_action == Action::kCampaign) {
      monitor_->RequestCampaign(verdict.leader_member_id);
    }
  }

  store::StoreClient& store_;
  std::optional<store::HashConfirmer> confirmer_;
  std::unique_ptr<store::MemberMonitor> monitor_;
};

}  // namespace capsule::replica
