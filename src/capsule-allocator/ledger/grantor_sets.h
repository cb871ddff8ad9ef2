// Chooses the switches that grant the leases of each cell while no leader does.
//
// A cell's grantors are a sample of the whole fleet, and the quorum is a majority of that sample.
// So a switch can be fenced although its whole cell has failed with it, and a grantor has about one
// cell of subjects however large the fleet is. A range without a switch that is up has no grantor,
// but the quorum stays. A cell keeps each set until all its switches have confirmed a later one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "capsule/ledger.pb.h"
#include "capsule/limits.h"

namespace capsule::allocator {

// By cell.
using GrantorHistories = google::protobuf::Map<uint32_t, proto::GrantorHistory>;
using SwitchRecords = std::vector<const proto::SwitchRecord*>;

// Whether the switch needs a lease and grants them. One of an earlier release does neither.
bool TakesPartInLeases(const proto::SwitchRecord& record);

// Sorts `records` as ChooseGrantors requires.
void SortByRack(SwitchRecords& records);

// Divides `records`, which are all registered switches that are to stay, into ranges of the largest
// size that gives kMinRangeCount of them, and takes one pseudorandom switch of each that is up. The
// result has no version.
proto::GrantorSet ChooseGrantors(uint32_t cell, const SwitchRecords& records);

// Makes `set` the current one, with `next_version` if it replaces another. Returns false if it is
// current already, or must wait until an earlier set is dropped.
bool AppendGrantorSet(proto::GrantorSet set, uint64_t next_version, proto::GrantorHistory& history);

// The sets of `history` that a switch may use after it has confirmed `version`.
std::vector<const proto::GrantorSet*> ListUsableSets(const proto::GrantorHistory& history,
                                                     uint64_t version);

// For each switch in any set, the cells of those sets.
absl::flat_hash_map<SwitchId, std::vector<uint32_t>> IndexCellsByGrantor(
    const GrantorHistories& histories);

// The serialized proto::Membership of each switch that has a nonempty one.
absl::flat_hash_map<SwitchId, std::string> EncodeMemberships(const GrantorHistories& histories,
                                                             const SwitchRecords& records);

}  // namespace capsule::allocator
