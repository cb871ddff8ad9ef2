// Takes a snapshot of, clears and loads an allocation at one point of its capsule order.
#pragma once

#include <absl/status/status.h>

#include "capsule/control.pb.h"
#include "memory/block_cursor.h"
#include "memory/sliced_job.h"

namespace capsule::memory {

// Checks that `request.load` is empty, or has no words or row_count words for each array, and
// that each key of a keyed table is in its row.
absl::Status ValidateLoad(const proto::AccessMemoryRequest& request, const proto::Layout& layout);

// Between its slices the allocation answers "busy", so no capsule sees a partial result.
class AccessJob final : public SlicedJob {
 public:
  // `bounds` are the published, serving bounds of `layout`. Requires ValidateLoad(request, layout).
  AccessJob(pipeline::Bounds bounds, const proto::Layout& layout,
            proto::AccessMemoryRequest request);

  const proto::AccessMemoryRequest& request() const { return request_; }
  // Complete once the job has finished.
  proto::AccessMemoryResult& result() { return result_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  pipeline::Bounds bounds_;
  const proto::AccessMemoryRequest request_;
  proto::AccessMemoryResult result_;
  BlockCursor cursor_;
};

}  // namespace capsule::memory
