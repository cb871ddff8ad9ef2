#include "replica/memory_relay.h"

#include <absl/hash/hash.h>

#include <asio/redirect_error.hpp>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "hashing/string_fingerprint.h"
#include "ledger/records.h"
#include "request_handling/queries.h"
#include "requests/request_id.h"
#include "rpc/grpc_format.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// A command frees its slots once its switch has been silent for this long, plus its sending time.
constexpr Duration kMemoryCommandStallTime = std::chrono::milliseconds(25);

Duration ComputeStallTime(const proto::AccessMemoryRequest& request) {
  return kMemoryCommandStallTime + kLargeMemorySlots.ComputeHoldTime(request.ByteSizeLong());
}

size_t CountMovedBytes(const proto::AccessMemoryRequest& request,
                       const proto::Allocation& allocation) {
  const size_t word_count =
      request.snapshot() ? allocator::CountWords(allocation.spec().tables()) : 0;
  return request.ByteSizeLong() + word_count * sizeof(Word);
}

void AppendPart(const proto::MemoryResult& part, proto::MemoryResult& total) {
  auto& arrays = *total.mutable_result()->mutable_arrays();
  for (int index = 0; index < arrays.size(); ++index)
    arrays[index].MergeFrom(part.result().arrays().at(index));
  total.set_more_parts_follow(part.more_parts_follow());
}

std::optional<uint64_t> FindTenantId(const proto::LedgerRequest& lookup) {
  if (lookup.is_operator()) return std::nullopt;
  return lookup.tenant().id();
}

bool IsDeleted(const proto::LedgerResponse& authorization) {
  return authorization.allocation().state() == proto::ALLOCATION_STATE_DELETED;
}

absl::Status CheckSnapshotIsHeld(const proto::AccessMemoryRequest& request) {
  const bool changes_memory = request.clear() || !request.load().empty();
  if (!request.snapshot() || !changes_memory || request.hold_snapshot()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "a snapshot with a clear or load is the only copy of the contents; set hold_snapshot, and "
      "pass the result's hold_id as released_hold_id in a later request");
}

absl::Status CheckLoad(const proto::AccessMemoryRequest& request,
                       const proto::AllocationSpec& spec) {
  std::vector<TableSpec> tables;
  for (const proto::Table& table : spec.tables()) {
    tables.push_back({.name = table.name(), .array_count = table.array_count()});
  }
  std::vector<std::span<const Word>> arrays;
  for (const proto::ArrayContents& array : request.load()) {
    arrays.emplace_back(array.words().data(), array.words_size());
  }
  return services::CheckLoadedFingerprints(tables, arrays);
}

bool IsClearOnly(const proto::AccessMemoryRequest& request) {
  return request.clear() && !request.snapshot() && request.load().empty();
}

absl::Status MakeLateCommandError() {
  return absl::UnavailableError("the deadline passed while earlier memory commands ran");
}

bool IsUnstoredRefusal(const absl::Status& status) {
  return absl::IsPermissionDenied(status) || absl::IsUnauthenticated(status) ||
         status.GetPayload(rpc::kDiscardedKey);
}

// Makes a request with `stored_snapshot` count as a snapshot, whose answer can be large.
absl::Status PrepareStoredSnapshotRequest(proto::AccessMemoryRequest& request) {
  if (!request.stored_snapshot()) return absl::OkStatus();
  if (request.snapshot() || request.clear() || !request.load().empty()) {
    return absl::InvalidArgumentError("stored_snapshot excludes snapshot, clear and load");
  }
  request.set_snapshot(true);
  return absl::OkStatus();
}

}  // namespace

