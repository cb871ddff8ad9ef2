#include "capsule/services/cache.h"

#include <absl/random/random.h>

#include "base/status.h"
#include "services/admission_policy.h"
#include "services/cache_protocol.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr uint32_t kMaxRepeatWindow = 1 << 24;

[[gnu::cold, gnu::noinline]] absl::Status MakeKeySizeError(size_t key_size, uint32_t key_bytes) {
  return MakeInvalidArgument("the key has {} bytes, but the cache has key_bytes {}", key_size,
                             key_bytes);
}

// The words and the request of one capsule. It is not copyable because the request points into it.
class CacheCapsule {
 public:
  CacheCapsule() = default;
  CacheCapsule(const CacheCapsule&) = delete;
  CacheCapsule& operator=(const CacheCapsule&) = delete;

  absl::Status PrepareRead(const CachePrograms& programs, std::string_view key, uint64_t tag) {
    if (key.size() > programs.GetShape().key_bytes) [[unlikely]] {
      return MakeKeySizeError(key.size(), programs.GetShape().key_bytes);
    }
    key_ = CacheKey::Encode(key);
    request_ = {.arguments = programs.GetKeyArguments(key_), .tag = tag, .idempotent = true};
    return absl::OkStatus();
  }

  // Turns a prepared read into a write. An origin that restarts forgets the sequence numbers that
  // it has seen, so a write is never resent.
  absl::Status ConvertToWrite(std::optional<std::string_view> value, uint64_t writer_id,
                              uint64_t sequence) {
    if (value && value->size() > kMaxOriginValueBytes) {
      return MakeInvalidArgument("the value has {} bytes, but the limit is {}", value->size(),
                                 kMaxOriginValueBytes);
    }
    write_words_ = {key_.hash(), key_.tag(), key_.tail(), writer_id, sequence, Word{!!value}};
    request_ = {.arguments = write_words_, .payload = value.value_or(""), .tag = request_.tag};
    return absl::OkStatus();
  }

  Word GetKeyHash() const { return key_.hash(); }
  const Request& request() const { return request_; }

 private:
  CacheKey key_;
  std::array<Word, kWriteWordCount> write_words_;
  Request request_;
};

bool IsOriginReply(const Completion& completion) {
  return completion.outcome == Outcome::kEndpointReplied && completion.results.size() == 1 &&
         completion.results[0] <= kOriginFailed;
}

// kOriginFailed for anything but a reply of the origin.
OriginCode GetOriginCode(const Completion& completion) {
  return IsOriginReply(completion) ? static_cast<OriginCode>(completion.results[0]) : kOriginFailed;
}

// Requires the code kOriginAborted or kOriginFailed.
[[gnu::cold]] absl::Status MakeOriginError(const Completion& completion) {
  if (!completion.IsOk()) return ToStatus(completion);
  if (!IsOriginReply(completion)) {
    return absl::InternalError("the reply is not that of a cache or its origin");
  }
  if (GetOriginCode(completion) == kOriginAborted) {
    return MakeError(absl::StatusCode::kAborted, "the write was not applied: {}",
                     completion.payload);
  }
  return MakeError(absl::StatusCode::kUnknown, "the origin failed: {}", completion.payload);
}

}  // namespace

absl::StatusOr<Cache> Cache::Open(const Allocation& allocation, const CacheOptions& options) {
  if (!(options.admission_probability >= 0 && options.admission_probability <= 1)) {
    return MakeInvalidArgument("admission_probability is {}, but must be from 0 to 1",
                               options.admission_probability);
  }
  if (options.repeat_window > kMaxRepeatWindow) {
    return MakeInvalidArgument("repeat_window is {}, but the limit is {}", options.repeat_window,
                               kMaxRepeatWindow);
  }
  const std::optional<CacheShape> shape = FindCacheShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "Cache");
  return Cache(allocation, CachePrograms::Get(*shape), options);
}

