#include "capsule/services/cache.h"

#include "base/status.h"
#include "capsule/services/shards.h"
#include "client_limits/limits.h"
#include "security/crypto.h"
#include "services/admission_policy.h"
#include "services/cache_protocol.h"
#include "services/cache_read_sampler.h"
#include "services/cache_steps.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr uint32_t kMaxRepeatWindow = 1 << 24;

[[gnu::cold, gnu::noinline]] absl::Status MakeKeySizeError(size_t key_size, uint32_t key_bytes) {
  return MakeInvalidArgument("the key has {} bytes, but the cache has key_bytes {}", key_size,
                             key_bytes);
}

// A key that two shards held could be stale in one of them.
[[gnu::noinline]] absl::Status CheckShard(std::string_view key, uint32_t shard_index,
                                          uint32_t shard_count) {
  const uint32_t key_index = GetShardIndex(key, shard_count);
  if (key_index == shard_index) return absl::OkStatus();
  return MakeInvalidArgument(
      "the key belongs to shard {} of {}, but this cache is shard {}; open all shards and select "
      "one by the key",
      key_index, shard_count, shard_index);
}

absl::Status SubmitCapsule(const CacheCapsule& capsule, Channel& channel,
                           const Allocation& allocation, uint64_t tag) {
  return capsule.Submit(channel, allocation, tag) ? absl::OkStatus() : MakeChannelFullError();
}

using WritePayload = std::array<char, kMaxCacheKeyBytes + kMaxCapsuleValueBytes>;
static_assert(sizeof(WritePayload) <= kMaxPayloadBytes);

absl::Status CheckTtl(std::chrono::milliseconds ttl) {
  if (ttl.count() >= 0 && ttl <= kMaxCacheTtl) return absl::OkStatus();
  return MakeInvalidArgument("ttl is {} ms, but must be from 0 to {} days", ttl.count(),
                             kMaxCacheTtl.count());
}

}  // namespace

absl::StatusOr<Cache> Cache::Open(const Allocation& allocation, const CacheOptions& options) {
  if (!(options.admission_probability >= 0 && options.admission_probability <= 1)) {
    return MakeInvalidArgument("admission_probability is {}, but must be from 0 to 1",
                               options.admission_probability);
  }
  if (options.repeat_window > kMaxRepeatWindow) {
    return MakeInvalidArgument("repeat_window is {}, but the limit is {}", *options.repeat_window,
                               kMaxRepeatWindow);
  }
  const AllocationSpec spec = allocation.GetInfo().spec;
  const std::optional<CacheLayout> layout = FindCacheLayout(spec.tables);
  if (!layout) return MakeWrongTablesError(allocation, "Cache");
  Cache cache(allocation, CachePrograms::Get(*layout), options);
  cache.shard_count_ = spec.shard_count;
  cache.shard_index_ = spec.shard_index;
  if (options.sample_reads || spec.max_word_count != 0) {
    CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open({.max_pending = kMaxPendingCapsules}));
    cache.sampler_ = std::make_shared<ReadSampler>(allocation, std::move(channel));
  }
  if (spec.shard_count == 0 && cache.sampler_ == nullptr) {
    cache.plain_key_limit_ = layout->key_bytes + 1;
  }
  return cache;
}

Cache::Cache(Allocation allocation, const CachePrograms& programs, const CacheOptions& options)
    : allocation_(std::move(allocation)),
      allocation_id_(allocation_.GetId()),
      programs_(&programs),
      admission_state_(GenerateRandomUint64()) {
  if (!UsesRowPlanner(programs.GetShape(), options)) {
    admission_policy_ = std::allocate_shared<AdmissionPolicy>(
        HotAllocator<AdmissionPolicy>(), options, allocation_.GetInfo().spec.tables.back());
  }
}

std::pair<Admission, Word> Cache::ChooseAdmission(Word key_hash) {
  if (admission_policy_ == nullptr) {
    return {Admission::kByOrigin, std::exchange(admission_state_, key_hash)};
  }
  const bool admit = admission_policy_->ShouldAdmit(key_hash, admission_state_);
  return {admit ? Admission::kImmediate : Admission::kNone, 0};
}

CacheShape Cache::GetShape() const { return programs_->GetShape(); }

absl::Status Cache::CheckKey(std::string_view key) const {
  if (key.size() <= programs_->GetShape().key_bytes) [[likely]] {
    return shard_count_ == 0 ? absl::OkStatus() : CheckShard(key, shard_index_, shard_count_);
  }
  return MakeKeySizeError(key.size(), programs_->GetShape().key_bytes);
}

absl::Status Cache::CheckWrite(std::string_view key, std::optional<std::string_view> value,
                               std::chrono::milliseconds ttl) const {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  CAPSULE_RETURN_IF_ERROR(CheckTtl(ttl));
  return CheckValueSize(value.value_or(""));
}

absl::StatusOr<std::optional<std::string>> Cache::Get(Channel& channel, std::string_view key) {
  CAPSULE_ASSIGN_OR_RETURN(CacheOperation operation, PrepareRead(key));
  operation.Run(channel);
  CAPSULE_ASSIGN_OR_RETURN(const CacheRead read, operation.GetResult());
  return std::optional<std::string>(read.value);
}

absl::Status Cache::Put(Channel& channel, std::string_view key, std::string_view value,
                        std::chrono::milliseconds ttl) {
  return Write(channel, key, value, ttl);
}

absl::Status Cache::Delete(Channel& channel, std::string_view key) {
  return Write(channel, key, std::nullopt, {});
}

