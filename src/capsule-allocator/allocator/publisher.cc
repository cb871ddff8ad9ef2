#include "allocator/publisher.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

Residencies ListPlacedResidencies(const Record* record) {
  Residencies residencies;
  if (record == nullptr) return residencies;
  if (record->has_primary() && record->primary().rejection().empty()) {
    residencies.push_back(&record->primary());
  }
  const proto::MoveRecord& move = record->move();
  if (move.has_destination()) residencies.push_back(&move.destination());
  return residencies;
}

SwitchId GetSwitchId(const proto::Residency* residency) { return residency->host().switch_id(); }

}  // namespace

Publisher::Publisher(Context& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

void Publisher::ApplySwitch(SwitchId switch_id, const proto::SwitchRecord* record) {
  have_switches_changed_ = true;
  if (record == nullptr) {
    sessions_.Erase(switch_id);
    return;
  }
  SwitchSession& session = sessions_.FindOrInsert(switch_id, context_, due_switch_ids_);
  session.SetRecord(*record, ledger_.head().sequence());
}

void Publisher::ApplyAllocation(const Record* before, const Record* after) {
  const uint64_t sequence = ledger_.head().sequence();
  const auto placed = ListPlacedResidencies(after);
  for (const proto::Residency* residency : ListPlacedResidencies(before)) {
    SwitchSession* session = FindSession(*residency);
    if (session != nullptr &&
        std::ranges::count(placed, GetSwitchId(residency), GetSwitchId) == 0) {
      session->RemovePlacement(before->id(), sequence);
    }
  }
  for (const proto::Residency* residency : placed) {
    if (SwitchSession* session = FindSession(*residency)) {
      session->SetPlacement(after->id(), EncodePlacement(*after, *residency), sequence);
    }
  }
  if (after == nullptr) return;
  // The last leader may have committed a loss or a deletion and never announced it. Watchers list
  // again when the term rises, but they should not wait for that to learn of those.
  const bool is_loading = batch_.base_sequence() == 0;
  if (!is_loading || after->state() != proto::ALLOCATION_STATE_SERVING) {
    (withheld_allocations_ ? (*withheld_allocations_)[after->id()] : *batch_.add_allocations()) =
        DescribeAllocation(*after);
  }
}

void Publisher::ApplyCell(const proto::CellRecord& record) {
  if (record.recovering() || !record.halt_reason().empty()) {
    if (!withheld_allocations_) withheld_allocations_.emplace();
  } else if (auto allocations = std::exchange(withheld_allocations_, std::nullopt)) {
    for (auto& [id, allocation] : *allocations) *batch_.add_allocations() = std::move(allocation);
  }
}

void Publisher::FinishTransaction() {
  if (std::exchange(have_switches_changed_, false)) UpdateMemberships();
  const proto::LedgerHead& head = ledger_.head();
  if (batch_.base_sequence() == 0) batch_.set_base_sequence(head.sequence());
  batch_.set_term(head.term());
  batch_.set_sequence(head.sequence());
  context_.effects.change_batches.push_back(std::exchange(batch_, {}));
  batch_.set_base_sequence(head.sequence());
}

void Publisher::Flush() {
  std::ranges::sort(due_switch_ids_);
  for (const SwitchId switch_id : due_switch_ids_) {
    if (SwitchSession* session = FindSession(switch_id)) session->Flush(ledger_.head());
  }
  due_switch_ids_.clear();
}

SwitchSession* Publisher::FindSession(SwitchId switch_id) { return sessions_.Find(switch_id); }

SwitchSession* Publisher::FindSession(const proto::Residency& residency) {
  SwitchSession* session = FindSession(residency.host().switch_id());
  return session != nullptr && session->record().generation() == residency.generation() ? session
                                                                                        : nullptr;
}

void Publisher::UpdateMemberships() {
  std::map<SwitchId, proto::Membership> memberships;
  google::protobuf::RepeatedPtrField<proto::Peer> cell_subjects;
  for (const auto& [switch_id, session] : sessions_) {
    const proto::SwitchRecord& subject = session.record();
    if (subject.witness_sets().empty()) continue;
    for (const SwitchId witness_id : subject.witness_sets().rbegin()->switch_ids()) {
      // A removed witness stays in the list: without it, the majority would be a smaller one.
      proto::Peer& peer = *memberships[switch_id].add_witnesses();
      peer.set_switch_id(witness_id);
      if (const SwitchSession* witness = FindSession(witness_id))
        peer = MakePeer(witness->record());
    }
    if (subject.state() != proto::SWITCH_STATE_UP) continue;
    std::set<SwitchId> witness_ids;
    for (const proto::WitnessSet& set : subject.witness_sets()) {
      witness_ids.insert(set.switch_ids().begin(), set.switch_ids().end());
    }
    for (const SwitchId witness_id : witness_ids) {
      *memberships[witness_id].add_subjects() = MakePeer(subject);
    }
    proto::Peer peer = MakePeer(subject);
    peer.clear_data_address();
    if (sessions_.size() > kMaxCellLeaseSwitches) {
      proto::Peer& cell_subject = *cell_subjects.Add();
      cell_subject.set_switch_id(switch_id);
      cell_subject.set_incarnation(subject.incarnation());
    }
    if (!IsCellLeaseGrantor(switch_id, sessions_.size())) continue;
    for (const auto& [other_id, other] : sessions_) {
      if (other_id != switch_id) *memberships[other_id].add_cell_peers() = peer;
    }
  }
  for (auto& [switch_id, session] : sessions_) {
    if (IsCellLeaseGrantor(switch_id, sessions_.size())) {
      *memberships[switch_id].mutable_cell_subjects() = cell_subjects;
    }
    session.SetMembership(std::move(memberships[switch_id]), ledger_.head().sequence());
  }
}

bool IsCellLeaseGrantor(SwitchId switch_id, size_t switch_count) {
  // Fibonacci hashing spreads the sample evenly over consecutive IDs, and so over the racks.
  return switch_count <= kMaxCellLeaseSwitches || (switch_id * 0x9e3779b9U) >> 28 == 0;
}

proto::Peer MakePeer(const proto::SwitchRecord& record) {
  proto::Peer peer;
  peer.set_switch_id(record.spec().id());
  peer.set_incarnation(record.incarnation());
  peer.set_node_address(record.spec().node_address());
  peer.set_data_address(record.spec().data_address());
  return peer;
}

}  // namespace capsule::allocator
