// The part of LedgerState that derives the loss of an allocation from the record of its switch.
#include <algorithm>
#include <cstdlib>
#include <utility>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

void MarkLost(Record& record, std::string reason, int64_t unix_time_ms) {
  if (record.has_primary()) record.set_former_switch_id(record.primary().host().switch_id());
  RevokePrimary(record, true);
  RevokeDestination(record, true);
  record.clear_move();
  record.set_state(proto::ALLOCATION_STATE_LOST);
  record.set_skipped_epoch_count(CountSkippedEpochs(record));
  record.set_epoch(record.epoch() + 1);
  record.set_loss_reason(std::move(reason));
  record.set_loss_unix_ms(unix_time_ms);
  record.set_revision(LedgerState::GetNextRevision(record));
}

bool LedgerState::IsEpochTooEarly(const Record& record, uint32_t epoch) const {
  // A larger lead means that the clock has been set back.
  constexpr int64_t kMaxLeadS = 2;
  const int64_t unix_time_ms = context_.options.get_unix_time_ms();
  const int64_t lead_s = epoch - std::max(unix_time_ms, context_.GetSteadyTimeMs()) / 1000;
  return lead_s > 0 &&
         (lead_s <= kMaxLeadS || std::abs(unix_time_ms - record.loss_unix_ms()) < 1000);
}

bool LedgerState::HasUnrecordedLoss(const Record& record) const {
  return record.has_primary() && !IsLive(record.primary()) && !IsBusy(record) &&
         record.primary().rejection().empty();
}

void LedgerState::RecordLoss(AllocationId id) {
  const RecordPointer record = allocations_.Find(id);
  if (!record || !HasUnrecordedLoss(*record)) return;
  if (!IsLossDerived(*record)) {
    Record lost = *record;
    // The next revision may have been announced before the switch was removed.
    if (FindSwitch(record->primary().host().switch_id()) == nullptr)
      lost.set_revision(GetNextRevision(lost));
    MarkLost(lost, DescribeFailure(record->primary()), context_.options.get_unix_time_ms());
    return StoreRevision(std::move(lost));
  }
  // The watchers learn of it at the commit of the switch's record, however many precede this one.
  Mutation mutation;
  RecordPointer lost = AddRevision(DeriveLoss(*record), mutation, /*announces=*/false);
  ledger_.Append(std::move(mutation));
  if (publisher_.FindSession(record->primary()) == nullptr) return publisher_.Announce(*lost);
  pending_notices_[record->primary().generation()].push_back(std::move(lost));
}

bool LedgerState::AnnounceLoss(AllocationId id) {
  const RecordPointer record = allocations_.Find(id);
  if (!record || !HasUnrecordedLoss(*record) || !IsLossDerived(*record)) return true;
  if (publisher_.FindSession(record->primary()) != nullptr) return false;
  context_.work.AddNotice();
  publisher_.Announce(DeriveLoss(*record));
  return true;
}

void LedgerState::RepeatLossNotice(AllocationId id) {
  const RecordPointer record = allocations_.Find(id);
  if (!record || record->state() != proto::ALLOCATION_STATE_LOST || !IsCommitted(id)) return;
  context_.work.AddNotice();
  publisher_.Announce(*record);
}

void LedgerState::AddFailedSwitch(SwitchId switch_id) {
  new_failed_switch_ids_.insert(switch_id);
  failed_switch_ids_.insert(switch_id);
}

void LedgerState::FinishLosses() {
  for (const SwitchId switch_id : std::exchange(failed_switch_ids_, new_failed_switch_ids_)) {
    if (FindSwitch(switch_id) != nullptr) UpdateAdmission(switch_id);
  }
}

std::string LedgerState::DescribeFailure(const proto::Residency& residency) const {
  const SwitchId switch_id = residency.host().switch_id();
  const proto::SwitchRecord* host = FindSwitch(switch_id);
  if (host != nullptr && !host->loss_reason().empty()) return host->loss_reason();
  return fmt::format("switch {} stopped answering", switch_id);
}

bool LedgerState::IsLossDerived(const Record& record) const {
  const proto::SwitchRecord* host = FindSwitch(record.primary().host().switch_id());
  return host != nullptr && !host->loss_reason().empty() && IsCommitted(record.id());
}

Record LedgerState::DeriveLoss(const Record& record) const {
  const proto::SwitchRecord& host = switches_.at(record.primary().host().switch_id());
  Record lost = record;
  MarkLost(lost, host.loss_reason(), host.loss_unix_ms());
  return lost;
}

}  // namespace capsule::allocator
