#include "switch/memory_commands.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/status.h"
#include "requests/request_id.h"

namespace capsule::control {
namespace {

bool ChangesMemory(const proto::AccessMemoryRequest& request) {
  return request.clear() || !request.load().empty();
}

// Requires ChangesMemory(request).
absl::Status RefuseManagedChange(const proto::AccessMemoryRequest& request) {
  if (!request.load().empty()) {
    return absl::FailedPreconditionError(
        "the allocation is managed by a cache or load balancer, so it cannot be loaded");
  }
  if (!request.snapshot()) return absl::AbortedError("the clear needs a new epoch");
  return absl::FailedPreconditionError(
      "the allocation is managed by a cache or load balancer, so a clear starts a new epoch; take "
      "the snapshot in a separate request");
}

// One multiplication for each word, because a load can have 10 MiB.
uint64_t ComputeBodyDigest(const proto::AccessMemoryRequest& request) {
  uint64_t digest = (request.snapshot() ? 2 : 0) + (request.clear() ? 1 : 0);
  const auto add_word = [&](uint64_t word) {
    digest = (std::rotl(digest, 29) + word + 1) * 0x9e3779b97f4a7c15;
  };
  for (const proto::ArrayContents& array : request.load()) {
    add_word(array.words_size());
    std::ranges::for_each(array.words(), add_word);
  }
  return digest;
}

// An upper bound of the serialized AccessMemoryResult.
size_t EstimateSnapshotBytes(const proto::Layout& layout) {
  constexpr size_t kMaxFramingBytes = 512;
  size_t byte_count = kMaxFramingBytes;
  for (const proto::Table& table : layout.tables()) {
    byte_count += table.ByteSizeLong() + sizeof(Word) * table.row_count() * table.array_count();
  }
  return byte_count;
}

// The result of a command without a snapshot.
proto::AccessMemoryResult MakeResult(const pipeline::Bounds& bounds, const proto::Layout& layout) {
  proto::AccessMemoryResult result;
  result.set_epoch(bounds.epoch);
  result.set_version(bounds.version);
  *result.mutable_tables() = layout.tables();
  return result;
}

// Keeps only what a resize or a move can change, because a history has 1,024 entries.
void StoreResult(const proto::AccessMemoryResult& result, requests::HistoryEntry& entry) {
  proto::AccessMemoryResult stored;
  stored.set_version(result.version());
  for (const proto::Table& table : result.tables())
    stored.add_tables()->set_row_count(table.row_count());
  entry.set_result(stored.SerializeAsString());
}

// Leaves `result` unchanged for an entry that has no result.
void RestoreResult(const requests::HistoryEntry& entry, proto::AccessMemoryResult& result) {
  proto::AccessMemoryResult stored;
  if (!stored.ParseFromString(entry.result()) || stored.tables_size() != result.tables_size())
    return;
  result.set_version(stored.version());
  for (int index = 0; index < stored.tables_size(); ++index) {
    result.mutable_tables(index)->set_row_count(stored.tables(index).row_count());
  }
}

}  // namespace

void SendMemoryError(SwitchContext& context, Address recipient, uint64_t call_id,
                     const absl::Status& error) {
  proto::MemoryResult& result = *context.effects.AddMessage(recipient).mutable_memory_result();
  result.set_call_id(call_id);
  result.set_status_code(static_cast<int32_t>(error.code()));
  result.set_status_message(GetMessage(error));
}

void MemoryCommands::Enqueue(Address sender, proto::MemoryCommand command) {
  if (const uint64_t hold_id = command.request().released_hold_id(); hold_id != 0) {
    context_.snapshots.ReleaseHold(command.request().allocation_id(), hold_id);
  }
  if (calls_.size() >= kMaxQueuedCommands) {
    SendMemoryError(context_, sender, command.call_id(),
                    MakeError(absl::StatusCode::kUnavailable,
                              "{} memory commands are queued for the allocation", calls_.size()));
    return;
  }
  proto::AccessMemoryRequest& request = *command.mutable_request();
  requests::HistoryEntry entry = requests::MakeHistoryEntry(
      request.request_id(), command.request_time_ms(), ComputeBodyDigest(request));
  calls_.push_back({sender, command.call_id(), command.max_part_words(), std::move(request),
                    std::move(entry),
                    command.has_tenant_revision() ? command.tenant_revision() : UINT64_MAX,
                    command.reads_stored_snapshot()});
}

void MemoryCommands::FailQueuedCommands(const std::string& reason) {
  while (!calls_.empty()) AnswerFirstCall(absl::UnavailableError(reason));
}

std::unique_ptr<memory::AccessJob> MemoryCommands::TakeJob(const pipeline::Bounds& bounds,
                                                           const proto::Layout& layout) {
  if (!context_.HoldsLease()) FailQueuedCommands("the switch holds no lease");
  while (!calls_.empty()) {
    proto::AccessMemoryRequest& request = calls_.front().request;
    if (request.epoch() != bounds.epoch) {
      // A switch that is behind the request has yet to install its epoch.
      AnswerFirstCall(MakeError(request.epoch() < bounds.epoch ? absl::StatusCode::kDataLoss
                                                               : absl::StatusCode::kUnavailable,
                                "the request is for epoch {}, but the switch serves epoch {}",
                                request.epoch(), bounds.epoch));
    } else if (calls_.front().tenant_revision < tenant_revision_) {
      AnswerFirstCall(absl::UnavailableError("the tenant was updated while the command waited"));
    } else if (auto answer = AnswerWithoutJob(calls_.front(), bounds, layout)) {
      AnswerFirstCall(*std::move(answer));
    } else {
      return std::make_unique<memory::AccessJob>(bounds, layout, std::move(request));
    }
  }
  return nullptr;
}

void MemoryCommands::HandleFinishedJob(memory::AccessJob& job, uint32_t tenant_id) {
  requests::HistoryEntry& entry = calls_.front().history_entry;
  StoreResult(job.result(), entry);
  if (ChangesMemory(job.request())) requests::AddToHistory(entry, kHistoryCapacity, history_);
  if (ChangesMemory(job.request()) && job.request().snapshot()) {
    proto::StoredSnapshot snapshot;
    snapshot.set_id_digest(entry.id_digest());
    snapshot.set_lifetime_ms(kStoredSnapshotLifetime.count());
    snapshot.set_request_time_ms(entry.time_ms());
    snapshot.set_request_id(job.request().request_id());
    snapshot.set_hold_id(requests::ComputeDigest(entry.SerializeAsString()));
    job.result().set_hold_id(snapshot.hold_id());
    snapshot.set_result(job.result().SerializeAsString());
    context_.snapshots.Add(tenant_id, job.request().allocation_id(), std::move(snapshot),
                           context_.now);
  }
  if (context_.HoldsLease()) {
    AnswerFirstCall(std::move(job.result()));
  } else {
    AnswerFirstCall(absl::DeadlineExceededError(
        "the switch's lease expired during the command; repeat it with the same request_id"));
  }
}

std::optional<absl::StatusOr<proto::AccessMemoryResult>> MemoryCommands::AnswerWithoutJob(
    Call& call, const pipeline::Bounds& bounds, const proto::Layout& layout) {
  if (!ChangesMemory(call.request) && !call.reads_stored_snapshot) return std::nullopt;
  if (auto result = FindFirstResult(call, history_, MakeResult(bounds, layout))) return result;
  absl::Status status =
      is_managed_ ? RefuseManagedChange(call.request) : memory::ValidateLoad(call.request, layout);
  if (status.ok() && call.request.snapshot()) {
    status = context_.snapshots.CheckCapacity(bounds.tenant_id, bounds.allocation_id,
                                              EstimateSnapshotBytes(layout), context_.now);
  }
  if (status.ok()) return std::nullopt;
  if (absl::IsUnavailable(status) || is_managed_) return status;
  // After a resize or a release, a late copy might fit.
  requests::SetError(status, call.history_entry);
  requests::AddToHistory(call.history_entry, kHistoryCapacity, history_);
  return status;
}

std::optional<absl::StatusOr<proto::AccessMemoryResult>> MemoryCommands::FindFirstResult(
    const Call& call, const proto::RequestHistory& history,
    proto::AccessMemoryResult result) const {
  const auto lookup = call.reads_stored_snapshot
                          ? requests::MakeExpiredRequestError()
                          : requests::FindEarlierCopy(history, call.history_entry);
  // A held snapshot can outlast its entry in the history.
  if ((call.request.snapshot() || call.reads_stored_snapshot) &&
      (lookup.ok() ? *lookup != nullptr : absl::IsUnknown(lookup.status()))) {
    if (auto stored =
            context_.snapshots.Find(call.request.allocation_id(), call.history_entry.id_digest(),
                                    call.history_entry.time_ms())) {
      return *std::move(stored);
    }
  }
  CAPSULE_ASSIGN_OR_RETURN(const requests::HistoryEntry* earlier, lookup);
  if (earlier == nullptr) return std::nullopt;
  CAPSULE_RETURN_IF_ERROR(requests::GetStatus(*earlier));
  if (call.request.snapshot()) return requests::MakeDroppedSnapshotError();
  RestoreResult(*earlier, result);
  return result;
}

void MemoryCommands::HandleRemoval(const pipeline::Bounds& bounds, const proto::Layout& layout) {
  proto::RequestHistory history = std::exchange(history_, {});
  if (bounds.state != pipeline::ServingState::kServing)
    return context_.snapshots.Remove(bounds.allocation_id);
  context_.removed_histories.Add({bounds.allocation_id, std::move(history),
                                  MakeResult(bounds, layout),
                                  context_.now + kStoredSnapshotLifetime});
}

void MemoryCommands::AnswerAfterDeletion(Address sender, proto::MemoryCommand command) {
  Enqueue(sender, std::move(command));
  const Call& call = calls_.front();
  const RemovedHistories::Entry* entry =
      context_.removed_histories.Find(call.request.allocation_id());
  if (entry == nullptr || entry->result.epoch() != call.request.epoch()) {
    return AnswerFirstCall(requests::MakeDeletedHistoryError());
  }
  AnswerFirstCall(
      FindFirstResult(call, entry->history, entry->result)
          .value_or(MakeError(absl::StatusCode::kNotFound, "allocation {:016x} does not exist",
                              entry->allocation_id)));
}

void MemoryCommands::AnswerFirstCall(absl::StatusOr<proto::AccessMemoryResult> result) {
  const Call& call = calls_.front();
  if (result.ok() && call.max_part_words > 0) {
    context_.snapshot_sender.Add(call.sender, call.call_id, call.max_part_words,
                                 *std::move(result));
  } else if (result.ok()) {
    proto::MemoryResult& answer = *context_.effects.AddMessage(call.sender).mutable_memory_result();
    answer.set_call_id(call.call_id);
    *answer.mutable_result() = *std::move(result);
  } else {
    SendMemoryError(context_, call.sender, call.call_id, result.status());
  }
  calls_.pop_front();
}

}  // namespace capsule::control
