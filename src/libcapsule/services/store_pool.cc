#include "services/store_pool.h"

#include "base/signal_mask.h"
#include "base/status.h"
#include "client_limits/limits.h"

namespace capsule::services {
namespace {

thread_local bool is_store_pool_thread = false;

}  // namespace

StoreJob::StoreJob(uint64_t job_owner, const LockedStores& job_stores, const StoreCall& job_call)
    : owner(job_owner),
      stores(job_stores),
      key_text(job_call.key_text),
      value(job_call.value.value_or("")),
      call(job_call) {
  call.key_text = key_text;
  if (call.value) call.value = value;
}

absl::StatusOr<std::unique_ptr<StorePool>> StorePool::Start(size_t thread_count,
                                                            ResultFunction handle_result) {
  std::unique_ptr<StorePool> pool(new StorePool(std::move(handle_result)));
  pool->threads_.resize(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    const auto body = [self = pool.get(), index] { self->RunJobs(index); };
    CAPSULE_ASSIGN_OR_RETURN(pool->threads_[index],
                             Thread::Start("capsule-store", body, Thread::Stack::kDefault));
  }
  return pool;
}

StorePool::~StorePool() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_all();
}

bool StorePool::IsPoolThread() { return is_store_pool_thread; }

void StorePool::MarkStoreThread() { is_store_pool_thread = true; }

void StorePool::AddJob(std::unique_ptr<StoreJob> job) {
  {
    const std::scoped_lock lock(mutex_);
    const RequestTiming timing = job->call.timing;
    queue_.Add(timing, std::move(job));
  }
  has_work_.notify_one();
}

void StorePool::RefuseOverdueJobs() {
  const std::scoped_lock lock(mutex_);
  RefuseOverdueJobs(Clock::now());
}

void StorePool::RefuseOverdueJobs(TimePoint now) {
  while (auto job = queue_.TakeOverdueJob(now)) {
    (*job)->result = StoreResult::MakeRefusal(OverloadPolicy::MakeOverdueError());
    handle_result_(*std::move(job));
  }
}

void StorePool::RefuseJobs(uint64_t owner, const absl::Status& reason) {
  const std::scoped_lock lock(mutex_);
  queue_.TakeJobs([&](std::unique_ptr<StoreJob>& job) {
    if (job->owner != owner) return false;
    job->result = StoreResult::MakeRefusal(reason);
    handle_result_(std::move(job));
    return true;
  });
}

std::unique_ptr<StoreJob> StorePool::TakeJob(size_t thread_index,
                                             std::unique_lock<std::mutex>& lock) {
  // Locked, after a wait during which the queue may have changed.
  std::shared_ptr<std::timed_mutex> held_mutex;
  while (true) {
    const TimePoint now = Clock::now();
    RefuseOverdueJobs(now);
    const std::shared_ptr<std::timed_mutex> mutex =
        is_stopping_ || queue_.IsEmpty() ? nullptr
                                         : queue_.PeekNextJob(now)->stores[thread_index].mutex;
    if (held_mutex != nullptr && held_mutex != mutex) std::exchange(held_mutex, nullptr)->unlock();
    if (is_stopping_) return nullptr;
    if (mutex == nullptr) {
      has_work_.wait(lock);
    } else if (held_mutex != nullptr || mutex->try_lock()) {
      return queue_.TakeNextJob(now);
    } else {
      // Another pool uses this thread's store. That of an idle thread may be free.
      has_work_.notify_one();
      lock.unlock();
      if (mutex->try_lock_for(kStopCheckInterval)) held_mutex = mutex;
      lock.lock();
    }
  }
}

void StorePool::RunJobs(size_t thread_index) {
  MarkStoreThread();
  std::unique_lock lock(mutex_);
  while (std::unique_ptr<StoreJob> job = TakeJob(thread_index, lock)) {
    lock.unlock();
    const TimePoint start_time = Clock::now();
    {
      const LockedStore& store = job->stores[thread_index];
      const std::scoped_lock store_lock(std::adopt_lock, *store.mutex);
      const ProgramSignalScope scope;
      job->result = RunStoreCall(*store.store, job->call);
      if (job->result.value) job->result.value = job->value = *job->result.value;
    }
    handle_result_(std::move(job));
    lock.lock();
    queue_.RecordService(Clock::now() - start_time);
  }
}

}  // namespace capsule::services
