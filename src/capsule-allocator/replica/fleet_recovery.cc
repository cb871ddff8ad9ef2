// The part of OperatorApi that recovers a fleet whose store has lost writes.
#include "authority/administration.h"
#include "ledger/validation.h"
#include "replica/credentials.h"
#include "replica/operator_api.h"

namespace capsule::replica {
namespace {

// Concurrent replays share the disk syncs of the store.
constexpr size_t kMaxConcurrentReplays = 64;

// Adds the switches of `fleet` to `step`. Returns their node addresses and those of the store's
// switches, or the reason for which the leader would refuse the recovery.
absl::StatusOr<std::set<Address>> ListRecoverySwitches(const Fleet& fleet,
                                                       const proto::LedgerResponse& status,
                                                       proto::RecoveryStep& step) {
  std::set<Address> node_addresses;
  for (const SwitchConfig& config : fleet.switches) {
    const proto::SwitchSpec& spec = *step.add_switches() = MakeSwitchSpec(config);
    CAPSULE_RETURN_IF_ERROR(allocator::ValidateSwitchSpec(spec));
    node_addresses.insert(config.node_address);
  }
  if (!status.recovery_refusal().empty()) {
    return absl::FailedPreconditionError(status.recovery_refusal());
  }
  for (const proto::SwitchStatus& entry : status.cell_status().switches()) {
    CAPSULE_ASSIGN_OR_RETURN(const Address address, Address::Parse(entry.spec().node_address()));
    node_addresses.insert(address);
  }
  return node_addresses;
}

}  // namespace

Task<absl::Status> OperatorApi::ReplayTenantChanges(Caller caller, RecoveryEvidence evidence,
                                                    bool keep_credentials, HaltFence& fence) {
  uint32_t max_id = 0;
  for (const auto& [name, copy] : evidence.copies) {
    max_id = std::max({max_id, copy.tenant().id(), copy.deleted_tenant_id()});
    // The store may have lost an advance of the clock, and new calls must follow the replayed ones.
    clock_.AdvanceTo(GetMaxRequestTimeMs(copy));
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(TenantRecordsByName records,
                              co_await tenants_.PrepareReplay(max_id, caller.deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(const int64_t previous_recovery_time_ms,
                              co_await tenants_.ReadPreviousRecoveryTimeMs(fence, caller.deadline));
  std::map<uint32_t, std::string> names;
  for (const auto& [name, record] : records) {
    for (const uint32_t id : {record.tenant().id(), record.deleted_tenant_id()}) names[id] = name;
  }
  Semaphore slots(kMaxConcurrentReplays);
  absl::Status status;
  const auto executor = co_await asio::this_coro::executor;
  for (auto& [name, copy] : evidence.copies) {
    // A recovery of release 0.2.0 issued IDs again.
    const bool is_id_unused = names.try_emplace(copy.tenant().id(), name).first->second == name;
    const std::shared_ptr<Semaphore> permit = co_await slots.Acquire();
    proto::TenantRecord& record = records[name];
    // After a recovery, a call with an earlier request time is refused.
    const bool is_abandoned = copy.change_unix_us() > record.change_unix_us() &&
                              GetMaxRequestTimeMs(copy) < previous_recovery_time_ms;
    if (is_abandoned) copy = record;
    if (keep_credentials) {
      evidence.ApplyLastRevocation(name, copy);
    } else {
      // Another copy of the call may have finished its revocation without having seen this record.
      copy.set_credential_nonce(RotateNonce(copy.credential_nonce()));
    }
    const bool is_lost = IsNewerRecord(copy, record);
    asio::co_spawn(
        executor,
        is_lost ? ReplayTenant(caller, name, std::move(copy), is_id_unused, fence)
                : ApplyTenantPolicy(caller, std::move(record)),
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

Task<absl::Status> OperatorApi::PrepareRecovery(Caller caller,
                                                const proto::RecoverFleetRequest& recovery,
                                                const proto::LedgerResponse& status,
                                                proto::RecoveryStep& step, HaltFence& fence) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const Fleet fleet, ReloadFleet(router_.fleet()));
  CAPSULE_CO_ASSIGN_OR_RETURN(const std::set<Address> node_addresses,
                              ListRecoverySwitches(fleet, status, step));
  CAPSULE_CO_ASSIGN_OR_RETURN(
      RecoveryEvidence evidence,
      co_await collector_.Collect(fleet, node_addresses, recovery, caller.deadline));
  step.set_min_unix_time_ms(evidence.unix_time_ms);
  CAPSULE_CO_RETURN_IF_ERROR(co_await ReplayTenantChanges(caller, std::move(evidence),
                                                          recovery.keep_credentials(), fence));
  // A copy of the call on another replica needs the new time for its own wait at the end.
  co_await clock_.WaitUntilShared();
  if (!recovery.keep_credentials()) {
    CAPSULE_CO_RETURN_IF_ERROR(
        co_await tenants_.RevokeAllCredentials(clock_.GetTimeMs(), fence, caller.deadline));
  }
  co_return co_await tenants_.RecordLostResults(clock_.GetTimeMs(), fence, caller.deadline);
}

ResultTask<proto::RecoverResult> OperatorApi::RecoverFleet(Caller caller,
                                                           proto::RecoverFleetRequest recovery) {
  proto::LedgerRequest status_request = MakeLedgerRequest(caller);
  status_request.mutable_status();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto observed,
                              co_await router_.Call(status_request, caller.deadline));
  proto::LedgerRequest request = status_request;
  request.mutable_recover()->set_request_id(recovery.request_id());
  // The leader ignores the request if the ledger has recovered since.
  request.mutable_recovery_step()->set_observed_sequence(observed.cell_status().sequence());
  bool is_halted = !observed.cell_status().halt_reason().empty();
  if (is_halted) {
    HaltFence fence{observed.cell_status().sequence()};
    const absl::Status status = co_await PrepareRecovery(caller, recovery, observed,
                                                         *request.mutable_recovery_step(), fence);
    if (!status.ok() && !fence.has_recovered) {
      // Another copy of the call may have had the evidence.
      CAPSULE_CO_ASSIGN_OR_RETURN(const auto latest,
                                  co_await router_.Call(status_request, caller.deadline));
      is_halted = !latest.cell_status().halt_reason().empty();
      if (is_halted) co_return status;
    }
  }
  if (!is_halted) {
    // A late copy of the call must not recover the ledger. Too late: an earlier copy has done so.
    proto::LedgerRequest cancel = request;
    cancel.mutable_cancel()->set_request_id(recovery.request_id());
    const auto cancellation = co_await router_.Call(cancel, caller.deadline);
    if (cancellation.ok()) co_return proto::RecoverResult();
    if (!absl::IsFailedPrecondition(cancellation.status())) co_return cancellation.status();
  }
  const auto response = co_await router_.Call(request, caller.deadline);
  proto::RecoverResult result;
  if (absl::IsCancelled(response.status())) co_return result;
  CAPSULE_CO_RETURN_IF_ERROR(response.status());
  for (uint32_t cell = 0; cell < router_.fleet().cell_count; ++cell)
    result.add_recovered_cells(cell);
  // A replica refuses tenants' calls until it has heard that the halt is over.
  co_await SleepFor(2 * kHeartbeatInterval);
  // The leader refuses IDs from before its time of the recovery, and an adopted time lags.
  co_await clock_.WaitUntilShared();
  co_return result;
}

}  // namespace capsule::replica
