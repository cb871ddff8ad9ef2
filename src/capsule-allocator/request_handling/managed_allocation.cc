#include "request_handling/managed_allocation.h"

#include "base/status.h"
#include "request_handling/queries.h"

namespace capsule::allocator {
namespace {

constexpr size_t kMaxOriginSocketIdBytes = 64;

absl::Status ChangeOrigin(const proto::OriginChange& change, proto::AllocationSpec& spec) {
  if (change.generation() <= change.expected_generation()) {
    return MakeInvalidArgument("origin.generation is {}, but must exceed expected_generation {}",
                               change.generation(), change.expected_generation());
  }
  if (change.socket_id().size() > kMaxOriginSocketIdBytes) {
    return MakeInvalidArgument("origin.socket_id has {} bytes; the limit is {}",
                               change.socket_id().size(), kMaxOriginSocketIdBytes);
  }
  if (change.expected_generation() != spec.origin_generation()) {
    return MakeError(absl::StatusCode::kAborted, "origin_generation is {}, not {}; nothing changed",
                     spec.origin_generation(), change.expected_generation());
  }
  spec.set_origin_generation(change.generation());
  spec.set_origin_socket_id(change.socket_id());
  return absl::OkStatus();
}

// The next epoch keeps the blocks. Their switch revokes the old epoch before it zeroes them, so no
// other fencing is needed. The loss notice waits for that switch's confirmation.
absl::Status BeginClear(const Context& context, const proto::UpdateAllocationRequest& update,
                        Record& record) {
  if (!record.spec().is_managed() || update.has_endpoints() || update.rotate_token()) {
    return MakeInvalidArgument(
        "cleared_epoch needs a managed allocation, and excludes endpoints and rotate_token");
  }
  if (update.cleared_epoch() != record.epoch()) {
    return MakeWrongEpochError(update.cleared_epoch(), DescribeAllocation(record));
  }
  // This epoch has never served.
  if (!record.has_primary()) return absl::OkStatus();
  proto::Operation::ClearedEpoch& cleared = *record.mutable_operation()->mutable_cleared_epoch();
  cleared.set_loss_reason(record.loss_reason());
  cleared.set_loss_unix_ms(record.loss_unix_ms());
  record.set_state(proto::ALLOCATION_STATE_LOST);
  record.set_skipped_epoch_count(CountSkippedEpochs(record));
  record.set_epoch(record.epoch() + 1);
  record.set_loss_reason("the allocation was cleared");
  record.set_loss_unix_ms(context.options.get_unix_time_ms());
  return absl::OkStatus();
}

}  // namespace

absl::Status ApplyManagedUpdate(const Context& context,
                                const proto::UpdateAllocationRequest& update, Record& record) {
  proto::AllocationSpec& spec = *record.mutable_spec();
  if (update.cleared_epoch() != 0) CAPSULE_RETURN_IF_ERROR(BeginClear(context, update, record));
  if (update.has_origin()) CAPSULE_RETURN_IF_ERROR(ChangeOrigin(update.origin(), spec));
  if (update.marks_managed() && !spec.is_managed()) {
    spec.set_is_managed(true);
    record.mutable_operation()->set_marks_managed(true);
  }
  return absl::OkStatus();
}

bool IsLedgerOnlyUpdate(const proto::UpdateAllocationRequest& update, const Record& record) {
  if (update.has_endpoints() || update.rotate_token()) return false;
  if (record.operation().marks_managed() || update.cleared_epoch() != 0)
    return !record.has_primary();
  return update.has_metadata() || update.marks_managed() || update.has_origin() ||
         update.has_desired_word_count();
}

}  // namespace capsule::allocator
