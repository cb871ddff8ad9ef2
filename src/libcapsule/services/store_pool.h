// The threads on which a CacheServer calls its stores.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/thread.h"
#include "services/cache_origin_io.h"
#include "services/store_locks.h"
#include "services/store_queue.h"

namespace capsule::services {

// A StoreCall and its result, with the bytes that their views point to.
struct StoreJob {
  StoreJob(uint64_t job_owner, const LockedStores& job_stores, const StoreCall& job_call);
  StoreJob(const StoreJob&) = delete;
  StoreJob& operator=(const StoreJob&) = delete;

  const uint64_t owner;
  // The thread with index i calls stores[i]. They must outlive the job.
  const LockedStores& stores;
  const std::string key_text;
  std::string value;
  StoreCall call;
  StoreResult result;
};

// Thread-safe.
class StorePool {
 public:
  // Receives each job once, with its result, on any thread. It must not call the pool.
  using ResultFunction = std::function<void(std::unique_ptr<StoreJob>)>;

  static absl::StatusOr<std::unique_ptr<StorePool>> Start(size_t thread_count,
                                                          ResultFunction handle_result);
  // Requires that every job has had its result.
  ~StorePool();

  // Whether the calling thread belongs to any pool, or has called MarkStoreThread.
  static bool IsPoolThread();
  // For another thread that runs the code of stores, and that a server waits for.
  static void MarkStoreThread();

  void AddJob(std::unique_ptr<StoreJob> job);
  // The threads do this too, between their calls.
  void RefuseOverdueJobs();
  // Those that have begun run to their end.
  void RefuseJobs(uint64_t owner, const absl::Status& reason);

 private:
  explicit StorePool(ResultFunction handle_result) : handle_result_(std::move(handle_result)) {}

  void RunJobs(size_t thread_index);
  // Waits for a job whose store is free, and locks that store. Returns null after a stop. A job
  // that waits for its store stays in the queue, where another thread can take it or refuse it.
  std::unique_ptr<StoreJob> TakeJob(size_t thread_index, std::unique_lock<std::mutex>& lock);
  // Needs mutex_.
  void RefuseOverdueJobs(TimePoint now);

  const ResultFunction handle_result_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  // These two are guarded by mutex_.
  StoreQueue<std::unique_ptr<StoreJob>> queue_;
  bool is_stopping_ = false;
  std::vector<Thread> threads_;
};

}  // namespace capsule::services
