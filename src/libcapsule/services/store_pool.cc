#include "services/store_pool.h"

#include "base/status.h"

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

void StorePool::RunJobs(size_t thread_index) {
  MarkStoreThread();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const TimePoint start_time = Clock::now();
    RefuseOverdueJobs(start_time);
    if (queue_.IsEmpty()) {
      has_work_.wait(lock);
      continue;
    }
    std::unique_ptr<StoreJob> job = queue_.TakeNextJob(start_time);
    lock.unlock();
    {
      const LockedStore& store = job->stores[thread_index];
      const std::scoped_lock store_lock(*store.mutex);
      job->result = RunStoreCall(*store.store, job->call);
      if (job->result.value) job->result.value = job->value = *job->result.value;
    }
    handle_result_(std::move(job));
    lock.lock();
    queue_.RecordService(Clock::now() - start_time);
  }
}

}  // namespace capsule::services
