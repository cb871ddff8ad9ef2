#include "authority/authority.h"

#include <map>
#include <optional>
#include <utility>

#include "allocator_limits/limits.h"
#include "authority/leader.h"
#include "base/check.h"
#include "base/status.h"
#include "ledger/election.h"
#include "liveness/held_reports.h"

namespace capsule::allocator {

// The store is busy with the next leader's takeover, and this replica may be about to exit.
constexpr Duration kReadDelayAfterTerm = std::chrono::seconds(1);

struct Authority::State {
  State(LedgerOptions options, TimePoint now)
      : context(std::move(options), now), election(context) {}

  void StepDown(const Leader::Resignation& resignation) {
    context.RecordEvent("leader_stepped_down", "allocator {} no longer leads: {}",
                        context.options.replica_id, resignation.reason);
    election.Restart(leader->ledger().head(), leader->ledger().last_commit_time(),
                     resignation.campaign_backoff);
    if (leader->ledger().head().has_successor_id()) election.ObserveAnnouncement(AnnounceHead());
    leader.reset();
    has_replayed_reports = false;
    context.effects.store_watch.emplace();
    follower = std::make_unique<Follower>(context, kReadDelayAfterTerm);
    results.emplace(context, follower->ledger());
    while (!context.unanswered_handles.empty())
      RespondNotLeader(*context.unanswered_handles.begin());
  }

  const proto::HeadAnnouncement& AnnounceHead() {
    proto::HeadAnnouncement& announcement = context.effects.head_announcements.emplace_back();
    announcement.set_head(leader->ledger().head().SerializeAsString());
    return announcement;
  }

  void RespondNotLeader(RequestHandle handle) {
    context.Respond(handle, MakeResponse(MakeError(absl::StatusCode::kUnavailable,
                                                   "allocator {} does not lead now; retry",
                                                   context.options.replica_id)));
  }

  void ReplayHeldReports() {
    if (!leader->ledger().is_loaded() || std::exchange(has_replayed_reports, true)) return;
    for (const auto& message : held_reports.TakeMessages()) leader->HandleNodeMessage(message);
  }

  LedgerState& GetLedgerState() const { return leader ? leader->state() : follower->state(); }

