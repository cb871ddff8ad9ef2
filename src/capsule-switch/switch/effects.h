// What the switch's control core asks its host to do, and the state that its parts share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/node.pb.h"
#include "pipeline/job.h"
#include "switch/block_owners.h"
#include "switch/move_barrier.h"
#include "switch/removed_histories.h"
#include "switch/snapshot_sender.h"
#include "switch/snapshot_store.h"
#include "switch/tenant_counters.h"
#include "switch/transfer_share.h"

namespace capsule::control {

struct OutgoingMessage {
  Address recipient;
  proto::NodeMessage message;
};

struct Effects {
  // Run each on the packet thread, in any interleaving, then pass it to HandleFinishedJob.
  std::vector<std::unique_ptr<pipeline::Job>> jobs;
  // Give Liveness::GetLeaseDeadline() to the packet thread before sending these: a Report may say
  // that the switch serves.
  std::vector<OutgoingMessage> messages;
  // Poll again at this time if nothing happens before.
  TimePoint next_poll_time = TimePoint::max();
};

// Collects jobs and messages until the host takes them.
class EffectQueue {
 public:
  // Returns an empty message to fill in, valid until the next call.
  proto::NodeMessage& AddMessage(Address recipient) {
    return effects_.messages.emplace_back(OutgoingMessage{recipient, {}}).message;
  }

  // FinishJob calls `on_finished(std::unique_ptr<JobType>)` with the job.
  template <typename JobType, typename Callback>
  void AddJob(std::unique_ptr<JobType> job, const Callback& on_finished) {
    callbacks_[job.get()] = [on_finished](std::unique_ptr<pipeline::Job> finished_job) {
      on_finished(std::unique_ptr<JobType>(static_cast<JobType*>(finished_job.release())));
    };
    effects_.jobs.push_back(std::move(job));
  }
  void FinishJob(std::unique_ptr<pipeline::Job> job);

  Effects TakeEffects() { return std::exchange(effects_, {}); }

 private:
  Effects effects_;
  absl::flat_hash_map<const pipeline::Job*, std::function<void(std::unique_ptr<pipeline::Job>)>>
      callbacks_;
};

struct SwitchContext {
  const SwitchId switch_id;
  const uint64_t incarnation;
  // The control thread writes only words that no capsule and no job can reach.
  pipeline::Memory& memory;
  // The keys of moves are derived from it.
  const std::string secret;
  // Only for the packet thread, to time the end of a move's pause.
  const std::function<TimePoint()> read_clock;
  // The wall clock minus the time that the pipeline is given.
  const std::function<int64_t()> read_wall_offset_us;

  // Equal for switches that read the same monotonic clock. 0: unknown.
  uint64_t clock_id = 0;
  // Called between the steps of bulk work.
  std::function<void()> yield = [] {};

  // Of the event being handled.
  TimePoint now = {};
  // As Liveness had them at `now`.
  TimePoint lease_deadline = TimePoint::min();
  std::optional<TimePoint> steady_origin = {};
  EffectQueue effects = {};
  BlockOwners block_owners = {};
  TenantCounters tenant_counters = {};
  SnapshotStore snapshots = {};
  RemovedHistories removed_histories{snapshots};
  SnapshotSender snapshot_sender = {};
  MoveBarrier::Registry seal_barriers = {};
  MoveBarrier::Registry activation_barriers = {};
  TransferShare::Registry transfer_shares = {};
  // The match-table entries that only redirect the clients of an allocation that has left.
  uint32_t redirect_count = 0;

  bool HoldsLease() const { return now < lease_deadline; }

  // When the allocators' clock was 0, for a message that was sent at `sent_time_ms` on that clock.
  // The message's delay must not extend a deadline in it.
  TimePoint EstimateUnixOrigin(int64_t sent_time_ms) const {
    return std::min(now - std::chrono::milliseconds(sent_time_ms),
                    steady_origin.value_or(TimePoint::max()));
  }
};

}  // namespace capsule::control
