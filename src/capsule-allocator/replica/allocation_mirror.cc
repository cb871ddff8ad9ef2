#include "replica/allocation_mirror.h"

#include <asio/redirect_error.hpp>
#include <limits>

#include "allocator/records.h"
#include "allocator_limits/limits.h"
#include "replica/cell_list.h"

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Above any revision that a client can have from a response.
constexpr uint64_t kFinalRevision = std::numeric_limits<uint64_t>::max();

template <typename Index, typename Value>
void EraseFromIndex(Index& index, uint32_t topic, const Value& value) {
  const auto found = index.find(topic);
  if (found == index.end()) return;
  found->second.erase(value);
  if (found->second.empty()) index.erase(found);
}

// Takes the first kTokenBytes of `bytes`, padded with zeros.
Token ReadToken(std::string_view bytes) {
  Token token{};
  std::ranges::copy(bytes.substr(0, kTokenBytes), token.begin());
  return token;
}

}  // namespace

absl::Status CheckUnpagedListSize(size_t byte_count) {
  if (byte_count <= kMaxUnpagedListBytes) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the list exceeds the limit of {} bytes; set `paged` in the request",
                   kMaxUnpagedListBytes);
}

MirroredAllocation::MirroredAllocation(std::string serialized) : bytes(std::move(serialized)) {
  google::protobuf::Arena arena;
  auto& allocation = *google::protobuf::Arena::CreateMessage<proto::Allocation>(&arena);
  allocation.ParseFromString(bytes);
  id = allocation.id();
  tenant = allocation.tenant();
  tenant_id = allocation.tenant_id();
  revision = allocation.revision();
  token = ReadToken(allocation.token());
  is_deleted = allocation.state() == proto::ALLOCATION_STATE_DELETED;
}

AllocationMirror::Subscription::Subscription(AllocationMirror& mirror,
                                             std::optional<uint32_t> tenant_id,
                                             const proto::ListAllocationsRequest& request)
    : mirror_(mirror),
      topic_(tenant_id.value_or(kAllTenants)),
      tenant_prefix_(request.tenant_prefix()),
      is_paged_(request.paged()),
      timer_(mirror.io_context_) {
  const std::string_view tokens = request.tokens();
  for (size_t offset = 0; offset < tokens.size(); offset += kTokenBytes) {
    tokens_.push_back(ReadToken(tokens.substr(offset)));
  }
  std::ranges::sort(tokens_);
  mirror_.subscriptions_[topic_].insert(this);
}

bool AllocationMirror::Subscription::Covers(const MirroredAllocation& allocation) const {
  return allocation.tenant.starts_with(tenant_prefix_) &&
         (tokens_.empty() || std::ranges::binary_search(tokens_, allocation.token));
}

AllocationMirror::Subscription::~Subscription() {
  EraseFromIndex(mirror_.subscriptions_, topic_, this);
}

void AllocationMirror::Subscription::AddChange(
    const std::shared_ptr<const MirroredAllocation>& allocation, size_t max_count) {
  const bool is_in_later_page = listed_id_ && allocation->id > *listed_id_;
  if (is_in_later_page || has_overflowed_) return;
  // A tenant's filter runs in TakeChanges, where the tenant is charged for it.
  if (topic_ == kAllTenants && !Covers(*allocation)) return;
  changes_[allocation->id] = allocation;
  if (changes_.size() > max_count) {
    changes_.clear();
    has_overflowed_ = true;
  }
  timer_.cancel();
}

Task<void> AllocationMirror::Subscription::WaitForChanges(Duration timeout) {
  if (HasChanges()) co_return;
  timer_.expires_after(timeout);
  asio::error_code cancellation;
  co_await timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
}

absl::StatusOr<WatchUpdate> AllocationMirror::Subscription::TakeChanges() {
  if (has_overflowed_) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the watcher is more than {} allocations behind, or past its share of the {} "
                     "for all watchers of its tenant; watch again",
                     kMaxPendingChanges, kMaxTenantPendingChanges);
  }
  if (listed_id_) return TakeFirstListPage();
  if (!has_complete_list_ && mirror_.CheckNotHalted().ok()) {
    return absl::UnavailableError("the halted ledger has resumed; watch again for a complete list");
  }
  WatchUpdate update;
  size_t byte_count = 0;
  for (auto change = changes_.begin();
       change != changes_.end() && update.allocations.size() < kMaxChangesPerUpdate &&
       byte_count < kMaxUpdateBytes;
       changes_.erase(change++)) {
    byte_count += change->second->bytes.size();
    if (Covers(*change->second)) {
      update.allocations.push_back(std::move(change->second));
    } else {
      update.filtered_byte_count += change->second->bytes.size();
    }
  }
  update.has_more = !changes_.empty();
  return update;
}

