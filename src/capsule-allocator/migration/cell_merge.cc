#include "migration/cell_merge.h"

#include <algorithm>
#include <utility>

#include "ledger/records.h"
#include "migration/merge_parts.h"

namespace capsule::migration {
namespace {

using allocator::LedgerSnapshot;
using Head = proto::LedgerHead;

absl::StatusOr<LedgerSnapshot> ParseCell(const StoreContents& contents, uint32_t cell) {
  const std::string prefix = GetCellPrefix(cell);
  std::vector<allocator::KeyValue> entries;
  for (auto entry = contents.lower_bound(prefix);
       entry != contents.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back({GetCellPrefix(0) + entry->first.substr(prefix.size()), entry->second});
  }
  absl::StatusOr<LedgerSnapshot> snapshot = allocator::ParseLedger(entries);
  if (snapshot.ok()) return snapshot;
  return MakeError(snapshot.status().code(), "cell {}: {}", cell, GetMessage(snapshot.status()));
}

bool HasLiveResidency(const LedgerSnapshot& cell, const proto::SwitchRecord& host) {
  return std::ranges::any_of(cell.allocations, [&host](const allocator::Record& record) {
    return std::ranges::any_of(allocator::ListResidencies(record), [&host](const auto* residency) {
      return residency->host().switch_id() == host.spec().id() &&
             residency->generation() == host.generation();
    });
  });
}

// Concurrent additions could register one ID in two cells.
absl::Status EraseDuplicateSwitches(CellSnapshots& cells) {
  std::map<SwitchId, std::vector<std::pair<uint32_t, proto::SwitchRecord>>> registrations;
  for (uint32_t cell = 0; cell < cells.size(); ++cell) {
    for (proto::SwitchRecord& record : std::exchange(cells[cell].switches, {})) {
      registrations[record.spec().id()].emplace_back(cell, std::move(record));
    }
  }
  for (auto& [switch_id, candidates] : registrations) {
    const auto is_in_use = [&cells](const auto& candidate) {
      return HasLiveResidency(cells[candidate.first], candidate.second);
    };
    if (candidates.size() == 1) {
      cells[candidates.front().first].switches.push_back(std::move(candidates.front().second));
      continue;
    }
    if (std::ranges::count_if(candidates, is_in_use) > 1) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "several cells have allocations on a switch with ID {}; drain and remove it "
                       "with the previous release, and upgrade then",
                       switch_id);
    }
    const auto chosen = std::ranges::max_element(candidates, {}, [&](const auto& candidate) {
      return std::pair(is_in_use(candidate), candidate.second.state() == proto::SWITCH_STATE_UP);
    });
    cells[chosen->first].switches.push_back(std::move(chosen->second));
  }
  return absl::OkStatus();
}

// A switch of the cell with a higher sequence proves that the store has lost writes.
uint64_t GetMaxSentSequence(const Head& head) {
  if (head.has_cold_start_renewal()) return head.cold_start_sequence();
  return head.unchecked_term() == head.term() ? head.unchecked_sequence() : head.sequence();
}

// The merged sequence would hide a rollback of every cell but one, so each switch is compared with
// the sequence of its own cell once.
void MergeSwitches(const CellSnapshots& cells, StoreContents& merged) {
  for (const LedgerSnapshot& cell : cells) {
    for (proto::SwitchRecord record : cell.switches) {
      // One that has never been configured may report the sequence of its previous cell.
      if (!record.has_cold_start_sequence() && record.state() != proto::SWITCH_STATE_JOINING) {
        record.set_cold_start_sequence(GetMaxSentSequence(cell.head));
      }
      merged[allocator::GetSwitchKey(record.spec().id())] = SerializeKnownFields(record);
    }
  }
}

