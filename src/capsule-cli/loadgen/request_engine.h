// A worker's work for each capsule: it submits requests, serves forwards and checks answers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/indexed_pool.h"
#include "loadgen/deferred_increments.h"
#include "loadgen/run_state.h"
#include "loadgen/service_gaps.h"
#include "loadgen/socket_group.h"
#include "loadgen/tenant.h"

namespace capsule::loadgen {

// The clients that a worker sends for. Immutable.
struct TenantSet {
  struct Entry {
    Peer* peer;
    const Driver* driver;
    // From Driver::GetClientState.
    const void* client_state = nullptr;
    // Null with shared sockets.
    const Channel* own_channel = nullptr;
    // Equal for tenants that run the same programs.
    uint32_t kind = 0;
    uint8_t client_index = 0;
  };
  // Sorted by kind.
  std::vector<Entry> entries;
  // One for each entry.
  std::vector<double> weights;
  WeightedSampler sampler;
  // The worker's share of the load is weight / RunState::total_weight.
  double weight = 0;
  // Replaces that share.
  std::optional<double> fixed_rate;
};

// The value for DriverOptions::tag_prefix.
uint64_t MakeTagPrefix(const Peer& peer);
// The tag for Endpoint::Accept.
uint64_t MakeForwardTag(const Peer& peer);

inline constexpr uint8_t kNoSampleSet = 0xff;

// One scheduled capsule.
struct Arrival {
  int64_t time_ns;
  // In TenantSet::entries.
  uint32_t entry_index;
};

// Not thread-safe.
class RequestEngine {
 public:
  // `state` and `sockets` must outlive the engine. `stream` selects the random sequence.
  RequestEngine(RunState& state, SocketGroup& sockets, uint64_t stream);

  // Must precede the first request.
  void SelectPhase(size_t phase_index);
  // Draws a key for each arrival and submits it. Fastest when `arrivals` is ordered by tenant.
  void SubmitArrivals(std::span<const Arrival> arrivals, const TenantSet& tenant_set,
                      uint8_t sample_set, int64_t now_ns);
  // Offers the capsules that their channels have refused again, or gives them up.
  void SubmitBacklogs(int64_t now_ns);
  // Samples arrivals that have been submitted.
  void RecordLags(std::span<const Arrival> arrivals, size_t phase_index, int64_t now_ns);
  // Counts scheduled capsules that will not be submitted.
  void RecordSkipped(uint64_t count) {
    phase_stats_[phase_index_][CapsuleResult::kNotSent] += count;
  }
  // Handles the forwards of one receive from each endpoint, and checks the completions of one poll
  // of each channel. The answers are only queued. Fastest when each is ordered by service.
  void PollSockets(std::span<EndpointSocket* const> endpoints, std::span<Channel* const> channels);
  // Must precede a read of any bystander samples.
  void FlushSamples() { answer_increments_.Flush(); }

  bool HasPendingRequests() const { return requests_.used_count() > 0; }
  uint64_t GetVerifiedCount() const { return verified_count_; }
  void ResetStatistics() {
    phase_stats_[0] = {};
    verified_count_ = 0;
    gaps_ = ServiceGaps(state_.workload);
  }
  const std::vector<TrafficStats>& GetPhaseStats() const { return phase_stats_; }
  const ServiceGaps& GetServiceGaps() const { return gaps_; }
  // By phase, of the tenants that have no samples of their own.
  const std::vector<PooledSamples>& GetBystanderSamples() const { return samples_; }

 private:
  struct alignas(64) PendingRequest {
    Operation operation;
    Peer* peer;
    // Unlike peer->driver, it can be read without the lock.
    const Driver* driver;
    uint32_t epoch;
    uint16_t phase_index;
    uint8_t sample_set;
  };

  struct ReceivedForward {
    const Forward* forward;
    EndpointSocket* socket;
  };
  struct PolledCompletion {
    const Completion* completion;
    Channel* channel;
  };

  // For at most kGroupSize arrivals. Sets the indexes of their requests.
  void PrepareRequests(std::span<const Arrival> arrivals, const TenantSet& tenant_set,
                       uint8_t sample_set, uint32_t* request_indexes);
  void SubmitRequest(uint32_t request_index, int64_t now_ns);
  // Requires the peer's lock. Returns whether the channel has accepted the capsule.
  bool OfferRequest(uint32_t request_index);
  // Requires the peer's lock.
  void FinishRequest(uint32_t request_index, CapsuleResult result, int64_t now_ns);
  // Each takes at most kGroupSize.
  void HandleForwards(std::span<const ReceivedForward> forwards);
  void HandleCompletions(std::span<const PolledCompletion> completions);
  void HandleCompletion(const Completion& completion, Channel& channel, int64_t now_ns);
  void RecordGap(const PendingRequest& request, bool is_answered, int64_t now_ns);
  CapsuleResult JudgeCompletion(const Completion& completion, const PendingRequest& request,
                                int64_t now_ns);

  RunState& state_;
  SocketGroup* const sockets_;
  Random random_;

  size_t phase_index_ = 0;
  const Phase* phase_ = nullptr;
  ZipfSampler key_ranks_{1, 0};
  // A rank below rotated_key_count_ is rotated by key_offset_ to give its key.
  uint32_t rotated_key_count_ = 0;
  uint32_t key_offset_ = 0;
  // An operation is a write if 32 random bits are below this.
  uint64_t write_threshold_ = 0;
  // Of the next arrival whose lag is recorded.
  size_t lag_sample_index_ = 0;
  LockHolder lock_holder_;

  // A request's index is the tag of its capsule.
  IndexedPool<PendingRequest> requests_;
  // The requests that wait for their peer's channel, oldest first. None is empty.
  absl::flat_hash_map<Peer*, std::deque<uint32_t>> backlogs_;
  // Scratch space.
  std::vector<ReceivedForward> forwards_;
  std::vector<PolledCompletion> completions_;

  std::vector<TrafficStats> phase_stats_;
  std::vector<PooledSamples> samples_;
  ServiceGaps gaps_;
  uint64_t verified_count_ = 0;
  DeferredIncrements answer_increments_;
};

}  // namespace capsule::loadgen
