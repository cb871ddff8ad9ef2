// The thread that owns a switch's pipeline and ports.
//
// It alternates between one turn of traffic and a few slices of jobs, and polls or sleeps
// when it has neither. It allocates nothing for a capsule or a job and never waits for the control
// thread, which calls the methods below.
//
// The kernel costs about 7 us per unbatched capsule, far more than the pipeline. So when such
// traffic backs up, overflow threads share the receiving and sending. A sender that dominates the
// backlog gets a queue of its own, which flood threads serve at low priority. Only this thread
// executes, so it takes no lock. See journal/unbatched-traffic.md.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "base/timing.h"
#include "capsule/address.h"
#include "dataplane/device_port.h"
#include "pipeline/job.h"
#include "port/residence_histogram.h"

namespace capsule::dataplane {

class PacketThread {
 public:
  struct Options {
    // The data address. Port 0 picks a free port.
    Address address;
    // Upper limits, each at most 16. These threads use no CPU while traffic is batched.
    uint32_t overflow_thread_count = 7;
    // With 0, heavy senders stay in the shared queue.
    uint32_t flood_thread_count = 6;
    // Under load, the thread polls for this long after each batch, yielding its core, before it
    // sleeps. PollingPolicy defines that load. With 0 it always sleeps.
    Duration busy_poll_duration = std::chrono::milliseconds(1);
    // If not null, the thread polls it too and never sleeps. It must outlive the thread.
    DevicePort* device = nullptr;
    // Where tenants reach `address`, if the switch is behind a NAT.
    std::optional<Address> public_address{};
  };

  // Binds the socket and starts the thread, without a lease.
  static absl::StatusOr<std::unique_ptr<PacketThread>> Start(const Options& options);

  // Stops and joins the thread. Unfinished jobs are destroyed.
  ~PacketThread();

  // Never blocks or fails. Tenants take turns, a slice each. A tenant's jobs get their first slice
  // in the order submitted, and its unfinished jobs then take turns. So a job that depends on
  // another is submitted after that one has been taken back. Every slice finds the pipeline
  // drained.
  void SubmitJob(std::unique_ptr<pipeline::Job> job);
  // Returns the next finished job, or null.
  std::unique_ptr<pipeline::Job> TakeFinishedJob();
  // An eventfd that becomes readable when a job finishes. Call TakeFinishedJob until it returns
  // null, which also resets the descriptor.
  int finished_job_descriptor() const;
  // Capsules have taken 30 ms since a job last took the used times. That signals the descriptor
  // too.
  bool HasUnreportedLoad() const;

  // True if the thread has just completed a turn, or has gone to sleep in the last 450 ms and no
  // datagram waits.
  bool HasRecentProgress() const;
  // Changes with each completed turn. A job wakes a sleeping thread for one.
  TimePoint GetTurnTime() const;

  // Capsules are executed, and their answers sent, only before `deadline`. It is compared with the
  // clock after each receive and again before each send. TimePoint::max() needs no renewal.
  void SetLeaseDeadline(TimePoint deadline);

  // The control thread may write words that no capsule and no job can reach. See also CollectJob.
  pipeline::Memory& memory();

  Address local_address() const;
  // The heavy senders that now have a receive queue of their own.
  uint32_t GetFloodClassCount() const;
  // What was dropped because the shared receive queue, or the pool of the tenants' queues, was
  // full.
  uint64_t GetReceiveDropCount() const;
  // Of channels and endpoints.
  uint32_t GetLaneCount() const;
  port::ResidenceHistogram::Counts GetResidenceHistogram() const;

 private:
  class Loop;
  explicit PacketThread(std::unique_ptr<Loop> loop);

  std::unique_ptr<Loop> loop_;
};

}  // namespace capsule::dataplane
