// The WatchAllocations streams of a client, one on each replica.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "client/allocation_registry.h"
#include "client/replica_stream.h"

namespace capsule::client {

// Keeps the open allocations current. The first copy of a revision counts, so no failure of a
// replica has to be noticed before a notice can arrive. The streams cover the longest prefix that
// the names of the tenants in use share. Every method runs on the loop thread. Must outlive
// RpcLoop::Stop.
class Watcher {
 public:
  using Subscriber = std::function<void(const AllocationInfo&)>;

  Watcher(RpcLoop& loop, AllocationRegistry& registry) : loop_(loop), registry_(registry) {}

  // Starts the streams if needed, and applies what they delivered before `id` was opened.
  void Track(AllocationId id, const std::string& tenant);
  // `subscriber` may get the records of other tenants too.
  void Subscribe(const std::string& tenant_prefix, Subscriber subscriber);
  // Reads one record from the leader, unless such a read is already queued or in flight.
  void Refresh(AllocationId id);

 private:
  struct Source {
    std::optional<ReplicaStream> stream;
    // The rest describes the stream's current attempt.
    // Those in the pages of the first list, until its last page has arrived.
    std::optional<absl::flat_hash_set<AllocationId>> first_list_ids;
    // Known to be deleted, which this stream has yet to report. Its records of them are outdated.
    absl::flat_hash_set<AllocationId> deleted_ids;
  };

  // Starts the streams, or replaces them with wider ones, if needed.
  void CoverTenants(const std::string& tenant_prefix);
  void StartMissingStreams();
  void RestartStreams();
  void StartRefreshes();
  proto::ListAllocationsRequest BeginAttempt(Source& source);
  void HandleStreamEnd(const absl::Status& status);
  void ApplyList(Source& source, const proto::AllocationList& list);
  // Makes the open streams, except `reporter`, ignore `id` until they report its deletion.
  void IgnoreInStreams(AllocationId id, const Source* reporter);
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
  // The streams then cover only the open allocations, whose tokens the client presents.
  bool is_credential_revoked_ = false;
  bool is_restart_posted_ = false;
  // By replica. Empty until the first stream.
  std::deque<Source> sources_;
};

}  // namespace capsule::client
