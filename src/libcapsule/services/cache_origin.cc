#include "capsule/services/cache_origin.h"

#include <deque>

#include "base/status.h"
#include "services/cache_operations.h"
#include "services/cache_origin_options.h"
#include "services/cache_ownership.h"
#include "services/cache_protocol.h"
#include "services/cache_reader.h"
#include "services/cache_row_planner.h"
#include "services/cache_value_digests.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The low bits of an invalidation's tag are the index of its operation. Fills have this one.
constexpr uint64_t kFillTag = CacheOrigin::kTagMask;
constexpr uint64_t kFirstEvictionTag = kFillTag - ValueDigests::kMaxEvictionCount;
static_assert(kFirstEvictionTag > CacheOwnership::kLastTag);
// After a store write that ended without the lease.
constexpr uint8_t kMaxInvalidationCount = 32;
// Maintenance needs no timer while this many reads arrive in each of its intervals.
constexpr uint64_t kReadsPerMaintenanceCheck = 64;

using Counter = uint64_t CacheOriginCounters::*;

}  // namespace

// Follows the two rules of cache_protocol.h. A write of an earlier origin can change the store at
// any time, so its key is not filled. If it is overdue or its key is unknown, a value is returned
// only once the switch holds no other, and that origin invalidates again before it replies.
class alignas(64) CacheOrigin::Impl {
 public:
  Impl(Allocation allocation, const CacheShape& shape, Takeover takeover, CacheStore& store,
       uint64_t tag_prefix, const CacheOriginOptions& options)
      : programs_(CachePrograms::Get(shape)),
        store_(store),
        ownership_(std::move(allocation), std::move(takeover), tag_prefix),
        tag_prefix_(tag_prefix),
        max_age_(options.max_age) {}

