#include "simulation/mirror_checker.h"

#include "ledger/records.h"
#include "replica/change_buffer.h"

namespace capsule::simulation {
namespace {

// By ID. Absent while a leader would refuse a list.
std::optional<std::map<AllocationId, uint64_t>> ReadStoredRevisions(World& world) {
  const allocator::StoreRead head_read{0, allocator::GetHeadKey(), false};
  const auto heads = world.fleet.store.Apply(head_read).entries;
  if (heads.empty() || allocator::ParseHead(heads[0].value)->confirmation() !=
                           proto::LedgerHead::CONFIRMATION_GIVEN) {
    return std::nullopt;
  }
  const allocator::StoreRead read{0, allocator::GetLedgerPrefix(), true};
  const auto ledger = allocator::ParseLedger(world.fleet.store.Apply(read).entries).value();
  if (ledger.fleet.recovering() || !ledger.fleet.halt_reason().empty()) return std::nullopt;
  std::map<AllocationId, uint64_t> revisions;
  for (const proto::AllocationRecord& record : ledger.allocations) {
    if (allocator::IsVisible(record)) revisions[record.id()] = record.revision();
  }
  return revisions;
}

}  // namespace

MirrorChecker::MirrorChecker(World& world, uint64_t seed) : world_(world), random_(seed) {
  world.fleet.on_change_batch = std::bind_front(&MirrorChecker::HandleBatch, this);
}

void MirrorChecker::HandleBatch(const proto::ChangeBatch& batch) {
  const TimePoint now = world_.fleet.now();
  if (random_.DrawChance(0.005)) outage_end_time_ = now + random_.DrawDuration(1, 2000);
  if (now < outage_end_time_) return;
  for (const proto::Allocation& allocation : batch.allocations()) {
    ApplyRevision(allocation.id(),
                  {allocation.revision(), allocation.state() == proto::ALLOCATION_STATE_DELETED});
  }
  replica::ChangeBuffer buffer;
  buffer.Add(batch);
  for (const auto& part : buffer.TakeBatches()) feed_.HandleBatch(now, part, digest_.value());
  if (!feed_.NeedsList(now)) return;
  if (feed_.GetCompleteSequence()) {
    world_.ReportViolation("a complete mirror differs from the digest of sequence {}",
                           batch.sequence());
  }
  ListAllocations();
}

void MirrorChecker::ApplyRevision(AllocationId id, Entry entry) {
  const auto [known, is_new] = entries_.try_emplace(id, Entry{.is_deleted = true});
  if (!is_new && known->second.revision >= entry.revision) return;
  if (!known->second.is_deleted) digest_.Remove(id, known->second.revision);
  if (!entry.is_deleted) digest_.Add(id, entry.revision);
  known->second = entry;
}

void MirrorChecker::ListAllocations() {
  const auto revisions = ReadStoredRevisions(world_);
  if (!revisions) return;
  feed_.StartList();
  for (const auto& [id, revision] : *revisions) ApplyRevision(id, {revision});
  for (const auto& [id, entry] : entries_) {
    if (!entry.is_deleted && !revisions->contains(id))
      ApplyRevision(id, {entry.revision + 1, true});
  }
  feed_.FinishList();
}

void MirrorChecker::CompareWithStore() {
  const auto stored = ReadStoredRevisions(world_);
  const auto heads =
      world_.fleet.store.Apply(allocator::StoreRead{0, allocator::GetHeadKey(), false});
  if (!stored ||
      feed_.GetCompleteSequence() != allocator::ParseHead(heads.entries[0].value)->sequence()) {
    return;
  }
  std::map<AllocationId, uint64_t> mirrored;
  for (const auto& [id, entry] : entries_) {
    if (!entry.is_deleted) mirrored[id] = entry.revision;
  }
  if (mirrored != *stored) world_.ReportViolation("a complete mirror differs from the store");
}

}  // namespace capsule::simulation
