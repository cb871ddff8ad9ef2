#include "capsule/services/cache_origin.h"

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "services/cache_protocol.h"
#include "services/duplicate_filter.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The low bits of an invalidation's tag are the index of its write.
constexpr uint64_t kFillIndex = CacheOrigin::kTagMask;
constexpr uint32_t kNoIndex = UINT32_MAX;
constexpr size_t kMaxErrorBytes = 256;

void SendReply(Endpoint& endpoint, const ReplyTarget& target, OriginCode code,
               std::string_view payload = {}) {
  const Word word = code;
  endpoint.Reply(target, {&word, 1}, payload);
}

void SendError(Endpoint& endpoint, const ReplyTarget& target, OriginCode code,
               const absl::Status& status) {
  SendReply(endpoint, target, code, GetMessage(status).substr(0, kMaxErrorBytes));
}

}  // namespace

absl::StatusOr<std::optional<std::string_view>> MemoryStore::Read(std::string_view key) {
  const auto entry = values_.find(key);
  if (entry == values_.end()) return std::nullopt;
  return entry->second;
}

absl::Status MemoryStore::Write(std::string_view key, std::optional<std::string_view> value) {
  if (value) {
    values_[std::string(key)] = *value;
  } else {
    values_.erase(std::string(key));
  }
  return absl::OkStatus();
}

// Follows the two rules of cache_protocol.h.
class alignas(64) CacheOrigin::Impl {
 public:
  Impl(Allocation allocation, const CacheShape& shape, CacheStore& store, uint64_t tag_prefix)
      : programs_(CachePrograms::Get(shape)),
        store_(store),
        tag_prefix_(tag_prefix),
        allocation_(std::move(allocation)) {}

