#include "replica/allocation_api.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "allocator/policy_table.h"
#include "allocator/records.h"
#include "allocator_limits/limits.h"
#include "replica/call_slots.h"
#include "replica/cell_changes.h"
#include "replica/default_tenant.h"
#include "replica/home_cell_transfer.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// Every cell has been listed up to this ID.
AllocationId FindLastListedId(const std::vector<proto::CellResponse>& responses) {
  AllocationId last_id = UINT64_MAX;
  for (const proto::CellResponse& response : responses) {
    const AllocationId id = response.allocations().next_after_id();
    if (id != 0) last_id = std::min(last_id, id);
  }
  return last_id;
}

// Sorts by ID and keeps the highest revision of each allocation.
proto::AllocationList MergeLists(const std::vector<proto::CellResponse>& responses,
                                 const proto::ListAllocationsRequest& request) {
  absl::btree_map<AllocationId, const proto::Allocation*> newest;
  for (const proto::CellResponse& response : responses) {
    for (const proto::Allocation& allocation : response.allocations().allocations()) {
      if (allocation.id() <= request.after_id()) continue;
      if (!allocation.tenant().starts_with(request.tenant_prefix())) continue;
      const proto::Allocation*& entry = newest[allocation.id()];
      if (entry == nullptr || entry->revision() < allocation.revision()) entry = &allocation;
    }
  }
  proto::AllocationList list;
  const AllocationId last_id = FindLastListedId(responses);
  if (last_id != UINT64_MAX) list.set_next_after_id(last_id);
  newest.erase(newest.upper_bound(last_id), newest.end());
  for (const auto& [id, allocation] : newest) *list.add_allocations() = *allocation;
  return list;
}

void SummarizeAllocation(proto::Allocation& allocation) {
  allocation.clear_token();
  // Clearing the other fields would keep their memory.
  const std::unique_ptr<proto::AllocationSpec> spec(allocation.release_spec());
  allocation.mutable_spec()->set_name(spec->name());
  allocation.mutable_spec()->mutable_tables()->Swap(spec->mutable_tables());
}

bool NamesDefaultTenant(const Caller& caller, const std::string& tenant_name) {
  return caller.is_operator && (tenant_name.empty() || tenant_name == kDefaultTenantName);
}

}  // namespace

