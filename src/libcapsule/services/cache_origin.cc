#include "capsule/services/cache_origin.h"

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "services/cache_generation.h"
#include "services/cache_protocol.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The low bits of an invalidation's tag are the index of its write. Other capsules have this one.
constexpr uint64_t kNoReplyIndex = CacheOrigin::kTagMask;
constexpr uint32_t kNoIndex = UINT32_MAX;
constexpr size_t kMaxErrorBytes = 256;
// Before a store write, and again after one that ended late.
constexpr uint8_t kMaxInvalidationCount = 32;

using Counter = uint64_t CacheOriginCounters::*;

void SendReply(Endpoint& endpoint, const ReplyTarget& target, OriginCode code,
               std::string_view payload = {}) {
  const Word word = code;
  endpoint.Reply(target, {&word, 1}, payload);
}

void SendError(Endpoint& endpoint, const ReplyTarget& target, OriginCode code,
               const absl::Status& status) {
  SendReply(endpoint, target, code, GetMessage(status).substr(0, kMaxErrorBytes));
}

absl::Status MakeReplacedError() {
  return absl::FailedPreconditionError(
      "another origin has replaced the one at endpoint 0; register the new one, or serve again");
}

}  // namespace

// Follows the two rules of cache_protocol.h and the time limits of cache_generation.h.
class alignas(64) CacheOrigin::Impl {
 public:
  Impl(Allocation allocation, const CacheShape& shape, const CacheGeneration& generation,
       CacheStore& store, uint64_t tag_prefix, const CacheOriginOptions& options)
      : programs_(CachePrograms::Get(shape)),
        store_(store),
        generation_(generation),
        tag_prefix_(tag_prefix),
        max_age_(options.max_age),
        allocation_(std::move(allocation)) {}

