// The one WatchAllocations stream of a client.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "client/allocation_registry.h"
#include "client/rpc_loop.h"

namespace capsule::client {

// Keeps the open allocations current, and changes replica when the stream fails or is silent.
// The stream covers the longest prefix that the names of the tenants in use share.
// Every method runs on the loop thread. Must outlive RpcLoop::Stop.
class Watcher {
 public:
  using Subscriber = std::function<void(const AllocationInfo&)>;

  Watcher(RpcLoop& loop, AllocationRegistry& registry) : loop_(loop), registry_(registry) {}

  // Starts the stream if needed, and applies what it delivered before `id` was opened.
  void Track(AllocationId id, const std::string& tenant);
  // `subscriber` may get the records of other tenants too.
  void Subscribe(const std::string& tenant_prefix, Subscriber subscriber);
  // Reads one record from the leader, unless such a read is already queued or in flight.
  void Refresh(AllocationId id);

 private:
  // Starts the stream, or replaces it with a wider one, if needed.
  void CoverTenants(const std::string& tenant_prefix);
  void StartRefreshes();
  void OpenStream();
  void HandleStreamEnd(const absl::Status& status);
  void CheckSilence();
  void ApplyList(const proto::AllocationList& list);
  void ApplyRecord(const AllocationInfo& info);
  void ApplyDeletion(AllocationId id);

  RpcLoop& loop_;
  AllocationRegistry& registry_;
  std::vector<Subscriber> subscribers_;
  // The latest record of every visible allocation.
  absl::flat_hash_map<AllocationId, AllocationInfo> records_;
  // Queued or in flight, and not deleted since.
  absl::flat_hash_set<AllocationId> refreshing_ids_;
  std::deque<AllocationId> refresh_queue_;
  uint32_t refresh_call_count_ = 0;

  std::string tenant_prefix_;
  // The stream was cancelled to be replaced at once: with a wider one, or on a connected replica.
  bool is_replacing_ = false;
  // The stream then covers only the open allocations, whose tokens the client presents.
  bool is_credential_revoked_ = false;
  // Absent until the first stream.
  std::optional<rpc::CallHandle> stream_;
  size_t replica_ = 0;
  uint32_t failure_count_ = 0;
  TimePoint open_time_;
  TimePoint silence_deadline_;
  // Those in the pages of the stream's first list, until its last page has arrived.
  std::optional<absl::flat_hash_set<AllocationId>> first_list_ids_;
};

}  // namespace capsule::client