ResultTask<proto::AccessMemoryResult> MemoryRelay::Access(proto::LedgerRequest lookup,
                                                          proto::AccessMemoryRequest request,
                                                          TimePoint deadline, CallSlot& call_slot) {
  if (Clock::now() >= next_prune_time_) {
    next_prune_time_ = Clock::now() + kLimiterPruneInterval;
    tenant_slots_.Prune();
  }
  std::optional<uint64_t> allocation_key = FindTenantId(lookup);
  if (allocation_key) allocation_key = absl::HashOf(*allocation_key, request.allocation_id());
  call_slot.Release();
  const auto allocation_slot =
      co_await tenant_slots_.Acquire(allocation_key, kAllocationMemorySlots);
  auto result = co_await RepeatCommand(std::move(lookup), std::move(request), deadline, call_slot);
  // The slot also bounds the answers that their client has not read.
  if (result.ok()) co_await call_slot.Take();
  co_return result;
}

ResultTask<proto::AccessMemoryResult> MemoryRelay::RepeatCommand(proto::LedgerRequest lookup,
                                                                 proto::AccessMemoryRequest request,
                                                                 TimePoint deadline,
                                                                 CallSlot& call_slot) {
  lookup.set_authorizes_memory_command(true);
  CAPSULE_CO_RETURN_IF_ERROR(PrepareStoredSnapshotRequest(request));
  CAPSULE_CO_RETURN_IF_ERROR(CheckSnapshotIsHeld(request));
  if (IsClearOnly(request)) lookup.mutable_memory_change()->set_clear(true);
  Backoff backoff(kMemoryCommandRetryDelay, kMaxRoutingRetryDelay);
  for (bool may_have_run = false, is_expired = false;;) {
    co_await call_slot.Take();
    if (Clock::now() >= deadline) co_return MakeLateCommandError();
    auto authorization = co_await router_.Call(lookup, deadline);
    const absl::Status status = authorization.status();
    if ((may_have_run || is_expired) && IsUnstoredRefusal(status)) {
      co_return MakeError(absl::StatusCode::kUnknown, "the command may have run, and then {}",
                          GetMessage(status));
    }
    if (absl::IsUnknown(status) && request.snapshot() && lookup.has_memory_change()) {
      // A held snapshot outlasts the leader's record of its request.
      is_expired = true;
      lookup.clear_memory_change();
      continue;
    }
    if (is_expired && absl::IsNotFound(status)) co_return requests::MakeExpiredRequestError();
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto response, std::move(authorization));
    if (response.has_first_copy_epoch()) {
      request.set_epoch(response.first_copy_epoch());
      lookup.mutable_memory_change()->set_epoch(request.epoch());
      continue;
    }
    if (response.knows_request())
      co_return co_await StartNewEpoch(std::move(lookup), request, deadline);
    if (response.allocation().epoch() != request.epoch()) {
      // An earlier copy may have ended the epoch, and its result may have been dropped.
      if (IsClearOnly(request) && response.allocation().spec().is_managed() && request.epoch() != 0)
        co_return co_await StartNewEpoch(std::move(lookup), request, deadline);
      co_return allocator::MakeWrongEpochError(request.epoch(), response.allocation());
    }
    CAPSULE_CO_RETURN_IF_ERROR(CheckLoad(request, response.allocation().spec()));
    auto result = co_await RunCommand(lookup, response, request, is_expired, deadline, call_slot);
    if (IsDeleted(response) &&
        (absl::IsDeadlineExceeded(result.status()) || absl::IsUnavailable(result.status()))) {
      co_return requests::MakeDeletedHistoryError();
    }
    if (absl::IsDeadlineExceeded(result.status())) {
      may_have_run = true;
      result = absl::UnavailableError(GetMessage(result.status()));
    }
    // The epoch has ended since the lookup. Only the leader knows whether this request ended it.
    if (absl::IsDataLoss(result.status()) && IsClearOnly(request)) {
      result = absl::UnavailableError(GetMessage(result.status()));
    }
    if (absl::IsAborted(result.status()))
      co_return co_await StartNewEpoch(std::move(lookup), request, deadline);
    if (!absl::IsUnavailable(result.status())) {
      retry_budget_.RecordAnswer(Clock::now());
      co_return result;
    }
    call_slot.Release();
    const bool may_retry = co_await WaitForRetry(FindTenantId(lookup), backoff, deadline);
    if (!may_retry) co_return result;
  }
}

