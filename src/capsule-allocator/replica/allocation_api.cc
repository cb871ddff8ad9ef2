#include "replica/allocation_api.h"

#include "allocator_limits/limits.h"
#include "ledger/policy_table.h"
#include "ledger/records.h"
#include "replica/call_slots.h"
#include "replica/default_tenant.h"
#include "rpc/grpc_format.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

proto::AllocationList FilterList(const proto::AllocationList& list,
                                 std::string_view tenant_prefix) {
  proto::AllocationList filtered;
  filtered.set_next_after_id(list.next_after_id());
  for (const proto::Allocation& allocation : list.allocations()) {
    if (allocation.tenant().starts_with(tenant_prefix)) *filtered.add_allocations() = allocation;
  }
  return filtered;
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

struct Cancellation {
  absl::Status status;
  // A leader had received the request.
  bool is_request_known = false;
};

// Cancels the request of `caller` itself. Its later copies get `refusal`, or CANCELLED if that is
// OK.
Task<Cancellation> SendCancellation(LedgerRouter& router, Caller caller, std::string request_id,
                                    absl::Status refusal = absl::OkStatus()) {
  proto::LedgerRequest request = MakeLedgerRequest(caller);
  if (!refusal.ok()) *request.mutable_refusal() = allocator::MakeResponse(refusal);
  request.mutable_cancel()->set_request_id(std::move(request_id));
  const auto response = co_await router.Call(std::move(request), caller.deadline);
  co_return Cancellation{response.status(), response.ok()
                                                ? response->knows_request()
                                                : absl::IsFailedPrecondition(response.status())};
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

ResultTask<proto::ChangeResult> AllocationApi::Create(Caller caller,
                                                      proto::CreateAllocationRequest request) {
  if (NamesDefaultTenant(caller, request.tenant())) {
    const SendCreate send_create = std::bind_front(&AllocationApi::CreateForTenant, this, request);
    co_return co_await CreateForDefaultTenant(tenants_, caller, request.request_id(), send_create);
  }
  CAPSULE_CO_RETURN_IF_ERROR(co_await SelectTenant(caller, request.tenant()));
  co_return co_await CreateForTenant(std::move(request), std::move(caller));
}

ResultTask<proto::ChangeResult> AllocationApi::CreateForTenant(
    proto::CreateAllocationRequest request, Caller caller) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_create() = std::move(request);
  co_return co_await router_.SendChange(std::move(change), caller.deadline, caller.has_left);
}

ResultTask<proto::ChangeResult> AllocationApi::Resize(Caller caller,
                                                      proto::ResizeAllocationRequest request) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_resize() = std::move(request);
  co_return co_await router_.SendChange(std::move(change), caller.deadline, caller.has_left);
}

ResultTask<proto::ChangeResult> AllocationApi::Move(Caller caller,
                                                    proto::MoveAllocationRequest request) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_move() = std::move(request);
  co_return co_await router_.SendChange(std::move(change), caller.deadline, caller.has_left);
}

ResultTask<proto::ChangeResult> AllocationApi::Update(Caller caller,
                                                      proto::UpdateAllocationRequest request) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_update() = std::move(request);
  co_return co_await router_.SendChange(std::move(change), caller.deadline, caller.has_left);
}

ResultTask<proto::ChangeResult> AllocationApi::Delete(Caller caller,
                                                      proto::DeleteAllocationRequest request) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_remove() = std::move(request);
  co_return co_await router_.SendChange(std::move(change), caller.deadline, caller.has_left);
}

