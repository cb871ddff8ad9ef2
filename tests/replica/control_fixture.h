// A cluster fixture for tests of the control path.
#pragma once

#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "capsule/control.grpc.pb.h"
#include "support/cluster_fixture.h"

namespace capsule {

MATCHER_P(HasCode, code, "") {
  absl::Status status;
  if constexpr (requires { arg.status(); }) {
    status = arg.status();
  } else {
    status = arg;
  }
  *result_listener << status;
  return status.code() == code;
}

AllocationSpec MakeSpec(uint32_t row_count, uint32_t array_count = 1);
NodeId MakeAllocatorId(uint32_t id);

// Creates, resizes and deletes allocations from several threads, and records what was acknowledged.
// A call that fails, after the client's own retries, fails the test.
class ChurnWorkload {
 public:
  explicit ChurnWorkload(ClientOptions options);
  ~ChurnWorkload() { Stop(); }

  // Waits until `change_count` more changes have been acknowledged.
  void WaitForChanges(uint64_t change_count = 50);

  // Stops, and checks that the fleet has exactly the acknowledged allocations and sizes, and that
  // the switches agree with the ledger.
  void StopAndVerify();

  // The longest call so far.
  Duration GetMaxLatency() const { return max_latency_; }

 private:
  void RunWorker(size_t worker_index);
  void Stop();

  std::unique_ptr<Client> client_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> change_count_ = 0;
  std::atomic<Duration> max_latency_{};
  // For each worker, the row count of each of its allocations.
  std::vector<std::map<AllocationId, uint32_t>> row_counts_;
  std::vector<std::thread> workers_;
};

class ControlTest : public ClusterTest {
 protected:
  // A client of one replica only, or of all with `allocator_id` 0. An empty `credential` is the
  // operator's.
  std::unique_ptr<Client> Connect(const std::string& credential, uint32_t allocator_id = 0,
                                  std::chrono::milliseconds timeout = std::chrono::seconds(10));

  // Creates the tenant and returns its credential.
  std::string CreateTenant(const TenantInfo& tenant);

  // A gRPC stub without the client library's retries.
  std::unique_ptr<proto::Control::Stub> MakeStub(uint32_t allocator_id);
  std::unique_ptr<grpc::ClientContext> MakeContext(const std::string& credential = "");

  std::filesystem::path GetDataDirectory(uint32_t allocator_id);
  size_t CountLogMatches(uint32_t allocator_id, std::string_view text);
  // Waits until the allocator's log contains `text` at least `count` times.
  [[nodiscard]] bool WaitForLog(uint32_t allocator_id, std::string_view text, size_t count = 1);
  // Waits until the fleet's status has a problem of the allocator that contains `text`.
  [[nodiscard]] bool WaitForStoreProblem(uint32_t allocator_id, std::string_view text);
  // Waits until the etcd member of every allocator serves, which it does only as a voter.
  void WaitForEveryMember();

  void InjectFaultInto(FaultKind kind, const std::vector<uint32_t>& allocator_ids);
  void Restart(const std::vector<uint32_t>& allocator_ids);
};

}  // namespace capsule
