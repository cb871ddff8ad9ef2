// The tenant records in the store, with a cache that never hides an acknowledged change.
//
// Changing or deleting a tenant also replaces the values of one version key, and of the key of the
// tenant's group. Every replica polls the first. When that changes, it drops the records of the
// groups that have changed, and reads them again. It uses the cache only for a lease that starts
// before the poll. A writer waits out the lease before it reports success. Creating a tenant does
// not wait, because absence is not cached. Every read passes through etcd's Raft log.
//
// A change is one compare-and-swap of the tenant's record, which also stores the request's result,
// even a refusal, for later copies of the request.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>
#include <memory>
#include <optional>
#include <string>

#include "allocator_limits/limits.h"
#include "capsule/control.pb.h"
#include "capsule/store.pb.h"
#include "fleet/fleet_file.h"
#include "replica/store_tasks.h"
#include "requests/request_history.h"

namespace capsule::replica {

// An external etcd counts as unreachable this long after the lease of the tenant cache has expired.
// It exceeds an election with etcd's default timeouts.
inline constexpr Duration kStoreUnreachableTimeout = std::chrono::seconds(3);

inline constexpr uint32_t kDefaultMaxPacketsPerSecond = 300'000;

using TenantRecordPointer = std::shared_ptr<const proto::TenantRecord>;

using TenantRecordsByName = std::map<std::string, proto::TenantRecord>;

struct TenantChange {
  enum class Kind { kCreate, kUpdate, kCreateOrReplace, kDelete };

  Kind kind = Kind::kUpdate;
  std::string name{};
  // Identifies the request.
  requests::HistoryEntry request{};
  proto::TenantLimits limits{};
  bool rotate_credential = false;
  std::optional<bool> suspended{};
  // kDelete: the tenant that had the name when its allocations were counted (0: none), and why it
  // may not be deleted.
  uint32_t checked_tenant_id = 0;
  absl::Status check_status{};
  // kDelete: the result of BeginDeletion, if the count followed one.
  std::optional<uint64_t> deletion_sequence{};
  // kDelete: see TenantRecord.
  uint64_t last_allocation_id = 0;
  // The revision that the record must have.
  std::optional<uint64_t> expected_revision{};
  // Waits for no voter: an update that names no field, or a step of an allocation's creation, whose
  // own commit makes it known to the switches.
  bool is_implicit = false;
};

// No call that has changed `record` had a later request time. For the calls that release 0.2.0 has
// served, the time of the change stands in.
inline int64_t GetMaxRequestTimeMs(const proto::TenantRecord& record) {
  return std::max(record.max_request_time_ms(), record.change_unix_us() / 1000);
}

// Of two states of one name. ApplyDefaultNetworksForever and RevokeAllCredentials rewrite a record
// without giving it a new time of change.
inline bool IsNewerRecord(const proto::TenantRecord& first, const proto::TenantRecord& second) {
  const auto get_order = [](const proto::TenantRecord& record) {
    return std::tuple(record.change_unix_us(), record.revocation_time_ms(),
                      record.has_follows_default_networks());
  };
  return get_order(first) > get_order(second);
}

// Ties the writes of a recovery to the halt that it ends, so that those of a late copy fail.
struct HaltFence {
  // Of the status that showed the halt.
  uint64_t observed_sequence = 0;
  // The FleetRecord as last read. Absent: not read yet.
  std::optional<store::KeyValue> cell_record{};
  // By another call, which had therefore repaired the tenant records.
  bool has_recovered = false;
};

// Main thread only. Every call fails with UNAVAILABLE when the store does not answer by
// `deadline`.
class TenantDirectory {
 public:
  // See TenantChangeLog::Append.
  using LogChange = std::function<Task<absl::Status>(std::string, proto::TenantRecord, TimePoint)>;

  TenantDirectory(asio::io_context& io_context, store::StoreClient& store, const Fleet& fleet);

