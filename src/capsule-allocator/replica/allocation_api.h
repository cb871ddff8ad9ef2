// The calls of the control API that tenants may make. It chooses the cells that a call goes to.
#pragma once

#include <array>
#include <functional>

#include "replica/allocation_mirror.h"
#include "replica/caller.h"
#include "replica/cell_list.h"
#include "replica/memory_relay.h"
#include "replica/switch_directory.h"

namespace capsule::replica {

// Front-end thread only. control.proto documents the calls.
class AllocationApi {
 public:
  AllocationApi(CellRouter& router, TenantDirectory& tenants, SwitchDirectory& switches,
                AllocationMirror& mirror, MemoryRelay& relay, asio::thread_pool& pool)
      : router_(router),
        tenants_(tenants),
        switches_(switches),
        mirror_(mirror),
        relay_(relay),
        pool_(pool) {}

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

  // Returns the answer to a change of a cell that failed with `error`. If this replica refused it
  // by itself, the request is first cancelled, so that no other copy of it runs later.
  Task<absl::Status> ConfirmRefusal(Caller caller, std::string request_id, absl::Status error);

  // Calls `send_update` when the subscription has changes, or has had none for a while, until that
  // fails, this replica falls behind or the caller's deadline passes. Returns that error.
  // `send_update` takes one update and returns its `has_more`.
  using SendUpdate = std::function<ResultTask<bool>(AllocationMirror::Subscription&)>;
  Task<absl::Status> Watch(Caller caller, proto::ListAllocationsRequest request,
                           SendUpdate send_update);

 private:
  using CellLists = absl::StatusOr<std::vector<proto::CellResponse>>;

  // Sets caller.tenant for an operator who names a tenant. A tenant may name only itself.
  Task<absl::Status> SelectTenant(Caller& caller, std::string tenant_name);
  // Sets caller.tenant for an operator, where the owner's quota affects the choice of cell.
  Task<absl::Status> SelectOwner(Caller& caller, AllocationId id);

  absl::StatusOr<proto::CellRequest> MakeAllocationRequest(const Caller& caller,
                                                           AllocationId id) const;
  uint32_t GetHomeCell(const Caller& caller) const;
  // False if the tenant's home cell was added after this replica read its fleet file.
  bool KnowsHomeCell(const Caller& caller) const;
  // True when the caller's tenant has a quota that one cell must enforce for the whole fleet.
  bool IsConfinedToHomeCell(const Caller& caller) const;
  // Sets what a cell needs to check the quota of a create or resize.
  Task<absl::Status> AddQuotaFields(const Caller& caller, proto::CellRequest& request);

  ResultTask<proto::AllocationList> ListTenant(Caller caller,
                                               proto::ListAllocationsRequest request);
  // Lists the cells: one page of each, or all pages for an unpaged list of every tenant. An
  // allocation may appear twice, and each appears at least once.
  Task<CellLists> ListCells(Caller caller, proto::ListAllocationsRequest request,
                            ShortenAllocation shorten = nullptr);
  Task<CellLists> ListFleet(proto::ListAllocationsRequest request);
  SharedRead<CellLists>& GetFleetList(const proto::ListAllocationsRequest& request) {
    return fleet_lists_[request.paged()][request.include_layout()];
  }

  ResultTask<proto::ChangeResult> CreateInCells(proto::CreateAllocationRequest request,
                                                Caller caller);
  // These use the home cell in `caller.tenant`.
  ResultTask<proto::ChangeResult> TryCreate(proto::CreateAllocationRequest request,
                                            bool is_confined_to_home_cell, Caller caller);
  ResultTask<proto::ChangeResult> TryResize(proto::ResizeAllocationRequest request, Caller caller);
  ResultTask<proto::ChangeResult> TryMove(proto::MoveAllocationRequest request, Caller caller);

  CellRouter& router_;
  TenantDirectory& tenants_;
  SwitchDirectory& switches_;
  AllocationMirror& mirror_;
  MemoryRelay& relay_;
  asio::thread_pool& pool_;
  // The lists of every tenant that start at the first allocation.
  std::array<std::array<SharedRead<CellLists>, 2>, 2> fleet_lists_;
};

}  // namespace capsule::replica
