// One generator thread. It sends the capsules of its clients on an open-loop schedule,
// serves its origins and backends, and checks every answer.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "loadgen/request_engine.h"
#include "loadgen/run_state.h"
#include "loadgen/socket_group.h"
#include "loadgen/tenant.h"

namespace capsule::loadgen {

class Worker {
 public:
  // `stream` selects the random sequence.
  Worker(RunState& state, std::unique_ptr<SocketGroup> sockets, uint64_t stream);

  // Thread-safe. `version` increases with each call, also if `tenant_set` is the previous one.
  void SetTenantSet(std::shared_ptr<const TenantSet> tenant_set, uint64_t version = 0);
  // These take effect with the next tenant set.
  void AttachPeer(Peer& peer);
  void DetachPeer(Peer& peer);
  // The worker no longer uses any tenant set of a lower version, and has recorded the samples of
  // the capsules that completed before this one was set.
  uint64_t GetTenantSetVersion() const { return tenant_set_version_; }
  const SocketGroup& GetSockets() const { return *sockets_; }
  // Every capsule of this worker has been sent and has completed.
  bool IsDrained() const { return is_drained_; }
  uint64_t GetVerifiedCount() const { return published_verified_count_; }
  // Rounds get longer as the worker nears its capacity.
  uint64_t GetRoundCount() const { return round_count_.Load(); }

  // For the thread that will call Run, before the start time is set. With `dedicated_core` the
  // thread stays on that core.
  void PrepareThread(std::optional<int> dedicated_core);
  // Sends until the end of the run, and serves its endpoints until `stop_token` is set.
  void Run(const std::stop_token& stop_token);

  // These require that Run has returned.
  const RequestEngine& GetRequests() const { return requests_; }
  // The duration of the rounds, without the waits between them.
  int64_t GetBusyNs() const { return busy_ns_; }

 private:
  // Submits the capsules that are due, and then handles the sockets that have input.
  void RunRound();
  void EndWarmup();
  void MarkDrained();
  void EnterPhase(size_t phase_index);
  void AdoptTenantSet();
  void UpdateRate(bool force);
  // Returns whether it is still behind the schedule.
  bool SendDueCapsules(int64_t now_ns);
  void SkipCapsulesUntil(int64_t time_ns);
  // Takes a round's arrivals before `limit_ns`, ordered by tenant.
  std::span<const Arrival> DrawArrivals(int64_t limit_ns);
  double GetNextArrivalNs() const {
    return std::min(arrivals_.GetNextTime(), client_arrivals_.GetNextTime());
  }
  // When the schedule next needs a round.
  int64_t GetWakeTimeNs(int64_t now_ns) const;
  void WaitForNextRound(int64_t now_ns, int64_t next_round_ns) const;
  // Receives again from those that may have more forwards.
  void DrainEndpoints(std::span<EndpointSocket* const> sockets);

  RunState& state_;
  std::unique_ptr<SocketGroup> sockets_;
  Random random_;
  bool has_dedicated_core_ = false;
  int64_t busy_ns_ = 0;

  size_t phase_index_ = 0;
  const Phase* phase_ = nullptr;
  int64_t phase_end_ns_ = 0;
  // One of these is in use. Independent Poisson processes are exactly one Poisson process whose
  // arrivals go to random clients, so only the other kinds need a process for each client.
  ArrivalProcess arrivals_;
  MergedArrivals client_arrivals_;
  double rate_ = 0;
  // Every arrival before this time has been taken from arrivals_.
  int64_t schedule_ns_ = state_.GetWarmupStartNs();
  bool is_warming_up_ = schedule_ns_ < 0;
  std::shared_ptr<const TenantSet> tenant_set_ = std::make_shared<TenantSet>();

  // Their size is the most that one round sends.
  std::vector<Arrival> drawn_arrivals_;
  std::vector<Arrival> sorted_arrivals_;
  // Those of the current round.
  std::span<const Arrival> submitted_arrivals_;
  RequestEngine requests_;

  std::mutex next_tenant_set_mutex_;
  std::shared_ptr<const TenantSet> next_tenant_set_;
  uint64_t next_tenant_set_version_ = 0;
  std::vector<Peer*> joining_peers_;
  std::vector<Peer*> leaving_peers_;
  std::atomic<bool> has_next_tenant_set_ = false;
  std::atomic<uint64_t> tenant_set_version_ = 0;
  std::atomic<bool> is_drained_ = false;
  std::atomic<uint64_t> published_verified_count_ = 0;
  SharedValue<uint64_t> round_count_;
};

}  // namespace capsule::loadgen