  // Call it once the store is initialized. Until then a missing record proves nothing. No
  // record is read or written while `check_store` returns an error.
  void Start(std::function<absl::Status()> check_store, LogChange log_change = nullptr);

  // NOT_FOUND when there is no such tenant. While a change is unacknowledged, the caches of the
  // replicas differ.
  ResultTask<TenantRecordPointer> Find(std::string name, TimePoint deadline);
  // The same from the store, and so linearizable.
  ResultTask<TenantRecordPointer> Read(std::string name, TimePoint deadline);
  // The tenants of one name have ascending IDs, so a record proves the deletion of all up to its
  // deleted_tenant_id, and a stale one never that of a later tenant.
  ResultTask<bool> IsDeleted(std::string name, uint32_t tenant_id, TimePoint deadline);
  // Bypasses the cache. The record of an unused name is empty, and that of a deleted tenant is
  // returned once no replica caches the tenant.
  ResultTask<proto::TenantRecord> ReadRecord(std::string name, TimePoint deadline);
  // Returns the record as the first copy of the request left it, once no replica caches an older
  // one. ABORTED, which is not stored: `checked_tenant_id`, `deletion_sequence` or
  // `expected_revision` is outdated.
  ResultTask<proto::TenantRecord> Apply(TenantChange change, TimePoint deadline);
  // Call it before counting the allocations of a tenant that is to be deleted.
  ResultTask<uint64_t> BeginDeletion(std::string name, uint32_t tenant_id, TimePoint deadline);
  // Call it before acknowledging a create. NOT_FOUND if the tenant's deletion did not count it.
  Task<absl::Status> AbortDeletion(const proto::Allocation& allocation, TimePoint deadline);

  // Whether a recent poll has reached a quorum of the store.
  bool IsStoreReachable() const { return Clock::now() < cache_expiry_ + kStoreUnreachableTimeout; }

  // These two are thread-safe. A record that Find() has returned is current if HasCacheLease()
  // holds, and after that the generation of its GetTenantGroup() is still the one from before
  // Find().
  bool HasCacheLease() const { return Clock::now() < confirmed_cache_expiry_.load(); }
  uint64_t GetGeneration(size_t group) const { return generations_[group]; }

  // The cached records whose revision exceeds 1. Each tenant that Find() has returned is cached
  // until its deletion, except while its record is read again.
  std::vector<TenantRecordPointer> ListUpdatedRecords() const;
  // Calls `visit` with the stored record of each tenant, in name order.
  Task<absl::Status> VisitRecords(std::function<void(const proto::TenantRecord&)> visit);
  // For a store that has lost writes: another replica may reserve this replica's IDs again.
  void DiscardReservedIds() { last_used_id_ = last_reserved_id_; }
  // Makes later IDs exceed `max_lost_id`, and returns the stored records by name.
  ResultTask<TenantRecordsByName> PrepareReplay(uint32_t max_lost_id, TimePoint deadline);
  // The time of the store's last recovery before this halt, or 0. That has replayed each earlier
  // change or given it up. CANCELLED as for Replay.
  ResultTask<int64_t> ReadPreviousRecoveryTimeMs(HaltFence& fence, TimePoint deadline);
  // Gives the tenant the state in `copy`, unless the store has a later one. Returns the stored
  // record. `is_id_unused`: no other name has the copy's ID. CANCELLED once the ledger,
  // which must outlive the Task, has recovered.
  ResultTask<proto::TenantRecord> Replay(std::string name, proto::TenantRecord copy,
                                         bool is_id_unused, HaltFence& fence, TimePoint deadline);
  // Gives UNKNOWN to each earlier call that has no stored result. CANCELLED as for Replay.
  Task<absl::Status> RecordLostResults(int64_t time_ms, HaltFence& fence, TimePoint deadline);
  // For a store that has lost writes, among which may be revocations. Concurrent calls share the
  // work. CANCELLED as for Replay.
  Task<absl::Status> RevokeAllCredentials(int64_t time_ms, HaltFence& fence, TimePoint deadline);

