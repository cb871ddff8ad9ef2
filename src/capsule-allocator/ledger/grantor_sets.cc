#include "ledger/grantor_sets.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <span>
#include <utility>

#include "allocator_limits/limits.h"
#include "ledger/records.h"

namespace capsule::allocator {
namespace {

// The SplitMix64 finalizer. Every leader must compute the same value.
uint64_t HashGrantor(uint32_t cell, SwitchId switch_id) {
  uint64_t value = uint64_t{cell} << 32 | switch_id;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

proto::Peer MakeSubject(const proto::SwitchRecord& record) {
  proto::Peer peer;
  peer.set_switch_id(record.spec().id());
  peer.set_incarnation(record.incarnation());
  return peer;
}

// Those of the earlier sets that the current one lacks.
absl::btree_set<SwitchId> ListFormerGrantors(const proto::GrantorHistory& history) {
  absl::btree_set<SwitchId> ids;
  for (const proto::GrantorSet& set : history.sets()) {
    ids.insert(set.switch_ids().begin(), set.switch_ids().end());
  }
  for (const SwitchId id : history.sets().rbegin()->switch_ids()) ids.erase(id);
  return ids;
}

}  // namespace

bool TakesPartInLeases(const proto::SwitchRecord& record) {
  return record.state() == proto::SWITCH_STATE_UP && !IsDrainOnly(record);
}

void SortByRack(SwitchRecords& records) {
  std::ranges::sort(records, {}, [](const proto::SwitchRecord* record) {
    return std::pair(record->spec().rack(), record->spec().id());
  });
}

proto::GrantorSet ChooseGrantors(uint32_t cell, const SwitchRecords& records) {
  // A switch of a smaller range is more often a grantor, so few ranges may differ in size.
  const size_t range_count = records.size() / std::max<size_t>(records.size() / kMinRangeCount, 1);
  proto::GrantorSet set;
  // No switch is a quorum by itself, or it could not be fenced.
  set.set_quorum(std::max<size_t>(range_count / 2 + 1, 2));
  for (size_t index = 0; index < range_count; ++index) {
    const size_t begin = index * records.size() / range_count;
    const size_t end = (index + 1) * records.size() / range_count;
    const proto::SwitchRecord* grantor = std::ranges::min(
        std::span(records).subspan(begin, end - begin), {}, [cell](const auto* record) {
          return std::pair(!TakesPartInLeases(*record), HashGrantor(cell, record->spec().id()));
        });
    if (TakesPartInLeases(*grantor)) set.add_switch_ids(grantor->spec().id());
  }
  return set;
}

bool AppendGrantorSet(proto::GrantorSet set, uint64_t next_version,
                      proto::GrantorHistory& history) {
  if (!history.sets().empty()) {
    proto::GrantorSet& current = *history.mutable_sets()->rbegin();
    const bool is_superset = std::ranges::all_of(current.switch_ids(), [&set](SwitchId id) {
      return std::ranges::count(set.switch_ids(), id) > 0;
    });
    // Whatever prevents a quorum of the larger set prevents one of the smaller.
    if (is_superset && set.quorum() == current.quorum()) {
      if (set.switch_ids_size() == current.switch_ids_size()) return false;
      current.mutable_switch_ids()->Swap(set.mutable_switch_ids());
      return true;
    }
  }
  if (history.sets_size() >= kMaxGrantorSetCount) return false;
  set.set_version(next_version);
  *history.add_sets() = std::move(set);
  return true;
}

std::vector<const proto::GrantorSet*> ListUsableSets(const proto::GrantorHistory& history,
                                                     uint64_t version) {
  std::vector<const proto::GrantorSet*> sets;
  for (const proto::GrantorSet& set : history.sets()) {
    if (set.version() == version) sets.clear();
    sets.push_back(&set);
  }
  return sets;
}

absl::flat_hash_map<SwitchId, std::vector<uint32_t>> IndexCellsByGrantor(
    const GrantorHistories& histories) {
  absl::flat_hash_map<SwitchId, std::vector<uint32_t>> cells_by_grantor;
  for (const auto& [cell, history] : histories) {
    for (const proto::GrantorSet& set : history.sets()) {
      for (const SwitchId grantor_id : set.switch_ids()) {
        std::vector<uint32_t>& cells = cells_by_grantor[grantor_id];
        const auto position = std::ranges::lower_bound(cells, cell);
        if (position == cells.end() || *position != cell) cells.insert(position, cell);
      }
    }
  }
  return cells_by_grantor;
}

// Concatenated messages parse as their merge, so each cell's two parts are serialized only once.
absl::flat_hash_map<SwitchId, std::string> EncodeMemberships(const GrantorHistories& histories,
                                                             const SwitchRecords& records) {
  absl::flat_hash_map<SwitchId, const proto::SwitchRecord*> records_by_id;
  absl::flat_hash_map<uint32_t, proto::Membership> subjects_by_cell;
  for (const proto::SwitchRecord* record : records) {
    records_by_id[record->spec().id()] = record;
    if (TakesPartInLeases(*record) && !record->is_excluded()) {
      *subjects_by_cell[record->spec().cell()].add_subjects() = MakeSubject(*record);
    }
  }
  absl::flat_hash_map<uint32_t, std::string> grantor_parts;
  absl::flat_hash_map<uint32_t, std::string> subject_parts;
  for (const auto& [cell, history] : histories) {
    subject_parts[cell] = subjects_by_cell[cell].SerializeAsString();
    const proto::GrantorSet& set = *history.sets().rbegin();
    proto::Membership part;
    part.set_quorum(set.quorum());
    part.set_grantor_set_version(set.version());
    for (const SwitchId grantor_id : set.switch_ids()) {
      const auto grantor = records_by_id.find(grantor_id);
      if (grantor == records_by_id.end()) continue;
      proto::Peer& peer = *part.add_grantors() = MakeSubject(*grantor->second);
      peer.set_node_address(grantor->second->spec().node_address());
    }
    for (const SwitchId grantor_id : ListFormerGrantors(history)) {
      const auto grantor = records_by_id.find(grantor_id);
      if (grantor != records_by_id.end() && TakesPartInLeases(*grantor->second)) {
        part.add_replaced_grantor_ids(grantor_id);
      }
    }
    grantor_parts[cell] = part.SerializeAsString();
  }
  absl::flat_hash_map<SwitchId, std::string> memberships;
  for (const proto::SwitchRecord* record : records) {
    if (TakesPartInLeases(*record)) {
      memberships[record->spec().id()] = grantor_parts[record->spec().cell()];
    }
  }
  for (const auto& [grantor_id, cells] : IndexCellsByGrantor(histories)) {
    for (const uint32_t cell : cells) memberships[grantor_id] += subject_parts[cell];
  }
  return memberships;
}

}  // namespace capsule::allocator
