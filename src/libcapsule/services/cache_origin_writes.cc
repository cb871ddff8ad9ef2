// The methods of OriginCore that apply writes, and that invalidate a key for a read.
#include "services/cache_origin_core.h"

namespace capsule::services {
namespace {

// After a store write that ended without the lease.
constexpr uint8_t kMaxInvalidationCount = 32;

}  // namespace

bool OriginCore::HandleWrite(const Forward& forward) {
  if (forward.arguments.empty()) return false;
  const auto header = std::bit_cast<WriteHeader>(forward.arguments[0]);
  const std::chrono::milliseconds ttl(Word{header.ttl_ms});
  if (header.key_size > programs_.GetShape().key_bytes ||
      header.key_size > forward.payload.size() || ttl > kMaxCacheTtl ||
      header.value_kind > kUploadedValue) {
    return false;
  }
  const std::string_view value = forward.payload.substr(header.key_size);
  if (header.value_kind == kUploadedValue && value.size() != sizeof(Word)) return false;
  // The other origin may have applied another copy, so the outcome is unknown.
  if (!ownership_.Observe(forward.words[0], forward.target.epoch)) {
    ++counters_.fenced_writes;
    io_.SendError(forward.target, kOriginFailed,
                  ownership_.is_replaced()
                      ? MakeReplacedError()
                      : absl::UnavailableError("the write was sent before this origin started"));
    return true;
  }
  const std::optional<uint32_t> index =
      AddOperation(forward.target, {io_.GetTime(), programs_.GetClientTimeout(forward)},
                   forward.payload.substr(0, header.key_size), /*is_read=*/false);
  if (!index) return true;
  PendingOperation& write = operations_[*index];
  write.value = value;
  write.has_value = header.value_kind != kNoValue;
  write.ttl = ttl;
  if (header.value_kind == kUploadedValue) {
    Word id = 0;
    std::memcpy(&id, value.data(), sizeof(id));
    std::optional<std::string> upload = transfers_.TakeUpload(id);
    if (!upload) {
      ReleaseOperation(*index);
      ++counters_.aborted_writes;
      io_.SendReply(forward.target, kOriginRetry, "the origin lacks a part of the value");
      return true;
    }
    write.value = *std::move(upload);
  }
  StartOperation(*index);
  return true;
}

std::optional<uint32_t> OriginCore::AddOperation(const ReplyTarget& target,
                                                 const RequestTiming& timing,
                                                 std::string_view key_text, bool is_read) {
  const CacheKey key = programs_.EncodeKey(key_text, target.allocation_id);
  const std::optional<uint32_t> index = operations_.Add(key, CacheOwnership::kFirstTag);
  if (!index) {
    RefuseRequest(target, is_read,
                  absl::ResourceExhaustedError("the origin has too many pending writes"));
    return std::nullopt;
  }
  io_.SetHasWrites(true);
  PendingOperation& operation = operations_[*index];
  operation.target = target;
  operation.key_text = key_text;
  operation.invalidation_count = 0;
  operation.is_read = is_read;
  operation.timing = timing;
  // A fill would fail, but its digest could replace that of a later one.
  if (const auto pending = pending_reads_.find(key); pending != pending_reads_.end()) {
    pending->second.read.skip_reason = &CacheOriginCounters::contended_reads;
  }
  return index;
}

const PendingOperation& OriginCore::ReleaseOperation(uint32_t index) {
  const PendingOperation& operation = operations_.Release(index);
  if (operations_.IsEmpty()) io_.SetHasWrites(false);
  return operation;
}

void OriginCore::StartOperation(uint32_t index) {
  if (!waiting_indexes_.empty() || !RegisterOrAbort(index)) waiting_indexes_.push_back(index);
}

void OriginCore::ResumeWaitingOperations(const absl::Status& status) {
  for (; !waiting_indexes_.empty(); waiting_indexes_.pop_front()) {
    if (!status.ok()) {
      AbortOperation(waiting_indexes_.front(), status);
    } else if (!RegisterOrAbort(waiting_indexes_.front())) {
      return;
    }
  }
}

bool OriginCore::RegisterOrAbort(uint32_t index) {
  const absl::StatusOr<std::optional<uint32_t>> slot_index = ownership_.AcquireSlot();
  if (!slot_index.ok()) {
    AbortOperation(index, slot_index.status());
    return true;
  }
  if (!slot_index->has_value()) return false;
  PendingOperation& operation = operations_[index];
  operation.slot_index = **slot_index;
  const ControlSwap swap = ownership_.ProposeSwap(
      operation.slot_index, operation.is_read ? 0 : ComputeFingerprint(operation.key.hash),
      io_.GetTime());
  if (!programs_.SubmitRegistration(io_, operation.key, swap, tag_prefix_ | index)) {
    ownership_.ReleaseSlot(operation.slot_index);
    if (ownership_.HasPendingSwap()) return false;
    AbortOperation(index, absl::ResourceExhaustedError("the origin's channel is full"));
  }
  return true;
}

void OriginCore::HandleInvalidation(uint32_t index, const Completion& completion) {
  PendingOperation& operation = operations_[index];
  operation.Prefetch();
  if (operation.invalidation_count > 0) return ConfirmLateWrite(index, completion);

  const std::span<const Word> words = completion.results;
  if (completion.outcome != Outcome::kReplied || words.size() != kMissNewLease) {
    ownership_.ReleaseSlot(operation.slot_index);
    return AbortOperation(index, ToStatus(completion));
  }
  if (!ownership_.FinishSwap(operation.slot_index, words[kMissGeneration], completion.epoch)) {
    return waiting_indexes_.push_front(index);
  }
  filler_.RecordInvalidation(operation.key);
  operation.lease = words[kMissState];
  operation.switch_time_us = words[kMissTime];
  if (operation.is_read) {
    ownership_.ReleaseSlot(operation.slot_index);
    ReleaseOperation(index);
    // The read may add an operation.
    return StartRead(MakeMiss(operation), std::string(operation.key_text));
  }
  ownership_.BeginStoreWrite();
  CallStore({.kind = StoreCall::Kind::kWrite,
             .operation_index = index,
             .key_text = operation.key_text,
             .value = operation.has_value ? std::optional<std::string_view>(operation.value)
                                          : std::nullopt,
             .ttl = operation.ttl,
             .timing = operation.timing});
}

CacheMiss OriginCore::MakeMiss(const PendingOperation& operation) const {
  return {operation.target,
          operation.key,
          operation.timing,
          operation.is_read ? CacheMiss::Source::kInvalidation : CacheMiss::Source::kRefill,
          kMissNewLease,
          {operation.lease, ownership_.generation(), operation.switch_time_us}};
}

void OriginCore::FinishStoreWrite(uint32_t index, const StoreResult& result) {
  PendingOperation& write = operations_[index];
  write.status = result.status;
  if (result.status.ok()) {
    ++counters_.applied_writes;
    sizer_.RecordWrite(write.key.hash, write.has_value ? write.value.size() : 0);
  } else if (!result.is_refused) {
    ownership_.RecordFailedWrite(write.key.hash);
  }
  const TimePoint now = io_.GetTime();
  const bool is_late = !result.is_refused && !ownership_.HoldsLease(now);
  ownership_.EndStoreWrite(write.slot_index, is_late);
  if (result.is_refused) return AbortOperation(index, result.status);
  Maintain(now);
  if (is_late) return ConfirmLateWrite(index, Completion{});
  const bool fits_shape = filler_.FitsShape(write.value);
  FinishWrite(index);
  // A key that has a row is refilled at once. The store may have kept another value than `value`.
  if (IsLease(write.lease) && fits_shape && FindSkipReason(write.key) == nullptr) {
    StartRead(MakeMiss(write), write.key_text);
  }
}

void OriginCore::ConfirmLateWrite(uint32_t index, const Completion& completion) {
  if (PendingOperation& write = operations_[index]; completion.outcome != Outcome::kReplied) {
    if (++write.invalidation_count <= kMaxInvalidationCount &&
        programs_.MakeInvalidation(write.key).Submit(io_, tag_prefix_ | index)) {
      return;
    }
    write.status.Update(
        absl::UnavailableError("the switch did not acknowledge the invalidation in time"));
  }
  FinishWrite(index);
}

void OriginCore::FinishWrite(uint32_t index) {
  const PendingOperation& write = ReleaseOperation(index);
  if (write.status.ok()) return io_.SendReply(write.target, kOriginOk);
  io_.SendError(write.target, kOriginFailed, write.status);
}

void OriginCore::AbortOperation(uint32_t index, const absl::Status& reason) {
  const PendingOperation& operation = ReleaseOperation(index);
  RefuseRequest(operation.target, operation.is_read, reason);
}

[[gnu::cold, gnu::noinline]] void OriginCore::RefuseRequest(const ReplyTarget& target, bool is_read,
                                                            const absl::Status& reason) {
  if (is_read) ++counters_.reads;
  ++(is_read ? counters_.failed_reads : counters_.aborted_writes);
  io_.SendError(target, is_read ? kOriginFailed : kOriginAborted, reason);
}

}  // namespace capsule::services
