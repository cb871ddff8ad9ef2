// Keeps the tenants that have no networks of their own at the fleet file's default.
#pragma once

#include "fleet/fleet_file.h"
#include "replica/heartbeat_table.h"
#include "replica/ledger_host.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// For ReplicaHeartbeat. Never 0.
uint64_t ComputeDefaultNetworksDigest(const Fleet& fleet);

// Rewrites the records of those tenants, from which the PolicyReconciler updates the switches. It
// does so while replica `own_id` leads and every allocator that is up has the same default, so that
// a rolling restart changes them once.
Task<void> ApplyDefaultNetworksForever(const Fleet& fleet, uint32_t own_id, const LedgerHost& host,
                                       const HeartbeatTable& heartbeats, store::StoreClient& store);

}  // namespace capsule::replica
