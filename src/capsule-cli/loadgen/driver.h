// A driver is one tenant's use of one service: its client, its servers and its model.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/hot_memory.h"
#include "base/prefetch.h"
#include "capsule/channel.h"
#include "capsule/client.h"
#include "capsule/endpoint.h"
#include "loadgen/models.h"
#include "loadgen/samplers.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

// Endpoint index i of every allocation is endpoint socket i % SocketConfig::endpoint_count.
inline constexpr uint32_t kBackendCount = 8;

// The fields of a request that belong to its driver.
struct Operation {
  // From the start of the run.
  int64_t scheduled_ns = 0;
  uint32_t key = 0;
  bool is_write = false;
  bool may_fault = false;
  // Among the clients of the tenant.
  uint8_t client_index = 0;
  union {
    uint32_t version;
    SketchModel::Bounds bounds;
    BalancerModel::Expectation expectation;
  };
};

enum class Verdict : uint8_t {
  kCorrect,
  // Correct, and a cache read that the switch answered.
  kCacheHit,
  // Correct, and a cache read that the origin answered.
  kCacheMiss,
  // Correct, and answered without the switch.
  kBypassed,
  // The service reported that it did not perform the operation.
  kDeclined,
  kWrong,
};

struct Judgement {
  Verdict verdict;
  // Set for kWrong.
  const char* error = nullptr;
};

// A call for a capsule holds the lock of one Peer, so calls for different clients and endpoints may
// be concurrent. HandleLoss, BeginShrink and the end of a shrink hold the lock of every peer.
class Driver : public HotObject {
 public:
  // The calls for a capsule start with so many bytes of the object.
  static constexpr size_t kHotBytes = 3 * kCacheLineBytes;

  virtual ~Driver() = default;

  // The address of further state that Submit uses for a client, only for a prefetch.
  virtual const void* GetClientState(uint32_t /*client_index*/) const { return this; }
  // These load what Submit and Check will use into the CPU cache. They need no lock.
  virtual void PrefetchSubmit(const Operation& operation) const { PrefetchCheck(operation); }
  virtual void PrefetchCheck(const Operation& /*operation*/) const {}
  // Returns false when the channel is full.
  virtual bool Submit(Channel& channel, Operation& operation, uint64_t tag,
                      const TrafficConfig& traffic) = 0;
  // For a completion of the current epoch with a reply or a fault.
  virtual Judgement Check(const Completion& completion, const Operation& operation,
                          int64_t now_ns) = 0;
  // For a capsule of the current epoch that is known not to have executed.
  virtual void HandleNotExecuted(const Operation& /*operation*/) {}

  // For a cache, as CacheOrigin::Prefetch and PrefetchForward.
  virtual void PrefetchOrigin() const {}
  virtual void PrefetchForward(const Forward& /*forward*/) const {}
  // `origin_channel` is null unless the tenant is a cache.
  virtual void HandleForward(const Forward& /*forward*/, uint32_t /*socket_index*/,
                             Endpoint& /*endpoint*/, Channel* /*origin_channel*/) {}
  // For the capsules that the driver sent by itself, whose tags have DriverOptions::tag_prefix.
  // `origin_endpoint` is null unless the tenant is a cache.
  virtual void HandleOwnCompletion(const Completion& /*completion*/, Endpoint* /*origin_endpoint*/,
                                   Channel& /*channel*/) {}

  // The allocation has a new epoch, with empty contents.
  virtual void HandleLoss() {}
  virtual void BeginShrink() {}
  // Returns the step that ends the shrink. This call does the slow part and needs no lock.
  virtual std::function<void()> PrepareEndOfShrink(
      const absl::StatusOr<AllocationChange>& /*change*/) {
    return [] {};
  }
};

struct DriverOptions {
  const Workload& workload;
  Allocation allocation;
  uint32_t value_bytes;
  uint32_t tracked_key_count;
  // The low 16 bits are 0. It names the origin of a cache, and otherwise client 0.
  uint64_t tag_prefix;
  // Differs between tenants.
  uint64_t salt;
  // Another shard may run either side of the service.
  bool has_clients;
  bool has_servers;
};

using DriverOrError = absl::StatusOr<std::unique_ptr<Driver>>;

// Each may send capsules and wait for them.
DriverOrError OpenCacheDriver(const DriverOptions& options);
DriverOrError OpenBalancerDriver(const DriverOptions& options);
DriverOrError OpenHeavyHitterDriver(const DriverOptions& options);
DriverOrError OpenCustomDriver(const DriverOptions& options);

inline Judgement MakeJudgement(const char* error, Verdict otherwise = Verdict::kCorrect) {
  return {error != nullptr ? Verdict::kWrong : otherwise, error};
}

}  // namespace capsule::loadgen
