#include "client/watcher.h"

#include <algorithm>

#include "client/proto_conversion.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

std::string ConcatenateTokens(AllocationRegistry& registry) {
  std::string tokens;
  for (const auto& tracker : registry.List()) {
    const auto token = tracker->GetInfo().token;
    tokens.append(token.begin(), token.end());
  }
  return tokens.substr(0, kMaxTokenCount * kTokenBytes);
}

}  // namespace

void Watcher::Track(AllocationId id, const std::string& tenant) {
  CoverTenants(tenant);
  const auto record = records_.find(id);
  if (record == records_.end()) return;
  if (const auto tracker = registry_.Find(id)) tracker->Update(record->second);
}

void Watcher::Subscribe(const std::string& tenant_prefix, Subscriber subscriber) {
  CoverTenants(tenant_prefix);
  for (const auto& [id, info] : records_) subscriber(info);
  subscribers_.push_back(std::move(subscriber));
}

void Watcher::Refresh(AllocationId id) {
  if (!refreshing_ids_.insert(id).second) return;
  refresh_queue_.push_back(id);
  StartRefreshes();
}

void Watcher::StartRefreshes() {
  while (!refresh_queue_.empty() && refresh_call_count_ < kMaxRefreshCallCount &&
         !loop_.IsStopping()) {
    const AllocationId id = refresh_queue_.front();
    refresh_queue_.pop_front();
    ++refresh_call_count_;
    proto::GetAllocationRequest request;
    request.set_allocation_id(id);
    if (const auto tracker = registry_.Find(id); tracker && is_credential_revoked_) {
      request.set_token(tracker->GetInfo().token.data(), kTokenBytes);
    }
    loop_.Call(
        rpc::kGetAllocation, request, {},
        [this, id, start_time = Clock::now()](const absl::StatusOr<proto::Allocation>& record) {
          --refresh_call_count_;
          if (refreshing_ids_.erase(id) > 0 && record.ok()) {
            // A handle that is opened after ApplyRecord may start from an older record.
            const auto tracker = registry_.Find(id);
            ApplyRecord(FromProto(*record));
            if (tracker) tracker->MarkConfirmed(start_time);
          }
          if (absl::IsNotFound(record.status())) {
            if (records_.contains(id)) IgnoreInStreams(id, nullptr);
            ApplyDeletion(id);
          }
          StartRefreshes();
        });
  }
}

void Watcher::CoverTenants(const std::string& tenant_prefix) {
  if (sources_.empty()) {
    tenant_prefix_ = tenant_prefix;
    loop_.SetDiscoveryCallback([this] { StartMissingStreams(); });
    StartMissingStreams();
  } else if (!tenant_prefix.starts_with(tenant_prefix_) || is_credential_revoked_) {
    tenant_prefix_.erase(std::ranges::mismatch(tenant_prefix_, tenant_prefix).in1,
                         tenant_prefix_.end());
    RestartStreams();
  }
}

void Watcher::StartMissingStreams() {
  for (size_t replica = 0; replica < loop_.GetReplicaCount(); ++replica) {
    if (replica == sources_.size()) {
      Source& source = sources_.emplace_back();
      source.stream.emplace(
          loop_, replica,
          ReplicaStream::Callbacks{std::bind_front(&Watcher::BeginAttempt, this, std::ref(source)),
                                   std::bind_front(&Watcher::ApplyList, this, std::ref(source)),
                                   std::bind_front(&Watcher::HandleStreamEnd, this)});
    }
    ReplicaStream& stream = *sources_[replica].stream;
    if (stream.IsStopped() && loop_.IsMember(replica)) stream.Restart();
  }
}

// Posted, so that many handles that are opened together cause one restart.
void Watcher::RestartStreams() {
  if (std::exchange(is_restart_posted_, true)) return;
  loop_.RunAfter({}, [this] {
    is_restart_posted_ = false;
    for (Source& source : sources_) {
      if (!source.stream->IsStopped()) source.stream->Restart();
    }
  });
}

proto::ListAllocationsRequest Watcher::BeginAttempt(Source& source) {
  source.first_list_ids.emplace();
  // A new stream has every change that was acknowledged before it.
  source.deleted_ids.clear();
  proto::ListAllocationsRequest request;
  request.set_tenant_prefix(tenant_prefix_);
  if (is_credential_revoked_) request.set_tokens(ConcatenateTokens(registry_));
  request.set_paged(true);
  request.set_redundant(true);
  return request;
}

void Watcher::HandleStreamEnd(const absl::Status& status) {
  if (absl::IsUnauthenticated(status) && !std::exchange(is_credential_revoked_, true)) {
    RestartStreams();
  }
}

void Watcher::IgnoreInStreams(AllocationId id, const Source* reporter) {
  for (Source& source : sources_) {
    if (&source != reporter && source.stream->IsOpen()) source.deleted_ids.insert(id);
  }
}

void Watcher::ApplyList(Source& source, const proto::AllocationList& list) {
  for (const proto::Allocation& record : list.allocations()) {
    const AllocationId id = record.id();
    if (source.first_list_ids) source.first_list_ids->insert(id);
    if (record.state() == proto::ALLOCATION_STATE_DELETED) {
      if (source.deleted_ids.erase(id) == 0) IgnoreInStreams(id, &source);
      ApplyDeletion(id);
      continue;
    }
    // A second copy would undo a redirect that a switch has sent since the first.
    const auto known = records_.find(id);
    const bool is_known = known != records_.end() && record.revision() <= known->second.revision;
    if (!is_known && !source.deleted_ids.contains(id)) ApplyRecord(FromProto(record));
  }
  if (!list.complete() || !source.first_list_ids) return;
  // An absent allocation is deleted, or newer than the list. Only its leader knows which.
  absl::flat_hash_set<AllocationId> absent_ids;
  for (const auto& [id, info] : records_) absent_ids.insert(id);
  for (const auto& tracker : registry_.List()) {
    if (!tracker->GetRoute()->Load().deleted) absent_ids.insert(tracker->GetId());
  }
  for (const AllocationId id : *source.first_list_ids) absent_ids.erase(id);
  source.first_list_ids.reset();
  for (const AllocationId id : absent_ids) Refresh(id);
}

void Watcher::ApplyRecord(const AllocationInfo& info) {
  if (info.state == AllocationState::kDeleted) {
    ApplyDeletion(info.id);
    return;
  }
  if (const auto tracker = registry_.Find(info.id)) tracker->Update(info);
  const auto [record, is_new] = records_.try_emplace(info.id);
  if (!is_new && info.revision <= record->second.revision) return;
  record->second = info;
  for (const Subscriber& subscriber : subscribers_) subscriber(info);
}

void Watcher::ApplyDeletion(AllocationId id) {
  if (const auto tracker = registry_.Find(id)) tracker->MarkDeleted();
  refreshing_ids_.erase(id);
  auto record = records_.extract(id);
  if (!record) return;
  record.mapped().state = AllocationState::kDeleted;
  for (const Subscriber& subscriber : subscribers_) subscriber(record.mapped());
}

}  // namespace capsule::client
