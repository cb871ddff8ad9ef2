// The calls of the control API that tenants may make.
#pragma once

#include <array>
#include <functional>

#include "replica/allocation_mirror.h"
#include "replica/caller.h"
#include "replica/ledger_list.h"
#include "replica/memory_relay.h"
#include "replica/tenant_directory.h"

namespace capsule::replica {

// Main thread only. control.proto documents the calls.
class AllocationApi {
 public:
  AllocationApi(LedgerRouter& router, TenantDirectory& tenants, MemoryRelay& relay,
                asio::thread_pool& pool)
      : router_(router), tenants_(tenants), relay_(relay), pool_(pool) {}

  ResultTask<proto::ChangeResult> Create(Caller caller, proto::CreateAllocationRequest request);
  ResultTask<proto::ChangeResult> Resize(Caller caller, proto::ResizeAllocationRequest request);
  ResultTask<proto::ChangeResult> Move(Caller caller, proto::MoveAllocationRequest request);
  ResultTask<proto::ChangeResult> Update(Caller caller, proto::UpdateAllocationRequest request);
  ResultTask<proto::ChangeResult> Delete(Caller caller, proto::DeleteAllocationRequest request);
  ResultTask<proto::Empty> Cancel(Caller caller, proto::CancelRequestRequest request);
  ResultTask<proto::Allocation> Get(Caller caller, proto::GetAllocationRequest request);
  ResultTask<proto::AllocationList> List(Caller caller, proto::ListAllocationsRequest request);
  ResultTask<proto::AccessMemoryResult> AccessMemory(Caller caller,
                                                     proto::AccessMemoryRequest request);

  // Every allocation, without its token and with only the name and tables of its spec.
  ResultTask<proto::AllocationList> ListSummaries();

  // Returns the answer to a change of the ledger that failed with `error`. If this replica refused
  // it by itself, the request is first cancelled, so that no other copy of it runs later.
  Task<absl::Status> ConfirmRefusal(Caller caller, std::string request_id, absl::Status error);

  // Sets caller.tenant for an operator who names a tenant. A tenant may name only itself.
  Task<absl::Status> SelectTenant(Caller& caller, std::string tenant_name);

 private:
  using ListResult = absl::StatusOr<proto::AllocationList>;

  ResultTask<proto::AllocationList> ListTenant(Caller caller,
                                               proto::ListAllocationsRequest request);
  // One page, or all pages for an unpaged list of every tenant. It ignores `tenant_prefix`.
  Task<ListResult> ReadList(Caller caller, proto::ListAllocationsRequest request,
                            ShortenAllocation shorten = nullptr);
  Task<ListResult> ListFleet(proto::ListAllocationsRequest request);
  SharedRead<ListResult>& GetFleetList(const proto::ListAllocationsRequest& request) {
    return fleet_lists_[request.paged()][request.include_layout()];
  }

  ResultTask<proto::ChangeResult> CreateForTenant(proto::CreateAllocationRequest request,
                                                  Caller caller);

  LedgerRouter& router_;
  TenantDirectory& tenants_;
  MemoryRelay& relay_;
  asio::thread_pool& pool_;
  // The lists of every tenant that start at the first allocation.
  std::array<std::array<SharedRead<ListResult>, 2>, 2> fleet_lists_;
};

}  // namespace capsule::replica