Task<bool> MemoryRelay::WaitForRetry(std::optional<uint64_t> tenant_id, Backoff& backoff,
                                     TimePoint deadline) {
  const auto slot = co_await tenant_slots_.Acquire(tenant_id, kMemoryRetrySlots);
  do {
    const Duration delay = backoff.TakeDelay();
    if (Clock::now() + delay >= deadline) co_return false;
    co_await SleepFor(delay);
  } while (!retry_budget_.TryWithdraw(Clock::now()));
  co_return true;
}

ResultTask<proto::AccessMemoryResult> MemoryRelay::RunCommand(
    const proto::LedgerRequest& lookup, const proto::LedgerResponse& authorization,
    const proto::AccessMemoryRequest& request, bool is_expired, TimePoint deadline,
    CallSlot& call_slot) {
  if (!authorization.has_peer()) {
    co_return absl::UnavailableError("the allocation has no switch yet");
  }
  const size_t byte_count = CountMovedBytes(request, authorization.allocation());
  const bool is_large = byte_count > kMaxSmallCommandBytes;
  Turn turn = co_await WaitForTurn(lookup, is_large);
  if (Clock::now() >= deadline) co_return MakeLateCommandError();
  const std::pair stall_key(FindTenantId(lookup), SwitchId{authorization.peer().switch_id()});
  const size_t max_stalled_count = lookup.is_operator() ? kOperatorCommandSlotCount : 1;
  const uint64_t incarnation = authorization.peer().incarnation();
  if (is_large &&
      (stalled_commands_.count(stall_key) >= max_stalled_count ||
       !silent_switches_.TryAdmit(incarnation, ComputeStallTime(request), Clock::now()))) {
    co_return MakeError(absl::StatusCode::kUnavailable,
                        "switch {} has not answered an earlier command", stall_key.second);
  }
  bool has_stall_entry = false;
  const std::function<void()> give_up_turn = [&] {
    call_slot.Release();
    if (!is_large) return;
    turn.tenant_slot->Release();
    turn.large_permit.reset();
    stalled_commands_.insert(stall_key);
    silent_switches_.RecordStall(incarnation, Clock::now());
    has_stall_entry = true;
  };
  auto result = co_await SendCommand(authorization, request, lookup.request_time_ms(), is_large,
                                     is_expired || request.stored_snapshot(), give_up_turn);
  if (has_stall_entry) stalled_commands_.erase(stalled_commands_.find(stall_key));
  if (is_large) turn.tenant_slot->ChargeBytes(result.ok() ? byte_count : request.ByteSizeLong());
  if (request.stored_snapshot() && absl::IsUnknown(result.status())) {
    co_return MakeError(absl::StatusCode::kFailedPrecondition,
                        "the switch stores no snapshot for request_id {}", request.request_id());
  }
  co_return result;
}

Task<MemoryRelay::Turn> MemoryRelay::WaitForTurn(const proto::LedgerRequest& lookup,
                                                 bool is_large) {
  Turn turn;
  if (lookup.is_operator() && !is_large) {
    const uint64_t queue_index = lookup.get().allocation_id() % kOperatorCommandQueueCount;
    Semaphore& slots =
        operator_slots_.try_emplace(queue_index, kOperatorCommandSlotCount).first->second;
    turn.operator_permit = co_await slots.Acquire();
  }
  if (is_large) {
    turn.tenant_slot = co_await tenant_slots_.Acquire(FindTenantId(lookup), kLargeMemorySlots);
    turn.large_permit = co_await large_command_slots_.Acquire();
  }
  co_return turn;
}

