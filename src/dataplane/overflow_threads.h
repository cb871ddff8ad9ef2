// Threads that share the socket work of a switch while unbatched traffic backs up.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "dataplane/shared_pipeline.h"

namespace capsule::dataplane {

// A thread sleeps until it is woken, then processes batches until the socket's queue is short.
class OverflowThreads {
 public:
  // `shared` must outlive this object.
  OverflowThreads(SharedPipeline& shared, uint32_t thread_count);
  // Stops and joins the threads.
  ~OverflowThreads();

  // Wakes a sleeping thread if `batch`, just received, shows a queue of unbatched datagrams.
  // Thread-safe, and never blocks.
  void WakeOneIfBacklogged(const wire::ReceiveBuffer& batch);

 private:
  void Run(SharedPipeline& shared);

  sem_t wakeups_ = {};
  // The threads that wait for `wakeups_` and have not been promised one.
  std::atomic<uint32_t> sleeping_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace capsule::dataplane
