#include "dataplane/overflow_threads.h"

#include <pthread.h>

#include <optional>

namespace capsule::dataplane {
namespace {

// A full receive buffer. Waking at 8 cost a fifth more CPU; see journal/unbatched-traffic.md.
constexpr size_t kMinDatagramsToWake = 32;
// A thread that finds fewer datagrams leaves the socket to the others.
constexpr size_t kMinDatagramsToStayAwake = 4;

}  // namespace

OverflowThreads::OverflowThreads(SharedPipeline& shared, uint32_t thread_count) {
  sem_init(&wakeups_, 0, 0);
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, &shared] { Run(shared); });
  }
}

OverflowThreads::~OverflowThreads() {
  is_stopping_ = true;
  for (size_t index = 0; index < threads_.size(); ++index) sem_post(&wakeups_);
  for (std::thread& thread : threads_) thread.join();
  sem_destroy(&wakeups_);
}

void OverflowThreads::WakeOneIfBacklogged(const wire::ReceiveBuffer& batch) {
  if (batch.message_count() < kMinDatagramsToWake || batch.datagram_count() > batch.message_count())
    return;
  uint32_t count = sleeping_count_.load();
  while (count > 0 && !sleeping_count_.compare_exchange_weak(count, count - 1)) {
  }
  if (count > 0) sem_post(&wakeups_);
}

void OverflowThreads::Run(SharedPipeline& shared) {
  pthread_setname_np(pthread_self(), "overflow");
  // Built on first use, because most switches never need the buffers.
  std::optional<BatchProcessor> processor;
  while (!is_stopping_) {
    ++sleeping_count_;
    while (sem_wait(&wakeups_) != 0) {
    }
    if (is_stopping_) return;
    if (!processor) processor.emplace(shared);
    while (processor->ProcessBatch() >= kMinDatagramsToStayAwake && !is_stopping_) {
      WakeOneIfBacklogged(processor->receive_buffer());
    }
  }
}

}  // namespace capsule::dataplane