 private:
  Task<absl::Status> CheckStoreAfterStart(TimePoint deadline);
  // Every result of a read of tenant records passes through this. The read may have waited for
  // members that have restarted on old disks, so a check before it proves nothing.
  template <typename Value>
  absl::StatusOr<Value> ConfirmRead(absl::StatusOr<Value> result) const {
    if (result.ok()) CAPSULE_RETURN_IF_ERROR(check_store_());
    return result;
  }
  using GroupSet = std::bitset<kTenantGroupCount>;
  // The last one is that of all groups.
  using GroupVersions = std::array<std::string, kTenantGroupCount + 1>;

  struct CacheEntry {
    TenantRecordPointer record;
    size_t group = 0;
    // Spares ListUpdatedRecords a cache miss for each record.
    bool is_updated = false;
  };

  Task<void> PollVersion();
  // On success the cache has every change that was acknowledged before the call.
  Task<absl::Status> RefreshCache();
  Task<absl::Status> ReadVersion();
  Task<absl::Status> DropChangedGroups();
  void DropGroups(const GroupSet& groups);
  void ScheduleRefill(const std::string& name);
  Task<void> RefillCache();
  // Concurrent calls for one name share a read, because absence is not cached.
  ResultTask<TenantRecordPointer> ReadSharedTenant(std::string name, TimePoint deadline);
  ResultTask<TenantRecordPointer> ReadTenant(std::string name);
  // Returns TenantRecord.deletion_sequence.
  ResultTask<uint64_t> SetDeletionMark(std::string name, uint32_t tenant_id, bool is_marked,
                                       TimePoint deadline);
  Task<store::ReadResult> ReadUntilDeadline(std::string key, TimePoint deadline);
  // Returns an unused ID above `deleted_tenant_id`.
  ResultTask<uint32_t> TakeTenantId(uint32_t deleted_tenant_id, TimePoint deadline);
  // Gives a record without a tenant an ID.
  Task<absl::Status> AssignTenantId(proto::TenantRecord& record, TimePoint deadline);
  // For a `change` without a stored result. UNKNOWN if it is older than the last recovery.
  Task<absl::Status> CheckResultIsNotLost(const TenantChange& change, TimePoint deadline);
  // Returns nothing when the write conflicted or its outcome is unknown.
  ResultTask<std::optional<proto::TenantRecord>> TryApply(const TenantChange& change,
                                                          TimePoint deadline);

  asio::io_context& io_context_;
  store::StoreClient& store_;
  const Fleet& fleet_;
  std::function<absl::Status()> check_store_;
  // From Start until a call has found the store confirmed.
  bool is_starting_ = false;
  LogChange log_change_;

  absl::flat_hash_map<std::string, CacheEntry> cache_;
  // The version key at the last poll.
  std::optional<std::string> version_;
  GroupVersions group_versions_;
  // Each rises when its group is dropped. A read that began before that is not cached.
  std::array<std::atomic<uint64_t>, kTenantGroupCount> generations_{};
  TimePoint cache_expiry_;
  // The same, but in the past if check_store_ failed at the last poll.
  std::atomic<TimePoint> confirmed_cache_expiry_{};
  absl::btree_set<std::string> dropped_names_;
  uint32_t refill_task_count_ = 0;
  SharedRead<absl::Status> version_read_;
  // By name, while a call waits for one.
  absl::flat_hash_map<std::string, std::shared_ptr<SharedRead<absl::StatusOr<TenantRecordPointer>>>>
      tenant_reads_;

  // These keep thousands of concurrent calls from delaying the ledger's own store calls.
  Semaphore read_slots_{32};
  Semaphore write_slots_{16};

  Semaphore reservation_lock_{1};
  // The IDs above last_used_id_, up to last_reserved_id_, belong to this process.
  uint32_t last_used_id_ = 0;
  uint32_t last_reserved_id_ = 0;
};

}  // namespace capsule::replica
