// The part of LedgerState that stores and indexes the records of switches.
#include <utility>

#include "ledger/ledger_state.h"

namespace capsule::allocator {
namespace {

std::string DescribeLoss(const proto::SwitchRecord& before, const proto::SwitchRecord& after) {
  const char* cause = "stopped answering";
  if (after.incarnation() != before.incarnation()) {
    cause = "restarted";
  } else if (!after.is_excluded() && after.unfenced_generation() != before.generation()) {
    cause = "exited";
  }
  return fmt::format("switch {} {}", after.spec().id(), cause);
}

}  // namespace

void LedgerState::StoreSwitch(proto::SwitchRecord record, Mutation mutation) {
  const SwitchId switch_id = record.spec().id();
  ReplaceSwitch(switch_id, std::move(record), std::move(mutation));
}

void LedgerState::EraseSwitch(SwitchId switch_id, Mutation mutation) {
  ReplaceSwitch(switch_id, std::nullopt, std::move(mutation));
}

void LedgerState::ReplaceSwitch(SwitchId switch_id, std::optional<proto::SwitchRecord> record,
                                Mutation mutation) {
  const proto::SwitchRecord* previous = FindSwitch(switch_id);
  if (!record || previous == nullptr || previous->generation() != record->generation()) {
    if (const placement::SwitchMemory* memory = memory_.switches().Find(switch_id);
        previous != nullptr && memory != nullptr && !memory->residents.empty()) {
      if (record) {
        record->set_loss_reason(DescribeLoss(*previous, *record));
        record->set_loss_unix_ms(context_.options.get_unix_time_ms());
      }
      mutation.commit_callbacks.emplace_back([this, generation = previous->generation()] {
        const auto notices = pending_notices_.extract(generation);
        if (!notices) return;
        for (const RecordPointer& lost : notices.mapped()) publisher_.Announce(*lost);
      });
      for (const auto& [id, resident] : memory->residents)
        interrupted_tenant_ids_.insert(resident.tenant_id);
    }
    // The restart of a drained switch is planned.
    if (record && previous != nullptr && previous->state() == proto::SWITCH_STATE_UP &&
        !previous->draining()) {
      SwitchFailures::RecordFailure(*record, context_.GetSteadyTimeMs());
    }
    memory_.ClearSwitch(switch_id);
    switch_traffic_.erase(switch_id);
    if (!allocations_.GetSwitchUsage(switch_id).ids.empty()) AddFailedSwitch(switch_id);
  }
  WakeWaiters(switch_id);
  // Its lost allocations no longer keep their rack from the creates of their groups.
  if (!record || record->draining()) ++release_count_;
  Mutation::Write& write = mutation.writes.emplace_back();
  write.key = GetSwitchKey(switch_id);
  if (record) write.value = record->SerializeAsString();
  const bool was_unstable = memory_.IsUnstable(switch_id);
  IndexSwitch(switch_id, record ? &*record : nullptr);
  if (!was_unstable && memory_.IsUnstable(switch_id)) {
    context_.RecordEvent(
        "switch_unstable",
        "switch {} has failed {} times in {} minutes, and gets only what fits nowhere else",
        switch_id, SwitchFailures::kUnstableFailureCount, SwitchFailures::kWindow.count());
  }
  uncommitted_switch_ids_.insert(switch_id);
  mutation.commit_callbacks.emplace_back([this, switch_id, record = std::move(record)] {
    uncommitted_switch_ids_.erase(uncommitted_switch_ids_.find(switch_id));
    publisher_.ApplySwitch(switch_id, record ? &*record : nullptr);
    WakeWaiters(switch_id);
  });
  ledger_.Append(std::move(mutation));
}

void LedgerState::IndexSwitch(SwitchId switch_id, const proto::SwitchRecord* record) {
  ++switch_change_count_;
  if (const proto::SwitchRecord* previous = FindSwitch(switch_id)) {
    const proto::SwitchSpec& spec = previous->spec();
    if (--switch_counts_by_cell_[spec.cell()] == 0) switch_counts_by_cell_.erase(spec.cell());
    switch_addresses_.extract(spec.data_address());
    switch_addresses_.extract(spec.node_address());
  }
  if (record != nullptr) {
    ++switch_counts_by_cell_[record->spec().cell()];
    switch_addresses_.insert({record->spec().data_address(), record->spec().node_address()});
    switches_.FindOrInsert(switch_id) = *record;
    UpdateAdmission(switch_id);
    switch_failures_.ApplyRecord(*record);
  } else {
    memory_.RemoveSwitch(switch_id);
    switches_.Erase(switch_id);
    draining_switch_ids_.erase(switch_id);
    healthy_switch_ids_.erase(switch_id);
    switch_failures_.Forget(switch_id);
  }
}

}  // namespace capsule::allocator
