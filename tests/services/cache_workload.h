// Concurrent reads, writes and deletes of a cache, checked for linearizability.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "services/workload.h"

namespace capsule::services {

// Keeps every value of every key. The order of its writes is the linearization order. Thread-safe.
class HistoryStore : public CacheStore {
 public:
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override;
  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override;
  std::chrono::milliseconds GetTtl(std::string_view /*key*/) override { return kMaxCacheAge; }

  // The index of the current value. A key starts absent, at index 0.
  size_t GetVersion(const std::string& key);
  // How many of the key's values from `first_version` on equal `value`.
  size_t CountValues(const std::string& key, size_t first_version,
                     const std::optional<std::string>& value);

 private:
  std::vector<std::optional<std::string>>& GetHistory(std::string_view key);

  std::mutex mutex_;
  std::map<std::string, std::vector<std::optional<std::string>>, std::less<>> histories_;
};

// A read must return a value that the store held at some time during the read. An acknowledged
// write must be applied exactly once, an aborted one never, and any other at most once.
class CacheWorkload : public Workload {
 public:
  CacheWorkload(const Allocation& allocation, HistoryStore& store, uint32_t key_count,
                const CacheOptions& options = {.admission_probability = 0.5});
  ~CacheWorkload() override;

  // A read that was submitted before `end_time` may then end with the error of a replaced origin.
  void AllowFencedReads(TimePoint end_time = TimePoint::max()) { fenced_read_end_time_ = end_time; }

  uint64_t hit_count() const { return hit_count_; }
  // Hits of values that take several rows.
  uint64_t wide_hit_count() const { return wide_hit_count_; }

 private:
  struct Operation {
    std::string key;
    size_t first_version = 0;
    bool is_write = false;
    std::optional<std::string> value{};
    std::optional<absl::Status> status{};
    // Absent for the single-capsule interface.
    std::optional<CacheReadOperation> steps{};
    TimePoint submit_time = Clock::now();
  };

  void Submit(Channel& channel) override;
  void CheckCompletion(const Completion& completion) override;
  void SubmitStep(uint64_t tag);
  void CheckWrite(const Operation& write);

  Cache cache_;
  Channel* channel_ = nullptr;
  HistoryStore& store_;
  const uint32_t key_count_;
  uint64_t next_tag_ = 0;
  // By tag. Writes stay, to be checked again for late duplicates.
  std::map<uint64_t, Operation> operations_;
  std::atomic<TimePoint> fenced_read_end_time_ = TimePoint::min();
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> wide_hit_count_ = 0;
};

}  // namespace capsule::services