// Without voters, every switch that is up votes until the leader has chosen some.
proto::FleetRecord MergeCellRecords(const CellSnapshots& cells) {
  proto::FleetRecord merged;
  // The IDs of the other cells differ in their top bits.
  merged.set_last_allocation_number(cells.front().fleet.last_allocation_number());
  for (uint32_t index = 0; index < cells.size(); ++index) {
    const proto::FleetRecord& cell = cells[index].fleet;
    if (cell.bootstrapped()) {
      merged.set_bootstrapped(true);
      merged.set_known_cell_count(index + 1);
    }
    if (merged.halt_reason().empty()) merged.set_halt_reason(cell.halt_reason());
    merged.set_recovering(merged.recovering() || cell.recovering());
    merged.set_last_generation(std::max(merged.last_generation(), cell.last_generation()));
    merged.set_recovery_sequence(std::max(merged.recovery_sequence(), cell.recovery_sequence()));
    merged.set_backup_unix_ms(std::max(merged.backup_unix_ms(), cell.backup_unix_ms()));
    merged.mutable_retired_switches()->MergeFrom(cell.retired_switches());
  }
  // For MergeAllocations().
  merged.set_last_generation(merged.last_generation() + 1);
  return merged;
}

Head MergeHeads(const CellSnapshots& cells, bool is_halted) {
  Head merged;
  merged.set_format_version(allocator::kLedgerFormatVersion);
  merged.set_leader_id(cells.front().head.leader_id());
  uint64_t confirmed_renewal = 0;
  bool has_cold_start = false;
  for (const LedgerSnapshot& cell : cells) {
    const Head& head = cell.head;
    merged.set_term(std::max(merged.term(), head.term()));
    merged.set_sequence(std::max(merged.sequence(), head.sequence() + 1));
    merged.set_renewal(std::max(merged.renewal(), head.renewal() + 1));
    has_cold_start |= head.has_cold_start_renewal();
    confirmed_renewal =
        std::max(confirmed_renewal,
                 head.has_cold_start_renewal() ? head.cold_start_renewal() : head.renewal());
  }
  if (has_cold_start) {
    merged.set_confirmation(Head::CONFIRMATION_PENDING);
    merged.set_cold_start_renewal(confirmed_renewal);
    merged.set_cold_start_sequence(merged.sequence());
  }
  if (is_halted) merged.set_confirmation(Head::CONFIRMATION_DENIED);
  return merged;
}

void MergePolicies(const CellSnapshots& cells, StoreContents& merged) {
  std::map<uint32_t, proto::TenantPolicy> policies;
  const auto get_rank = [](const proto::TenantPolicy& policy) {
    return std::pair(policy.revision(), policy.credential_nonce() != 0);
  };
  for (const LedgerSnapshot& cell : cells) {
    for (const proto::TenantPolicy& policy : cell.policies) {
      proto::TenantPolicy& newest = policies[policy.tenant().id()];
      if (get_rank(policy) >= get_rank(newest)) newest = policy;
    }
  }
  for (const auto& [tenant_id, policy] : policies) {
    merged[allocator::GetPolicyKey(tenant_id)] = SerializeKnownFields(policy);
  }
}

}  // namespace

std::string GetCellPrefix(uint32_t cell) { return fmt::format("capsule/cells/{}/", cell); }

absl::StatusOr<StoreContents> MergeCells(const StoreContents& contents, uint32_t cell_count) {
  CellSnapshots cells(cell_count);
  for (uint32_t cell = 0; cell < cell_count; ++cell) {
    CAPSULE_ASSIGN_OR_RETURN(cells[cell], ParseCell(contents, cell));
  }
  CAPSULE_RETURN_IF_ERROR(EraseDuplicateSwitches(cells));

  StoreContents merged;
  const proto::FleetRecord record = MergeCellRecords(cells);
  merged[allocator::GetFleetRecordKey()] = SerializeKnownFields(record);
  merged[allocator::GetHeadKey()] =
      MergeHeads(cells, !record.halt_reason().empty()).SerializeAsString();
  MergeSwitches(cells, merged);
  MergePolicies(cells, merged);
  MergeUsage(cells, merged);
  const RequestSummary requests = MergeAllocations(cells, record.last_generation(), merged);
  CAPSULE_RETURN_IF_ERROR(MergeResults(cells, requests, merged));
  return merged;
}

}  // namespace capsule::migration