Task<absl::Status> AllocationApi::SelectTenant(Caller& caller, std::string tenant_name) {
  if (tenant_name.empty()) co_return absl::OkStatus();
  if (caller.is_operator) {
    CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant,
                                co_await tenants_.Find(tenant_name, caller.deadline));
  } else if (tenant_name != caller.tenant->tenant().name()) {
    co_return MakeError(absl::StatusCode::kPermissionDenied,
                        "the credential of tenant '{}' cannot act for another tenant",
                        caller.tenant->tenant().name());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> AllocationApi::SelectOwner(Caller& caller, AllocationId id) {
  if (!caller.is_operator || router_.cell_count() == 1) co_return absl::OkStatus();
  if (const MirroredAllocation* mirrored = mirror_.Find(id)) {
    co_return co_await SelectTenant(caller, mirrored->tenant);
  }
  proto::GetAllocationRequest request;
  request.set_allocation_id(id);
  const auto allocation = co_await Get(caller, request);
  // The cell may still hold the result of an earlier copy of the call.
  if (absl::IsNotFound(allocation.status())) co_return absl::OkStatus();
  if (!allocation.ok()) co_return allocation.status();
  co_return co_await SelectTenant(caller, allocation->tenant());
}

absl::StatusOr<proto::CellRequest> AllocationApi::MakeAllocationRequest(const Caller& caller,
                                                                        AllocationId id) const {
  proto::CellRequest request = MakeCellRequest(caller);
  request.set_cell(GetCreatingCell(id));
  if (request.cell() < router_.cell_count()) return request;
  return MakeError(absl::StatusCode::kNotFound, "allocation {:016x} does not exist", id);
}

uint32_t AllocationApi::GetHomeCell(const Caller& caller) const {
  return GetCurrentHomeCell(*caller.tenant) % router_.cell_count();
}

bool AllocationApi::KnowsHomeCell(const Caller& caller) const {
  return GetCurrentHomeCell(*caller.tenant) < router_.cell_count();
}

bool AllocationApi::IsConfinedToHomeCell(const Caller& caller) const {
  return router_.cell_count() > 1 && caller.tenant &&
         allocator::HasFleetWideQuota(caller.tenant->tenant());
}

Task<absl::Status> AllocationApi::AddQuotaFields(const Caller& caller,
                                                 proto::CellRequest& request) {
  if (router_.cell_count() == 1 || !caller.tenant) co_return absl::OkStatus();
  request.set_home_cell(GetHomeCell(caller));
  request.set_home_generation(caller.tenant->home_generation());
  request.set_may_release_home_cell(!caller.has_transferred_home_cell && KnowsHomeCell(caller));
  if (!IsConfinedToHomeCell(caller) || !caller.tenant->may_span_cells()) co_return absl::OkStatus();
  // The tenant cannot grow in those cells. If a drain adds to them, the home cell asks for a new
  // count.
  CAPSULE_CO_ASSIGN_OR_RETURN(const WordCounts counts,
                              co_await CountWordsByCell(router_, request, caller.deadline));
  request.set_words_in_other_cells(counts.SumOtherCells(request.home_cell()));
  request.set_is_other_word_count_upper_bound(counts.is_upper_bound);
  co_return absl::OkStatus();
}

ResultTask<proto::ChangeResult> AllocationApi::Create(Caller caller,
                                                      proto::CreateAllocationRequest request) {
  if (NamesDefaultTenant(caller, request.tenant())) {
    const SendCreate send_create = std::bind_front(&AllocationApi::CreateInCells, this, request);
    co_return co_await CreateForDefaultTenant(tenants_, caller, request.request_id(), send_create);
  }
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectTenant(caller, request.tenant()));
  co_return co_await CreateInCells(std::move(request), std::move(caller));
}

ResultTask<proto::ChangeResult> AllocationApi::CreateInCells(proto::CreateAllocationRequest request,
                                                             Caller caller) {
  const bool is_confined = IsConfinedToHomeCell(caller) || allocator::IsInRackGroup(request.spec());
  return SendWithCurrentHomeCell(
      router_, tenants_, std::move(caller), is_confined,
      std::bind_front(&AllocationApi::TryCreate, this, std::move(request), is_confined));
}

ResultTask<proto::ChangeResult> AllocationApi::TryCreate(proto::CreateAllocationRequest request,
                                                         bool is_confined_to_home_cell,
                                                         Caller caller) {
  // Every replica must choose the same route, also one whose fleet file lacks an added cell.
  CAPSULE_CO_ASSIGN_OR_RETURN(const uint32_t cell_count, co_await tenants_.GetFleetCellCount());
  if (is_confined_to_home_cell && !KnowsHomeCell(caller)) {
    CAPSULE_CO_RETURN_IF_ERROR(tenants_.CheckCachedCellCount());
  }
  proto::CellRequest first = MakeCellRequest(caller);
  first.set_cell(caller.tenant->home_cell() % cell_count);
  CAPSULE_CO_RETURN_IF_ERROR(co_await AddQuotaFields(caller, first));
  *first.mutable_create() = std::move(request);
  co_return co_await SendChange(router_, std::move(first), caller.deadline,
                                is_confined_to_home_cell ? 1 : cell_count);
}

ResultTask<proto::ChangeResult> AllocationApi::Resize(Caller caller,
                                                      proto::ResizeAllocationRequest request) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectOwner(caller, request.allocation_id()));
  auto resize =
      SendWithCurrentHomeCell(router_, tenants_, caller, IsConfinedToHomeCell(caller),
                              std::bind_front(&AllocationApi::TryResize, this, std::move(request)));
  co_return co_await std::move(resize);
}

