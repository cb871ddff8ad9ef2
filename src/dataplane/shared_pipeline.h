// A pipeline on a socket, under a lease, that one or several threads feed.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/timing.h"
#include "pipeline/pipeline.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// Satisfies BasicLockable. It spins before it sleeps, because a holder needs about 10 us and a
// wake-up costs more.
class SpinningMutex {
 public:
  void lock();
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

struct SharedPipeline {
  explicit SharedPipeline(std::unique_ptr<wire::UdpSocket> bound_socket);

  const std::unique_ptr<wire::UdpSocket> socket;
  std::atomic<TimePoint> lease_deadline = TimePoint::min();
  SpinningMutex mutex;
  // Guarded by `mutex`, and drained whenever that is free.
  pipeline::Pipeline pipeline;
};

// Forwards to a sink, unless the lease under which the output was computed has ended since. A
// successor may already serve then.
class LeaseGate final : public wire::DatagramSink {
 public:
  // Both arguments must outlive the gate.
  LeaseGate(const std::atomic<TimePoint>& lease_deadline, wire::DatagramSink& sink)
      : lease_deadline_(lease_deadline), sink_(sink) {}

  // Returns whether the lease holds at `now`. If not, the batch's output is only refusals, which
  // are always sent.
  bool BeginBatch(TimePoint now) { return batch_holds_lease_ = now < lease_deadline_.load(); }

  void Send(std::span<const wire::SendBuffer> buffers) override {
    if (!batch_holds_lease_ || Clock::now() < lease_deadline_.load()) sink_.Send(buffers);
  }

 private:
  const std::atomic<TimePoint>& lease_deadline_;
  wire::DatagramSink& sink_;
  bool batch_holds_lease_ = false;
};

// The buffers of one thread that feeds a SharedPipeline. Not thread-safe.
class BatchProcessor {
 public:
  // `shared` must outlive this object.
  explicit BatchProcessor(SharedPipeline& shared) : shared_(shared) {}

  // Receives what is queued, up to one buffer, executes it and sends the output. Only the execution
  // holds the mutex. Returns the number of datagrams.
  size_t ProcessBatch();

  // Describes the last batch.
  const wire::ReceiveBuffer& receive_buffer() const { return receive_buffer_; }

 private:
  SharedPipeline& shared_;
  wire::ReceiveBuffer receive_buffer_;
  LeaseGate gate_{shared_.lease_deadline, *shared_.socket};
  wire::Outbox outbox_{gate_};
};

}  // namespace capsule::dataplane
