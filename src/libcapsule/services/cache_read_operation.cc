// CacheReadOperation, and the method of Cache that prepares one.
#include "base/check.h"
#include "capsule/services/cache.h"
#include "services/admission_policy.h"
#include "services/cache_chunks.h"
#include "services/tables.h"

namespace capsule::services {

struct CacheReadOperation::Impl {
  enum class Step : uint8_t { kReadHead, kReadChunks, kRefetch, kEnded };

  CacheCapsule MakeCapsule(uint32_t index, const Channel& channel) const {
    const ReadMode mode = step == Step::kReadHead ? ReadMode::kHead : ReadMode::kRefetch;
    CacheCapsule capsule = step == Step::kReadChunks
                               ? programs.MakeLookup(assembler.GetChunkKey(index))
                               : programs.MakeRead(key, key_text, mode, admission,
                                                   previous_key_hash, channel.GetTimeout());
    // For a chunk, the origin's error ends the wait for a silent switch.
    capsule.bypass = has_bypassed ? Bypass::kAlways : Bypass::kIfUnavailable;
    return capsule;
  }

  // `completion` is the last of the current step. Returns the next step.
  Step FinishStep(const Completion& completion) {
    if (step == Step::kReadChunks) {
      if (!assembler.IsComplete()) return Step::kRefetch;
      result = CacheRead{assembler.value(), /*hit=*/true};
      return Step::kEnded;
    }
    if (const std::optional<CacheRow> row = CacheRow::Parse(completion); row && row->IsHead()) {
      assembler.Start(key.hash, *row);
      return Step::kReadChunks;
    }
    result = Cache::ParseRead(completion);
    if (result.ok() && result->value) result->value = assembler.value().assign(*result->value);
    return Step::kEnded;
  }

  const Allocation allocation;
  const CachePrograms& programs;
  const std::string key_text;
  const CacheKey key;
  const Admission admission;
  const Word previous_key_hash;
  Step step = Step::kReadHead;
  // The operation waits for a silent switch only once.
  bool has_bypassed = false;
  uint32_t completion_count = 0;
  ChunkAssembler assembler{};
  // Its value is in `assembler`.
  absl::StatusOr<CacheRead> result{};
};

absl::StatusOr<CacheReadOperation> Cache::PrepareRead(std::string_view key) {
  CAPSULE_RETURN_IF_ERROR(CheckKey(key));
  const CacheKey encoded = programs_->EncodeKey(key, allocation_id_);
  const auto [admission, previous_key_hash] = ChooseAdmission(encoded.hash);
  using Impl = CacheReadOperation::Impl;
  return CacheReadOperation(std::unique_ptr<Impl>(
      new Impl{allocation_, *programs_, std::string(key), encoded, admission, previous_key_hash}));
}

CacheReadOperation::CacheReadOperation(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
CacheReadOperation::CacheReadOperation(CacheReadOperation&&) noexcept = default;
CacheReadOperation& CacheReadOperation::operator=(CacheReadOperation&&) noexcept = default;
CacheReadOperation::~CacheReadOperation() = default;

uint32_t CacheReadOperation::GetCapsuleCount() const {
  if (impl_->step == Impl::Step::kReadChunks) return impl_->assembler.GetChunkCount();
  return impl_->step == Impl::Step::kEnded ? 0 : 1;
}

absl::Status CacheReadOperation::SubmitCapsule(Channel& channel, uint32_t index,
                                               uint64_t tag) const {
  CAPSULE_CHECK(index < GetCapsuleCount(), "index is {}, but the step has {} capsules", index,
                GetCapsuleCount());
  if (impl_->MakeCapsule(index, channel).Submit(channel, impl_->allocation, tag))
    return absl::OkStatus();
  return MakeChannelFullError();
}

bool CacheReadOperation::HandleCompletion(const Completion& completion) {
  CAPSULE_CHECK(GetCapsuleCount() > 0, "the operation with tag {:#x} has ended", completion.tag);
  if (impl_->step == Impl::Step::kReadChunks) impl_->assembler.AddChunk(completion);
  impl_->has_bypassed |= completion.bypassed;
  if (++impl_->completion_count < GetCapsuleCount()) return false;
  impl_->completion_count = 0;
  impl_->step = impl_->FinishStep(completion);
  return true;
}

void CacheReadOperation::Run(Channel& channel) {
  while (const uint32_t count = GetCapsuleCount()) {
    uint32_t index = 0;
    // Poll would also return the completions of the caller's own capsules.
    if (count > 1 && channel.GetPendingCount() == 0) {
      while (index < count && SubmitCapsule(channel, index, 0).ok()) ++index;
      while (channel.GetPendingCount() > 0) {
        for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
          HandleCompletion(completion);
        }
      }
    }
    for (; index < count; ++index) {
      HandleCompletion(impl_->MakeCapsule(index, channel).Call(channel, impl_->allocation));
    }
  }
}

absl::StatusOr<CacheRead> CacheReadOperation::GetResult() const {
  CAPSULE_CHECK(GetCapsuleCount() == 0, "the operation has {} capsules left", GetCapsuleCount());
  return impl_->result;
}

}  // namespace capsule::services