ResultTask<proto::ChangeResult> AllocationApi::TryResize(proto::ResizeAllocationRequest request,
                                                         Caller caller) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto first, MakeAllocationRequest(caller, request.allocation_id()));
  *first.mutable_resize() = request;
  CAPSULE_CO_ASSIGN_OR_RETURN(const uint32_t cell_count, co_await tenants_.GetFleetCellCount());
  CAPSULE_CO_RETURN_IF_ERROR(co_await AddQuotaFields(caller, first));
  co_return co_await SendChange(router_, std::move(first), caller.deadline,
                                IsConfinedToHomeCell(caller) ? 1 : cell_count);
}

ResultTask<proto::ChangeResult> AllocationApi::Move(Caller caller,
                                                    proto::MoveAllocationRequest request) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectOwner(caller, request.allocation_id()));
  const bool is_confined = request.has_switch_id() && IsConfinedToHomeCell(caller);
  auto move =
      SendWithCurrentHomeCell(router_, tenants_, std::move(caller), is_confined,
                              std::bind_front(&AllocationApi::TryMove, this, std::move(request)));
  co_return co_await std::move(move);
}

ResultTask<proto::ChangeResult> AllocationApi::TryMove(proto::MoveAllocationRequest request,
                                                       Caller caller) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto attempt, MakeAllocationRequest(caller, request.allocation_id()));
  if (request.has_switch_id() && router_.cell_count() > 1) {
    const auto cell = co_await switches_.FindCell(request.switch_id(), caller.deadline);
    // Every refusal is left to the allocation's cell, which may have the result of an earlier copy.
    if (!cell.ok() && !absl::IsNotFound(cell.status())) co_return cell.status();
    if (cell.ok()) attempt.set_destination_cell(*cell);
    if (caller.tenant) attempt.set_home_cell(GetHomeCell(caller));
  }
  *attempt.mutable_move() = std::move(request);
  co_return co_await SendChange(router_, std::move(attempt), caller.deadline);
}

ResultTask<proto::ChangeResult> AllocationApi::Update(Caller caller,
                                                      proto::UpdateAllocationRequest request) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto attempt, MakeAllocationRequest(caller, request.allocation_id()));
  *attempt.mutable_update() = std::move(request);
  co_return co_await SendChange(router_, std::move(attempt), caller.deadline);
}

ResultTask<proto::ChangeResult> AllocationApi::Delete(Caller caller,
                                                      proto::DeleteAllocationRequest request) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto attempt, MakeAllocationRequest(caller, request.allocation_id()));
  *attempt.mutable_remove() = std::move(request);
  co_return co_await SendChange(router_, std::move(attempt), caller.deadline);
}

ResultTask<proto::Empty> AllocationApi::Cancel(Caller caller, proto::CancelRequestRequest request) {
  const bool is_default = NamesDefaultTenant(caller, request.tenant());
  if (is_default) request.set_tenant(kDefaultTenantName);
  const absl::Status status = co_await SelectTenant(caller, request.tenant());
  // The operator's own requests are cancelled without a tenant.
  if (!is_default || !absl::IsNotFound(status)) CAPSULE_CO_RETURN_IF_ERROR(status);
  Cancellation cancellation = co_await CancelInEveryCell(router_, caller, request.request_id());
  // Each caller has its own IDs. The operator means the tenant's request unless it has sent one.
  if (caller.is_operator && caller.tenant && !cancellation.is_request_known &&
      !absl::IsUnavailable(cancellation.status)) {
    caller.is_operator = false;
    Cancellation for_tenant = co_await CancelInEveryCell(router_, caller, request.request_id());
    if (cancellation.status.ok() || for_tenant.is_request_known)
      cancellation = std::move(for_tenant);
  }
  CAPSULE_CO_RETURN_IF_ERROR(cancellation.status);
  co_return proto::Empty();
}

