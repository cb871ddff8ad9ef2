// Backends of a load balancer, and concurrent flows that are checked for affinity.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/services/load_balancer.h"
#include "services/workload.h"

namespace capsule::services {

// Each backend has a socket of its own, and answers with its index followed by the payload.
class EchoBackends {
 public:
  explicit EchoBackends(uint32_t count);

  std::vector<Address> GetAddresses() const;
  void Accept(const Allocation& allocation);

 private:
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  std::vector<std::jthread> threads_;
};

// A pinned flow may lose its pin only during an eviction of it or a removal of its backend. No flow
// is idle for long enough to expire.
class FlowWorkload : public Workload {
 public:
  FlowWorkload(const Allocation& allocation, uint32_t flow_count);
  ~FlowWorkload() override;

  // `resize` returns the evicted key hashes.
  void RunResize(const std::function<std::vector<Word>()>& resize);
  void SetPool(const Pool& pool);

  uint64_t kept_pin_count() const { return kept_pin_count_; }

 private:
  struct Pin {
    uint32_t backend;
    TimePoint send_time;
  };
  struct Flow {
    // Set while a packet is in flight.
    std::optional<TimePoint> send_time;
    std::optional<Pin> pin;
  };
  struct LostPin {
    uint64_t flow;
    Pin pin;
    TimePoint detection_time;
  };
  struct Change {
    TimePoint start_time;
    TimePoint end_time;
    std::vector<Word> evicted_hashes;
    std::vector<uint32_t> removed_backends;
  };

  void Submit(Channel& channel) override;
  void CheckCompletion(const Completion& completion) override;
  bool IsExplained(const LostPin& lost) const;

  const LoadBalancer balancer_;
  // These belong to the workload's thread.
  std::vector<Flow> flows_;
  std::vector<LostPin> lost_pins_;
  // By backend.
  std::array<TimePoint, kMaxEndpoints> last_send_times_{};
  std::atomic<uint64_t> kept_pin_count_ = 0;
  // These belong to the test's thread.
  std::vector<Change> changes_;
  // By backend. Absent unless the backend is removed.
  std::array<std::optional<TimePoint>, kMaxEndpoints> removal_times_{};
};

}  // namespace capsule::services
