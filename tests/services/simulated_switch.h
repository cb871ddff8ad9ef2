// One allocation on the production pipeline and resize code, behind a UDP socket that can lose,
// duplicate and reorder datagrams. The test controls the clock and each slice of a resize.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "capsule/client.h"
#include "memory/resize_job.h"
#include "pipeline/datagram_recorder.h"
#include "pipeline/pipeline.h"
#include "wire/udp_socket.h"

namespace capsule::services {

// Each is the probability for one datagram, to or from the switch.
struct NetworkFaults {
  double loss = 0;
  double duplication = 0;
  // Up to 20 ms.
  double delay = 0;
};

// Thread-safe.
class SimulatedSwitch {
 public:
  SimulatedSwitch(const std::vector<TableSpec>& tables, std::vector<Address> endpoints = {});

  const Allocation& allocation() const { return allocation_; }

  void SetFaults(const NetworkFaults& faults);
  void SetEndpoints(std::vector<Address> endpoints);
  uint64_t GetRecordReadCount() const { return record_read_count_; }
  void AdvanceTime(std::chrono::microseconds duration);
  // Sets the tenant's packet rate. Its token bucket is then refilled only by AdvanceTime.
  void LimitPacketRate(uint32_t rate_per_s);

  // A resize to the row counts that GetRowCounts gives, in slices of a few rows.
  void StartResize(uint64_t word_count);
  // Runs one slice. Returns false when no resize remains.
  bool StepResize();
  // Runs every slice, with capsules in between. Returns the evicted key hashes.
  std::vector<Word> Resize(uint64_t word_count);
  // Of the last resize that finished.
  std::vector<Word> GetEvictedHashes();

  void ClearMemory();
  // Zeroes the memory and serves the next epoch, which the caller must adopt.
  // Without `sends_record`, the handle learns of the epoch only from the switch, until SendRecord.
  void LoseContents(bool sends_record = true);
  void SendRecord();
  // As a recovery does.
  void ForgetOrigin();
  MemorySnapshot TakeSnapshot();

 private:
  struct QueuedDatagram {
    bool is_inbound;
    pipeline::RecordedDatagram datagram;
  };

  void Enqueue(bool is_inbound, const pipeline::RecordedDatagram& datagram);
  void DeliverDatagrams();
  void ZeroBlocks();

  const std::unique_ptr<wire::UdpSocket> socket_;
  AllocationInfo info_;
  Allocation allocation_;

  std::atomic<uint64_t> record_read_count_ = 0;
  std::mutex mutex_;
  pipeline::DatagramRecorder recorder_;
  pipeline::Pipeline pipeline_;
  std::unique_ptr<memory::ResizeJob> resize_;
  std::vector<Word> evicted_hashes_;
  uint64_t wall_time_us_ = 1'800'000'000'000'000;
  // Replaces the monotonic clock, once there is a rate limit.
  std::optional<TimePoint> manual_time_;
  NetworkFaults faults_;
  std::mt19937_64 random_{1};
  // By delivery time.
  std::multimap<TimePoint, QueuedDatagram> queue_;
  std::jthread thread_;
};

}  // namespace capsule::services
