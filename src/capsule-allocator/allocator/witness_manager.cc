#include "allocator/witness_manager.h"

#include <algorithm>
#include <set>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// The SplitMix64 finalizer. Every leader must compute the same value.
uint64_t HashPair(SwitchId subject_id, SwitchId witness_id) {
  uint64_t value = uint64_t{subject_id} << 32 | witness_id;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

std::vector<SwitchId> ChooseWitnesses(WitnessCandidate subject,
                                      const std::vector<WitnessCandidate>& candidates) {
  std::vector<WitnessCandidate> remaining = candidates;
  std::erase(remaining, subject);
  std::map<uint32_t, size_t> rack_counts;
  std::vector<SwitchId> witness_ids;
  while (!remaining.empty() && witness_ids.size() < kMaxWitnesses) {
    const auto best = std::ranges::min_element(remaining, {}, [&](const auto& candidate) {
      return std::tuple(candidate.rack == subject.rack, rack_counts[candidate.rack],
                        HashPair(subject.switch_id, candidate.switch_id));
    });
    witness_ids.push_back(best->switch_id);
    ++rack_counts[best->rack];
    remaining.erase(best);
  }
  std::ranges::sort(witness_ids);
  return witness_ids;
}

void WitnessManager::SetCandidates(std::vector<WitnessCandidate> candidates) {
  if (candidates == candidates_) return;
  candidates_ = std::move(candidates);
  best_sets_ = {};
}

void WitnessManager::SetUnreachablePeers(SwitchId switch_id, std::vector<SwitchId> peer_ids) {
  std::vector<SwitchId>& current_ids = unreachable_peer_ids_[switch_id];
  if (peer_ids == current_ids) return;
  current_ids = std::move(peer_ids);
  best_sets_.Erase(switch_id);
}

void WitnessManager::AppendWitnessSet(proto::SwitchRecord& record) {
  if (IsCurrentSetBest(record)) return;
  const std::vector<SwitchId>& best = GetBestSet(record);
  record.add_witness_sets()->mutable_switch_ids()->Assign(best.begin(), best.end());
}

bool WitnessManager::UpdateWitnesses(const proto::SwitchRecord& record) {
  if (record.witness_sets_size() == 1 && IsCurrentSetBest(record)) return true;
  const SwitchSession* session = state_.FindCommittedSession(record.spec().id());
  if (session == nullptr || !session->HasConfirmedMembership()) return false;
  if (record.witness_sets_size() > 1) retirement_times_[record.spec().id()] = context_.now;
  proto::SwitchRecord next = record;
  next.mutable_witness_sets()->DeleteSubrange(0, std::max(0, next.witness_sets_size() - 1));
  AppendWitnessSet(next);
  state_.StoreSwitch(std::move(next));
  return false;
}

void WitnessManager::AdvanceFence(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  const SwitchSession* session = state_.FindCommittedSession(switch_id);
  if (record.unfenced_generation() == 0 || session == nullptr) return;
  Fence& fence = fences_[switch_id];
  if (fence.generation != record.generation()) fence = {record.generation(), TimePoint::max()};
  // A witness's bound rises when it drops another subject, but an earlier bound stays true.
  fence.end_time = std::min(fence.end_time, ComputeLeaseExpiry(record));
  const bool has_lease_expired = context_.now >= fence.end_time;
  if (!has_lease_expired && !session->IsQuiescent()) return;
  context_.RecordEvent("switch_fenced", "switch {} {}", switch_id,
                       has_lease_expired ? "has no lease left" : "has removed its allocations");
  fences_.erase(switch_id);
  proto::SwitchRecord next = record;
  next.clear_unfenced_generation();
  state_.StoreSwitch(std::move(next));
}

std::vector<SwitchId> WitnessManager::ChooseBestSet(const proto::SwitchRecord& record) {
  const WitnessCandidate subject{record.spec().id(), record.spec().rack()};
  const std::vector<SwitchId>& unreachable_ids = unreachable_peer_ids_[subject.switch_id];
  std::vector<WitnessCandidate> reachable = candidates_;
  std::erase_if(reachable, [&](const WitnessCandidate& candidate) {
    return std::ranges::count(unreachable_ids, candidate.switch_id) > 0;
  });
  std::vector<SwitchId> best = ChooseWitnesses(subject, reachable);
  // Without witnesses no peer could report the silence of the switch, so it pauses instead.
  return best.empty() ? ChooseWitnesses(subject, candidates_) : best;
}

const std::vector<SwitchId>& WitnessManager::GetBestSet(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  if (const std::vector<SwitchId>* best = best_sets_.Find(switch_id)) return *best;
  return best_sets_.FindOrInsert(switch_id, ChooseBestSet(record));
}

bool WitnessManager::IsCurrentSetBest(const proto::SwitchRecord& record) {
  return !record.witness_sets().empty() &&
         std::ranges::equal(record.witness_sets().rbegin()->switch_ids(), GetBestSet(record));
}

TimePoint WitnessManager::ComputeLeaseExpiry(const proto::SwitchRecord& record) {
  if (record.witness_sets().empty()) return TimePoint::max();
  // A lease outlasts the replacement of the set that granted it.
  const auto retirement = retirement_times_.find(record.spec().id());
  TimePoint expiry =
      kFenceDelay + (retirement == retirement_times_.end() ? start_time_ : retirement->second);
  for (const proto::WitnessSet& set : record.witness_sets()) {
    // Under an empty set the switch had only its cell lease, whose end preceded any loss notice.
    if (set.switch_ids().empty()) continue;
    // The switch's record is committed, so no committed membership lists it as a subject.
    std::vector<TimePoint> grant_expiries;
    for (const SwitchId witness_id : set.switch_ids()) {
      const SwitchSession* witness = state_.FindCommittedSession(witness_id);
      if (witness == nullptr || !witness->HasConfirmedMembership()) continue;
      grant_expiries.push_back(witness->revoked_grant_time() + kFenceDelay);
    }
    const size_t majority_size = set.switch_ids_size() / 2 + 1;
    if (grant_expiries.size() < majority_size) return TimePoint::max();
    std::ranges::sort(grant_expiries);
    expiry = std::max(expiry, grant_expiries[majority_size - 1]);
  }
  return expiry;
}

}  // namespace capsule::allocator