absl::Status Cache::Write(Channel& channel, std::string_view key,
                          std::optional<std::string_view> value,
                          std::chrono::milliseconds ttl) const {
  CAPSULE_ASSIGN_OR_RETURN(CacheOperation operation, PrepareWrite(key, value, ttl));
  operation.Run(channel);
  return operation.GetResult().status();
}

absl::StatusOr<CacheOperation> Cache::PrepareRead(std::string_view key) {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  const auto [admission, previous_key_hash] = ChooseAdmission(encoded.hash);
  if (sampler_ != nullptr) sampler_->RecordRead({encoded.hash, admission, ReadMode::kHead});
  return CacheOperation(allocation_, std::make_unique<ReadSteps>(*programs_, key, encoded,
                                                                 admission, previous_key_hash));
}

absl::StatusOr<CacheOperation> Cache::PrepareWrite(std::string_view key,
                                                   std::optional<std::string_view> value,
                                                   std::chrono::milliseconds ttl) const {
  CAPSULE_RETURN_IF_ERROR(CheckWrite(key, value, ttl));
  const Word transfer_id =
      value.value_or("").size() > kMaxCapsuleValueBytes ? GenerateRandomUint64() : 0;
  return CacheOperation(allocation_,
                        std::make_unique<WriteSteps>(*programs_, key, value, ttl, transfer_id));
}

absl::Status Cache::Invalidate(Channel& channel, std::string_view key) const {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  return ToStatus(programs_->MakeInvalidation(encoded).Call(channel, allocation_));
}

absl::StatusOr<std::vector<HitRatioEstimate>> Cache::EstimateHitRatios(Channel& channel) const {
  const auto kind = static_cast<char>(SizingKind::kQuery);
  const Completion completion =
      channel.Call(allocation_, GetSizingProgram(), {.payload = {&kind, 1}, .idempotent = true});
  if (GetOriginCode(completion) != kOriginOk) return MakeOriginError(completion);
  std::vector<HitRatioEstimate> estimates(completion.payload.size() / sizeof(HitRatioEstimate));
  if (estimates.empty()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the origin of allocation {} has no samples; read from the cache with the "
                     "option sample_reads",
                     FormatAllocationId(allocation_id_));
  }
  completion.payload.copy(reinterpret_cast<char*>(estimates.data()),
                          std::span(estimates).size_bytes());
  return estimates;
}

absl::Status Cache::SubmitInvalidation(Channel& channel, std::string_view key, uint64_t tag) const {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  return SubmitCapsule(programs_->MakeInvalidation(encoded), channel, allocation_, tag);
}

void Cache::PrefetchRead(std::string_view key) const {
  // A digest costs more than the CPU cache miss.
  if (admission_policy_ == nullptr ||
      key.size() > std::min<size_t>(programs_->GetShape().key_bytes, sizeof(CacheKey::Bytes))) {
    return;
  }
  admission_policy_->Prefetch(programs_->EncodeKey(key, allocation_id_).hash);
}

[[gnu::flatten]] absl::Status Cache::SubmitRead(Channel& channel, std::string_view key,
                                                uint64_t tag) {
  if (key.size() >= plain_key_limit_) [[unlikely]] {
    return SubmitCheckedRead(channel, key, tag);
  }
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  const auto [admission, previous_key_hash] = ChooseAdmission(encoded.hash);
  return SubmitCapsule(programs_->MakeRead(encoded, key, ReadMode::kSingleRow, admission,
                                           previous_key_hash, channel.GetTimeout()),
                       channel, allocation_, tag);
}

[[gnu::noinline]] absl::Status Cache::SubmitCheckedRead(Channel& channel, std::string_view key,
                                                        uint64_t tag) {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  const auto [admission, previous_key_hash] = ChooseAdmission(encoded.hash);
  const CacheCapsule capsule = programs_->MakeRead(encoded, key, ReadMode::kSingleRow, admission,
                                                   previous_key_hash, channel.GetTimeout());
  if (!capsule.Submit(channel, allocation_, tag)) return MakeChannelFullError();
  if (sampler_ != nullptr) sampler_->RecordRead({encoded.hash, admission, ReadMode::kSingleRow});
  return absl::OkStatus();
}

absl::Status Cache::SubmitWrite(Channel& channel, std::string_view key,
                                std::optional<std::string_view> value, uint64_t tag,
                                std::chrono::milliseconds ttl) {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  CAPSULE_RETURN_IF_ERROR(CheckTtl(ttl));
  if (value.value_or("").size() > kMaxCapsuleValueBytes) {
    return MakeInvalidArgument(
        "the value has {} bytes, but SubmitWrite carries {}; use Put or PrepareWrite",
        value->size(), kMaxCapsuleValueBytes);
  }
  WritePayload payload;
  size_t size = key.copy(payload.data(), kMaxCacheKeyBytes);
  if (value) size += value->copy(payload.data() + size, kMaxCapsuleValueBytes);
  const WriteHeader header = {value ? kInlineValue : kNoValue, key.size(),
                              static_cast<Word>(ttl.count())};
  return SubmitCapsule(programs_->MakeWrite(header, channel.GetTimeout(), {payload.data(), size}),
                       channel, allocation_, tag);
}

absl::StatusOr<CacheRead> Cache::ParseRead(const Completion& completion) {
  // Filled in place: copying a CacheRead that was just built stalls on store forwarding.
  absl::StatusOr<CacheRead> read(absl::in_place);
  if (const std::optional<CacheRow> row = CacheRow::Parse(completion); row && !row->IsHead()) {
    if (row->HasValue()) read->value.emplace(row->bytes.data(), row->GetValueSize());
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
