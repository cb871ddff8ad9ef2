#include "replica/watch_table.h"

#include "allocator_limits/limits.h"

namespace capsule::replica {
namespace {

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

WatchTable::Subscription::Subscription(WatchTable& table, std::optional<uint32_t> tenant_id,
                                       const proto::ListAllocationsRequest& request,
                                       std::function<void()> on_change)
    : table_(table),
      topic_id_(tenant_id.value_or(kAllTenants)),
      tenant_prefix_(request.tenant_prefix()),
      is_paged_(request.paged()),
      on_change_(std::move(on_change)) {
  const std::string_view tokens = request.tokens();
  for (size_t offset = 0; offset < tokens.size(); offset += kTokenBytes) {
    tokens_.push_back(ReadToken(tokens.substr(offset)));
  }
  std::ranges::sort(tokens_);
  const std::scoped_lock lock(table_.mutex_);
  table_.topics_[topic_id_].subscriptions.insert(this);
}

WatchTable::Subscription::~Subscription() {
  const std::scoped_lock lock(table_.mutex_);
  table_.topics_.at(topic_id_).subscriptions.erase(this);
  table_.EraseTopicIfEmpty(topic_id_);
}

bool WatchTable::Subscription::Covers(const MirroredAllocation& allocation) const {
  return allocation.tenant.starts_with(tenant_prefix_) &&
         (tokens_.empty() || std::ranges::binary_search(tokens_, allocation.token));
}

bool WatchTable::Subscription::HasChanges() const {
  const std::scoped_lock lock(table_.mutex_);
  return IsReady();
}

void WatchTable::Subscription::AddChange(const MirroredAllocationPointer& allocation,
                                         size_t max_count) {
  const bool is_in_later_page = listed_id_ && allocation->id > *listed_id_;
  if (is_in_later_page || has_overflowed_) return;
  // A tenant's filter runs in TakeChanges, where the tenant is charged for it.
  if (topic_id_ == kAllTenants && !Covers(*allocation)) return;
  if (!IsReady()) on_change_();
  changes_[allocation->id] = allocation;
  if (changes_.size() > max_count) {
    changes_.clear();
    has_overflowed_ = true;
  }
}

absl::StatusOr<WatchUpdate> WatchTable::Subscription::TakeChanges() {
  const std::scoped_lock lock(table_.mutex_);
  if (has_overflowed_) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the watcher is more than {} allocations behind, or past its share of the {} "
                     "for all watchers of its tenant; watch again",
                     kMaxPendingChanges, kMaxTenantPendingChanges);
  }
  if (listed_id_) return TakeFirstListPage();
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

absl::StatusOr<WatchUpdate> WatchTable::Subscription::TakeFirstListPage() {
  WatchUpdate update;
  size_t byte_count = 0;
  const auto& allocations = table_.topics_.at(topic_id_).allocations;
  for (auto entry = allocations.upper_bound(*listed_id_); entry != allocations.end(); ++entry) {
    update.has_more = is_paged_ && byte_count + update.filtered_byte_count >= kMaxUpdateBytes;
    if (update.has_more) return update;
    const auto& [id, allocation] = *entry;
    listed_id_ = id;
    if (!Covers(*allocation)) {
      update.filtered_byte_count += allocation->bytes.size();
      continue;
    }
    update.allocations.push_back(allocation);
    byte_count += allocation->bytes.size();
    if (topic_id_ != kAllTenants) CAPSULE_RETURN_IF_ERROR(CheckUnpagedListSize(byte_count));
  }
  listed_id_.reset();
  update.ends_first_list = true;
  return update;
}

void WatchTable::Apply(const MirroredAllocationPointer& allocation) {
  const std::scoped_lock lock(mutex_);
  for (const uint32_t topic_id : {kAllTenants, allocation->tenant_id}) {
    Topic& topic = topics_[topic_id];
    if (allocation->is_deleted) {
      topic.allocations.erase(allocation->id);
    } else {
      topic.allocations[allocation->id] = allocation;
    }
    for (Subscription* subscription : topic.subscriptions) {
      subscription->AddChange(
          allocation,
          std::min(kMaxPendingChanges, kMaxTenantPendingChanges / topic.subscriptions.size()));
    }
    EraseTopicIfEmpty(topic_id);
  }
}

std::vector<AllocationId> WatchTable::ListAllocationIds(uint32_t tenant_id) const {
  const std::scoped_lock lock(mutex_);
  std::vector<AllocationId> ids;
  if (const auto topic = topics_.find(tenant_id); topic != topics_.end()) {
    for (const auto& [id, allocation] : topic->second.allocations) ids.push_back(id);
  }
  return ids;
}

void WatchTable::EraseTopicIfEmpty(uint32_t topic_id) {
  const auto topic = topics_.find(topic_id);
  if (topic->second.allocations.empty() && topic->second.subscriptions.empty())
    topics_.erase(topic);
}

}  // namespace capsule::replica
