// The part of OperatorApi that recovers a fleet whose store has lost writes.
//
// The cells share the store, so a halt of one concerns all. Every cell is halted before the first
// recovers. A cell that is not halted has then recovered, which its peers rely on.
#include "allocator/administration.h"
#include "allocator/validation.h"
#include "replica/credentials.h"
#include "replica/operator_api.h"

namespace capsule::replica {
namespace {

// Concurrent replays share the disk syncs of the store.
constexpr size_t kMaxConcurrentReplays = 64;

bool IsHalted(const proto::CellResponse& status) {
  return !status.cell_status().halt_reason().empty();
}

// Otherwise it is not halted, or only by a recovery.
bool HasLostWrites(const proto::CellResponse& status) {
  return IsHalted(status) && status.cell_status().halt_reason() != allocator::kRecoveryHaltReason;
}

// The cell ignores the step if it has recovered since `status`.
proto::CellRequest MakeRecoveryStep(proto::CellRequest request, const proto::CellResponse& status) {
  request.set_cell(status.cell_status().cell());
  request.mutable_recovery_step()->set_observed_sequence(status.cell_status().sequence());
  return request;
}

// The cells that noticed the loss come last, so that a later call finds this step incomplete.
Task<absl::Status> HaltEveryCell(CellRouter& router, proto::CellRequest request,
                                 std::vector<proto::CellResponse> statuses, TimePoint deadline) {
  std::ranges::stable_sort(statuses, {}, HasLostWrites);
  for (const proto::CellResponse& status : statuses) {
    const proto::CellRequest step = MakeHaltStep(request, status);
    const auto response = co_await router.Call(step, deadline);
    CAPSULE_CO_RETURN_IF_ERROR(response.status());
  }
  co_return absl::OkStatus();
}

// Adds the switches of `fleet` to `step`. Returns their node addresses and those of the store's
// switches, or the reason for which a cell would refuse the recovery.
absl::StatusOr<std::set<Address>> PrepareRecovery(const Fleet& fleet,
                                                  const std::vector<proto::CellResponse>& statuses,
                                                  proto::RecoveryStep& step) {
  std::set<Address> node_addresses;
  for (const SwitchConfig& config : fleet.switches) {
    const proto::SwitchSpec& spec = *step.add_switches() = MakeSwitchSpec(config);
    CAPSULE_RETURN_IF_ERROR(allocator::ValidateSwitchSpec(spec, config.cell));
    node_addresses.insert(config.node_address);
  }
  for (const proto::CellResponse& status : statuses) {
    if (!status.recovery_refusal().empty()) {
      return absl::FailedPreconditionError(status.recovery_refusal());
    }
    for (const proto::SwitchStatus& entry : status.cell_status().switches()) {
      CAPSULE_ASSIGN_OR_RETURN(const Address address, Address::Parse(entry.spec().node_address()));
      node_addresses.insert(address);
    }
  }
  return node_addresses;
}

}  // namespace

proto::CellRequest MakeHaltStep(proto::CellRequest recovery, const proto::CellResponse& status) {
  recovery.clear_body();
  recovery.mutable_recovery_step()->set_halt_only(true);
  return MakeRecoveryStep(std::move(recovery), status);
}

Task<absl::Status> OperatorApi::ReplayTenantChanges(Caller caller, std::set<Address> node_addresses,
                                                    bool keep_credentials, HaltFence& fence) {
  TenantChangeLog::Records copies = co_await tenant_log_.Read(node_addresses);
  uint32_t max_id = 0;
  for (const auto& [name, copy] : copies) {
    max_id = std::max({max_id, copy.tenant().id(), copy.deleted_tenant_id()});
    // The store may have lost an advance of the clock, and new calls must follow the replayed ones.
    clock_.AdvanceTo(GetMaxRequestTimeMs(copy));
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(TenantRecordsByName records,
                              co_await tenants_.PrepareReplay(max_id, caller.deadline));
  std::map<uint32_t, std::string> names;
  for (const auto& [name, record] : records) {
    for (const uint32_t id : {record.tenant().id(), record.deleted_tenant_id()}) names[id] = name;
  }
  Semaphore slots(kMaxConcurrentReplays);
  absl::Status status;
  const auto executor = co_await asio::this_coro::executor;
  for (auto& [name, copy] : copies) {
    // Another copy of the call may have finished its revocation without having seen this record.
    if (!keep_credentials) copy.set_credential_nonce(RotateNonce(copy.credential_nonce()));
    // A recovery of release 0.2.0 issued IDs again.
    const bool is_id_unused = names.try_emplace(copy.tenant().id(), name).first->second == name;
    const std::shared_ptr<Semaphore> permit = co_await slots.Acquire();
    proto::TenantRecord& record = records[name];
    asio::co_spawn(
        executor,
        record.change_unix_us() >= copy.change_unix_us()
            ? ApplyTenantPolicy(caller, std::move(record))
            : ReplayTenant(caller, name, std::move(copy), is_id_unused, fence),
        [&status, permit](const std::exception_ptr& exception, const absl::Status& result) {
          if (exception) std::rethrow_exception(exception);
          status.Update(result);
        });
  }
  // Every replay has ended once this task holds all the permits.
  std::vector<Semaphore::Permit> permits(kMaxConcurrentReplays);
  for (Semaphore::Permit& permit : permits) permit = co_await slots.Acquire();
  co_return status;
}

Task<absl::Status> OperatorApi::ReplayTenant(Caller caller, std::string name,
                                             proto::TenantRecord copy, bool is_id_unused,
                                             HaltFence& fence) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, co_await tenants_.Replay(name, copy, is_id_unused,
                                                                          fence, caller.deadline));
  co_return co_await ApplyTenantPolicy(caller, record);
}

