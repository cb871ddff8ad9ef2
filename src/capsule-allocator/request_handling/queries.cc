#include "request_handling/queries.h"

#include <algorithm>

#include "base/status.h"
#include "requests/request_id.h"

namespace capsule::allocator {
namespace {

proto::SwitchCondition ClassifySwitch(const proto::SwitchStatus& status, bool is_silent) {
  if (status.state() == proto::SWITCH_STATE_DOWN) return proto::SWITCH_CONDITION_DOWN;
  if (is_silent) return proto::SWITCH_CONDITION_SILENT;
  if (status.state() == proto::SWITCH_STATE_JOINING) return proto::SWITCH_CONDITION_JOINING;
  if (!status.draining()) return proto::SWITCH_CONDITION_UP;
  if (status.allocation_count() == 0) return proto::SWITCH_CONDITION_DRAINED;
  return status.drain_blocked_reason().empty() ? proto::SWITCH_CONDITION_DRAINING
                                               : proto::SWITCH_CONDITION_DRAIN_BLOCKED;
}

proto::SwitchState GetReportedState(LedgerState& state, const proto::SwitchRecord& record) {
  if (!state.HoldsLease(record.spec().id())) {
    return record.state() == proto::SWITCH_STATE_UP ? proto::SWITCH_STATE_JOINING : record.state();
  }
  // A halted ledger may lack the return of the switch.
  return state.IsHalted() ? proto::SWITCH_STATE_UP : record.state();
}

// For a clear or load of `epoch` that may have run before its allocation was deleted. `history` is
// from RequestLog::FindMemoryHistory, and `record` may be null.
proto::LedgerResponse AuthorizeHistoryLookup(const LedgerState& state, const Record* record,
                                             uint32_t epoch, proto::LedgerResponse history) {
  const bool is_deleting = record != nullptr;
  if (!history.has_peer() || epoch != history.allocation().epoch() ||
      (is_deleting && !state.IsHealthy(history.peer().switch_id()))) {
    return MakeResponse(requests::MakeDeletedHistoryError());
  }
  // The switch's history is final only once it has removed the allocation.
  if (is_deleting) return MakeResponse(absl::UnavailableError("the allocation is being deleted"));
  return history;
}

// For a clear or load of `epoch`, the one that its first copy named.
proto::LedgerResponse AuthorizeChangeOfEpoch(LedgerState& state, RequestLog& requests,
                                             const proto::LedgerRequest& request,
                                             const RequestIdentity& identity, uint32_t epoch) {
  proto::LedgerResponse response = GetAllocation(state, request);
  if (epoch < response.allocation().epoch()) return response;
  if (const auto stored = requests.FindResult(identity.key)) return DecodeResult(*stored);
  // Only a missing allocation or another epoch is a reason for the stored refusal below.
  const auto code = static_cast<absl::StatusCode>(response.status_code());
  if (code != absl::StatusCode::kOk && code != absl::StatusCode::kNotFound) return response;
  const RecordPointer record = state.allocations().Find(identity.allocation_id);
  if (requests.MayHaveDroppedResult(identity)) {
    return MakeResponse(requests::MakeExpiredRequestError());
  }
  if (response.has_allocation() && epoch == response.allocation().epoch()) {
    // Such a switch would run the command although the allocation has become managed meanwhile.
    if (const proto::SwitchRecord* host = state.FindSwitch(response.peer().switch_id());
        response.has_peer() && host != nullptr && IsDrainOnly(*host)) {
      return MakeResponse(MakeError(absl::StatusCode::kUnavailable,
                                    "switch {} runs an earlier release; repeat the clear or load "
                                    "once it has been drained",
                                    response.peer().switch_id()));
    }
    requests.RecordMemoryChange(identity);
    return response;
  }
  if (!record || !IsVisible(*record)) {
    auto history = requests.FindMemoryHistory(identity, record.get());
    if (history && epoch <= history->allocation().epoch() &&
        (request.is_operator() || history->allocation().tenant_id() == request.tenant().id())) {
      return AuthorizeHistoryLookup(state, record.get(), epoch, *std::move(history));
    }
  }
  const absl::Status refusal = response.has_allocation()
                                   ? MakeWrongEpochError(epoch, response.allocation())
                                   : absl::NotFoundError(response.status_message());
  const absl::Status status = requests.FailInAdvance(identity, MakeResponse(refusal));
  return MakeResponse(status.ok() ? refusal : status);
}

}  // namespace

proto::Allocation DescribeInFull(LedgerState& state, const Record& record, bool include_layout) {
  proto::Allocation allocation = DescribeAllocation(record);
  const Traffic& traffic = state.GetAllocationTraffic(record.id());
  if (traffic.HasSample()) *allocation.mutable_counters() = traffic.counters;
  allocation.set_is_rate_unknown(
      record.has_primary() && state.IsLive(record.primary()) &&
      !state.GetSwitchTraffic(record.primary().host().switch_id()).packets_per_s);
  allocation.set_packets_per_s(traffic.packets_per_s.value_or(0));
  allocation.set_throttled_per_s(traffic.throttled_per_s.value_or(0));
  // The source of an undecided move may have failed, and its blocks may be another's already.
  if (include_layout && record.has_primary() && state.IsLive(record.primary())) {
    *allocation.mutable_layout() = DecodeLayout(record.primary().layout());
  }
  return allocation;
}

absl::StatusOr<RecordPointer> FindAllocation(const LedgerState& state,
                                             const proto::LedgerRequest& request, AllocationId id) {
  RecordPointer record = state.allocations().Find(id);
  if (record && (request.is_operator() || record->tenant().id() == request.tenant().id()) &&
      IsVisible(*record)) {
    return record;
  }
  return MakeError(absl::StatusCode::kNotFound, "allocation {:016x} does not exist", id);
}

proto::LedgerResponse GetAllocation(LedgerState& state, const proto::LedgerRequest& request) {
  state.RecordLoss(request.get().allocation_id());
  const auto found = FindAllocation(state, request, request.get().allocation_id());
  if (!found.ok()) return MakeResponse(found.status());
  const Record& record = **found;
  // Only the switch's confirmation tells which epoch a memory command would meet.
  if (request.authorizes_memory_command() && IsClearPending(record)) {
    return MakeResponse(absl::UnavailableError("the allocation is being cleared"));
  }
  proto::LedgerResponse response;
  if (request.authorizes_memory_command() && !request.is_operator()) {
    response.set_tenant_revision(state.policies().GetNewestRevision(request));
  }
  *response.mutable_allocation() = DescribeInFull(state, record, request.get().include_layout());
  if (record.has_primary()) *response.mutable_peer() = record.primary().host();
  return response;
}

proto::LedgerResponse AuthorizeMemoryChange(LedgerState& state, RequestLog& requests,
                                            const proto::LedgerRequest& request) {
  const proto::AccessMemoryRequest& change = request.memory_change();
  const std::string key = MakeRequestKey(request, change.request_id());
  // The prefix hides the key from a cancellation, since only the switch knows whether it has run.
  const RequestIdentity identity{.key = "memory/" + key,
                                 .allocation_id = request.get().allocation_id(),
                                 .time_ms = request.request_time_ms()};
  const absl::StatusOr<uint32_t> epoch = requests.BindToEpoch(identity, change.epoch());
  if (!epoch.ok()) return MakeResponse(epoch.status());
  proto::LedgerResponse response;
  if (*epoch != change.epoch()) {
    // Without an allocation and a peer, no relay can run the command in this copy's epoch.
    response.set_first_copy_epoch(*epoch);
  } else if (change.clear() && requests.HasReceived(key)) {
    response.set_knows_request(true);
  } else {
    response = AuthorizeChangeOfEpoch(state, requests, request, identity, *epoch);
  }
  return response;
}

proto::LedgerResponse MakeHaltResponse(const LedgerState& state) {
  proto::LedgerResponse response =
      MakeResponse(MakeError(absl::StatusCode::kFailedPrecondition, "the ledger is halted: {}",
                             state.fleet().halt_reason()));
  response.set_is_discarded(true);
  return response;
}

absl::Status MakeWrongEpochError(uint32_t epoch, const proto::Allocation& allocation) {
  return MakeError(absl::StatusCode::kDataLoss,
                   "the call is for epoch {} but the allocation is in epoch {}", epoch,
                   allocation.epoch());
}

proto::LedgerResponse ListAllocations(LedgerState& state, const proto::LedgerRequest& request,
                                      uint64_t sequence) {
  const AllocationIndex& index = state.allocations();
  const AllocationIndex::Usage& usage = index.GetTenantUsage(request.tenant().id());
  const AllocationIdSet& ids =
      request.is_operator() && !request.has_tenant() ? index.ids() : usage.ids;
  proto::LedgerResponse response;
  response.set_sequence(sequence);
  response.set_last_allocation_id(state.GetLastAllocationId());
  proto::AllocationList& list = *response.mutable_allocations();
  // A page rewrites the lost records that it shows.
  const size_t max_record_count = kMaxPageRecordCount / (state.HasUnrecordedLosses() ? 4 : 1);
  size_t record_count = 0;
  size_t byte_count = 0;
  for (auto id = ids.upper_bound(request.list().after_id()); id != ids.end(); ++id) {
    const bool is_page_full = record_count++ == max_record_count || byte_count >= kMaxPageBytes;
    if (is_page_full && request.list().paged()) {
      list.set_next_after_id(*std::prev(id));
      break;
    }
    // A loss keeps the record's tenant and switches, so `ids` stays valid.
    state.RecordLoss(*id);
    const RecordPointer record = index.Find(*id);
    if (IsVisible(*record)) {
      proto::Allocation& allocation = *list.add_allocations();
      allocation = DescribeInFull(state, *record, request.list().include_layout());
      byte_count += allocation.ByteSizeLong();
    }
  }
  return response;
}

proto::SwitchStatus DescribeSwitch(LedgerState& state, const proto::SwitchRecord& record,
                                   bool is_silent, std::string drain_blocked_reason) {
  const SwitchId switch_id = record.spec().id();
  proto::SwitchStatus status;
  *status.mutable_spec() = record.spec();
  status.set_state(GetReportedState(state, record));
  status.set_draining(record.draining());
  status.set_is_drain_only(IsDrainOnly(record));
  status.set_filling(record.filling());
  status.set_unregistered_data_address(record.unregistered_data_address());
  status.set_incarnation(record.incarnation());
  const AllocationIndex::Usage& usage = state.allocations().GetSwitchUsage(switch_id);
  status.set_requested_words(usage.word_count);
  const placement::SwitchMemory* memory = state.memory().switches().Find(switch_id);
  // An operator restarts a draining switch at 0, and an undecided move onto it may have the only
  // copy of the contents.
  const size_t resident_count =
      record.draining() && memory != nullptr ? memory->residents.size() : 0;
  status.set_allocation_count(std::max<size_t>(usage.allocation_count, resident_count));
  const placement::FreeBlocks& free_blocks =
      memory == nullptr ? placement::FreeBlocks() : memory->free_blocks;
  for (const uint32_t free_count : free_blocks.stage_counts()) {
    status.add_used_blocks(kBlocksPerStage - free_count);
  }
  const Traffic& traffic = state.GetSwitchTraffic(switch_id);
  status.set_packets_per_s(traffic.packets_per_s.value_or(0));
  status.set_is_rate_unknown(!traffic.packets_per_s && record.state() != proto::SWITCH_STATE_DOWN);
  if (traffic.HasSample()) *status.mutable_counters() = traffic.counters;
  *status.mutable_residence_counts() = traffic.residence_counts;
  status.set_cpu_seconds(traffic.cpu_seconds);
  status.set_certificate_expiry_unix_s(traffic.certificate_expiry_unix_s);
  status.set_drain_blocked_reason(std::move(drain_blocked_reason));
  // It answers probes, but no command.
  const bool is_stalled = state.IsStalled(switch_id);
  status.set_condition(ClassifySwitch(status, is_silent || is_stalled));
  return status;
}

proto::LedgerResponse SampleSwitches(LedgerState& state, size_t max_count) {
  proto::LedgerResponse response;
  std::vector<const proto::SwitchRecord*> records;
  for (const auto& [switch_id, record] : state.switches()) {
    response.add_registered_node_addresses(record.spec().node_address());
    if (GetReportedState(state, record) == proto::SWITCH_STATE_UP) records.push_back(&record);
  }
  const size_t count = std::min(max_count, records.size());
  for (size_t index = 0; index < count; ++index) {
    *response.mutable_cell_status()->add_switches() =
        DescribeSwitch(state, *records[index * records.size() / count], /*is_silent=*/false, "");
  }
  return response;
}

}  // namespace capsule::allocator
