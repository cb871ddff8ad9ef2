#include "services/cache_steps.h"

#include "client_limits/limits.h"

namespace capsule::services {
namespace {

// An origin that is short of room drops idle transfers, and keeps no value for a download that
// waits.
constexpr uint8_t kMaxRestartCount = 8;

}  // namespace

bool CacheSteps::HandleCompletion(const Completion& completion) {
  RecordCompletion(completion);
  has_bypassed_ |= completion.bypassed;
  if (++completion_count_ < capsule_count_) return false;
  completion_count_ = 0;
  capsule_count_ = FinishStep(completion);
  return true;
}

bool CacheSteps::IsThrottled(const Completion& completion) const {
  // A capsule whose repeat is throttled ends at once as kTimeout.
  return completion.outcome == Outcome::kThrottled ||
         (completion.outcome == Outcome::kTimeout && completion.status == ReplyStatus::kThrottled &&
          MakeCapsule(0, {}).idempotent);
}

PartTransfer::PartTransfer(Word id, size_t value_size, bool is_upload)
    : id_(id), value_size_(value_size), is_upload_(is_upload), has_part_(CountParts(value_size)) {}

CacheCapsule PartTransfer::MakeCapsule(const CachePrograms& programs, uint32_t index,
                                       std::string_view value,
                                       std::chrono::milliseconds timeout) const {
  const uint32_t part_index = part_indexes_[index];
  return programs.MakePart(
      {id_, part_index, value_size_, Word{is_upload_}, static_cast<Word>(timeout.count())},
      is_upload_ ? GetPart(value, part_index) : "");
}

std::optional<size_t> PartTransfer::RecordCompletion(const Completion& completion) {
  const OriginCode code = GetOriginCode(completion);
  if (code == kOriginPart && completion.results[1] < has_part_.size()) {
    has_part_[completion.results[1]] = has_progress_ = true;
    return completion.results[1];
  }
  if (code == kOriginRetry) {
    is_waiting_ = true;
  } else if (code == kOriginAborted) {
    is_aborted_ = true;
    status_.Update(absl::UnavailableError(std::string(completion.payload)));
  } else if (completion.outcome != Outcome::kThrottled) {
    status_.Update(MakeOriginError(completion));
  }
  return std::nullopt;
}

uint32_t PartTransfer::StartStep() {
  if (!has_progress_ && !is_waiting_) status_.Update(ToStatus({.outcome = Outcome::kThrottled}));
  const size_t max_count = has_progress_ ? kMaxPartsPerStep : 1;
  has_progress_ = is_waiting_ = false;
  part_indexes_.clear();
  for (uint32_t index = 0; status_.ok() && index < has_part_.size(); ++index) {
    if (!has_part_[index]) part_indexes_.push_back(index);
    if (part_indexes_.size() == max_count) break;
  }
  return part_indexes_.size();
}

CacheCapsule ReadSteps::MakeCapsule(uint32_t index, std::chrono::milliseconds timeout) const {
  CacheCapsule capsule;
  if (step_ == Step::kReadChunks) {
    capsule = programs_.MakeLookup(assembler_.GetChunkKey(index));
  } else if (step_ == Step::kDownload) {
    capsule = download_->MakeCapsule(programs_, index, "", timeout);
  } else {
    const ReadMode mode = step_ == Step::kReadHead ? ReadMode::kHead : ReadMode::kRefetch;
    capsule = programs_.MakeRead(key_, key_text_, mode, admission_, previous_key_hash_, timeout);
  }
  // For a chunk, the origin's error ends the wait for a silent switch.
  capsule.bypass = GetBypass();
  return capsule;
}

void ReadSteps::RecordCompletion(const Completion& completion) {
  if (step_ == Step::kReadChunks) assembler_.AddChunk(completion);
  if (step_ != Step::kDownload) return;
  if (const std::optional<size_t> index = download_->RecordCompletion(completion)) {
    std::string& value = assembler_.value();
    // A download that waits for its turn holds no memory.
    value.resize(download_->value_size());
    completion.payload.copy(&value[*index * kMaxCapsuleValueBytes], GetPart(value, *index).size());
  }
}

uint32_t ReadSteps::FinishStep(const Completion& completion) {
  if (step_ == Step::kDownload) return ContinueDownload();
  if (step_ == Step::kReadChunks) {
    if (assembler_.IsComplete()) return Finish(CacheRead{assembler_.value(), /*hit=*/true});
    step_ = Step::kRefetch;
    return 1;
  }
  if (const std::optional<CacheRow> row = CacheRow::Parse(completion); row && row->IsHead()) {
    assembler_.Start(key_.hash, *row);
    step_ = Step::kReadChunks;
    return assembler_.GetChunkCount();
  }
  if (GetOriginCode(completion) == kOriginLarge) {
    download_.emplace(completion.results[2], completion.results[1], /*is_upload=*/false);
    step_ = Step::kDownload;
    return ContinueDownload();
  }
  absl::StatusOr<CacheRead> read = Cache::ParseRead(completion);
  if (read.ok() && read->value) read->value = assembler_.value().assign(*read->value);
  return Finish(std::move(read));
}

uint32_t ReadSteps::ContinueDownload() {
  if (const uint32_t count = download_->StartStep()) return count;
  if (download_->is_aborted() && restart_count_++ < kMaxRestartCount) {
    step_ = Step::kRefetch;
    return 1;
  }
  if (!download_->status().ok()) return Finish(download_->status());
  return Finish(CacheRead{assembler_.value()});
}

WriteSteps::WriteSteps(const CachePrograms& programs, std::string_view key,
                       std::optional<std::string_view> value, std::chrono::milliseconds ttl,
                       Word transfer_id)
    : programs_(programs),
      transfer_id_(transfer_id),
      header_{value ? kInlineValue : kNoValue, key.size(), static_cast<Word>(ttl.count())},
      payload_(key) {
  if (value.value_or("").size() <= kMaxCapsuleValueBytes) {
    payload_ += value.value_or("");
    return;
  }
  header_.value_kind = kUploadedValue;
  payload_.append(reinterpret_cast<const char*>(&transfer_id), sizeof(transfer_id));
  large_value_ = *value;
  set_capsule_count(StartUpload());
}

uint32_t WriteSteps::StartUpload() {
  return upload_.emplace(transfer_id_, large_value_.size(), /*is_upload=*/true).StartStep();
}

CacheCapsule WriteSteps::MakeCapsule(uint32_t index, std::chrono::milliseconds timeout) const {
  if (!upload_) return programs_.MakeWrite(header_, timeout, payload_);
  CacheCapsule capsule = upload_->MakeCapsule(programs_, index, large_value_, timeout);
  // The write itself needs the switch.
  capsule.bypass = Bypass::kNever;
  return capsule;
}

void WriteSteps::RecordCompletion(const Completion& completion) {
  if (upload_) upload_->RecordCompletion(completion);
}

uint32_t WriteSteps::FinishStep(const Completion& completion) {
  if (!upload_) {
    if (GetOriginCode(completion) == kOriginRetry && header_.value_kind == kUploadedValue &&
        restart_count_++ < kMaxRestartCount) {
      return StartUpload();
    }
    const absl::Status status = Cache::ParseWrite(completion);
    return status.ok() ? Finish(CacheRead{}) : Finish(status);
  }
  if (const uint32_t count = upload_->StartStep()) return count;
  if (!upload_->status().ok()) return Finish(upload_->status());
  upload_.reset();
  return 1;
}

}  // namespace capsule::services