ResultTask<proto::RecoverResult> OperatorApi::RecoverFleet(Caller caller,
                                                           proto::RecoverFleetRequest recovery) {
  proto::CellRequest request = MakeCellRequest(caller);
  request.mutable_status();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto statuses,
                              co_await router_.CollectFromEveryCell(request, caller.deadline));
  // A halt that outlasts the first read shows that no cell has recovered from it during that read.
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto later_statuses,
                              co_await router_.CollectFromEveryCell(request, caller.deadline));
  request.mutable_recover()->set_request_id(recovery.request_id());
  const bool is_halted = std::ranges::any_of(statuses, IsHalted);
  if (is_halted) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const Fleet fleet, switches_.ReloadFleet());
    CAPSULE_CO_ASSIGN_OR_RETURN(const std::set<Address> node_addresses,
                                PrepareRecovery(fleet, statuses, *request.mutable_recovery_step()));
    if (statuses.size() > 1 && std::ranges::any_of(later_statuses, HasLostWrites)) {
      CAPSULE_CO_RETURN_IF_ERROR(
          co_await HaltEveryCell(router_, request, statuses, caller.deadline));
    }
    const proto::CellStatus& halted = std::ranges::find_if(statuses, IsHalted)->cell_status();
    HaltFence fence{halted.cell(), halted.sequence()};
    absl::Status status =
        co_await ReplayTenantChanges(caller, node_addresses, recovery.keep_credentials(), fence);
    if (status.ok() && !recovery.keep_credentials()) {
      status = co_await tenants_.RevokeAllCredentials(fence, caller.deadline);
    }
    if (status.ok())
      status = co_await tenants_.RecordLostResults(clock_.GetTimeMs(), fence, caller.deadline);
    if (!fence.has_recovered) CAPSULE_CO_RETURN_IF_ERROR(status);
  }
  proto::RecoverResult result;
  for (const proto::CellResponse& status : statuses) {
    const proto::CellRequest step = MakeRecoveryStep(request, status);
    if (!is_halted) {
      // A late copy of the call must not recover the cell. Too late: an earlier copy has done so.
      proto::CellRequest cancel = step;
      cancel.mutable_cancel()->set_request_id(recovery.request_id());
      const auto cancellation = co_await router_.Call(cancel, caller.deadline);
      if (cancellation.ok()) continue;
      if (!absl::IsFailedPrecondition(cancellation.status())) co_return cancellation.status();
    }
    const auto response = co_await router_.Call(step, caller.deadline);
    if (absl::IsCancelled(response.status())) continue;
    CAPSULE_CO_RETURN_IF_ERROR(response.status());
    result.add_recovered_cells(step.cell());
  }
  // A replica refuses tenants' calls until it has heard that the halt is over.
  if (!result.recovered_cells().empty()) co_await SleepFor(2 * kHeartbeatInterval);
  co_return result;
}

}  // namespace capsule::replica
