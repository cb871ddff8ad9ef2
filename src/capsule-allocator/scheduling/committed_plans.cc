#include "scheduling/committed_plans.h"

#include "allocator_limits/limits.h"

namespace capsule::allocator {

void CommittedPlans::Load(const LedgerSnapshot& snapshot, const RequestLog& requests) {
  for (const proto::StoredPlan& stored : snapshot.plans) {
    const std::string& key = stored.request_key();
    if (requests.FindInProgress(key) != nullptr || requests.FindResult(key)) {
      EraseRecord(key);
    } else {
      AddSuspended({std::make_unique<ActivePlan>(context_, state_, stored),
                    std::make_unique<Commitments::Entry>(commitments_, stored)});
    }
  }
}

void CommittedPlans::Tick() {
  for (std::string& key : std::exchange(new_keys_, {})) {
    const auto suspended = suspended_plans_.find(key);
    if (suspended == suspended_plans_.end()) continue;
    suspended->second.deadline = context_.now + kRetryWindow;
    deadlines_.emplace_back(context_.now + kRetryWindow, std::move(key));
  }
  for (size_t count = 0; count < kMaxPlacementsPerTick && !deadlines_.empty() &&
                         deadlines_.front().first <= context_.now;
       ++count, deadlines_.pop_front()) {
    const auto& [deadline, key] = deadlines_.front();
    const auto suspended = suspended_plans_.find(key);
    if (suspended == suspended_plans_.end() || suspended->second.deadline != deadline) continue;
    suspended_plans_.erase(suspended);
    EraseRecord(key);
  }
}

void CommittedPlans::StoreOnCommit(PendingChange& change, const Record& record,
                                   uint64_t added_word_count) {
  proto::StoredPlan stored;
  stored.set_request_key(change.identity.key);
  stored.set_request_digest(change.identity.digest);
  stored.set_keyless_digest(change.identity.keyless_digest);
  stored.set_tenant_id(record.tenant().id());
  stored.set_added_word_count(added_word_count);
  stored.mutable_racks()->set_affinity_group(record.spec().racks().affinity_group());
  stored.mutable_racks()->set_anti_affinity_group(record.spec().racks().anti_affinity_group());
  // An uncommitted plan never outlives its change.
  change.plan->SetCommitCallback(
      [this, &change, stored = std::move(stored)] { Store(change, stored); });
}

void CommittedPlans::Update(PendingChange& change) {
  if (change.commitment) Store(change, change.commitment->plan());
}

void CommittedPlans::Store(PendingChange& change, proto::StoredPlan stored) {
  change.plan->Encode(stored);
  Mutation mutation;
  mutation.writes.push_back({GetPlanKey(change.identity.key), stored.SerializeAsString()});
  context_.work.AddWrite(stored.ByteSizeLong());
  ledger_.Append(std::move(mutation));
  change.commitment = std::make_unique<Commitments::Entry>(commitments_, std::move(stored));
}

void CommittedPlans::Erase(PendingChange& change) {
  if (change.commitment) EraseRecord(change.identity.key);
  change.plan.reset();
  change.commitment.reset();
}

void CommittedPlans::Suspend(PendingChange& change) {
  if (change.commitment) AddSuspended({std::move(change.plan), std::move(change.commitment)});
}

void CommittedPlans::AddSuspended(SuspendedPlan suspended) {
  const std::string& key = new_keys_.emplace_back(suspended.commitment->plan().request_key());
  suspended_plans_[key] = std::move(suspended);
}

void CommittedPlans::Resume(PendingChange& change) {
  const auto node = suspended_plans_.extract(change.identity.key);
  if (!node) return;
  change.plan = std::move(node.mapped().plan);
  change.commitment = std::move(node.mapped().commitment);
  const proto::StoredPlan& stored = change.commitment->plan();
  const RequestIdentity first{.key = stored.request_key(),
                              .digest = stored.request_digest(),
                              .keyless_digest = stored.keyless_digest()};
  if (!HasSameBody(first, change.identity)) Erase(change);
}

void CommittedPlans::EraseRecord(const std::string& key) {
  Mutation mutation;
  mutation.writes.push_back({GetPlanKey(key), std::nullopt});
  mutation.is_deferrable = true;
  ledger_.Append(std::move(mutation));
}

}  // namespace capsule::allocator