  void HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    const std::optional<CacheMiss> miss = programs_.ParseMiss(forward);
    const bool valid = miss ? ServeMiss(*miss, forward.target, endpoint, channel)
                            : StartWrite(forward, endpoint, channel);
    if (!valid) ++counters_.malformed_forwards;
  }

  void HandleCompletion(const Completion& completion, Endpoint& endpoint, Channel& channel) {
    const uint64_t index = completion.tag & kTagMask;
    if (index == kFillIndex) return;
    CAPSULE_CHECK(index < writes_.size(), "tag {:#x} is not the origin's", completion.tag);
    PendingWrite& write = writes_[index];
    PrefetchWrite(write);
    const auto count = write_counts_.find(write.key.hash());
    CAPSULE_CHECK(count != write_counts_.end(), "tag {:#x} completed twice", completion.tag);
    if (--count->second == 0) write_counts_.erase(count);
    write.next_free_index = std::exchange(first_free_index_, index);

    if (completion.outcome != Outcome::kReplied || completion.results.size() != 1) {
      AbortWrite(endpoint, write.target, ToStatus(completion));
      return;
    }
    std::optional<std::string_view> value;
    if (write.has_value) value = write.value;
    if (const absl::Status status = store_.Write(write.key_text, value); !status.ok()) {
      SendError(endpoint, write.target, kOriginFailed, status);
      return;
    }
    ++counters_.applied_writes;
    SendReply(endpoint, write.target, kOriginOk);
    // A key that has a row is refilled at once. The store may have kept another value than `value`.
    if (!CanFill(write.key, completion.results[0])) return;
    if (const auto stored = store_.Read(write.key_text); stored.ok()) {
      Fill(channel, write.key, completion.results[0], *stored);
    }
  }

  const CacheOriginCounters& counters() const { return counters_; }

 private:
  struct PendingWrite {
    ReplyTarget target;
    CacheKey key;
    std::string key_text;
    std::string value;
    bool has_value = false;
    uint32_t next_free_index = kNoIndex;
  };

  // Writes are rare, so their state is not in the CPU cache. This overlaps the misses.
  [[gnu::always_inline]] void PrefetchWrite(const PendingWrite& write) const {
    __builtin_prefetch(&write.target);
    __builtin_prefetch(&write.key_text);
    __builtin_prefetch(&write.next_free_index);
  }

  bool ServeMiss(const CacheMiss& miss, const ReplyTarget& target, Endpoint& endpoint,
                 Channel& channel) {
    CacheKey::Bytes buffer;
    const std::optional<std::string_view> key = miss.key.Decode(buffer);
    if (!key) return false;
    ++counters_.reads;
    const absl::StatusOr<std::optional<std::string_view>> value = store_.Read(*key);
    if (!value.ok()) {
      SendError(endpoint, target, kOriginFailed, value.status());
      return true;
    }
    const std::string_view bytes = value->value_or("");
    if (bytes.size() > kMaxOriginValueBytes) {
      SendError(endpoint, target, kOriginFailed,
                MakeInvalidArgument("the value has {} bytes, but the limit is {}", bytes.size(),
                                    kMaxOriginValueBytes));
      return true;
    }
    SendReply(endpoint, target, value->has_value() ? kOriginOk : kOriginAbsent, bytes);
    if (CanFill(miss.key, miss.state)) Fill(channel, miss.key, miss.state, *value);
    return true;
  }

  bool StartWrite(const Forward& forward, Endpoint& endpoint, Channel& channel) {
    const std::span<const Word> words = forward.arguments;
    if (words.size() != kWriteWordCount) return false;
    const CacheKey key = {{words[kWriteHash], words[kWriteTag], words[kWriteTail]}};
    if (first_free_index_ != kNoIndex) PrefetchWrite(writes_[first_free_index_]);
    write_counts_.prefetch(key.hash());
    CacheKey::Bytes buffer;
    const std::optional<std::string_view> key_text = key.Decode(buffer);
    if (!key_text || key_text->size() > programs_.GetShape().key_bytes) return false;
    if (!duplicate_filter_.Accept(words[kWriteWriterId], words[kWriteSequence])) {
      ++counters_.duplicate_writes;
      return true;
    }
    if (first_free_index_ == kNoIndex && writes_.size() < kFillIndex) {
      first_free_index_ = writes_.size();
      writes_.emplace_back();
    }
    if (first_free_index_ == kNoIndex ||
        !programs_.SubmitInvalidation(channel, allocation_, key, tag_prefix_ | first_free_index_)) {
      AbortWrite(endpoint, forward.target,
                 absl::ResourceExhaustedError("the origin has too many pending capsules"));
      return true;
    }
    PendingWrite& write = writes_[first_free_index_];
    first_free_index_ = write.next_free_index;
    write.target = forward.target;
    write.key = key;
    write.key_text = *key_text;
    write.value = forward.payload;
    write.has_value = words[kWriteHasValue] != 0;
    ++write_counts_[key.hash()];
    return true;
  }

  void AbortWrite(Endpoint& endpoint, const ReplyTarget& target, const absl::Status& reason) {
    ++counters_.aborted_writes;
    SendError(endpoint, target, kOriginAborted, reason);
  }

  bool CanFill(const CacheKey& key, Word state) const {
    return IsLease(state) && (write_counts_.empty() || !write_counts_.contains(key.hash()));
  }

  void Fill(Channel& channel, const CacheKey& key, Word lease,
            std::optional<std::string_view> value) {
    if (value && value->size() > programs_.GetShape().value_bytes) return;
    if (programs_.SubmitFill(channel, allocation_, key, lease, value, tag_prefix_ | kFillIndex)) {
      ++counters_.fills;
    }
  }

  // A miss uses the members up to write_counts_.
  const CachePrograms& programs_;
  CacheStore& store_;
  CacheOriginCounters counters_;
  const uint64_t tag_prefix_;
  const Allocation allocation_;
  // The pending writes of each key hash.
  absl::flat_hash_map<Word, uint32_t> write_counts_;
  // Entries are reused, with the capacity of their strings.
  std::vector<PendingWrite> writes_;
  uint32_t first_free_index_ = kNoIndex;
  DuplicateFilter duplicate_filter_;
};

absl::StatusOr<std::unique_ptr<CacheOrigin>> CacheOrigin::Open(const Allocation& allocation,
                                                               CacheStore& store,
                                                               uint64_t tag_prefix) {
  if ((tag_prefix & kTagMask) != 0) {
    return MakeInvalidArgument("tag_prefix is {:#x}, but its bits {:#x} must be zero", tag_prefix,
                               kTagMask);
  }
  const std::optional<CacheShape> shape = FindCacheShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "Cache");
  return std::unique_ptr<CacheOrigin>(
      new CacheOrigin(std::make_unique<Impl>(allocation, *shape, store, tag_prefix)));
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
