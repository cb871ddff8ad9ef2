// Reports a client's reads to the origin, which sees only the misses otherwise.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/timing.h"
#include "services/cache_samples.h"

namespace capsule::services {

// It has a channel of its own, because each capsule of the caller's channel has a completion.
// Samples are sent once, and dropped rather than waited for. Thread-safe.
class ReadSampler {
 public:
  ReadSampler(Allocation allocation, std::unique_ptr<Channel> channel)
      : allocation_(std::move(allocation)), channel_(std::move(channel)) {}
  // Sends the remaining samples.
  ~ReadSampler();

  void RecordRead(ReadSample sample);

 private:
  // Returns false if the samples were dropped.
  bool SubmitSamples();

  const Allocation allocation_;
  std::mutex mutex_;
  const std::unique_ptr<Channel> channel_;
  std::string payload_{static_cast<char>(SizingKind::kSamples)};
  TimePoint next_send_time_;
};

}  // namespace capsule::services
