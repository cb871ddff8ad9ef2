#include "dataplane/io_threads.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/check.h"
#include "base/scheduling.h"
#include "switch_limits/limits.h"

// The measurements behind the constants are in journal/{unbatched-traffic,flood-isolation}.md.
namespace capsule::dataplane {
namespace {

// A thread that finds fewer messages leaves the queue to the others.
constexpr size_t kMinMessagesToStayAwake = 4;
// The answers to one socket share a send, so a large batch makes a flood cheaper. It also adds
// latency, so it is used only after this many full receives in a row.
constexpr uint32_t kMinFullReceivesForLargeBatch = 32;
constexpr size_t kLowPriorityMessageCount = wire::Outbox::kMaxDestinations;
// A third of the normal weight. SCHED_IDLE would deny a tenant its rate on a busy machine.
constexpr int kLowPriorityNiceIncrement = 5;

// Of the calling thread, and of those that it starts. A refusal only costs the neighbors latency.
void LowerPriority() {
  const sched_param parameters = {};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kLowPriorityNiceIncrement);
  SetTimeSlice(kLowPriorityTimeSlice);
}

void WaitUntilZero(const std::atomic<uint32_t>& flag) {
  for (const TimePoint deadline = Clock::now() + kMaxSpinTime; flag != 0;) {
    if (Clock::now() < deadline) {
      std::this_thread::yield();
    } else {
      flag.wait(1);
    }
  }
}

}  // namespace

IoThreads::IoThreads(const Options& options) : options_(options) {
  CAPSULE_CHECK(options.max_thread_count <= kMaxThreadCount, "max_thread_count is {}",
                options.max_thread_count);
  for (uint32_t index = 0; index < options.max_thread_count; ++index) {
    StartThread(index);
    if (options.has_low_priority) break;
  }
}

void IoThreads::Stop() {
  is_stopping_ = true;
  first_thread_notifier_.Notify();
  for (uint32_t index = 0; index < kMaxThreadCount && threads_[index].joinable(); ++index) {
    wakeups_[index] = 1;
    wakeups_[index].notify_one();
    threads_[index].join();
  }
}

void IoThreads::WakeThread() {
  // The lowest index, so that the same few threads keep their buffers in cache.
  uint32_t mask = idle_mask_.load();
  while (mask != 0 && !idle_mask_.compare_exchange_weak(mask, mask & (mask - 1))) {
  }
  if (mask == 0) return;
  const int index = std::countr_zero(mask);
  if (index == 0) return first_thread_notifier_.Notify();
  wakeups_[index] = 1;
  wakeups_[index].notify_one();
}

void IoThreads::StartThread(uint32_t index) {
  idle_mask_ |= 1U << index;
  threads_[index] = std::thread([this, index] { Run(index); });
}

void IoThreads::Run(uint32_t index) {
  pthread_setname_np(pthread_self(), options_.name);
  if (options_.has_low_priority && index == 0) LowerPriority();
  WaitForWork(index);
  if (is_stopping_ || !PrepareThread(index)) return;
  while (!is_stopping_) {
    Serve(index);
    idle_mask_ |= 1U << index;
    WaitForWork(index);
  }
}

bool IoThreads::PrepareThread(uint32_t index) {
  const uint32_t core_count = CountAvailableCores();
  // Threads of normal priority leave a core to the packet thread.
  if (!options_.has_low_priority && index > 0 && index + 1 >= core_count) return false;
  if (options_.has_low_priority && index + 1 < std::min(options_.max_thread_count, core_count)) {
    try {
      StartThread(index + 1);
    } catch (const std::system_error& error) {
      spdlog::warn("cannot start another {} thread: {}", options_.name, error.what());
    }
  }
  // Built only now, because most switches never need the buffers.
  for (Slot& slot : std::span(slots_).subspan(2 * size_t{index}, 2)) {
    slot.batch = std::make_unique<Batch>(
        options_.lease_deadline, options_.sink,
        options_.has_low_priority ? kLowPriorityMessageCount : Batch::kDefaultMessageCount);
    // Otherwise the packet thread would take the outbox faults of all the threads, one by one.
    slot.batch->PrefaultForUnbatchedTraffic();
  }
  return true;
}

