// The keys and values of the jobs, and the check of every answer.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "capsule/program.h"
#include "process.h"

namespace capsule::peers {

inline constexpr uint32_t kKeyCount = 100'000;
inline constexpr uint32_t kFlowCount = 1024;
inline constexpr double kZipfExponent = 0.99;
inline constexpr size_t kKeyBytes = 16;
inline constexpr size_t kSampleCount = 1 << 21;
inline constexpr int kBackendCount = 4;
inline constexpr uint64_t kLimiterIntervalUs = 1000;
inline constexpr uint64_t kLimiterBurst = 100;

enum class Job { kCounter, kLimiter, kCache, kBalancer };

inline std::string_view GetKeyName(uint32_t key) {
  static const std::string names = [] {
    std::string all;
    for (uint32_t i = 0; i < kKeyCount; ++i) {
      char name[kKeyBytes + 1];
      std::snprintf(name, sizeof name, "user:%011u", i);
      all += name;
    }
    return all;
  }();
  return {names.data() + key * kKeyBytes, kKeyBytes};
}

// 64 bytes: the version, then words that depend on it and on the key.
using Value = std::array<uint64_t, 8>;

inline Value MakeValue(uint32_t key, uint64_t version) {
  Value value{version};
  const uint64_t hash = HashWords(key, version);
  for (size_t i = 1; i < value.size(); ++i) value[i] = hash + i;
  return value;
}

inline std::string_view GetBytes(const Value& value) {
  return {reinterpret_cast<const char*>(value.data()), sizeof value};
}

inline std::vector<uint32_t> DrawZipfKeys(uint32_t key_count, uint64_t seed) {
  std::vector<double> weights(key_count);
  for (uint32_t rank = 0; rank < key_count; ++rank) {
    weights[rank] = std::pow(rank + 1, -kZipfExponent);
  }
  std::vector<uint32_t> key_of_rank(key_count);
  std::iota(key_of_rank.begin(), key_of_rank.end(), 0);
  std::shuffle(key_of_rank.begin(), key_of_rank.end(), std::mt19937_64(1));
  std::discrete_distribution<uint32_t> ranks(weights.begin(), weights.end());
  std::mt19937_64 random(seed);
  std::vector<uint32_t> keys(kSampleCount);
  for (uint32_t& key : keys) key = key_of_rank[ranks(random)];
  return keys;
}

struct Operation {
  uint32_t slot = 0;
  uint32_t connection = 0;
  uint32_t key = 0;
  bool is_write = false;
  // Of the value or payload that is sent.
  uint64_t version = 0;
  // The highest count or version that had been seen at the time of the send.
  uint64_t min_version = 0;
  int64_t start_ns = 0;
};

struct Answer {
  bool received = false;
  // A count, a limiter's verdict or a backend's index.
  uint64_t number = 0;
  std::string_view bytes{};
  bool switch_hit = false;
};

// Knows only what was sent and received. Shared by all threads.
class Model {
 public:
  explicit Model(Job job) : job_(job), keys_(kKeyCount) {}

  // A key has one write in progress. A second one becomes a read.
  void Start(Operation& operation) {
    KeyState& key = keys_[operation.key];
    operation.min_version = key.highest;
    if (job_ == Job::kCounter || job_ == Job::kLimiter) ++key.sent;
    if (operation.is_write) operation.is_write = !key.is_being_written.exchange(true);
  }

  bool IsCorrect(const Operation& operation, const Answer& answer, int64_t now) {
    KeyState& key = keys_[operation.key];
    switch (job_) {
      case Job::kCounter:
        key.sum += answer.number;
        RaiseWord(key.highest, answer.number);
        return operation.min_version < answer.number && answer.number <= key.sent;
      case Job::kLimiter:
        if (answer.number == 0) return key.sent > kLimiterBurst;
        return answer.number == 1 &&
               ++key.sum <= kLimiterBurst + 1 + (now - start_ns_) / 1000 / kLimiterIntervalUs;
      case Job::kCache: {
        if (operation.is_write) {
          RaiseWord(key.highest, operation.version);
          key.is_being_written = false;
          return true;
        }
        if (answer.bytes.size() != sizeof(Value)) return false;
        uint64_t version;
        std::memcpy(&version, answer.bytes.data(), sizeof version);
        RaiseWord(key.highest, version);
        return version >= operation.min_version &&
               answer.bytes == GetBytes(MakeValue(operation.key, version));
      }
      case Job::kBalancer: {
        const uint64_t previous = key.highest.exchange(answer.number + 1);
        return (previous == 0 || previous == answer.number + 1) && answer.number < kBackendCount &&
               answer.bytes == GetBytes(MakeValue(operation.key, operation.version));
      }
    }
    return false;
  }

  // The n answers of a counter must add up as 1 to n do.
  uint64_t CountWrongTotals() const {
    if (job_ != Job::kCounter) return 0;
    return std::ranges::count_if(
        keys_, [](const KeyState& key) { return key.sum != key.sent * (key.sent + 1) / 2; });
  }

  void SetStartTime(int64_t time_ns) { start_ns_ = time_ns; }

 private:
  struct KeyState {
    std::atomic<uint64_t> sent, highest, sum;
    std::atomic<bool> is_being_written;
  };

  static void RaiseWord(std::atomic<uint64_t>& word, uint64_t value) {
    uint64_t current = word;
    while (current < value && !word.compare_exchange_weak(current, value)) {
    }
  }

  const Job job_;
  std::vector<KeyState> keys_;
  int64_t start_ns_ = 0;
};

// 64 buckets for each power of two.
class Histogram {
 public:
  void Add(uint64_t ns) {
    const int shift = std::max<int>(std::bit_width(ns), 7) - 7;
    ++counts_[shift * 64 + (ns >> shift)];
  }
  void Merge(const Histogram& other) {
    for (size_t i = 0; i < counts_.size(); ++i) counts_[i] += other.counts_[i];
  }
  double GetQuantileUs(double quantile) const {
    double remaining_count =
        quantile * std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
    size_t index = 0;
    while ((remaining_count -= counts_[index]) > 0) ++index;
    const int shift = std::max<int>(index / 64, 1) - 1;
    return ((index - shift * 64) << shift) / 1000.0;
  }

 private:
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(64 * 64);
};

}  // namespace capsule::peers
