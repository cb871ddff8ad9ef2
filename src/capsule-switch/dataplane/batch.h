// One receive's datagrams and their output, on the way through a switch.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/timing.h"
#include "pipeline/pipeline.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// Forwards to a sink, unless the lease under which the output was computed has ended since. A
// successor may already serve then.
class LeaseGate final : public wire::DatagramSink {
 public:
  // Both arguments must outlive the gate.
  LeaseGate(const std::atomic<TimePoint>& lease_deadline, wire::DatagramSink& sink)
      : lease_deadline_(lease_deadline), sink_(sink) {}

  bool HoldsLease(TimePoint now) const { return now < lease_deadline_.load(); }
  // Without the lease, a batch's output is only refusals, which are always sent.
  void set_batch_holds_lease(bool holds_lease) { batch_holds_lease_ = holds_lease; }
  bool batch_holds_lease() const { return batch_holds_lease_; }

  void Send(std::span<const wire::SendBuffer> buffers) override {
    if (!batch_holds_lease_ || HoldsLease(Clock::now())) sink_.Send(buffers);
  }

 private:
  const std::atomic<TimePoint>& lease_deadline_;
  wire::DatagramSink& sink_;
  bool batch_holds_lease_ = false;
};

// Received into, executed and sent, in that order. One thread at a time may use it.
class Batch final : private wire::DatagramSink {
 public:
  static constexpr size_t kDefaultMessageCount = 32;

  // The references must outlive the batch. Neither count may exceed Outbox::kMaxDestinations.
  Batch(const std::atomic<TimePoint>& lease_deadline, wire::DatagramSink& sink,
        size_t max_message_count = kDefaultMessageCount,
        size_t min_destination_count = wire::Outbox::kDefaultDestinations);

  wire::ReceiveBuffer& input() { return input_; }
  // These touch the pages that a backlog needs first, because a page fault in a virtual machine can
  // take 100 us. They require an unused batch.
  void PrefaultForBatchedTraffic();
  void PrefaultForUnbatchedTraffic();
  // Shortens Execute if another core received the input.
  void PrefetchInput() const;
  // Leaves `pipeline` drained. Output that does not fit the outbox is sent at once.
  // `submit_frames` is for Pipeline::ProcessInto. Returns the start time.
  TimePoint Execute(pipeline::Pipeline& pipeline, absl::FunctionRef<void()> submit_frames = [] {});
  // The capsules that the last Execute throttled.
  uint64_t throttled_count() const { return throttled_count_; }
  void SendOutput() { outbox_.Flush(); }
  // Makes a few sends. The rest of the output stays, and that of the next Execute joins it.
  void SendPartOfOutput();
  bool HasOutput() const { return !outbox_.empty(); }
  std::span<const wire::SendBuffer> open_buffers() const { return outbox_.open_buffers(); }
  // Calls `function` after about every 40 us of sending, and then checks the lease again.
  void SendOutputInterleaved(absl::FunctionRef<void()> function);

 private:
  void Send(std::span<const wire::SendBuffer> buffers) override;

  wire::ReceiveBuffer input_;
  LeaseGate gate_;
  wire::Outbox outbox_;
  uint64_t throttled_count_ = 0;
  // Null outside SendOutputInterleaved.
  const absl::FunctionRef<void()>* interleaved_function_ = nullptr;
};

inline bool HasMostlySingleDatagrams(const wire::ReceiveBuffer& input) {
  return 2 * input.datagram_count() < 3 * input.message_count();
}

// True for several messages whose cost in the kernel outweighs that in the pipeline.
inline bool IsUnbatched(const wire::ReceiveBuffer& input) {
  constexpr size_t kMinMessageCount = 4;
  return input.message_count() >= kMinMessageCount && HasMostlySingleDatagrams(input);
}

// True if more such messages are probably queued.
inline bool IsUnbatchedBacklog(const wire::ReceiveBuffer& input) {
  return input.IsFull() && IsUnbatched(input);
}

}  // namespace capsule::dataplane