ResultTask<proto::AccessMemoryResult> MemoryRelay::StartNewEpoch(
    proto::LedgerRequest lookup, const proto::AccessMemoryRequest& request, TimePoint deadline) {
  const auto slot = co_await tenant_slots_.Acquire(FindTenantId(lookup), kSmallCallSlots);
  lookup.clear_memory_change();
  lookup.clear_authorizes_memory_command();
  proto::UpdateAllocationRequest& update = *lookup.mutable_update();
  update.set_request_id(request.request_id());
  update.set_allocation_id(request.allocation_id());
  update.set_cleared_epoch(request.epoch());
  CAPSULE_CO_ASSIGN_OR_RETURN(const proto::ChangeResult change,
                              co_await router_.SendChange(std::move(lookup), deadline));
  slot->ChargeBytes(change.ByteSizeLong());
  proto::AccessMemoryResult result;
  result.set_epoch(change.allocation().epoch());
  result.set_version(change.allocation().version());
  *result.mutable_tables() = change.allocation().spec().tables();
  co_return result;
}

ResultTask<proto::AccessMemoryResult> MemoryRelay::SendCommand(
    const proto::LedgerResponse& authorization, const proto::AccessMemoryRequest& request,
    int64_t request_time_ms, bool is_large, bool is_expired, std::function<void()> on_stall) {
  const proto::Peer& peer = authorization.peer();
  CAPSULE_CO_ASSIGN_OR_RETURN(const Address address, Address::Parse(peer.node_address()));
  const uint64_t call_id = GenerateRandomUint64();
  proto::NodeMessage message;
  proto::MemoryCommand& command = *message.mutable_memory_command();
  command.set_call_id(call_id);
  command.set_incarnation(peer.incarnation());
  command.set_request_time_ms(request_time_ms);
  command.set_is_allocation_deleted(IsDeleted(authorization));
  if (authorization.has_tenant_revision()) {
    command.set_tenant_revision(authorization.tenant_revision());
  }
  if (is_large && request.snapshot())
    command.set_max_part_words(kMaxSmallCommandBytes / sizeof(Word));
  *command.mutable_request() = request;
  if (is_expired) {
    command.set_reads_stored_snapshot(true);
    command.mutable_request()->clear_snapshot();
    command.mutable_request()->clear_clear();
    command.mutable_request()->clear_load();
  }
  const auto send_progress = std::make_shared<SendProgress>();
  bus_.SendDirectly(address, std::move(message), send_progress);

  const auto executor = co_await asio::this_coro::executor;
  PendingCommand pending{asio::steady_timer(executor), peer.incarnation(), std::nullopt};
  commands_[call_id] = &pending;
  asio::error_code cancellation;
  const auto is_complete = [&] { return pending.result && !pending.result->more_parts_follow(); };
  const Duration stall_time = ComputeStallTime(request);
  while (!is_complete()) {
    // The repeat of a command that is still in transit would only wait behind it.
    const TimePoint end_time =
        std::max(pending.progress_time, send_progress->time.load()) + kMemoryCommandTimeout;
    const TimePoint stall_end_time = pending.progress_time + stall_time;
    if (Clock::now() >= end_time) break;
    if (on_stall && Clock::now() >= stall_end_time) std::exchange(on_stall, nullptr)();
    pending.timer.expires_at(on_stall ? std::min(stall_end_time, end_time) : end_time);
    co_await pending.timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  }
  commands_.erase(call_id);
  if (!is_complete()) {
    co_return MakeError(absl::StatusCode::kDeadlineExceeded, "switch {} did not answer",
                        peer.switch_id());
  }
  if (pending.result->status_code() == 0) co_return std::move(*pending.result->mutable_result());
  co_return absl::Status(static_cast<absl::StatusCode>(pending.result->status_code()),
                         pending.result->status_message());
}

void MemoryRelay::HandleResult(proto::MemoryResult result) {
  const auto found = commands_.find(result.call_id());
  // After a lost part, the command times out.
  if (found == commands_.end() || result.part_index() != found->second->part_count) return;
  PendingCommand& pending = *found->second;
  pending.progress_time = Clock::now();
  silent_switches_.RecordAnswer(pending.incarnation);
  if (pending.part_count++ == 0) {
    pending.result = std::move(result);
  } else {
    AppendPart(result, *pending.result);
  }
  if (!pending.result->more_parts_follow()) pending.timer.cancel();
}

}  // namespace capsule::replica