Cache::Cache(Allocation allocation, const CachePrograms& programs, const CacheOptions& options)
    : allocation_(std::move(allocation)),
      programs_(&programs),
      admission_policy_(std::make_shared<AdmissionPolicy>(options)),
      writer_id_(absl::BitGen()()),
      random_state_(writer_id_) {}

CacheShape Cache::GetShape() const { return programs_->GetShape(); }

const Program& Cache::SelectReadProgram(Word key_hash) {
  return programs_->GetReadProgram(admission_policy_->ShouldAdmit(key_hash, random_state_));
}

absl::StatusOr<std::optional<std::string>> Cache::Get(Channel& channel, std::string_view key) {
  CacheCapsule capsule;
  CAPSULE_RETURN_IF_ERROR(capsule.PrepareRead(*programs_, key, 0));
  const Program& program = SelectReadProgram(capsule.GetKeyHash());
  CAPSULE_ASSIGN_OR_RETURN(const CacheRead read,
                           ParseRead(channel.Call(allocation_, program, capsule.request())));
  return std::optional<std::string>(read.value);
}

absl::Status Cache::Put(Channel& channel, std::string_view key, std::string_view value) {
  return Write(channel, key, value);
}

absl::Status Cache::Delete(Channel& channel, std::string_view key) {
  return Write(channel, key, std::nullopt);
}

absl::Status Cache::Write(Channel& channel, std::string_view key,
                          std::optional<std::string_view> value) {
  CacheCapsule capsule;
  CAPSULE_RETURN_IF_ERROR(capsule.PrepareRead(*programs_, key, 0));
  CAPSULE_RETURN_IF_ERROR(capsule.ConvertToWrite(value, writer_id_, ++write_sequence_));
  return ParseWrite(channel.Call(allocation_, programs_->GetWriteProgram(), capsule.request()));
}

void Cache::PrefetchRead(std::string_view key) const {
  if (key.size() <= kMaxCacheKeyBytes) admission_policy_->Prefetch(CacheKey::Encode(key).hash());
}

[[gnu::flatten]] absl::Status Cache::SubmitRead(Channel& channel, std::string_view key,
                                                uint64_t tag) {
  CacheCapsule capsule;
  CAPSULE_RETURN_IF_ERROR(capsule.PrepareRead(*programs_, key, tag));
  const Program& program = SelectReadProgram(capsule.GetKeyHash());
  if (channel.Submit(allocation_, program, capsule.request())) return absl::OkStatus();
  return MakeChannelFullError();
}

absl::Status Cache::SubmitWrite(Channel& channel, std::string_view key,
                                std::optional<std::string_view> value, uint64_t tag) {
  CacheCapsule capsule;
  CAPSULE_RETURN_IF_ERROR(capsule.PrepareRead(*programs_, key, tag));
  CAPSULE_RETURN_IF_ERROR(capsule.ConvertToWrite(value, writer_id_, ++write_sequence_));
  if (channel.Submit(allocation_, programs_->GetWriteProgram(), capsule.request())) {
    return absl::OkStatus();
  }
  return MakeChannelFullError();
}

absl::StatusOr<CacheRead> Cache::ParseRead(const Completion& completion) {
  // Filled in place: copying a CacheRead that was just built stalls on store forwarding.
  absl::StatusOr<CacheRead> read(absl::in_place);
  const std::optional<CacheRead> hit = completion.outcome == Outcome::kReplied
                                           ? CachePrograms::ParseHit(completion.results)
                                           : std::nullopt;
  if (hit) {
    if (hit->value) read->value.emplace(hit->value->data(), hit->value->size());
    read->hit = true;
  } else if (const OriginCode code = GetOriginCode(completion); code == kOriginOk) {
    read->value.emplace(completion.payload);
  } else if (code != kOriginAbsent) {
    read = MakeOriginError(completion);
  }
  return read;
}

absl::Status Cache::ParseWrite(const Completion& completion) {
  return GetOriginCode(completion) <= kOriginAbsent ? absl::OkStatus()
                                                    : MakeOriginError(completion);
}

}  // namespace capsule::services