absl::StatusOr<WatchUpdate> AllocationMirror::Subscription::TakeFirstListPage() {
  has_complete_list_ &= mirror_.CheckNotHalted().ok();
  WatchUpdate update;
  size_t byte_count = 0;
  if (const auto ids = mirror_.live_ids_.find(topic_); ids != mirror_.live_ids_.end()) {
    for (auto id = ids->second.upper_bound(*listed_id_); id != ids->second.end(); ++id) {
      update.has_more = is_paged_ && byte_count + update.filtered_byte_count >= kMaxUpdateBytes;
      if (update.has_more) return update;
      listed_id_ = *id;
      const auto& allocation = mirror_.entries_.at(*id).allocation;
      if (!Covers(*allocation)) {
        update.filtered_byte_count += allocation->bytes.size();
        continue;
      }
      update.allocations.push_back(allocation);
      byte_count += allocation->bytes.size();
      if (topic_ != kAllTenants) CAPSULE_RETURN_IF_ERROR(CheckUnpagedListSize(byte_count));
    }
  }
  listed_id_.reset();
  update.is_complete = has_complete_list_;
  return update;
}

AllocationMirror::AllocationMirror(asio::io_context& io_context, CellRouter& router,
                                   const HeartbeatTable& heartbeats,
                                   AllocationCallback on_new_allocation)
    : io_context_(io_context),
      router_(router),
      heartbeats_(heartbeats),
      on_new_allocation_(std::move(on_new_allocation)) {
  SpawnTask(io_context, RepeatForever(seconds(1), [this] { DropOldTombstones(); }));
}

std::vector<AllocationId> AllocationMirror::ListAllocationIds(uint32_t tenant_id) const {
  const auto ids = live_ids_.find(tenant_id);
  if (ids == live_ids_.end()) return {};
  return {ids->second.begin(), ids->second.end()};
}

void AllocationMirror::ApplyChanges(proto::EncodedChangeBatch batch) {
  if (batch.sequence() < std::max(feed_.sequence, feed_.series_sequence)) return;
  // Also during a gap, so that a loss notice does not wait for the list.
  for (std::string& allocation : *batch.mutable_allocations()) {
    ApplyAllocation(std::move(allocation));
  }
  // An election takes one sequence number and changes no allocation.
  const uint64_t election_count = batch.term() > feed_.term ? 1 : 0;
  feed_.term = batch.term();
  if (batch.base_sequence() > feed_.series_sequence + election_count) {
    feed_.series_base_sequence = batch.base_sequence();
  }
  feed_.batch_time = Clock::now();
  feed_.series_sequence = batch.sequence();
  AdvanceSequence();
}

void AllocationMirror::AdvanceSequence() {
  if (feed_.sequence > 0 && feed_.halt_status.ok() &&
      feed_.series_base_sequence <= feed_.sequence) {
    feed_.sequence = std::max(feed_.sequence, feed_.series_sequence);
    feed_.complete_time = Clock::now();
  } else if (!std::exchange(feed_.is_listing, true)) {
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
  entry = {std::move(allocation)};
  if (is_deleted) tombstones_.emplace_back(Clock::now() + kTombstoneLifetime, id);
  if (is_new && !is_deleted) on_new_allocation_(entry.allocation);
  for (const uint32_t topic : {kAllTenants, entry.allocation->tenant_id}) {
    if (is_deleted) {
      EraseFromIndex(live_ids_, topic, id);
    } else if (is_new) {
      live_ids_[topic].insert(id);
    }
    const auto subscriptions = subscriptions_.find(topic);
    if (subscriptions == subscriptions_.end()) continue;
    const size_t max_count =
        std::min(kMaxPendingChanges, kMaxTenantPendingChanges / subscriptions->second.size());
    for (Subscription* subscription : subscriptions->second) {
      subscription->AddChange(entry.allocation, max_count);
    }
  }
}

Task<void> AllocationMirror::ListLedger() {
  proto::CellRequest request;
  request.set_is_operator(true);
  request.set_fails_while_waiting(true);
  request.mutable_list()->set_paged(true);
  const TimePoint deadline = Clock::now() + kMirrorListTimeout;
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
  feed_.is_listing = false;
  if (absl::IsFailedPrecondition(response.status())) feed_.halt_status = response.status();
  // After a failure the next batch starts another attempt.
  if (!response.ok()) co_return;
  feed_.halt_status = absl::OkStatus();
  ApplyList(*response);
  AdvanceSequence();
}

void AllocationMirror::ApplyList(const proto::CellResponse& response) {
  feed_.sequence = std::max(feed_.sequence, response.sequence());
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
  proto::CellRequest request;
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
                                   const absl::StatusOr<proto::CellResponse>& response) {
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
  proto::CellRequest request;
  request.mutable_tenant()->set_id(kAllTenants);
  request.set_fails_while_waiting(true);
  request.mutable_list();
  const auto response = co_await router_.Call(request, deadline);
  if (absl::IsFailedPrecondition(response.status())) {
    feed_.halt_status = response.status();
    co_return absl::OkStatus();
  }
  CAPSULE_CO_RETURN_IF_ERROR(response.status());
  // The lookups that a list has started count, and later ones do not.
  std::optional<uint64_t> last_number;
  for (;; co_await SleepFor(milliseconds(2))) {
    if (!last_number && feed_.sequence >= response->sequence()) last_number = last_lookup_number_;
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
  if (!feed_.halt_status.ok() ||
      (now - feed_.batch_time <= max_silence && now - feed_.complete_time <= kMaxMirrorGapTime)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("this replica hears no leader; watch on another");
}

}  // namespace capsule::replica
