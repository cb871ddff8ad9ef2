// Allocator replicas, a store and switches on one thread and a simulated clock, for scripted
// scenarios and the seeded simulator. The allocators and the switches are the production cores. By
// default each message and each store call takes one step, so a test can inject a fault between any
// two.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "allocator/memory_store.h"
#include "authority/authority.h"
#include "switch/simulated_fleet.h"

namespace capsule::allocator {

inline constexpr TimePoint kStartTime{std::chrono::hours(1)};
inline constexpr Duration kStepDuration = std::chrono::milliseconds(1);

// In the units of a WorkMeter: about 10 ms.
inline constexpr uint64_t kMaxEventWork = 40'000;

struct FleetShape {
  // Switch IDs count from 1, cell by cell.
  uint32_t switches_per_cell = 6;
  uint32_t switches_per_rack = 1;
  uint32_t cell_count = 1;
  double rebalance_min_packets_per_s = LedgerOptions().rebalance_min_packets_per_s;
  // Leaders tell the other replicas that they lead, which postpones elections.
  bool has_replica_heartbeats = false;
  // A switch without input or work runs only in one of this many steps, which speeds up large
  // fleets.
  uint32_t idle_switch_step_count = 1;
  uint64_t max_slice_work = LedgerOptions().max_slice_work;
  size_t max_configure_bytes = LedgerOptions().max_configure_bytes;
  size_t configure_part_bytes = LedgerOptions().configure_part_bytes;
};

// A request, which the fleet sends to the current leader until it has a definite answer.
struct Call {
  proto::LedgerRequest request;
  std::optional<proto::LedgerResponse> response;
};

class TestFleet {
 public:
  static constexpr uint32_t kReplicaCount = 3;

  enum class StoreAccess { kNormal, kLosesRequests, kLosesResults };
  struct Node {
    // A paused node keeps its input for later.
    bool is_paused = false;
    // An isolated node exchanges no node messages.
    bool is_isolated = false;
    std::vector<std::function<void()>> inbox;
    // The node's own clock, and its speed relative to the fleet's.
    TimePoint now = kStartTime;
    double clock_rate = 1;
  };
  struct Replica : Node {
    // Null while the replica is dead.
    std::unique_ptr<Authority> authority;
    std::shared_ptr<SteadyClock> steady_clock = std::make_shared<SteadyClock>();
    StoreAccess store_access = StoreAccess::kNormal;
    // Silent unless `store_access` is kNormal.
    StoreWatch watch;
    // Store results reach only the process that made the call.
    uint64_t kill_count = 0;
    // Real time spent in `authority`.
    Duration busy_time{};
    // In the current step.
    bool has_read_ledger = false;
    // By the IP of a switch: the replica whose command this one has last relayed to it.
    std::map<uint32_t, uint32_t> relay_origin_ids;
  };
  struct Switch : Node {
    proto::SwitchSpec spec;
    // Null while the switch is dead.
    std::unique_ptr<control::SimulatedSwitch> process;
    uint64_t restart_count = 0;
    // Its supervisor answers probes with exit reports.
    bool reports_exit = false;
    // It had input or work in its last step.
    bool is_busy = true;
  };

  explicit TestFleet(FleetShape shape);

  void Step();
  void RunFor(Duration duration);
  // Returns false after `timeout` of simulated time.
  bool RunUntil(const std::function<bool()>& predicate,
                Duration timeout = std::chrono::seconds(15));

  std::shared_ptr<Call> Submit(proto::LedgerRequest request);
  // Sends the request once, to one replica.
  std::shared_ptr<Call> SubmitTo(uint32_t replica_id, proto::LedgerRequest request);

  // Of the replicas that are running and believe that they lead, the one with the highest term.
  std::optional<uint32_t> FindLeader();

  // Replica IDs count from 1.
  static Address GetReplicaAddress(uint32_t replica_id);
  Replica& GetReplica(uint32_t replica_id) { return replicas_.at(replica_id - 1); }
  Switch& GetSwitch(SwitchId switch_id) { return switches_.at(switch_id - 1); }
  void KillReplica(uint32_t replica_id);
  void RestartReplica(uint32_t replica_id);
  // Replaces the store by `backup`, marked as restored, and restarts every replica.
  void RestoreBackup(MemoryStore backup);
  // Each takeover then reads the store, and so sees the changes that a test has made to it
  // directly.
  void SilenceWatches() {
    watch_filter = [](StoreResult&) { return false; };
  }
  // Leaves only silence, as a loss of power does.
  void KillSwitch(SwitchId switch_id);
  void KillSupervisedSwitch(SwitchId switch_id);
  void RestartSwitch(SwitchId switch_id);

