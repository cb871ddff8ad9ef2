#include "dataplane/schedules.h"

#include <array>

namespace capsule::bench {
namespace {

std::array<Execution, kBatchSize> executions;

void Start(const Batch& batch, size_t index, Execution& execution) {
  const Request& request = batch.requests[index];
  const Tenant& tenant = *request.tenant;
  StartExecution(execution, batch.environment, tenant.bounds,
                 *reinterpret_cast<const isa::ProgramHeader*>(tenant.program.bytes().data()),
                 batch.accessed_arrays[tenant.target.tenant_id], request.arguments);
}

// Returns 1 if the answer is wrong.
size_t Complete(const Batch& batch, size_t index, Execution& execution) {
  ResumeExecution(execution, batch.environment, kStageCount);
  return IsCorrectAnswer(batch.requests[index], execution.status, execution.GetResults()) ? 0 : 1;
}

}  // namespace

size_t RunInterleaved(const Batch& batch, uint32_t window) {
  size_t wrong_count = 0;
  for (size_t index = 0; index < kBatchSize + window; ++index) {
    Execution& execution = executions[index & (window - 1)];
    if (index >= window) wrong_count += Complete(batch, index - window, execution);
    if (index < kBatchSize) Start(batch, index, execution);
    if (index >= window / 3 && index - window / 3 < kBatchSize) {
      PrefetchRows(executions[(index - window / 3) & (window - 1)], batch.environment.memory);
    }
  }
  return wrong_count;
}

size_t RunStageMajor(const Batch& batch) {
  for (size_t index = 0; index < kBatchSize; ++index) Start(batch, index, executions[index]);
  for (Execution& execution : executions) PrefetchRows(execution, batch.environment.memory);
  for (uint32_t stage_count = 1; stage_count < kStageCount; ++stage_count) {
    for (Execution& execution : executions) {
      if (execution.is_finished || execution.GetPendingBlock() >= stage_count * kBlocksPerStage) {
        continue;
      }
      ResumeExecution(execution, batch.environment, stage_count);
    }
  }
  size_t wrong_count = 0;
  for (size_t index = 0; index < kBatchSize; ++index) {
    wrong_count += Complete(batch, index, executions[index]);
  }
  return wrong_count;
}

}  // namespace capsule::bench