Task<absl::Status> AllocationApi::ConfirmRefusal(Caller caller, std::string request_id,
                                                 absl::Status error) {
  const bool depends_on_state = absl::IsNotFound(error) || absl::IsAlreadyExists(error) ||
                                absl::IsFailedPrecondition(error) ||
                                absl::IsResourceExhausted(error);
  if (!depends_on_state || IsStoredRefusal(error)) co_return error;
  const absl::Status status =
      (co_await CancelInEveryCell(router_, caller, request_id, error)).status;
  if (!absl::IsFailedPrecondition(status)) co_return status.ok() ? error : status;
  co_return MakeError(
      absl::StatusCode::kUnknown,
      "an earlier copy of the request has started, and its result cannot be read: {}",
      GetMessage(error));
}

ResultTask<proto::Allocation> AllocationApi::Get(Caller caller,
                                                 proto::GetAllocationRequest request) {
  if (std::exchange(caller.is_revoked, false)) {
    if (request.token().empty()) co_return allocator::MakeRevokedCredentialError();
    proto::GetAllocationRequest read;
    read.set_allocation_id(request.allocation_id());
    auto allocation = co_await Get(caller, read);
    const bool may_answer = allocation.ok()
                                ? AreEqualInConstantTime(allocation->token(), request.token())
                                : absl::IsUnavailable(allocation.status());
    if (!may_answer) co_return allocator::MakeRevokedCredentialError();
    co_return allocation;
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(auto lookup, MakeAllocationRequest(caller, request.allocation_id()));
  *lookup.mutable_get() = std::move(request);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response, co_await router_.Call(lookup, caller.deadline));
  co_return std::move(*response.mutable_allocation());
}

Task<AllocationApi::CellLists> AllocationApi::ListCells(Caller caller,
                                                        proto::ListAllocationsRequest request,
                                                        ShortenAllocation shorten) {
  proto::CellRequest lookup = MakeCellRequest(caller);
  *lookup.mutable_list() = request;
  lookup.mutable_list()->set_paged(true);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto responses,
                              co_await router_.CollectFromEveryCell(lookup, caller.deadline));
  for (uint32_t cell = 0; cell < responses.size() && !caller.tenant && !request.paged(); ++cell) {
    lookup.set_cell(cell);
    CAPSULE_CO_RETURN_IF_ERROR(
        co_await AppendRemainingPages(router_, lookup, responses[cell], caller.deadline, shorten));
  }
  // The cells are not listed at one instant, so an allocation that moves can be in neither list.
  absl::btree_set<AllocationId> missing_ids;
  for (const proto::CellResponse& response : responses) {
    missing_ids.insert(response.forwarded_allocation_ids().begin(),
                       response.forwarded_allocation_ids().end());
  }
  for (const proto::CellResponse& response : responses) {
    for (const auto& allocation : response.allocations().allocations())
      missing_ids.erase(allocation.id());
  }
  missing_ids.erase(missing_ids.upper_bound(FindLastListedId(responses)), missing_ids.end());
  for (const AllocationId id : missing_ids) {
    proto::GetAllocationRequest get;
    get.set_allocation_id(id);
    get.set_include_layout(request.include_layout());
    auto allocation = co_await Get(caller, get);
    if (absl::IsNotFound(allocation.status())) continue;
    CAPSULE_CO_ASSIGN_OR_RETURN(*responses.front().mutable_allocations()->add_allocations(),
                                std::move(allocation));
  }
  co_return responses;
}

Task<AllocationApi::CellLists> AllocationApi::ListFleet(proto::ListAllocationsRequest request) {
  const Caller caller{true, nullptr, Clock::now() + kFleetListTimeout};
  CAPSULE_CO_ASSIGN_OR_RETURN(auto responses, co_await ListCells(caller, request));
  int allocation_count = 0;
  for (const auto& response : responses)
    allocation_count += response.allocations().allocations().size();
  GetFleetList(request).DelayNextRun(allocation_count * kListPausePerAllocation);
  co_return responses;
}

