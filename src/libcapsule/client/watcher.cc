#include "client/watcher.h"

#include <algorithm>

#include "base/backoff.h"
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
          if (absl::IsNotFound(record.status())) ApplyDeletion(id);
          StartRefreshes();
        });
  }
}

void Watcher::CoverTenants(const std::string& tenant_prefix) {
  if (!stream_) {
    tenant_prefix_ = tenant_prefix;
    OpenStream();
    CheckSilence();
  } else if (!tenant_prefix.starts_with(tenant_prefix_) || is_credential_revoked_) {
    tenant_prefix_.erase(std::ranges::mismatch(tenant_prefix_, tenant_prefix).in1,
                         tenant_prefix_.end());
    is_replacing_ = true;
    stream_->Cancel();
  }
}

void Watcher::OpenStream() {
  is_replacing_ = false;
  proto::ListAllocationsRequest request;
  request.set_tenant_prefix(tenant_prefix_);
  if (is_credential_revoked_) request.set_tokens(ConcatenateTokens(registry_));
  request.set_paged(true);
  first_list_ids_.emplace();
  replica_ = loop_.GetCurrentReplica();
  open_time_ = Clock::now();
  silence_deadline_ =
      open_time_ + kStreamSilenceTimeout * std::min(failure_count_ + 1, kMaxSilenceTimeoutFactor);
  const auto on_message = [this](const proto::AllocationList& list) {
    ApplyList(list);
    if (std::exchange(failure_count_, 0) > 0) loop_.CancelUnusedDials();
    silence_deadline_ = Clock::now() + kStreamSilenceTimeout;
  };
  stream_ =
      loop_.GetChannel(replica_).StartStream(rpc::kWatchAllocations, request, on_message,
                                             std::bind_front(&Watcher::HandleStreamEnd, this));
}

void Watcher::HandleStreamEnd(const absl::Status& status) {
  if (is_replacing_) return OpenStream();
  if (absl::IsUnauthenticated(status) && !std::exchange(is_credential_revoked_, true)) {
    return OpenStream();
  }
  const bool is_permanent = absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status);
  const Duration delay =
      is_permanent ? ApplyJitter(kPermanentErrorDelay)
                   : loop_.ReportFailure(replica_, ++failure_count_, rpc::kMaxTenantReconnectDelay);
  loop_.RunAfter(delay, [this] { OpenStream(); });
}

void Watcher::CheckSilence() {
  const rpc::Channel& channel = loop_.GetChannel(replica_);
  // Replicas with a backlog of handshakes are dialed in turn, and the first to answer is used.
  is_replacing_ |= !channel.IsConnected() && loop_.SelectReplicaConnectedSince(open_time_);
  const bool is_silent = Clock::now() > silence_deadline_ &&
                         !channel.HasConnectedSince(Clock::now() - kStreamSilenceTimeout);
  if (is_replacing_ || is_silent) stream_->Cancel();
  const Duration delay = channel.IsConnected() ? silence_deadline_ - Clock::now() : Duration();
  loop_.RunAfter(std::clamp(delay, kSilenceCheckInterval, kStreamSilenceTimeout),
                 [this] { CheckSilence(); });
}

void Watcher::ApplyList(const proto::AllocationList& list) {
  for (const proto::Allocation& record : list.allocations()) {
    if (first_list_ids_) first_list_ids_->insert(record.id());
    ApplyRecord(FromProto(record));
  }
  if (!list.complete() || !first_list_ids_) return;
  // An absent allocation is deleted, or newer than the list. Only its leader knows which.
  absl::flat_hash_set<AllocationId> absent_ids;
  for (const auto& [id, info] : records_) absent_ids.insert(id);
  for (const auto& tracker : registry_.List()) {
    if (!tracker->GetRoute()->Load().deleted) absent_ids.insert(tracker->GetId());
  }
  for (const AllocationId id : *first_list_ids_) absent_ids.erase(id);
  first_list_ids_.reset();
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
