// Reads or writes of a cache, for a client::JobDriver.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "capsule/services/cache.h"
#include "client/job.h"

namespace capsule::services {

// Holds only the operations that are in progress.
class CacheJob final : public client::Job {
 public:
  using PrepareFunction = std::function<absl::StatusOr<CacheOperation>(size_t index)>;
  // Receives each operation that has ended, with its last outcome. An error fails the job.
  using FinishFunction = std::function<absl::Status(size_t index, CacheOperation, Outcome)>;

  CacheJob(AllocationId allocation_id, uint32_t epoch, size_t operation_count,
           PrepareFunction prepare, FinishFunction finish)
      : Job(allocation_id, epoch, operation_count),
        prepare_(std::move(prepare)),
        finish_(std::move(finish)) {}

  absl::StatusOr<client::Step> StartOperation(size_t index) override;
  absl::Status SubmitCapsule(Channel& channel, size_t index, uint32_t capsule_index,
                             uint64_t tag) override;
  absl::StatusOr<client::Step> HandleCompletion(const Completion& completion) override;
  bool IsThrottled(size_t index, const Completion& completion) const override;

  // The transfer that `operation` may need, for client::JobDriver::HasBacklog.
  static client::Transfer GetTransfer(const CacheOperation& operation);

 private:
  static client::Step GetStep(const CacheOperation& operation);

  const PrepareFunction prepare_;
  const FinishFunction finish_;
  absl::flat_hash_map<size_t, CacheOperation> operations_;
};

}  // namespace capsule::services
