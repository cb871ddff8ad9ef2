#include "ledger/publisher.h"

#include <algorithm>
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

void Publisher::UpdatePlacements(const Record* before, const Record* after) {
  if (const Record* record = after != nullptr ? after : before;
      record != nullptr && !has_begun_term_) {
    SetAnnouncedRevision(record->id(), after);
  }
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
}

void Publisher::Announce(const Record& record) {
  if (!is_withholding_) *batch_.add_allocations() = DescribeAllocation(record);
  // A loss notice can overtake the commit of an earlier revision.
  const auto announced = announced_revisions_.find(record.id());
  if (has_begun_term_ &&
      (announced == announced_revisions_.end() || announced->second < record.revision())) {
    SetAnnouncedRevision(record.id(), &record);
  }
}

void Publisher::SetAnnouncedRevision(AllocationId id, const Record* record) {
  if (const auto previous = announced_revisions_.extract(id)) digest_.Remove(id, previous.mapped());
  if (record == nullptr || !IsVisible(*record)) return;
  announced_revisions_[id] = record->revision();
  digest_.Add(id, record->revision());
}

void Publisher::BeginTerm() {
  has_begun_term_ = true;
  for (auto& [switch_id, session] : sessions_) session.BeginTerm(ledger_.head().sequence());
}

void Publisher::ApplyFleet(const proto::FleetRecord& record) {
  grantor_histories_ = record.grantor_histories();
  have_switches_changed_ = true;
  is_withholding_ = record.recovering() || !record.halt_reason().empty();
}

void Publisher::FinishTransaction() {
  if (std::exchange(have_switches_changed_, false)) UpdateMemberships();
  const proto::LedgerHead& head = ledger_.head();
  if (batch_.base_sequence() == 0) batch_.set_base_sequence(head.sequence());
  batch_.set_term(head.term());
  batch_.set_sequence(head.sequence());
  if (!is_withholding_) batch_.set_digest(digest_.value());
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
  SwitchRecords records;
  for (const auto& [switch_id, session] : sessions_) records.push_back(&session.record());
  auto memberships = EncodeMemberships(grantor_histories_, records);
  for (auto& [switch_id, session] : sessions_) {
    session.SetMembership(std::move(memberships[switch_id]), ledger_.head().sequence());
  }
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