  void HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    const bool is_valid = IsCacheWrite(forward) ? HandleWrite(forward, endpoint, channel)
                                                : HandleRead(forward, endpoint, channel);
    if (!is_valid) ++counters_.malformed_forwards;
  }

  void HandleCompletion(const Completion& completion, Endpoint& endpoint, Channel& channel) {
    const uint64_t index = completion.tag & kTagMask;
    if (index == kFillTag) return;
    absl::Status status;
    if (index >= kFirstEvictionTag) {
      value_digests_.FinishEviction(index - kFirstEvictionTag, completion.IsOk());
    } else if (index >= CacheOwnership::kFirstTag) {
      status = ownership_.HandleCompletion(completion, channel);
    } else {
      HandleInvalidation(index, completion, endpoint, channel);
    }
    while (!waiting_indexes_.empty()) {
      if (!status.ok()) {
        AbortOperation(waiting_indexes_.front(), status, endpoint);
      } else if (!RegisterOrAbort(waiting_indexes_.front(), endpoint, channel)) {
        break;
      }
      waiting_indexes_.pop_front();
    }
  }

  void Maintain(TimePoint now, Channel& channel) {
    if (!ownership_.Maintain(now, channel)) return;
    reader_.RemoveOldAnswers(now);
    if (ownership_.has_earlier_writes() && !is_store_fenced_ && store_.FenceEarlierOrigins()) {
      is_store_fenced_ = true;
      ownership_.ForgetEarlierWrites(counters_.fills > 0, channel);
    }
  }

  void Close(Channel& channel) { ownership_.Resign(channel); }

  const CacheOriginCounters& counters() const { return counters_; }

 private:
  using Operation = CacheOperation;

  bool HandleRead(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    CacheKey key;
    CacheKey::Bytes buffer;
    const std::optional<std::string_view> key_text = programs_.ParseKey(forward, key, buffer);
    const std::span<const Word> words = forward.words;
    if (key.tag == kChunkKeyTag) {
      SendReply(endpoint, forward.target, kOriginFailed, "only the switch holds chunks");
      return true;
    }
    if (!key_text || (!words.empty() && words.size() < kMissNewLease)) return false;
    if (reader_.RepeatAnswer(forward.target, endpoint)) return true;
    if (!words.empty()) ownership_.Observe(words[kMissGeneration], forward.target.epoch, channel);
    if (words.empty() || counters_.reads % kReadsPerMaintenanceCheck == 0) {
      Maintain(Clock::now(), channel);
    }
    if (ownership_.has_earlier_writes() && !words.empty()) {
      ownership_.ObserveSwitchTime(std::chrono::microseconds(words[kMissTime]));
    }
    // A read with this origin's generation began before a successor's takeover ended.
    const bool is_own = !words.empty() && words[kMissGeneration] == ownership_.generation();
    const StoreResult value =
        ownership_.is_replaced() && !is_own ? MakeReplacedError() : reader_.ReadStore(*key_text);
    if (value.ok() && (!is_own || ownership_.may_overlap_writes()) && !MayReturn(key, *value))
        [[unlikely]] {
      if (words.empty() && !ownership_.allocation().IsSwitchAvailable()) {
        AnswerRead(forward.target, MakeLeaseError(), endpoint);
      } else if (const auto index = AddOperation(forward, *key_text, endpoint)) {
        StartOperation(*index, endpoint, channel);
      }
    } else if (AnswerRead(forward.target, value, endpoint)) {
      ++(counters_.*FillAfterMiss(channel, key, *key_text, words, *value));
    }
    return true;
  }

  // Call after reading `value` from the store.
  bool MayReturn(const CacheKey& key, std::optional<std::string_view> value) const {
    return ownership_.HoldsLease(Clock::now()) &&
           !(ownership_.NeedsValueDigest(key.hash) && value_digests_.MayDiffer(key, value));
  }

  // Returns whether the read succeeded. The caller then counts it in its class.
  bool AnswerRead(const ReplyTarget& target, const StoreResult& value, Endpoint& endpoint) {
    ++counters_.reads;
    if (!value.ok()) ++counters_.failed_reads;
    reader_.SendAnswer(target, value, endpoint);
    return value.ok();
  }

  // `words` are the MissWords, or empty. Returns the counter of the read.
  Counter FillAfterMiss(Channel& channel, const CacheKey& key, std::string_view key_text,
                        std::span<const Word> words, std::optional<std::string_view> value) {
    if (words.empty()) return &CacheOriginCounters::direct_reads;
    if (words[kMissGeneration] != ownership_.generation()) {
      return &CacheOriginCounters::takeover_reads;
    }
    if (!FitsShape(value)) return &CacheOriginCounters::oversized_reads;
    const Word limit = key.tag + words[kMissGeneration] + words[kMissTime];
    Word state = words[kMissState];
    if (state - limit <= words[kMissTime]) return &CacheOriginCounters::single_capsule_reads;
    if (words.size() > kMissNewLease && !IsLease(words[kMissNewLease])) {
      PlanAdmission(channel, key, value.value_or("").size(), words);
    } else if (words.size() > kMissNewLease && state < limit) {
      state = words[kMissNewLease];
    }
    if (const Counter counter = FindSkipReason(key, state)) return counter;
    return Fill(channel, key, key_text, state, words[kMissTime], value);
  }

  // Filling needs a lease from before the store was read, so an admitted key is filled on its next
  // miss.
  void PlanAdmission(Channel& channel, const CacheKey& key, size_t value_size,
                     std::span<const Word> words) {
    const Allocation& allocation = ownership_.allocation();
    if (const uint64_t revision = allocation.GetRevision(); revision != planned_revision_) {
      planned_revision_ = revision;
      row_planner_.SetRowCount(allocation.GetInfo().spec.tables.back().row_count);
    }
    const bool has_lease = IsLease(words[kMissState]);
    row_planner_.RecordSample(words[kMissNewLease]);
    row_planner_.RecordMiss(key.hash, has_lease);
    if (!has_lease && row_planner_.ShouldAdmit(key.hash, value_size) &&
        programs_.SubmitAdmission(channel, allocation, key, tag_prefix_ | kFillTag)) {
      row_planner_.PlaceItem(key.hash, value_size);
    }
  }

  bool FitsShape(std::optional<std::string_view> value) const {
    return !value || value->size() <= programs_.GetShape().value_bytes;
  }

  // Why the row of `key`, which has `state`, must not be filled. Null if it may.
  Counter FindSkipReason(const CacheKey& key, Word state) {
    if (!IsLease(state)) return &CacheOriginCounters::unadmitted_reads;
    if (ownership_.IsAwaitingEarlierWrite(key.hash)) return &CacheOriginCounters::takeover_reads;
    if (!operations_.ContainsKey(key.hash)) return nullptr;
    return &CacheOriginCounters::contended_reads;
  }

  // The switch's clock showed `time_us` before `value` was read, so the row expires no later than
  // the store's item, however long the fill takes.
  Counter Fill(Channel& channel, const CacheKey& key, std::string_view key_text, Word lease,
               Word time_us, std::optional<std::string_view> value) {
    const std::chrono::microseconds lifetime = std::clamp(store_.GetTtl(key_text), {}, max_age_);
    if (lifetime.count() <= int64_t{kStateCodeMask}) return &CacheOriginCounters::expiring_reads;
    if (ownership_.NeedsValueDigest(key.hash)) {
      value_digests_.StartEviction([&](const CacheKey& evicted_key, size_t index) {
        return programs_.MakeInvalidation(evicted_key)
            .Submit(channel, ownership_.allocation(), tag_prefix_ | (kFirstEvictionTag + index));
      });
      if (!value_digests_.Insert(key, value, lifetime)) return &CacheOriginCounters::takeover_reads;
    }
    const Word deadline = ownership_.generation() + time_us + lifetime.count();
    const uint32_t placement =
        planned_revision_ ? row_planner_.PlaceItem(key.hash, value.value_or("").size()) : 0;
    if (!programs_.SubmitFill(channel, ownership_.allocation(), key, lease, deadline, value,
                              placement, tag_prefix_ | kFillTag)) {
      return &CacheOriginCounters::failed_reads;
    }
    ++counters_.fills;
    return &CacheOriginCounters::filled_reads;
  }

  bool HandleWrite(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    if (forward.arguments.empty()) return false;
    const auto header = std::bit_cast<WriteHeader>(forward.arguments[0]);
    const std::chrono::milliseconds ttl(Word{header.ttl_ms});
    if (header.key_size > programs_.GetShape().key_bytes ||
        header.key_size > forward.payload.size() || ttl > kMaxCacheTtl) {
      return false;
    }
    // The other origin may have applied another copy, so the outcome is unknown.
    if (!ownership_.Observe(forward.words[0], forward.target.epoch, channel)) {
      ++counters_.fenced_writes;
      SendError(endpoint, forward.target, kOriginFailed,
                ownership_.is_replaced()
                    ? MakeReplacedError()
                    : absl::UnavailableError("the write was sent before this origin started"));
      return true;
    }
    const std::string_view key_text = forward.payload.substr(0, header.key_size);
    if (const auto index = AddOperation(forward, key_text, endpoint)) {
      Operation& write = operations_[*index];
      write.value = forward.payload.substr(header.key_size);
      write.has_value = header.has_value != 0;
      write.ttl = ttl;
      StartOperation(*index, endpoint, channel);
    }
    return true;
  }

  // Returns the operation's index, or refuses it.
  std::optional<uint32_t> AddOperation(const Forward& forward, std::string_view key_text,
                                       Endpoint& endpoint) {
    const std::optional<uint32_t> index = operations_.Add(
        programs_.EncodeKey(key_text, forward.target.allocation_id), CacheOwnership::kFirstTag);
    if (index) {
      Operation& operation = operations_[*index];
      operation.target = forward.target;
      operation.key_text = key_text;
      operation.invalidation_count = 0;
      operation.is_read = !IsCacheWrite(forward);
      operation.timing = {Clock::now(), programs_.GetClientTimeout(forward)};
    } else {
      RefuseRequest(forward.target, !IsCacheWrite(forward),
                    absl::ResourceExhaustedError("the origin has too many pending writes"),
                    endpoint);
    }
    return index;
  }

  void StartOperation(uint32_t index, Endpoint& endpoint, Channel& channel) {
    if (!waiting_indexes_.empty() || !RegisterOrAbort(index, endpoint, channel)) {
      waiting_indexes_.push_back(index);
    }
  }

  // Sends the operation's first invalidation. Returns false if it must wait for a completion.
  bool RegisterOrAbort(uint32_t index, Endpoint& endpoint, Channel& channel) {
    const absl::StatusOr<std::optional<uint32_t>> slot_index = ownership_.AcquireSlot(channel);
    if (!slot_index.ok()) {
      AbortOperation(index, slot_index.status(), endpoint);
      return true;
    }
    if (!slot_index->has_value()) return false;
    Operation& operation = operations_[index];
    operation.slot_index = **slot_index;
    const ControlSwap swap = ownership_.ProposeSwap(
        operation.slot_index, operation.is_read ? 0 : ComputeFingerprint(operation.key.hash),
        Clock::now());
    if (!programs_.SubmitRegistration(channel, ownership_.allocation(), operation.key, swap,
                                      tag_prefix_ | index)) {
      ownership_.ReleaseSlot(operation.slot_index);
      if (ownership_.HasPendingSwap()) return false;
      AbortOperation(index, absl::ResourceExhaustedError("the origin's channel is full"), endpoint);
    }
    return true;
  }

  void HandleInvalidation(uint32_t index, const Completion& completion, Endpoint& endpoint,
                          Channel& channel) {
    Operation& operation = operations_[index];
    operation.Prefetch();
    if (operation.invalidation_count > 0)
      return ConfirmLateWrite(index, completion, endpoint, channel);

    const std::span<const Word> words = completion.results;
    if (completion.outcome != Outcome::kReplied || words.size() != kMissNewLease) {
      ownership_.ReleaseSlot(operation.slot_index);
      return AbortOperation(index, ToStatus(completion), endpoint);
    }
    if (!ownership_.FinishSwap(operation.slot_index, words[kMissGeneration], completion.epoch,
                               channel)) {
      return waiting_indexes_.push_front(index);
    }
    if (ownership_.has_earlier_writes()) value_digests_.Erase(operation.key);
    const TimePoint start_time = Clock::now();
    if (!overload_policy_.AdmitRequest(operation.timing, start_time)) {
      ownership_.ReleaseSlot(operation.slot_index);
      return AbortOperation(index, OverloadPolicy::MakeOverdueError(), endpoint);
    }
    RunOperation(index, words, endpoint, channel);
    overload_policy_.RecordService(Clock::now() - start_time);
  }

  // Calls the store. `words` answered the operation's registration.
  void RunOperation(uint32_t index, std::span<const Word> words, Endpoint& endpoint,
                    Channel& channel) {
    Operation& operation = operations_[index];
    if (!operation.is_read) ApplyWrite(operation);
    ownership_.ReleaseSlot(operation.slot_index);
    const TimePoint now = Clock::now();
    Maintain(now, channel);
    if (operation.is_read) return FinishRead(index, words, endpoint, channel);
    if (!ownership_.HoldsLease(now)) {
      ownership_.RecordLateWrite();
      return ConfirmLateWrite(index, Completion{}, endpoint, channel);
    }
    FinishWrite(index, endpoint);
    // A key that has a row is refilled at once. The store may have kept another value than `value`.
    if (FindSkipReason(operation.key, words[kMissState]) != nullptr) return;
    if (const StoreResult value = store_.Read(operation.key_text); value.ok()) {
      FillAfterInvalidation(channel, operation, words, *value);
    }
  }

  // `words` answered the invalidation. Returns the counter for a read.
  Counter FillAfterInvalidation(Channel& channel, const Operation& operation,
                                std::span<const Word> words,
                                std::optional<std::string_view> value) {
    if (!FitsShape(value)) return &CacheOriginCounters::oversized_reads;
    if (const Counter counter = FindSkipReason(operation.key, words[kMissState])) return counter;
    return Fill(channel, operation.key, operation.key_text, words[kMissState], words[kMissTime],
                value);
  }

  void FinishRead(uint32_t index, std::span<const Word> words, Endpoint& endpoint,
                  Channel& channel) {
    const Operation& read = operations_.Release(index);
    StoreResult value = reader_.ReadStore(read.key_text);
    if (!ownership_.HoldsLease(Clock::now())) value = MakeLeaseError();
    if (AnswerRead(read.target, value, endpoint)) {
      ++(counters_.*FillAfterInvalidation(channel, read, words, *value));
    }
  }

  void ApplyWrite(Operation& write) {
    std::optional<std::string_view> value;
    if (write.has_value) value = write.value;
    write.status = value && write.ttl.count() > 0
                       ? store_.WriteWithTtl(write.key_text, *value, write.ttl)
                       : store_.Write(write.key_text, value);
    if (!write.status.ok()) return ownership_.RecordFailedWrite(write.key.hash);
    ++counters_.applied_writes;
  }

  // Invalidates until `completion` is an acknowledgement. A successor that did not find the write's
  // registration may have filled the old value.
  void ConfirmLateWrite(uint32_t index, const Completion& completion, Endpoint& endpoint,
                        Channel& channel) {
    if (Operation& write = operations_[index]; completion.outcome != Outcome::kReplied) {
      if (++write.invalidation_count <= kMaxInvalidationCount &&
          programs_.MakeInvalidation(write.key).Submit(channel, ownership_.allocation(),
                                                       tag_prefix_ | index)) {
        return;
      }
      write.status.Update(
          absl::UnavailableError("the switch did not acknowledge the invalidation in time"));
    }
    FinishWrite(index, endpoint);
  }

  void FinishWrite(uint32_t index, Endpoint& endpoint) {
    const Operation& write = operations_.Release(index);
    if (write.status.ok()) return SendReply(endpoint, write.target, kOriginOk);
    SendError(endpoint, write.target, kOriginFailed, write.status);
  }

  void AbortOperation(uint32_t index, const absl::Status& reason, Endpoint& endpoint) {
    const Operation& operation = operations_.Release(index);
    RefuseRequest(operation.target, operation.is_read, reason, endpoint);
  }

  void RefuseRequest(const ReplyTarget& target, bool is_read, const absl::Status& reason,
                     Endpoint& endpoint) {
    if (is_read) {
      AnswerRead(target, reason, endpoint);
    } else {
      ++counters_.aborted_writes;
      SendError(endpoint, target, kOriginAborted, reason);
    }
  }

  // A miss without a fill uses only the first counters and the start of ownership_.
  const CachePrograms& programs_;
  CacheStore& store_;
  CacheOriginCounters counters_;
  CacheReader reader_{store_};
  CacheOwnership ownership_;
  const uint64_t tag_prefix_;
  const std::chrono::milliseconds max_age_;
  // Of the allocation, when row_planner_ got its row count. Absent while no client has used it.
  std::optional<uint64_t> planned_revision_;
  CacheOperations operations_;
  RowPlanner row_planner_;
  // Operations that wait for a slot or for the channel.
  std::deque<uint32_t> waiting_indexes_;
  ValueDigests value_digests_;
  OverloadPolicy overload_policy_;
  bool is_store_fenced_ = false;
};

