#include "replica/allocation_mirror.h"

#include <limits>

#include "allocator_limits/limits.h"
#include "ledger/records.h"
#include "replica/ledger_list.h"

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Above any revision that a client can have from a response.
constexpr uint64_t kFinalRevision = std::numeric_limits<uint64_t>::max();

}  // namespace

AllocationMirror::AllocationMirror(asio::io_context& io_context, LedgerRouter& router,
                                   const HeartbeatTable& heartbeats,
                                   AllocationCallback on_new_allocation)
    : io_context_(io_context),
      router_(router),
      heartbeats_(heartbeats),
      on_new_allocation_(std::move(on_new_allocation)) {
  SpawnTask(io_context, RepeatForever(seconds(1), [this] { DropOldTombstones(); }));
}

void AllocationMirror::ApplyChanges(proto::EncodedChangeBatch batch) {
  // Also during a gap, so that a loss notice does not wait for the list.
  for (std::string& allocation : *batch.mutable_allocations()) {
    ApplyAllocation(std::move(allocation));
  }
  batch_time_ = Clock::now();
  feed_.HandleBatch(batch_time_, batch, digest_.value());
  ListIfNeeded();
}

void AllocationMirror::ListIfNeeded() {
  const TimePoint now = Clock::now();
  if (halt_status_.ok() && feed_.GetCompleteSequence()) complete_time_ = now;
  if ((!halt_status_.ok() || feed_.NeedsList(now)) && !std::exchange(is_listing_, true)) {
    SpawnTask(io_context_, ListLedger());
  }
}

void AllocationMirror::ApplyAllocation(std::string serialized) {
  auto allocation = std::make_shared<const MirroredAllocation>(std::move(serialized));
  const AllocationId id = allocation->id;
  Entry& entry = entries_[id];
  if (entry.allocation && entry.allocation->revision >= allocation->revision) return;
  const bool is_new = !entry.allocation || entry.allocation->is_deleted;
  const bool is_deleted = allocation->is_deleted;
  if (!is_new) digest_.Remove(id, entry.allocation->revision);
  if (!is_deleted) digest_.Add(id, allocation->revision);
  entry = {std::move(allocation)};
  if (is_deleted) tombstones_.emplace_back(Clock::now() + kTombstoneLifetime, id);
  if (is_new && !is_deleted) on_new_allocation_(entry.allocation);
  watch_table_.Apply(entry.allocation);
}

Task<void> AllocationMirror::ListLedger() {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.set_fails_while_waiting(true);
  request.mutable_list()->set_paged(true);
  const TimePoint deadline = Clock::now() + kMirrorListTimeout;
  feed_.StartList();
  auto response = co_await router_.Call(request, deadline);
  if (response.ok()) {
    // Each page is applied on arrival, so that the list holds only the IDs.
    const ShortenAllocation apply = [this](proto::Allocation& allocation) {
      ApplyAllocation(allocation.SerializeAsString());
      allocation.set_id(std::exchange(allocation, {}).id());
    };
    std::ranges::for_each(*response->mutable_allocations()->mutable_allocations(), apply);
    const absl::Status status =
        co_await AppendRemainingPages(router_, request, *response, deadline, apply);
    if (!status.ok()) response = status;
  }
  is_listing_ = false;
  if (absl::IsFailedPrecondition(response.status())) halt_status_ = response.status();
  // After a failure the next batch starts another attempt.
  if (!response.ok()) co_return;
  halt_status_ = absl::OkStatus();
  ApplyList(*response);
  feed_.FinishList();
  ListIfNeeded();
}

void AllocationMirror::ApplyList(const proto::LedgerResponse& response) {
  absl::flat_hash_set<AllocationId> listed_ids;
  for (const proto::Allocation& allocation : response.allocations().allocations()) {
    listed_ids.insert(allocation.id());
  }
  for (const auto& [id, entry] : entries_) {
    if (entry.allocation->is_deleted || listed_ids.contains(id)) continue;
    unanswered_lookup_numbers_.insert(++last_lookup_number_);
    SpawnTask(io_context_, ResolveMissingAllocation(id, last_lookup_number_));
  }
}

Task<void> AllocationMirror::ResolveMissingAllocation(AllocationId id, uint64_t lookup_number) {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.set_fails_while_waiting(true);
  request.mutable_get()->set_allocation_id(id);
  for (bool is_resolved = false; !is_resolved;) {
    const auto response = co_await router_.Call(request, TimePoint::max());
    is_resolved = ApplyLookup(id, response);
    unanswered_lookup_numbers_.erase(lookup_number);
    if (!is_resolved) co_await SleepFor(kMirrorLookupInterval);
  }
}

bool AllocationMirror::ApplyLookup(AllocationId id,
                                   const absl::StatusOr<proto::LedgerResponse>& response) {
  if (response.ok()) {
    ApplyAllocation(response->allocation().SerializeAsString());
    return true;
  }
  if (!absl::IsNotFound(response.status())) return false;
  if (Find(id) == nullptr || Find(id)->is_deleted) return true;
  proto::Allocation deleted;
  deleted.ParseFromString(Find(id)->bytes);
  deleted.set_state(proto::ALLOCATION_STATE_DELETED);
  deleted.set_revision(kFinalRevision);
  deleted.clear_switch_address();
  ApplyAllocation(deleted.SerializeAsString());
  return true;
}

void AllocationMirror::DropOldTombstones() {
  for (; !tombstones_.empty() && tombstones_.front().first <= Clock::now();
       tombstones_.pop_front()) {
    const MirroredAllocation* allocation = Find(tombstones_.front().second);
    if (allocation != nullptr && allocation->is_deleted) entries_.erase(tombstones_.front().second);
  }
}

Task<absl::Status> AllocationMirror::Synchronize() {
  const std::function<Task<absl::Status>()> read = [this] { return WaitForCurrentSequence(); };
  const auto status = co_await synchronization_.Get(read);
  co_return *status;
}

Task<absl::Status> AllocationMirror::WaitForCurrentSequence() {
  const TimePoint deadline = Clock::now() + kMirrorSynchronizationTimeout;
  // The list of a tenant that cannot exist is a cheap linearizable read of the sequence.
  proto::LedgerRequest request;
  request.mutable_tenant()->set_id(0);
  request.set_fails_while_waiting(true);
  request.mutable_list();
  const auto response = co_await router_.Call(request, deadline);
  if (absl::IsFailedPrecondition(response.status())) {
    halt_status_ = response.status();
    co_return absl::OkStatus();
  }
  CAPSULE_CO_RETURN_IF_ERROR(response.status());
  // The lookups that a list has started count, and later ones do not.
  std::optional<uint64_t> last_number;
  for (;; co_await SleepFor(milliseconds(2))) {
    if (!last_number && halt_status_.ok() && feed_.GetCompleteSequence() >= response->sequence())
      last_number = last_lookup_number_;
    if (last_number && unanswered_lookup_numbers_.upper_bound(*last_number) ==
                           unanswered_lookup_numbers_.begin()) {
      co_return absl::OkStatus();
    }
    if (Clock::now() >= deadline) {
      co_return absl::UnavailableError("this replica is behind the leader; call another");
    }
  }
}

absl::Status AllocationMirror::CheckFreshness() const {
  const Duration max_silence =
      heartbeats_.HearsMajority() ? kMaxMirrorSilence : allocator::kReplicaIsolationTimeout;
  const TimePoint now = Clock::now();
  if (!halt_status_.ok() ||
      (now - batch_time_ <= max_silence && now - complete_time_ <= kMaxMirrorGapTime)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("this replica hears no leader; watch on another");
}

}  // namespace capsule::replica