ResultTask<proto::Empty> AllocationApi::Cancel(Caller caller, proto::CancelRequestRequest request) {
  const bool is_default = NamesDefaultTenant(caller, request.tenant());
  if (is_default) request.set_tenant(kDefaultTenantName);
  const absl::Status status = co_await SelectTenant(caller, request.tenant());
  // The operator's own requests are cancelled without a tenant.
  if (!is_default || !absl::IsNotFound(status)) CAPSULE_CO_RETURN_IF_ERROR(status);
  Cancellation cancellation = co_await SendCancellation(router_, caller, request.request_id());
  // Each caller has its own IDs. The operator means the tenant's request unless it has sent one.
  if (caller.is_operator && caller.tenant && !cancellation.is_request_known &&
      !absl::IsUnavailable(cancellation.status)) {
    caller.is_operator = false;
    Cancellation for_tenant = co_await SendCancellation(router_, caller, request.request_id());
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
  if (!depends_on_state || IsStoredRefusal(error) || error.GetPayload(rpc::kDiscardedKey)) {
    co_return error;
  }
  const absl::Status status =
      (co_await SendCancellation(router_, caller, request_id, error)).status;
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
  proto::LedgerRequest lookup = MakeLedgerRequest(caller);
  *lookup.mutable_get() = std::move(request);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response,
                              co_await router_.Call(lookup, caller.deadline, caller.has_left));
  co_return std::move(*response.mutable_allocation());
}

Task<AllocationApi::ListResult> AllocationApi::ReadList(Caller caller,
                                                        proto::ListAllocationsRequest request,
                                                        ShortenAllocation shorten) {
  proto::LedgerRequest lookup = MakeLedgerRequest(caller);
  *lookup.mutable_list() = request;
  lookup.mutable_list()->set_paged(true);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response,
                              co_await router_.Call(lookup, caller.deadline, caller.has_left));
  if (shorten != nullptr)
    std::ranges::for_each(*response.mutable_allocations()->mutable_allocations(), shorten);
  if (!caller.tenant && !request.paged()) {
    CAPSULE_CO_RETURN_IF_ERROR(
        co_await AppendRemainingPages(router_, lookup, response, caller.deadline, shorten));
  }
  co_return std::move(*response.mutable_allocations());
}

Task<AllocationApi::ListResult> AllocationApi::ListFleet(proto::ListAllocationsRequest request) {
  const Caller caller{true, nullptr, Clock::now() + kFleetListTimeout};
  CAPSULE_CO_ASSIGN_OR_RETURN(auto list, co_await ReadList(caller, request));
  GetFleetList(request).DelayNextRun(list.allocations_size() * kListPausePerRecord);
  co_return list;
}

ResultTask<proto::AllocationList> AllocationApi::ListTenant(Caller caller,
                                                            proto::ListAllocationsRequest request) {
  proto::AllocationList list;
  if (!caller.tenant->tenant().name().starts_with(request.tenant_prefix())) co_return list;
  for (size_t byte_count = 0;;) {
    CAPSULE_CO_ASSIGN_OR_RETURN(auto page, co_await ReadList(caller, request));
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
  const std::function<Task<ListResult>()> read = [this, &request] { return ListFleet(request); };
  std::shared_ptr<const ListResult> lists;
  if (request.after_id() == 0) {
    lists = co_await GetFleetList(request).Get(read);
  } else {
    lists = std::make_shared<const ListResult>(co_await ReadList(caller, request));
  }
  if (!lists->ok()) co_return lists->status();
  // Freeing a long list would stall the event loop too.
  const auto filter = [&lists, &request] {
    return FilterList(**std::exchange(lists, nullptr), request.tenant_prefix());
  };
  co_return co_await RunOnPool(pool_, filter);
}

ResultTask<proto::AllocationList> AllocationApi::ListSummaries() {
  const Caller caller{true, nullptr, Clock::now() + kFleetListTimeout};
  return ReadList(caller, {}, SummarizeAllocation);
}

ResultTask<proto::AccessMemoryResult> AllocationApi::AccessMemory(
    Caller caller, proto::AccessMemoryRequest request) {
  proto::LedgerRequest lookup = MakeLedgerRequest(caller);
  lookup.mutable_get()->set_allocation_id(request.allocation_id());
  if (request.clear() || !request.load().empty()) {
    lookup.mutable_memory_change()->set_request_id(request.request_id());
    lookup.mutable_memory_change()->set_epoch(request.epoch());
  }
  co_return co_await relay_.Access(std::move(lookup), std::move(request), caller.deadline,
                                   *caller.slot);
}

}  // namespace capsule::replica