absl::StatusOr<std::unique_ptr<CacheOrigin>> CacheOrigin::Open(const Allocation& allocation,
                                                               CacheStore& store,
                                                               uint64_t tag_prefix,
                                                               const CacheOriginOptions& options,
                                                               Address endpoint_address) {
  CAPSULE_RETURN_IF_ERROR(ValidateOriginOptions(tag_prefix, options));
  const std::optional<CacheShape> shape = FindCacheShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "Cache");
  CAPSULE_ASSIGN_OR_RETURN(Takeover takeover, TakeOverCache(allocation, endpoint_address));
  return std::unique_ptr<CacheOrigin>(new CacheOrigin(
      std::make_unique<Impl>(allocation, *shape, std::move(takeover), store, tag_prefix, options)));
}

CacheOrigin::CacheOrigin(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
CacheOrigin::~CacheOrigin() = default;

void CacheOrigin::HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel) {
  impl_->HandleForward(forward, endpoint, channel);
}

void CacheOrigin::HandleCompletion(const Completion& completion, Endpoint& endpoint,
                                   Channel& channel) {
  impl_->HandleCompletion(completion, endpoint, channel);
}

void CacheOrigin::Maintain(Channel& channel) { impl_->Maintain(Clock::now(), channel); }

void CacheOrigin::Close(Channel& channel) { impl_->Close(channel); }

const CacheOriginCounters& CacheOrigin::GetCounters() const { return impl_->counters(); }

}  // namespace capsule::services
