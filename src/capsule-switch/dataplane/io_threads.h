// Threads that receive and send for the packet thread, which only executes their batches.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <thread>

#include "dataplane/batch.h"
#include "dataplane/notifier.h"

namespace capsule::dataplane {

// Where I/O threads receive from. Thread-safe.
class DatagramSource {
 public:
  virtual ~DatagramSource() = default;

  // Does not block.
  virtual void Receive(wire::ReceiveBuffer& buffer) = 0;
  // Called by the first thread while it is idle. Returns on a notification, or earlier.
  virtual void Wait(Notifier& notifier) = 0;
};

// A thread serves the source until its queue is short, and wakes another while it is long. The
// packet thread never waits for one, so a preempted I/O thread delays only its own batches.
class IoThreads {
 public:
  static constexpr uint32_t kMaxThreadCount = 16;

  struct Options {
    const char* name;
    // At most kMaxThreadCount. Fewer run if the process has too few cores.
    uint32_t max_thread_count;
    // These threads give way to every other thread, and skip what a rate limit would refuse. Only
    // the first exists at the start: a new thread may wait 7 ms for its first time slice.
    bool has_low_priority;
    DatagramSource& source;
    wire::DatagramSink& sink;
    const std::atomic<TimePoint>& lease_deadline;
    // Notified when a batch is submitted.
    Notifier& packet_thread;
  };

  // What `options` refers to must outlive this object.
  explicit IoThreads(const Options& options);
  // Requires Stop().
  ~IoThreads() = default;

  // Joins the threads. Requires that the packet thread still calls ExecuteSubmitted.
  void Stop();

  // Wakes an idle thread, if there is one. Thread-safe, and never blocks.
  void WakeThread();

  // For the packet thread. Calls execute(Batch&) for each submitted batch and returns it to its
  // thread. Never blocks.
  template <typename Function>
  void ExecuteSubmitted(Function execute) {
    if (submitted_mask_.load() == 0) return;
    for (uint32_t mask = submitted_mask_.exchange(0); mask != 0; mask &= mask - 1) {
      Slot& slot = slots_[std::countr_zero(mask)];
      slot.batch->PrefetchInput();
      execute(*slot.batch);
      slot.is_submitted = 0;
      slot.is_submitted.notify_one();
    }
  }

 private:
  struct Slot {
    std::unique_ptr<Batch> batch;
    // While it is 1, the packet thread owns `batch`. 32 bits, so that a wait is a plain futex.
    alignas(64) std::atomic<uint32_t> is_submitted = 0;
  };

  void StartThread(uint32_t index);
  void Run(uint32_t index);
  // Returns false if the thread is not needed.
  bool PrepareThread(uint32_t index);
  void WaitForWork(uint32_t index);
  // Moves the calling thread to a free core if a thread of lower index is awake on its core.
  void LeaveSharedCore(uint32_t index);
  // Returns when the source's queue is short.
  void Serve(uint32_t index);
  // Waits until the batch is executed, and sends its output. Returns false if its sender is so far
  // above its rate limit that fewer threads suffice.
  bool FinishBatch(Slot& slot);
  // Returns false if nothing was queued.
  bool ReceiveAndSubmit(uint32_t slot_index);

  const Options options_;
  std::atomic<bool> is_stopping_ = false;
  // Bit i: thread i is idle and nobody has woken it.
  std::atomic<uint32_t> idle_mask_ = 0;
  // Used with low priority. The consecutive receives that were full.
  std::atomic<uint32_t> full_receive_count_ = 0;
  // Used with low priority. More threads would only throttle more capsules, which the kernel drops
  // for less once the queue is full.
  std::atomic<bool> is_throttling_ = false;
  Notifier first_thread_notifier_;
  // Bit i: slots_[i] waits to be executed.
  alignas(64) std::atomic<uint32_t> submitted_mask_ = 0;
  // Thread i has the slots 2i and 2i + 1.
  std::array<Slot, 2 * kMaxThreadCount> slots_;
  // For each thread but the first: 1 from a wake-up until the thread has seen it.
  std::array<std::atomic<uint32_t>, kMaxThreadCount> wakeups_ = {};
  // For each thread: the core that it last ran on.
  std::array<std::atomic<int>, kMaxThreadCount> cores_ = {};
  // With low priority, element i + 1 is written by thread i.
  std::array<std::thread, kMaxThreadCount> threads_;
};

}  // namespace capsule::dataplane