  const FleetShape& shape() const { return shape_; }
  uint32_t switch_count() const { return switches_.size(); }
  TimePoint now() const { return now_; }
  // Every replica's wall clock, without `wall_clock_leads_ms`.
  int64_t GetUnixTimeMs() const;

  MemoryStore store;
  // By replica ID: how far its wall clock is ahead. Replicas have a fleet clock only with an entry.
  std::map<uint32_t, int64_t> wall_clock_leads_ms;
  // The highest that a leader has passed to LedgerOptions::advance_fleet_time.
  int64_t min_fleet_time_ms = 0;
  uint64_t transaction_count = 0;
  // The most that a replica has done for one event, by its WorkMeter. The steps in which one reads
  // the whole ledger or begins to lead count for the second.
  uint64_t max_event_work = 0;
  uint64_t max_takeover_work = 0;
  // Of reads of the whole ledger.
  uint64_t ledger_read_count = 0;
  // Of the keys and values written, and of the batches for watchers.
  uint64_t written_byte_count = 0;
  uint64_t broadcast_byte_count = 0;
  // Of the events that the leaders have recorded, by kind.
  std::map<std::string, uint64_t> event_counts;
  std::map<std::string, std::string> last_event_descriptions;
  // What a watcher has seen: the highest revision of each allocation.
  std::map<AllocationId, proto::Allocation> watched_allocations;
  // Gets each batch for the watchers.
  std::function<void(const proto::ChangeBatch&)> on_change_batch;
  // Return false to drop a message.
  std::function<bool(const proto::NodeMessage&)> node_message_filter;
  // The extra delay of each copy of a node message. Empty: the message is lost.
  std::function<std::vector<Duration>(const Node& sender, const Node& recipient)> draw_link_delays;
  // The extra delay before the store applies a call.
  std::function<Duration()> draw_store_delay;
  // May change a result of a watch. Return false to drop it.
  std::function<bool(StoreResult&)> watch_filter;
  // How many job slices a switch runs in one step.
  uint32_t max_slices_per_step = UINT32_MAX;

 private:
  struct Attempt {
    std::shared_ptr<Call> call;
    // 0: not sent yet.
    uint32_t replica_id = 0;
    bool retries = true;
  };

  void Transmit(const Node* sender, Node& recipient, const std::function<void()>& delivery);
  void SendAttempts();
  void StepReplica(uint32_t replica_id);
  void ShareSteadyTime(const Replica& sender);
  void SendReplicaHeartbeats(uint32_t replica_id);
  // Does nothing without FleetShape::has_replica_heartbeats.
  void SendToOtherReplicas(const Replica& sender,
                           const std::function<void(Authority&, TimePoint)>& deliver);
  void StepSwitch(Switch& node);
  void RequestProbes(const Switch& node);
  void PerformEffects(uint32_t replica_id, Effects effects);
  template <typename StoreCall>
  void CallStore(Replica& replica, const StoreCall& call);
  void PollWatch(Replica& replica);
  void HandleResponse(Response response);
  void SendNodeMessage(const Node& sender, Address from, Address to, proto::NodeMessage message);
  void RelayCommand(uint32_t origin_id, uint32_t relay_id, OutgoingMessage outgoing);
  void RelayAnswer(Replica& relay, Address switch_address, const proto::NodeMessage& message);
  void Watch(const proto::Allocation& allocation);

  const FleetShape shape_;
  TimePoint now_ = kStartTime;
  std::mt19937_64 random_{1};
  std::vector<Replica> replicas_;
  std::vector<Switch> switches_;
  std::map<RequestHandle, Attempt> attempts_;
  RequestHandle last_handle_ = 0;
  // By the step at whose end each runs, then in the order of insertion.
  std::multimap<TimePoint, std::function<void()>> in_transit_;
};

}  // namespace capsule::allocator