void IoThreads::WaitForWork(uint32_t index) {
  if (index == 0) {
    options_.source.Wait(first_thread_notifier_);
    idle_mask_ &= ~1U;
  } else {
    wakeups_[index].wait(0);
    wakeups_[index] = 0;
  }
}

// The scheduler may leave two busy threads on one core for seconds while another core is idle.
void IoThreads::LeaveSharedCore(uint32_t index) {
  const int core = sched_getcpu();
  if (core < 0) return;
  if (cores_[index] != core) cores_[index] = core;
  const uint32_t awake_mask = ~idle_mask_.load();
  cpu_set_t used_cores = {};
  for (uint32_t other = 0; other < index; ++other) {
    if ((awake_mask >> other & 1) != 0) CPU_SET(cores_[other].load(), &used_cores);
  }
  cpu_set_t allowed_cores;
  if (!CPU_ISSET(core, &used_cores) || sched_getaffinity(0, sizeof(cpu_set_t), &allowed_cores) != 0)
    return;
  cpu_set_t free_cores;
  CPU_OR(&free_cores, &allowed_cores, &used_cores);
  CPU_XOR(&free_cores, &free_cores, &used_cores);
  // The first call moves the thread, or fails if no core is free.
  if (sched_setaffinity(0, sizeof(cpu_set_t), &free_cores) == 0) {
    sched_setaffinity(0, sizeof(cpu_set_t), &allowed_cores);
  }
}

void IoThreads::Serve(uint32_t index) {
  uint32_t slot_index = 2 * index;
  bool is_needed = true;
  for (bool has_batch = ReceiveAndSubmit(slot_index); has_batch; slot_index ^= 1) {
    LeaveSharedCore(index);
    Slot& slot = slots_[slot_index];
    const wire::ReceiveBuffer& input = slot.batch->input();
    // During a backlog, the next receive overlaps this batch's execution.
    const bool is_overlapped = is_needed && input.IsFull();
    has_batch = is_overlapped && ReceiveAndSubmit(slot_index ^ 1);
    is_needed = FinishBatch(slot) || index == 0;
    if (is_needed && !is_overlapped && input.message_count() >= kMinMessagesToStayAwake) {
      has_batch = ReceiveAndSubmit(slot_index ^ 1);
    }
  }
}

bool IoThreads::FinishBatch(Slot& slot) {
  WaitUntilZero(slot.is_submitted);
  Batch& batch = *slot.batch;
  if (!options_.has_low_priority) {
    batch.SendOutput();
    return true;
  }
  const size_t datagram_count = batch.input().datagram_count();
  is_throttling_ = 4 * batch.throttled_count() > datagram_count;
  // Otherwise a packet thread that wakes on this core may wait for the next scheduler tick.
  batch.SendOutputInterleaved([] { std::this_thread::yield(); });
  std::this_thread::yield();
  return 2 * batch.throttled_count() <= datagram_count;
}

bool IoThreads::ReceiveAndSubmit(uint32_t slot_index) {
  if (is_stopping_) return false;
  Slot& slot = slots_[slot_index];
  wire::ReceiveBuffer& input = slot.batch->input();
  const bool is_large = full_receive_count_ >= kMinFullReceivesForLargeBatch;
  input.set_message_limit(is_large ? kLowPriorityMessageCount : Batch::kDefaultMessageCount);
  options_.source.Receive(input);
  if (options_.has_low_priority) full_receive_count_ = input.IsFull() ? full_receive_count_ + 1 : 0;
  if (input.IsEmpty()) return false;
  // Once `slot` is submitted, the packet thread removes datagrams from `input`.
  const bool needs_another_thread = IsUnbatchedBacklog(input) && !is_throttling_;
  slot.is_submitted = 1;
  submitted_mask_ |= 1U << slot_index;
  options_.packet_thread.Notify();
  if (needs_another_thread) WakeThread();
  return true;
}

}  // namespace capsule::dataplane
