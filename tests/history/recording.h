// The state that the recorder's threads share.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <stop_token>
#include <string>
#include <vector>

#include "capsule/client.h"
#include "history/history.h"

namespace capsule::history {

inline constexpr uint32_t kMinRowCount = kRegisterCount * kRegisterRowStride;

enum class DrainScope : uint8_t { kNone, kSwitch, kCell };
enum class DatagramFaults : uint8_t { kNone, kDuplication, kDuplicationAndLoss };
enum class ExpensiveRequests : uint8_t { kNone, kOversizedCalls, kFanout };

struct Workload {
  uint32_t tenant_count = 6;
  // Library clients that send capsules. One more client is idle.
  uint32_t client_count = 3;
  uint32_t capsules_per_s = 9000;
  uint32_t raw_capsules_per_s = 2000;
  // Over all tenants. 0: the allocations never change.
  uint32_t calls_per_s = 100;
  // Calls pause for every second phase of this length, as the baseline of the bystanders' latency.
  // 0: they never pause.
  Micros call_phase_time = 0;
  uint32_t max_row_count = 8192;
  // Relative to about 20 for all other calls.
  uint32_t move_weight = 4;
  // Not 0: the allocations that the tenants create during the run have this many shards.
  uint32_t shard_count = 0;
  // The shards of each such allocation form an anti-affinity group.
  bool spreads_shards_over_racks = false;
  // Allocations of an unrecorded tenant, each with a fifth of a switch. The fleet must then
  // consolidate.
  uint32_t idle_allocation_count = 0;
  // Fills the fleet until creates are refused.
  bool fill_memory = false;
  // What the operator drains, one after the other.
  DrainScope drain_scope = DrainScope::kNone;
  // Of each tenant. 0: unlimited.
  uint64_t quota_words = 0;
  // Of creates and resizes. With a timeout, the tenant cancels a third of them.
  std::chrono::milliseconds queue_timeout{0};
  // Threads of one more tenant that flood a switch.
  uint32_t flood_thread_count = 0;
  // Tenants that operators create, change and delete, and how many operators share each of them.
  uint32_t tenant_name_count = 0;
  uint32_t operators_per_name = 1;
  // Clients that send memory commands back to back, and whether they repeat old request IDs.
  uint32_t memory_driver_count = 0;
  bool repeats_memory_commands = false;
  DatagramFaults datagram_faults = DatagramFaults::kNone;
  // What one more tenant sends.
  ExpensiveRequests expensive_requests = ExpensiveRequests::kNone;
  // Of every recorded allocation. Empty: any rack.
  std::vector<uint32_t> allowed_racks{};
  // The explicit destinations of moves.
  std::vector<SwitchId> switch_ids{};
};

struct LiveAllocation {
  AllocationInfo info;
  bool is_cache = false;
};

// Uniform in [0, count).
inline uint32_t DrawIndex(std::mt19937_64& random, size_t count) { return random() % count; }

// Thread-safe.
class Recording {
 public:
  Recording(ClientOptions operator_options, const Workload& workload, uint64_t seed);

  const ClientOptions& operator_options() const { return operator_options_; }
  const Workload& workload() const { return workload_; }
  // Starts the name of each tenant of this recording. Other tenants are ignored.
  const std::string& tenant_prefix() const { return tenant_prefix_; }

  Micros GetTime() const;
  void SleepUntil(Micros time) const;
  uint64_t TakeUniqueValue() { return ++last_value_; }
  // Each call returns a generator with another sequence, derived from the seed.
  std::mt19937_64 MakeRandom();

  template <typename Event>
  void Append(std::vector<Event> History::* list, Event event) {
    const std::lock_guard lock(mutex_);
    (history_.*list).push_back(std::move(event));
  }
  void AddProblem(std::string problem);
  // Requires that every other thread has ended.
  History TakeHistory() { return std::move(history_); }

  // The allocations that clients send capsules to.
  void AddAllocation(const LiveAllocation& allocation);
  void RemoveAllocation(AllocationId id);
  std::map<AllocationId, LiveAllocation> GetAllocations() const;

  // Stamps the record with the current time.
  Record MakeRecord(const AllocationInfo& info) const;

 private:
  const ClientOptions operator_options_;
  const Workload workload_;
  const std::string tenant_prefix_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> last_value_ = 0;
  mutable std::mutex mutex_;
  std::mt19937_64 seeds_;
  History history_;
  std::map<AllocationId, LiveAllocation> allocations_;
};

// Spaces events evenly. After a stall it skips the backlog, which would overflow socket buffers.
class Pacer {
 public:
  explicit Pacer(uint32_t events_per_s) : events_per_us_(events_per_s / 1e6) {}

  uint32_t TakeDueCount(Micros now);

 private:
  double events_per_us_;
  double credit_ = 0;
  Micros last_time_ = 0;
};

// Aborts if `options` are invalid.
std::unique_ptr<Client> ConnectClient(ClientOptions options);
uint64_t HashToken(const AllocationInfo& info);

}  // namespace capsule::history
