// Some of the recent capsules that were sent with Request::expect_reply = false. Their slots are
// reused at once, so only these samples tell which allocation a refusal is about.
#pragma once

#include <array>

#include "client/capsule_slot.h"
#include "client_limits/limits.h"

namespace capsule::client {

class OneWaySamples {
 public:
  struct Sample {
    uint64_t request_id = 0;
    Route* route = nullptr;
    uint32_t route_generation = 0;
    TimePoint expiry_time;
  };

  // Does nothing while an earlier capsule holds the entry, so that some last for a round trip at
  // any rate.
  void AddSample(uint64_t request_id, const Flow& flow, TimePoint now) {
    Sample& sample = samples_[GetIndex(request_id)];
    if (now < sample.expiry_time) return;
    sample = {request_id, &flow.route, flow.generation, now + kOneWaySampleLifetime};
  }

  // Null if absent.
  const Sample* FindSample(uint64_t request_id) const {
    const Sample& sample = samples_[GetIndex(request_id)];
    return sample.route != nullptr && sample.request_id == request_id ? &sample : nullptr;
  }

 private:
  static constexpr size_t kCapacity = 256;

  static size_t GetIndex(uint64_t request_id) {
    return (request_id >> kGenerationShift) % kCapacity;
  }

  std::array<Sample, kCapacity> samples_;
};

}  // namespace capsule::client
