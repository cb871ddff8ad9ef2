// An allocation had a record in its owner's cell, one in the destination cell of a move, and a
// forwarding record in each cell that it had left.
#include <algorithm>
#include <optional>

#include "capsule/legacy_cells.pb.h"
#include "ledger/records.h"
#include "migration/merge_parts.h"

namespace capsule::migration {
namespace {

using allocator::Record;
using LegacyRecord = proto::legacy::AllocationRecord;

struct CellCopy {
  uint32_t cell = 0;
  Record record;
  LegacyRecord legacy;
};

// Each cell numbered its generations by itself. So a residency on a switch that its cell has
// removed could match the generation that the switch has in another cell.
void DetachRemovedSwitches(Record& record, const std::set<SwitchId>& switch_ids,
                           uint64_t unused_generation) {
  const auto is_removed = [&switch_ids](const proto::Residency& residency) {
    return !switch_ids.contains(residency.host().switch_id());
  };
  if (record.has_primary() && is_removed(record.primary())) {
    record.mutable_primary()->set_generation(unused_generation);
  }
  if (record.move().has_destination() && is_removed(record.move().destination())) {
    record.mutable_move()->mutable_destination()->set_generation(unused_generation);
  }
  auto& revoked = *record.mutable_revoked();
  revoked.erase(std::remove_if(revoked.begin(), revoked.end(), is_removed), revoked.end());
}

// The destination cell's record of the move of `source`. Null if that cell has none.
CellCopy* FindImport(std::vector<CellCopy>& copies, const CellCopy& source) {
  if (!source.legacy.move().has_peer_cell()) return nullptr;
  const auto found = std::ranges::find_if(copies, [&source](const CellCopy& copy) {
    return copy.legacy.ownership() == LegacyRecord::OWNERSHIP_IMPORTING &&
           copy.cell == source.legacy.move().peer_cell() &&
           copy.record.move().version() == source.record.move().version();
  });
  return found == copies.end() ? nullptr : &*found;
}

// Between the commits of the two cells, nobody owned the allocation, and the source has its record.
// Several cells own it only in a store that has lost writes. Null: it has been deleted.
CellCopy* FindOwner(std::vector<CellCopy>& copies) {
  CellCopy* owner = nullptr;
  const auto get_rank = [](const CellCopy& copy) {
    return std::tuple(copy.record.epoch(), copy.record.version(), copy.record.revision());
  };
  for (CellCopy& copy : copies) {
    const LegacyRecord::Ownership ownership = copy.legacy.ownership();
    const bool is_candidate =
        ownership == LegacyRecord::OWNERSHIP_OWNED ||
        (ownership == LegacyRecord::OWNERSHIP_EXPORTED && FindImport(copies, copy) != nullptr);
    if (is_candidate && (owner == nullptr || get_rank(copy) > get_rank(*owner))) owner = &copy;
  }
  return owner;
}

// Leaves the record as the commit of a move within a cell does.
void CompleteExport(Record& record, Record& import) {
  *record.mutable_primary() = import.move().destination();
  import.clear_move();
  record.clear_move();
  record.clear_former_layout();
  // A lost allocation was exported only once its former switch had stopped serving.
  for (proto::Residency& residency : *record.mutable_revoked()) residency.set_may_serve(false);
}

// For a move to another cell that its source has not committed. `import` may be null.
void ContinueMove(CellCopy& source, Record* import, uint64_t unused_generation) {
  Record& record = source.record;
  proto::MoveRecord& move = *record.mutable_move();
  const bool has_sent = source.legacy.move().has_peer();
  if (import != nullptr) {
    *move.mutable_destination() = import->move().destination();
    if (import->move().cancel_at_destination()) move.set_cancel_at_destination(true);
    import->clear_move();
  } else if (has_sent && record.has_primary()) {
    // Only the source knows whether it has handed over, as when a destination fails.
    proto::Residency& destination = *move.mutable_destination() = record.primary();
    *destination.mutable_host() = source.legacy.move().peer();
    destination.set_version(move.version());
    destination.set_generation(unused_generation);
  }
  if (!record.has_primary()) {
    allocator::RevokeDestination(record, /*may_serve=*/has_sent);
    record.clear_move();
  } else if (!move.has_destination()) {
    record.clear_move();
    allocator::FailOperation(record, absl::AbortedError("the allocators were upgraded before the "
                                                        "move began; nothing changed"));
  }
}

// The blocks stay granted until their switches have zeroed them.
void RevokeResidencies(const Record& other, Record& record) {
  for (const proto::Residency* residency : allocator::ListResidencies(other)) {
    *record.add_revoked() = *residency;
    record.mutable_revoked()->rbegin()->set_may_serve(false);
    // Only the end of an operation frees the revoked blocks of an allocation that serves.
    if (record.has_primary()) record.mutable_operation();
  }
}

// No value if nothing is left of the allocation.
std::optional<Record> MergeCopies(std::vector<CellCopy>& copies, uint64_t unused_generation) {
  CellCopy* owner = FindOwner(copies);
  if (owner != nullptr && copies.size() == 1 && !owner->legacy.move().has_peer_cell()) {
    return owner->record;
  }
  Record record;
  if (owner == nullptr) {
    record.set_id(copies.front().record.id());
    *record.mutable_tenant() = copies.front().record.tenant();
    record.set_state(proto::ALLOCATION_STATE_DELETED);
  } else {
    CellCopy* import = FindImport(copies, *owner);
    if (owner->legacy.ownership() == LegacyRecord::OWNERSHIP_EXPORTED) {
      CompleteExport(owner->record, import->record);
    } else if (owner->legacy.move().has_peer_cell()) {
      ContinueMove(*owner, import == nullptr ? nullptr : &import->record, unused_generation);
    }
    record = owner->record;
  }
  for (const CellCopy& copy : copies) {
    if (&copy != owner) RevokeResidencies(copy.record, record);
  }
  if (owner == nullptr && record.revoked().empty()) return std::nullopt;
  // Even, as LedgerState::GetNextRevision() requires.
  record.set_revision((record.revision() | 1) + 1);
  return record;
}

}  // namespace

RequestSummary MergeAllocations(const CellSnapshots& cells, uint64_t unused_generation,
                                StoreContents& merged) {
  RequestSummary requests;
  std::map<AllocationId, std::vector<CellCopy>> copies_by_id;
  for (uint32_t cell = 0; cell < cells.size(); ++cell) {
    std::set<SwitchId> switch_ids;
    for (const proto::SwitchRecord& host : cells[cell].switches)
      switch_ids.insert(host.spec().id());
    for (const Record& record : cells[cell].allocations) {
      CellCopy& copy = copies_by_id[record.id()].emplace_back(CellCopy{cell, record, {}});
      copy.legacy.ParseFromString(record.SerializeAsString());
      DetachRemovedSwitches(copy.record, switch_ids, unused_generation);
      requests.max_dropped_time_ms =
          std::max(requests.max_dropped_time_ms, copy.legacy.results_complete_since_unix_ms() - 1);
    }
  }
  for (auto& [id, copies] : copies_by_id) {
    std::optional<Record> record = MergeCopies(copies, unused_generation);
    if (!record) continue;
    if (!record->operation().request_key().empty()) {
      std::string& key = *record->mutable_operation()->mutable_request_key();
      key = GetFirstAttemptKey(key);
      requests.running_keys.insert(key);
    }
    merged[allocator::GetAllocationKey(id)] = SerializeKnownFields(*std::move(record));
  }
  return requests;
}

}  // namespace capsule::migration
