// The unit of work of a JobDriver.
#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "capsule/channel.h"

namespace capsule::client {

// The direction of a large value, which its endpoint holds for a limited time.
enum class Transfer : uint8_t { kUpload, kDownload, kNone };

// The capsules of an operation that may be in flight together.
struct Step {
  // 0 when the operation has ended.
  uint32_t capsule_count = 1;
  // Unless it is kNone, they are parts of a large value. An operation uses only one direction.
  Transfer transfer = Transfer::kNone;
};

// Independent operations on one allocation: a batch, or a single call. An operation is a sequence
// of steps. After the first error no further capsule of the job is sent.
class Job {
 public:
  // No capsule runs in an epoch after `epoch`.
  Job(AllocationId allocation_id, uint32_t epoch, size_t operation_count)
      : allocation_id_(allocation_id), epoch_(epoch), operation_count_(operation_count) {}
  virtual ~Job() = default;

  AllocationId allocation_id() const { return allocation_id_; }
  uint32_t epoch() const { return epoch_; }
  size_t operation_count() const { return operation_count_; }

  // Returns the first step of operation `index`, which has a capsule.
  virtual absl::StatusOr<Step> StartOperation(size_t index) = 0;
  // kResourceExhausted for a full channel. No error has a completion.
  virtual absl::Status SubmitCapsule(Channel& channel, size_t index, uint32_t capsule_index,
                                     uint64_t tag) = 0;
  // The tag of `completion` is the operation's index. The result for the last completion of a step
  // is the next step, and the others are ignored.
  virtual absl::StatusOr<Step> HandleCompletion(const Completion& completion) = 0;
  // Whether the rate limit has refused the capsule, and sending it again is safe.
  virtual bool IsThrottled(size_t /*index*/, const Completion& completion) const {
    return completion.outcome == Outcome::kThrottled;
  }

 private:
  const AllocationId allocation_id_;
  const uint32_t epoch_;
  const size_t operation_count_;
};

// Each operation is one capsule.
class CapsuleJob final : public Job {
 public:
  using SubmitFunction = std::function<absl::Status(Channel&, size_t index, uint64_t tag)>;
  using CompleteFunction = std::function<absl::Status(const Completion&)>;

  CapsuleJob(AllocationId allocation_id, uint32_t epoch, size_t operation_count,
             SubmitFunction submit, CompleteFunction complete)
      : Job(allocation_id, epoch, operation_count),
        submit_(std::move(submit)),
        complete_(std::move(complete)) {}

  absl::StatusOr<Step> StartOperation(size_t /*index*/) override { return Step{}; }
  absl::Status SubmitCapsule(Channel& channel, size_t index, uint32_t /*capsule_index*/,
                             uint64_t tag) override {
    return submit_(channel, index, tag);
  }
  absl::StatusOr<Step> HandleCompletion(const Completion& completion) override {
    if (absl::Status status = complete_(completion); !status.ok()) return status;
    return Step{.capsule_count = 0};
  }

 private:
  const SubmitFunction submit_;
  const CompleteFunction complete_;
};

}  // namespace capsule::client