  void HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    const bool is_valid = forward.words.size() == 1 ? HandleWrite(forward, endpoint, channel)
                                                    : HandleRead(forward, endpoint, channel);
    if (!is_valid) ++counters_.malformed_forwards;
  }

  void HandleCompletion(const Completion& completion, Endpoint& endpoint, Channel& channel) {
    const uint64_t index = completion.tag & kTagMask;
    if (index == kNoReplyIndex) return;
    CAPSULE_CHECK(index < writes_.size(), "tag {:#x} is not the origin's", completion.tag);
    PendingWrite& write = writes_[index];
    PrefetchWrite(write);
    if (write.is_applied) return ConfirmLateWrite(index, completion, endpoint, channel);

    const std::span<const Word> words = completion.results;
    if (completion.outcome != Outcome::kReplied || words.size() != kMissNewLease) {
      return AbortWrite(index, ToStatus(completion), endpoint);
    }
    // The invalidation has replaced a generation of 0 by this origin's.
    if (words[kMissGeneration] != 0 &&
        !generation_.Observe(words[kMissGeneration], completion.epoch)) {
      return AbortWrite(index, MakeReplacedError(), endpoint);
    }
    if (Clock::now() > write.invalidation_time + kWriteStartLimit) {
      return InvalidateOrAbort(index, endpoint, channel);
    }
    ApplyWrite(write);
    if (Clock::now() > write.invalidation_time + kWriteEndLimit) {
      write.invalidation_count = 0;
      return ConfirmLateWrite(index, Completion{}, endpoint, channel);
    }
    FinishWrite(index, endpoint);
    // A key that has a row is refilled at once. The store may have kept another value than `value`.
    if (FindSkipReason(write.key, words[kMissState]) != nullptr) return;
    if (const auto stored = store_.Read(write.key_text); stored.ok() && FitsShape(*stored)) {
      Fill(channel, write.key, write.key_text, words[kMissState], words[kMissTime], *stored);
    }
  }

  const CacheOriginCounters& counters() const { return counters_; }

 private:
  struct PendingWrite {
    ReplyTarget target;
    CacheKey key;
    std::string key_text;
    std::string value;
    std::chrono::milliseconds ttl{};
    // When the latest invalidation was submitted.
    TimePoint invalidation_time;
    // Of the store, once is_applied is set.
    absl::Status status;
    uint32_t next_free_index = kNoIndex;
    uint8_t invalidation_count = 0;
    bool has_value = false;
    bool is_applied = false;
  };

  // Writes are rare, so their state is not in the CPU cache. This overlaps the misses.
  [[gnu::always_inline]] void PrefetchWrite(const PendingWrite& write) const {
    __builtin_prefetch(&write.target);
    __builtin_prefetch(&write.value);
    __builtin_prefetch(&write.next_free_index);
  }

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
    ++counters_.reads;
    if (!words.empty()) generation_.Observe(words[kMissGeneration], forward.target.epoch);
    const absl::StatusOr<std::optional<std::string_view>> value = ReadStore(*key_text);
    if (!value.ok()) {
      ++counters_.failed_reads;
      SendError(endpoint, forward.target, kOriginFailed, value.status());
      return true;
    }
    SendReply(endpoint, forward.target, value->has_value() ? kOriginOk : kOriginAbsent,
              value->value_or(""));
    ++(counters_.*FillAfterMiss(channel, key, *key_text, words, *value));
    return true;
  }

  absl::StatusOr<std::optional<std::string_view>> ReadStore(std::string_view key) {
    if (generation_.is_replaced()) return MakeReplacedError();
    absl::StatusOr<std::optional<std::string_view>> value = store_.Read(key);
    if (value.ok()) CAPSULE_RETURN_IF_ERROR(CheckValueSize(value->value_or("")));
    return value;
  }

  // `words` are the MissWords, or empty. Returns the counter of the read.
  Counter FillAfterMiss(Channel& channel, const CacheKey& key, std::string_view key_text,
                        std::span<const Word> words, std::optional<std::string_view> value) {
    if (words.empty()) return &CacheOriginCounters::direct_reads;
    if (words[kMissGeneration] != generation_.value()) {
      generation_.SubmitRestoration(channel, allocation_, tag_prefix_ | kNoReplyIndex);
      return &CacheOriginCounters::takeover_reads;
    }
    if (!FitsShape(value)) return &CacheOriginCounters::oversized_reads;
    const Word limit = key.tag + words[kMissGeneration] + words[kMissTime];
    Word state = words[kMissState];
    if (state - limit <= words[kMissTime]) return &CacheOriginCounters::single_capsule_reads;
    if (state < limit && words.size() > kMissNewLease) state = words[kMissNewLease];
    if (const Counter counter = FindSkipReason(key, state)) return counter;
    return Fill(channel, key, key_text, state, words[kMissTime], value);
  }

  bool FitsShape(std::optional<std::string_view> value) const {
    return !value || value->size() <= programs_.GetShape().value_bytes;
  }

  // Why the row of `key`, which has `state`, must not be filled. Null if it may.
  Counter FindSkipReason(const CacheKey& key, Word state) {
    if (!IsLease(state)) return &CacheOriginCounters::unadmitted_reads;
    if (generation_.IsTakingOver()) return &CacheOriginCounters::takeover_reads;
    if (write_counts_.empty() || !write_counts_.contains(key.hash)) return nullptr;
    return &CacheOriginCounters::contended_reads;
  }

  // The switch's clock showed `time_us` before `value` was read, so the row expires no later than
  // the store's item, however long the fill takes.
  Counter Fill(Channel& channel, const CacheKey& key, std::string_view key_text, Word lease,
               Word time_us, std::optional<std::string_view> value) {
    const std::chrono::microseconds lifetime = std::clamp(store_.GetTtl(key_text), {}, max_age_);
    if (lifetime.count() <= int64_t{kStateCodeMask}) return &CacheOriginCounters::expiring_reads;
    const Word deadline = generation_.value() + time_us + lifetime.count();
    if (!programs_.SubmitFill(channel, allocation_, key, lease, deadline, value,
                              tag_prefix_ | kNoReplyIndex)) {
      return &CacheOriginCounters::failed_reads;
    }
    ++counters_.fills;
    return &CacheOriginCounters::filled_reads;
  }

  bool HandleWrite(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    if (forward.arguments.size() != 1) return false;
    if (first_free_index_ != kNoIndex) PrefetchWrite(writes_[first_free_index_]);
    const auto header = std::bit_cast<WriteHeader>(forward.arguments[0]);
    const std::chrono::milliseconds ttl(Word{header.ttl_ms});
    if (header.key_size > programs_.GetShape().key_bytes ||
        header.key_size > forward.payload.size() || ttl > kMaxCacheTtl) {
      return false;
    }
    // The other origin may have applied another copy, so the outcome is unknown.
    if (!generation_.Observe(forward.words[0], forward.target.epoch)) {
      ++counters_.fenced_writes;
      SendError(endpoint, forward.target, kOriginFailed,
                generation_.is_replaced()
                    ? MakeReplacedError()
                    : absl::UnavailableError("the write was sent before this origin started"));
      return true;
    }
    std::optional<std::string_view> value;
    if (header.has_value != 0) value = forward.payload.substr(header.key_size);
    StartWrite(forward.target, forward.payload.substr(0, header.key_size), value, ttl, endpoint,
               channel);
    return true;
  }

  void StartWrite(const ReplyTarget& target, std::string_view key_text,
                  std::optional<std::string_view> value, std::chrono::milliseconds ttl,
                  Endpoint& endpoint, Channel& channel) {
    if (first_free_index_ == kNoIndex) {
      if (writes_.size() == kNoReplyIndex) {
        return SendAbort(endpoint, target,
                         absl::ResourceExhaustedError("the origin has too many pending writes"));
      }
      first_free_index_ = writes_.size();
      writes_.emplace_back();
    }
    const uint32_t index = first_free_index_;
    PendingWrite& write = writes_[index];
    first_free_index_ = write.next_free_index;
    write.target = target;
    write.key = programs_.EncodeKey(key_text, target.allocation_id);
    write_counts_.prefetch(write.key.hash);
    write.key_text = key_text;
    write.value = value.value_or("");
    write.has_value = value.has_value();
    write.ttl = ttl;
    write.invalidation_count = 0;
    write.is_applied = false;
    ++write_counts_[write.key.hash];
    InvalidateOrAbort(index, endpoint, channel);
  }

  absl::Status SubmitInvalidation(uint32_t index, Channel& channel) {
    PendingWrite& write = writes_[index];
    if (++write.invalidation_count > kMaxInvalidationCount) {
      return absl::UnavailableError("the switch did not acknowledge the invalidation in time");
    }
    write.invalidation_time = Clock::now();
    const CacheCapsule capsule = programs_.MakeInvalidation(write.key, generation_.value());
    if (capsule.Submit(channel, allocation_, tag_prefix_ | index)) return absl::OkStatus();
    return absl::ResourceExhaustedError("the origin has too many pending capsules");
  }

  void InvalidateOrAbort(uint32_t index, Endpoint& endpoint, Channel& channel) {
    if (const absl::Status status = SubmitInvalidation(index, channel); !status.ok()) {
      AbortWrite(index, status, endpoint);
    }
  }

  void ApplyWrite(PendingWrite& write) {
    std::optional<std::string_view> value;
    if (write.has_value) value = write.value;
    write.status = value && write.ttl.count() > 0
                       ? store_.WriteWithTtl(write.key_text, *value, write.ttl)
                       : store_.Write(write.key_text, value);
    write.is_applied = true;
    if (write.status.ok()) ++counters_.applied_writes;
  }

  // Invalidates until `completion` is an acknowledgement. See kWriteEndLimit.
  void ConfirmLateWrite(uint32_t index, const Completion& completion, Endpoint& endpoint,
                        Channel& channel) {
    if (completion.outcome != Outcome::kReplied) {
      const absl::Status status = SubmitInvalidation(index, channel);
      if (status.ok()) return;
      writes_[index].status.Update(status);
    }
    FinishWrite(index, endpoint);
  }

  void FinishWrite(uint32_t index, Endpoint& endpoint) {
    const PendingWrite& write = ReleaseWrite(index);
    if (write.status.ok()) return SendReply(endpoint, write.target, kOriginOk);
    SendError(endpoint, write.target, kOriginFailed, write.status);
  }

  void AbortWrite(uint32_t index, const absl::Status& reason, Endpoint& endpoint) {
    SendAbort(endpoint, ReleaseWrite(index).target, reason);
  }

  void SendAbort(Endpoint& endpoint, const ReplyTarget& target, const absl::Status& reason) {
    ++counters_.aborted_writes;
    SendError(endpoint, target, kOriginAborted, reason);
  }

  // Deregisters the key. The entry stays intact until the next write starts.
  const PendingWrite& ReleaseWrite(uint32_t index) {
    PendingWrite& write = writes_[index];
    const auto count = write_counts_.find(write.key.hash);
    CAPSULE_CHECK(count != write_counts_.end(), "write {} completed twice", index);
    if (--count->second == 0) write_counts_.erase(count);
    write.next_free_index = std::exchange(first_free_index_, index);
    return write;
  }

  // A miss without a fill uses only the first 64 bytes.
  const CachePrograms& programs_;
  CacheStore& store_;
  CacheGeneration generation_;
  CacheOriginCounters counters_;
  const uint64_t tag_prefix_;
  const std::chrono::milliseconds max_age_;
  const Allocation allocation_;
  // The pending writes of each key hash.
  absl::flat_hash_map<Word, uint32_t> write_counts_;
  // Entries are reused, with the capacity of their strings.
  std::vector<PendingWrite> writes_;
  uint32_t first_free_index_ = kNoIndex;
};

absl::StatusOr<std::unique_ptr<CacheOrigin>> CacheOrigin::Open(const Allocation& allocation,
                                                               CacheStore& store,
                                                               uint64_t tag_prefix,
                                                               const CacheOriginOptions& options,
                                                               uint32_t local_ip) {
  if ((tag_prefix & kTagMask) != 0) {
    return MakeInvalidArgument("tag_prefix is {:#x}, but its bits {:#x} must be zero", tag_prefix,
                               kTagMask);
  }
  if (options.max_age.count() < 10 || options.max_age > kMaxCacheAge) {
    return MakeInvalidArgument("max_age is {} ms, but must be from 10 ms to {} hours",
                               options.max_age.count(), kMaxCacheAge.count());
  }
  const std::optional<CacheShape> shape = FindCacheShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "Cache");
  CAPSULE_ASSIGN_OR_RETURN(const auto generation, CacheGeneration::Claim(allocation, local_ip));
  return std::unique_ptr<CacheOrigin>(new CacheOrigin(
      std::make_unique<Impl>(allocation, *shape, generation, store, tag_prefix, options)));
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

const CacheOriginCounters& CacheOrigin::GetCounters() const { return impl_->counters(); }

}  // namespace capsule::services
