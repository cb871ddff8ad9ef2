// A client's read or write of any size, as a state machine without I/O.
#pragma once

#include <string>
#include <vector>

#include "client/job.h"
#include "services/cache_chunks.h"
#include "services/cache_protocol.h"

namespace capsule::services {

// See CacheOperation.
class CacheSteps {
 public:
  virtual ~CacheSteps() = default;

  // Of the current step. 0 when the operation has ended.
  uint32_t capsule_count() const { return capsule_count_; }
  // The result points into this object. `timeout` is that of the channel.
  virtual CacheCapsule MakeCapsule(uint32_t index, std::chrono::milliseconds timeout) const = 0;
  // Returns true when this completion ends the step.
  bool HandleCompletion(const Completion& completion);
  // As client::Job::IsThrottled, for a capsule of the current step.
  bool IsThrottled(const Completion& completion) const;
  // Whether the capsules of the current step are parts of a large value.
  virtual bool IsTransferring() const = 0;
  // The transfer that this or a later step may be part of.
  virtual client::Transfer GetTransfer() const = 0;
  const absl::StatusOr<CacheRead>& result() const { return result_; }

 protected:
  // For each completion of a step.
  virtual void RecordCompletion(const Completion& completion) = 0;
  // After its last. Returns the capsule count of the next step.
  virtual uint32_t FinishStep(const Completion& completion) = 0;

  // Returns the capsule count of no step.
  uint32_t Finish(absl::StatusOr<CacheRead> result) {
    result_ = std::move(result);
    return 0;
  }
  void set_capsule_count(uint32_t count) { capsule_count_ = count; }
  // The operation waits for a silent switch only once.
  Bypass GetBypass() const { return has_bypassed_ ? Bypass::kAlways : Bypass::kIfUnavailable; }

 private:
  uint32_t capsule_count_ = 1;
  uint32_t completion_count_ = 0;
  bool has_bypassed_ = false;
  absl::StatusOr<CacheRead> result_;
};

// The parts of one large value, in steps. Each step repeats those that the last has left over, or
// one of them while the transfer waits for room at the origin.
class PartTransfer {
 public:
  PartTransfer(Word id, size_t value_size, bool is_upload);

  // `value` is empty for a download.
  CacheCapsule MakeCapsule(const CachePrograms& programs, uint32_t index, std::string_view value,
                           std::chrono::milliseconds timeout) const;
  // Returns the index of the part that has arrived, if one has.
  std::optional<size_t> RecordCompletion(const Completion& completion);
  // Returns the capsule count of the next step: 0 after the last part, or after an error.
  uint32_t StartStep();
  size_t value_size() const { return value_size_; }
  const absl::Status& status() const { return status_; }
  // The origin has dropped the transfer, or has refused to begin it.
  bool is_aborted() const { return is_aborted_; }

 private:
  Word id_;
  size_t value_size_;
  bool is_upload_;
  std::vector<bool> has_part_;
  // The parts of the current step.
  std::vector<uint32_t> part_indexes_;
  bool has_progress_ = true;
  bool is_waiting_ = false;
  bool is_aborted_ = false;
  absl::Status status_;
};

class ReadSteps final : public CacheSteps {
 public:
  ReadSteps(const CachePrograms& programs, std::string_view key_text, const CacheKey& key,
            Admission admission, Word previous_key_hash)
      : programs_(programs),
        key_text_(key_text),
        key_(key),
        admission_(admission),
        previous_key_hash_(previous_key_hash) {}

  CacheCapsule MakeCapsule(uint32_t index, std::chrono::milliseconds timeout) const override;
  bool IsTransferring() const override { return step_ == Step::kDownload; }
  client::Transfer GetTransfer() const override { return client::Transfer::kDownload; }

 private:
  enum class Step : uint8_t { kReadHead, kReadChunks, kRefetch, kDownload };

  void RecordCompletion(const Completion& completion) override;
  uint32_t FinishStep(const Completion& completion) override;
  uint32_t ContinueDownload();

  const CachePrograms& programs_;
  const std::string key_text_;
  const CacheKey key_;
  const Admission admission_;
  const Word previous_key_hash_;
  Step step_ = Step::kReadHead;
  uint8_t restart_count_ = 0;
  // Holds the value, wherever it comes from.
  ChunkAssembler assembler_;
  std::optional<PartTransfer> download_;
};

class WriteSteps final : public CacheSteps {
 public:
  // The arguments are valid. `transfer_id` is random, unless the value fits one capsule.
  WriteSteps(const CachePrograms& programs, std::string_view key,
             std::optional<std::string_view> value, std::chrono::milliseconds ttl,
             Word transfer_id);

  CacheCapsule MakeCapsule(uint32_t index, std::chrono::milliseconds timeout) const override;
  bool IsTransferring() const override { return upload_.has_value(); }
  client::Transfer GetTransfer() const override {
    return upload_ ? client::Transfer::kUpload : client::Transfer::kNone;
  }

 private:
  void RecordCompletion(const Completion& completion) override;
  uint32_t FinishStep(const Completion& completion) override;
  // Returns the capsule count of its first step.
  uint32_t StartUpload();

  const CachePrograms& programs_;
  const Word transfer_id_;
  uint8_t restart_count_ = 0;
  WriteHeader header_;
  std::string payload_;
  std::string large_value_;
  // Present until the origin has every part.
  std::optional<PartTransfer> upload_;
};

}  // namespace capsule::services
