// Holds the changes that cannot start yet: behind another change of the same allocation, behind a
// change that frees memory, or in the admission queue. They are in memory only, but for their
// CommittedPlans: after a failover the front end sends them again.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "scheduling/admission_queue.h"
#include "scheduling/resize_merger.h"

namespace capsule::allocator {

// Zero unless `request` is a create or resize with `queue_timeout_ms`.
Duration GetQueueTimeout(const proto::LedgerRequest& request);

class Scheduler {
 public:
  Scheduler(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests);

  // The request has begun in the RequestLog.
  void Submit(RequestIdentity identity, proto::LedgerRequest request);

  // `request` has a cancel body. The result holds once the ledger has committed. UNAVAILABLE while
  // elastic allocations shrink for the request.
  proto::LedgerResponse Cancel(const proto::LedgerRequest& request);

  // The allocation is idle or gone. Call it before anything starts another change of it.
  void FinishMergedResizes(AllocationId id) { merger_.FinishMergedResizes(id); }

  // The allocation is idle or gone: attempts the changes that waited for it. If it is gone, that
  // ends its queued changes too.
  void Resume(AllocationId id);

  // Continues the calls of Resume that the end of a slice has interrupted.
  void ContinueResumes();

  // Attempts a bounded number of queued requests, if memory has been freed since their last try.
  void ServeQueue();

  // Refuses the queued requests whose deadline has passed.
  void Tick();

  // Ends each change that waits for another, and is not queued, if `check` returns an error for it.
  void RefuseWaitingChanges(absl::FunctionRef<absl::Status(const PendingChange&)> check);
  // The same for the changes of a tenant's allocations, also those that are queued.
  void RefuseTenantChanges(uint32_t tenant_id,
                           absl::FunctionRef<absl::Status(const PendingChange&)> check);

  // A change of the allocation is queued, or waits for another change.
  bool HasWaitingChange(AllocationId id) const { return allocation_keys_.contains(id); }

  // Until Release, no further change of the allocation starts. They wait as for a busy one.
  void Hold(AllocationId id) { held_ids_.insert(id); }
  void Release(AllocationId id) {
    if (held_ids_.erase(id) > 0) state_.Wake(id);
  }

  RoomMaker& room_maker() { return handler_.room_maker(); }
  CommittedPlans& committed_plans() { return room_maker().committed_plans(); }
  BlockedGroups& blocked_groups() { return handler_.blocked_groups(); }
  size_t queued_count() const { return queue_.size(); }

 private:
  // The order of the changes that wait for an allocation, so that its owner's backlog delays only
  // the owner. A change of another allocation waits for the memory that this one vacates.
  enum Priority : uint8_t { kOtherAllocation, kOperator, kOwner, kPriorityCount };

  // It leaves most of the retry window for a failover.
  static constexpr Duration kQueueRenewalInterval = kRetryWindow / 3;
  static constexpr size_t kMaxRenewalsPerTick = 32;

  struct Entry {
    PendingChange change;
    // The tenant that the queue charges.
    uint32_t tenant_id = 0;
    TimePoint queue_deadline;
    bool is_queued = false;
    // While it is queued: of the next RequestLog::RenewQueuedRequest.
    TimePoint renewal_time;
    // The allocation that it waits for. A queued entry keeps its position meanwhile.
    std::optional<AllocationId> blocker_id;
    // `retry_times_` limits that wait.
    bool has_retry_time = false;
    // In `allocation_keys_`.
    std::list<std::string>::iterator position;
    // The last refusal.
    std::string shortage;
  };

  // Attempts the heads of the round that need at most `max_word_count`, until `slice` is over or
  // `attempt_count` has reached the limit of a tick.
  void ServeHeads(uint64_t max_word_count, WorkSlice& slice, size_t& attempt_count);
  // Ends each selected change without a commitment for which `check` returns an error.
  void RefuseChanges(absl::FunctionRef<bool(const Entry&)> is_selected,
                     absl::FunctionRef<absl::Status(const PendingChange&)> check);
  // Elastic allocations shrink for the request, which has not started.
  bool AwaitsShrinks(const std::string& key);
  void ResumeWaiters(AllocationId id);
  // Attempts `keys`, which waited for the allocation, until it is busy or blocked, or the slice is
  // over. The rest wait again.
  void ResumeKeys(AllocationId id, Priority priority, std::vector<std::string>& keys);
  // `keys` waited for the allocation. Returns how many of the first were merged into the next.
  size_t MergeResizes(AllocationId id, std::span<const std::string> keys);
  // The first shard of the allocation's set, if its deletion waits for the other shards to be idle.
  std::optional<AllocationId> FindShardSetAwaitingDeletion(AllocationId id) const;
  void Attempt(const std::string& key);
  // With `blocks_allocation`, the later changes of its own allocation wait behind it.
  void AddWaiter(const std::string& key, Entry& entry, AllocationId blocker_id,
                 bool blocks_allocation = true);
  void RemoveWaiter(const std::string& key, Entry& entry);
  // Attempts the changes of an allocation that is gone, wherever they wait, which ends them.
  void FlushChanges(AllocationId id);
  // Returns whether `key` blocked the allocation.
  bool UnmarkBlocked(AllocationId id, const std::string& key);
  // Also attempts the changes that waited behind `key`.
  void UnblockAllocation(AllocationId id, const std::string& key);
  // Returns false if it has removed the entry, because the queue is full.
  bool Enqueue(const std::string& key, Entry& entry);
  void ScheduleRenewal(const std::string& key, Entry& entry);
  void Dequeue(const std::string& key, Entry& entry);
  // Forgets the entry. An error becomes the answer to its request.
  void Remove(const std::string& key, const absl::Status& status);

  Context& context_;
  LedgerState& state_;
  RequestLog& requests_;
  ChangeHandler handler_;
  ResizeMerger merger_;
  // Nothing depends on the order of the hash maps.
  absl::node_hash_map<std::string, Entry> entries_;
  // The keys of `entries_` by the allocation that they name, in the order of arrival.
  absl::flat_hash_map<AllocationId, std::list<std::string>> allocation_keys_;
  absl::flat_hash_map<AllocationId, std::array<std::vector<std::string>, kPriorityCount>>
      waiting_keys_;
  // For each allocation whose next change waits for another allocation, the key of that change. Its
  // later changes wait behind it, so that they run in the order of arrival.
  absl::flat_hash_map<AllocationId, std::string> blocked_keys_;
  absl::flat_hash_set<AllocationId> held_ids_;
  // The allocations whose waiters were left for a later slice. New changes wait behind those.
  AllocationIdSet interrupted_ids_;
  AllocationId interrupted_cursor_ = 0;
  WorkSlice slice_{context_.options, context_.work};
  // May hold the keys of entries that no longer wait.
  std::set<std::pair<TimePoint, std::string>> retry_times_;
  AdmissionQueue queue_;
  std::set<std::pair<TimePoint, std::string>> deadlines_;
  std::set<std::pair<TimePoint, std::string>> renewal_times_;
  uint64_t served_release_count_ = 0;
  size_t attempts_since_tick_ = 0;
  // For the heads that may fit the free memory as it is, beyond those attempts and `slice_`.
  size_t early_attempts_since_tick_ = 0;
  WorkSlice early_slice_{context_.options, context_.work};
};

}  // namespace capsule::allocator
