// While this replica leads, brings the allocations in line with their tenants' records.
//
// A tenant update stores the record and then tells the leader, and its replica can crash in
// between.
#pragma once

#include <map>

#include "allocator_limits/limits.h"
#include "replica/caller.h"
#include "replica/cell_router.h"

namespace capsule::replica {

// Front-end thread only.
class PolicyReconciler {
 public:
  PolicyReconciler(CellHost& host, CellRouter& router, TenantDirectory& tenants)
      : host_(host), router_(router), tenants_(tenants) {}

  Task<void> RunForever() {
    while (true) {
      co_await SleepFor(kPolicyReconciliationInterval);
      const absl::Status status = co_await RefreshRecords();
      if (status.ok() && host_.runner().IsLeading()) co_await ApplyRecords();
    }
  }

 private:
  // What one term's leader has been told.
  struct Progress {
    uint64_t term = 0;
    // By tenant ID.
    std::map<uint32_t, uint64_t> revisions{};
  };

  Task<absl::Status> RefreshRecords() {
    const uint64_t generation = tenants_.cache_generation();
    if (generation == generation_ || !host_.runner().IsLeading()) co_return absl::OkStatus();
    CAPSULE_CO_ASSIGN_OR_RETURN(records_, co_await tenants_.ListRecords());
    generation_ = generation;
    std::erase_if(records_,
                  [](const TenantRecordPointer& record) { return record->revision() == 1; });
    co_return absl::OkStatus();
  }

  Task<void> ApplyRecords() {
    if (const uint64_t term = host_.GetLeader().term; term != progress_.term) progress_ = {term};
    for (const TenantRecordPointer& record : records_) {
      uint64_t& revision = progress_.revisions[record->tenant().id()];
      if (revision == record->revision()) continue;
      Caller caller = MakeOperatorCaller();
      caller.tenant = record;
      proto::CellRequest request = MakeCellRequest(caller);
      request.mutable_apply_tenant()->set_skips_confirmations(true);
      const auto response = co_await router_.Call(request, caller.deadline);
      if (!response.ok()) co_return;
      revision = record->revision();
    }
  }

  CellHost& host_;
  CellRouter& router_;
  TenantDirectory& tenants_;
  // Of the tenants that have ever been updated, as of the directory's cache generation
  // `generation_`.
  std::vector<TenantRecordPointer> records_;
  uint64_t generation_ = 0;
  Progress progress_;
};

}  // namespace capsule::replica