  Context context;
  Election election;
  // Exactly one of these two is null.
  std::unique_ptr<Follower> follower = std::make_unique<Follower>(context, Duration::zero());
  std::unique_ptr<Leader> leader;
  // Of `follower`.
  std::optional<ResultStore> results{std::in_place, context, follower->ledger()};
  TimePoint next_isolation_step_down;
  // By replica ID.
  std::map<uint32_t, TimePoint> member_start_times;
  HeldReports held_reports{context};
  // To `leader`.
  bool has_replayed_reports = false;
};

Authority::Authority(LedgerOptions options, TimePoint now)
    : state_(std::make_unique<State>(std::move(options), now)) {}

Authority::~Authority() = default;

void Authority::Tick(TimePoint now) {
  state_->context.now = now;
  state_->held_reports.DropCommittedExits(state_->GetLedgerState());
  if (Leader* leader = state_->leader.get()) {
    leader->Tick();
    if (leader->resignation()) {
      state_->StepDown(*leader->resignation());
    } else if (leader->IsIsolated() && now >= state_->next_isolation_step_down) {
      state_->next_isolation_step_down = now + kMinIsolationInterval;
      state_->StepDown({"most of its switches are silent", kIsolationBackoff});
    }
  }
  if (state_->leader) return;
  state_->election.Tick();
  state_->follower->Tick();
}

void Authority::HandleRequest(TimePoint now, RequestHandle handle, proto::LedgerRequest request) {
  state_->context.now = now;
  CAPSULE_CHECK(state_->context.unanswered_handles.insert(handle).second,
                "request handle {} is already in use", handle);
  if (IsLeader()) {
    state_->leader->HandleRequest(handle, std::move(request));
  } else {
    state_->RespondNotLeader(handle);
  }
}

void Authority::HandleNodeMessage(TimePoint now, const proto::NodeMessage& message) {
  state_->context.now = now;
  state_->held_reports.ObserveExits(message, state_->GetLedgerState());
  if (state_->leader && state_->leader->ledger().is_loaded()) {
    state_->leader->HandleNodeMessage(message);
  } else if (message.probe_request().has_starvation()) {
    state_->held_reports.HoldStarvationReport(message);
  }
}

void Authority::HandleStoreResult(TimePoint now, const StoreResult& result) {
  state_->context.now = now;
  if (state_->leader) {
    const auto confirmation = GetConfirmation();
    state_->leader->HandleStoreResult(result);
    if (GetConfirmation() != confirmation) state_->AnnounceHead();
  } else if (const auto head = state_->election.HandleStoreResult(result)) {
    state_->follower->BeginTerm(*head);
    state_->leader = std::make_unique<Leader>(state_->context, std::move(state_->follower),
                                              *std::move(state_->results));
    state_->AnnounceHead();
  } else {
    if (state_->follower->HandleStoreResult(result)) state_->results->Follow(*state_->follower);
    return;
  }
  if (const auto& resignation = state_->leader->resignation())
    return state_->StepDown(*resignation);
  state_->ReplayHeldReports();
}

void Authority::TransferLeadership(TimePoint now, uint32_t replica_id) {
  state_->context.now = now;
  if (state_->leader) state_->leader->ledger().SetSuccessor(replica_id);
}

void Authority::PostponeElection(TimePoint now, uint32_t leader_id) {
  state_->context.now = now;
  if (!state_->leader) state_->election.Postpone(leader_id);
}

void Authority::HandleReplicaCrash(TimePoint now, uint32_t replica_id) {
  state_->context.now = now;
  if (!state_->leader) state_->election.HandleCrash(replica_id);
}

void Authority::HandleMemberStart(TimePoint now, uint32_t replica_id, size_t replica_count) {
  state_->context.now = now;
  const TimePoint commit_time = state_->leader ? state_->leader->ledger().last_commit_time()
                                               : state_->election.head_change_time();
  auto& start_times = state_->member_start_times;
  start_times[replica_id] = now;
  std::erase_if(start_times, [&](const auto& entry) { return entry.second < commit_time; });
  if (2 * start_times.size() <= replica_count) return;
  if (state_->leader) state_->StepDown({"most members of the store are restarting"});
  state_->election.ForgetConfirmation();
}

void Authority::HandleHeadAnnouncement(TimePoint now, const proto::HeadAnnouncement& announcement) {
  state_->context.now = now;
  if (!state_->leader) state_->election.ObserveAnnouncement(announcement);
}

Effects Authority::TakeEffects(TimePoint now) {
  state_->context.now = now;
  if (state_->leader) state_->leader->Flush();
  state_->context.work.EndTurn();
  state_->context.effects.needs_turn = state_->context.work.was_turn_requested();
  return std::exchange(state_->context.effects, {});
}

uint64_t Authority::GetWorkCount() const { return state_->context.work.count(); }

std::optional<uint32_t> Authority::GetLeaderId() const {
  if (state_->leader) return state_->context.options.replica_id;
  const auto& head = state_->election.head();
  if (!head) return std::nullopt;
  return head->has_successor_id() ? head->successor_id() : head->leader_id();
}

uint64_t Authority::GetTerm() const {
  if (state_->leader) return state_->leader->ledger().head().term();
  const auto& head = state_->election.head();
  return head ? head->term() : 0;
}

proto::LedgerHead::Confirmation Authority::GetConfirmation() const {
  return state_->leader ? state_->leader->ledger().head().confirmation()
                        : state_->election.GetConfirmation();
}

bool Authority::IsLeader() const { return state_->leader && state_->leader->IsReady(); }

bool Authority::IsSaturated() const { return state_->leader && state_->leader->IsSaturated(); }

}  // namespace capsule::allocator
