// While this replica leads, brings the allocations in line with their tenants' records.
//
// A tenant update stores the record and then tells the leader, and its replica can crash in
// between. The directory has the record of every tenant with an allocation, because the
// OrphanCollector looks each one up.
#pragma once

#include <map>

#include "allocator_limits/limits.h"
#include "replica/caller.h"
#include "replica/ledger_router.h"

namespace capsule::replica {

// Main thread only.
class PolicyReconciler {
 public:
  PolicyReconciler(LedgerHost& host, LedgerRouter& router, TenantDirectory& tenants)
      : host_(host), router_(router), tenants_(tenants) {}

  Task<void> RunForever() {
    while (true) {
      co_await SleepFor(kPolicyReconciliationInterval);
      if (host_.runner().IsLeading()) co_await ApplyRecords();
    }
  }

 private:
  // What one term's leader has been told.
  struct Progress {
    uint64_t term = 0;
    // By tenant ID.
    std::map<uint32_t, uint64_t> revisions{};
  };

  Task<void> ApplyRecords() {
    if (const uint64_t term = host_.GetLeader().term; term != progress_.term) progress_ = {term};
    const std::vector<TenantRecordPointer> records = tenants_.ListUpdatedRecords();
    for (const TenantRecordPointer& record : records) {
      uint64_t& revision = progress_.revisions[record->tenant().id()];
      if (revision == record->revision()) continue;
      Caller caller = MakeOperatorCaller();
      caller.tenant = record;
      proto::LedgerRequest request = MakeLedgerRequest(caller);
      request.mutable_apply_tenant()->set_skips_confirmations(true);
      const auto response = co_await router_.Call(request, caller.deadline);
      if (!response.ok()) co_return;
      revision = record->revision();
    }
  }

  LedgerHost& host_;
  LedgerRouter& router_;
  TenantDirectory& tenants_;
  Progress progress_;
};

}  // namespace capsule::replica
