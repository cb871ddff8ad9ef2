// The shared state behind the handles of one allocation.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/fork.h"
#include "base/timing.h"
#include "capsule/allocation.h"
#include "client/handle_state.h"
#include "client/route.h"

namespace capsule::client {

// Called with the tracker's lock held, so it must not call the tracker.
using NoticeSink = std::function<void(Notice)>;
// Implements Allocation::RequestUpdate.
using UpdateFunction = std::function<void(AllocationId, const AllocationUpdate&, StatusCallback)>;
// Starts a linearizable read of the record, which ends in Update and MarkConfirmed.
using ReadFunction = std::function<void(AllocationId)>;

struct ConfirmedRecord {
  uint64_t revision = 0;
  // The first revision that the handle has received with the current metadata_version.
  uint64_t metadata_revision = 0;
};

// Merges what the allocator and the switches report, and publishes the result in a Route.
// Thread-safe. The route shows a loss before its notice is emitted, so no channel delivers a reply
// of an epoch that has been reported lost. Its adopted epoch is the highest of any handle.
class AllocationTracker : public std::enable_shared_from_this<AllocationTracker> {
 public:
  // Adopts info.epoch. `sink` may be null.
  static std::shared_ptr<AllocationTracker> Create(const AllocationInfo& info, NoticeSink sink);
  AllocationTracker(AllocationInfo info, NoticeSink sink);
  ~AllocationTracker();

  AllocationId GetId() const { return id_; }
  Route* GetRoute() const { return route_; }
  AllocationInfo GetInfo() const;
  std::optional<Address> GetRedirectAddress() const;
  uint64_t GetRevision() const { return revision_; }
  std::optional<Address> FindEndpoint(size_t index) const;
  // Equal for the Clients of one fleet. 0 for a handle without a Client.
  uint64_t fleet_id() const { return fleet_id_; }
  void set_fleet_id(uint64_t id) { fleet_id_ = id; }
  // Null for a handle without a Client.
  UpdateFunction GetUpdateFunction() const;
  void SetUpdateFunction(UpdateFunction function);
  void SetReadFunction(ReadFunction function);
  // See Allocation::ConfirmRecord.
  std::optional<ConfirmedRecord> ConfirmRecord(TimePoint time);

  // The state of a new handle, which adopts `epoch` or else the latest one.
  std::shared_ptr<HandleState> AddHandle(std::optional<uint32_t> epoch = {});
  void RemoveHandle(HandleState& handle);
  // That of the only handle. Of several, a new one in their earliest epoch. Null if there is none.
  std::shared_ptr<HandleState> FindHandle();
  std::optional<Notice> GetNotice(const HandleState& handle) const;
  void AdoptEpoch(HandleState& handle, uint32_t epoch);

  // From the allocator.
  void Update(const AllocationInfo& info);
  // Follows the Update with the result of a read that began at `read_start_time`.
  void MarkConfirmed(TimePoint read_start_time);
  void MarkDeleted();

  // The switch at `source` has handed `version` of the allocation to `destination`.
  void Redirect(Address source, Address destination, uint32_t version);
  // The switch at `source` does not hold the allocation. Undoes a redirect to it.
  void RevertRedirect(Address source);
  // A switch holds `epoch`, which proves that every earlier epoch is lost.
  void ObserveEpoch(uint32_t epoch);

  // From the prober. Does nothing when the probed `epoch` is lost.
  void MarkUnreachable(uint32_t epoch, std::string reason);
  void MarkReachable();
  // Does nothing unless `address` is the switch of the latest epoch, `epoch`.
  void MarkSilent(Address address, uint32_t epoch);
  void ClearSilence();

 private:
  // These need mutex_.
  void RaiseAdoptedEpoch(uint32_t epoch);
  void RaiseEpoch(uint32_t epoch, std::string reason);
  void SetDeleted();
  Notice MakeNotice(NoticeKind kind) const;
  void EmitNotice(NoticeKind kind) const;

  const AllocationId id_;
  const NoticeSink sink_;
  Route* route_ = nullptr;

  mutable ForkSafeMutex mutex_;
  AllocationInfo info_;
  absl::flat_hash_set<HandleState*> handles_;
  UpdateFunction update_function_;
  ReadFunction read_function_;
  TimePoint confirmed_time_;
  TimePoint next_read_time_;
  uint64_t metadata_revision_ = 0;
  // A copy of info_.revision that is read without the lock.
  std::atomic<uint64_t> revision_ = info_.revision;
  // The last value stored in route_.
  RouteState state_;
  std::string loss_reason_;
  // Empty while the allocation is reachable.
  std::string unreachable_reason_;
  std::atomic<uint64_t> fleet_id_ = 0;
};

}  // namespace capsule::client
