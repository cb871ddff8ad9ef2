// What the store knows about the tenant logs of the switches. See TenantLogRecord in store.proto.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "capsule/address.h"
#include "capsule/store.pb.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

inline constexpr char kTenantLogKey[] = "capsule/tenant-log";

// Switch IDs by node address.
using HolderSet = std::map<Address, uint32_t>;

// For a store that starts empty.
store::KeyValue MakeFirstTenantLogRecord();

ResultTask<proto::TenantLogRecord> ReadTenantLogRecord(store::StoreClient& store);

std::vector<HolderSet> ListHolderSets(const proto::TenantLogRecord& record);

// Adds `holders` unless it is empty or present, and raises the stored term to `term`. Returns the
// stored record.
ResultTask<proto::TenantLogRecord> AddHolderSet(store::StoreClient& store, uint64_t term,
                                                HolderSet holders);

// Removes nothing if the leader of a later `term` has added a set. Returns the stored record.
ResultTask<proto::TenantLogRecord> RemoveHolderSets(
    store::StoreClient& store, uint64_t term, std::function<bool(const HolderSet&)> is_obsolete);

}  // namespace capsule::replica
