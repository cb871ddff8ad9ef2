// One tenant, with its own credential and Client, that changes its allocations one call at a time.
#pragma once

#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "capsule/services/cache_origin.h"
#include "history/recording.h"

namespace capsule::history {

// Not thread-safe. Repeats each change with one request ID until its outcome is definite.
class TenantDriver {
 public:
  TenantDriver(Recording& recording, const TenantCredential& tenant);

  // Creates a register allocation that Run never changes. Returns false if it is refused.
  bool CreateBystander(uint32_t fill_row_count, bool has_traffic);
  // Creates a cache, which Run resizes and moves.
  void CreateCache(services::CacheServer& server);
  void Run(const std::stop_token& stop);
  // Snapshots each register allocation once it serves.
  void TakeFinalSnapshots();
  void DeleteAllocations();

 private:
  enum class Role : uint8_t { kRegisters, kBystander, kCache };
  // Sends the request and fills the results of the Call.
  using Attempt = std::function<absl::Status(const CallOptions&, Call&)>;

  struct Owned {
    Allocation handle;
    Role role = Role::kRegisters;
    std::vector<uint32_t> row_counts;
    // The latest changes, for repeats.
    std::vector<std::pair<Call, Attempt>> changes{};
  };

  Call Invoke(Call call, const Attempt& attempt);
  // Cancels the request after a random part of its queue timeout, unless it has ended by then.
  std::jthread StartCancellation(const Call& call, std::string& cancellation_status);
  void InvokeChange(Owned& owned, Call call, const Attempt& attempt);
  absl::Status CopyResult(const absl::StatusOr<AllocationChange>& change, Call& call);
  Owned* Create(AllocationSpec spec, Role role);
  // Does nothing unless `first`, which has just been created, is sharded. It extends
  // allocations_, so pass a copy.
  void AddOtherShards(const Owned& first);
  // The history has a create and a delete for each shard, so that every check applies to it.
  void RecordCallOfShard(Call call, const AllocationInfo& shard);
  void MakeRandomCall();
  void Resize(Owned& owned);
  void Load(const Owned& owned);
  bool TakeSnapshot(const Owned& owned);
  void Delete(size_t index);
  void AccessForeignAllocation();
  uint32_t DrawRowCount();

  Recording& recording_;
  const uint32_t tenant_id_;
  // Is zero until Run starts.
  Micros queue_timeout_ = 0;
  std::mt19937_64 random_;
  std::mutex cache_mutex_;
  // The handles that origins use. The thread of the notices adopts their epochs.
  std::vector<Allocation> caches_;
  std::unique_ptr<Client> client_;
  std::vector<Owned> allocations_;
  // From the latest call.
  AllocationChange last_change_;
};

}  // namespace capsule::history