ResultTask<proto::AllocationList> AllocationApi::ListTenant(Caller caller,
                                                            proto::ListAllocationsRequest request) {
  proto::AllocationList list;
  if (!caller.tenant->tenant().name().starts_with(request.tenant_prefix())) co_return list;
  for (size_t byte_count = 0;;) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto responses, co_await ListCells(caller, request));
    proto::AllocationList page = MergeLists(responses, request);
    if (request.paged()) co_return page;
    const size_t page_bytes = page.ByteSizeLong();
    CAPSULE_CO_RETURN_IF_ERROR(CheckUnpagedListSize(byte_count += page_bytes));
    for (auto& allocation : *page.mutable_allocations())
      *list.add_allocations() = std::move(allocation);
    if (page.next_after_id() == 0) co_return list;
    request.set_after_id(page.next_after_id());
    if (!caller.is_operator) co_await SleepFor(kListSlots.ComputeHoldTime(page_bytes));
  }
}

ResultTask<proto::AllocationList> AllocationApi::List(Caller caller,
                                                      proto::ListAllocationsRequest request) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectTenant(caller, request.tenant()));
  if (caller.tenant) co_return co_await ListTenant(std::move(caller), std::move(request));
  const std::function<Task<CellLists>()> read = [this, &request] { return ListFleet(request); };
  std::shared_ptr<const CellLists> lists;
  if (request.after_id() == 0) {
    lists = co_await GetFleetList(request).Get(read);
  } else {
    lists = std::make_shared<const CellLists>(co_await ListCells(caller, request));
  }
  if (!lists->ok()) co_return lists->status();
  const auto merge = [&lists, &request] { return MergeLists(**lists, request); };
  co_return co_await RunOnPool(pool_, merge);
}

ResultTask<proto::AllocationList> AllocationApi::ListSummaries() {
  const Caller caller{true, nullptr, Clock::now() + kFleetListTimeout};
  const proto::ListAllocationsRequest request;
  CAPSULE_CO_ASSIGN_OR_RETURN(auto responses,
                              co_await ListCells(caller, request, SummarizeAllocation));
  const auto merge = [&responses, &request] {
    proto::AllocationList list = MergeLists(std::exchange(responses, {}), request);
    std::ranges::for_each(*list.mutable_allocations(), SummarizeAllocation);
    return list;
  };
  co_return co_await RunOnPool(pool_, merge);
}

ResultTask<proto::AccessMemoryResult> AllocationApi::AccessMemory(
    Caller caller, proto::AccessMemoryRequest request) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto lookup, MakeAllocationRequest(caller, request.allocation_id()));
  lookup.mutable_get()->set_allocation_id(request.allocation_id());
  if (request.clear() || !request.load().empty()) {
    lookup.mutable_memory_change()->set_request_id(request.request_id());
    lookup.mutable_memory_change()->set_epoch(request.epoch());
  }
  co_return co_await relay_.Access(std::move(lookup), std::move(request), caller.deadline);
}

Task<absl::Status> AllocationApi::Watch(Caller caller, proto::ListAllocationsRequest request,
                                        SendUpdate send_update) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectTenant(caller, request.tenant()));
  CAPSULE_CO_RETURN_IF_ERROR(co_await mirror_.Synchronize());
  std::optional<uint32_t> tenant_id;
  if (caller.tenant) tenant_id = caller.tenant->tenant().id();
  AllocationMirror::Subscription subscription(mirror_, tenant_id, request);
  while (Clock::now() < caller.deadline) {
    const bool has_changes = subscription.HasChanges();
    CAPSULE_CO_ASSIGN_OR_RETURN(const bool has_more, co_await send_update(subscription));
    if (has_changes && !has_more) co_await SleepFor(kMinWatchUpdateInterval);
    const Duration timeout = std::min(kWatchHeartbeatInterval, caller.deadline - Clock::now());
    co_await subscription.WaitForChanges(timeout);
    CAPSULE_CO_RETURN_IF_ERROR(mirror_.CheckFreshness());
  }
  co_return absl::DeadlineExceededError("the watch has reached its grpc-timeout");
}

}  // namespace capsule::replica
