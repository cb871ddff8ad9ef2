#include "services/cache_read_sampler.h"

#include "base/polling_clock.h"
#include "client_limits/limits.h"

namespace capsule::services {

ReadSampler::~ReadSampler() {
  if (!allocation_.IsInherited() && payload_.size() > 1 && SubmitSamples()) channel_->Flush();
}

void ReadSampler::RecordRead(ReadSample sample) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock()) return;
  payload_.append(reinterpret_cast<const char*>(&sample), sizeof(sample));
  const TimePoint now = ReadCoarseClock();
  if (payload_.size() < kMaxSamplesPerCapsule * sizeof(sample) && now < next_send_time_) return;
  next_send_time_ = now + kSampleSendInterval;
  SubmitSamples();
  channel_->Poll();
}

bool ReadSampler::SubmitSamples() {
  const bool is_submitted = allocation_.IsSwitchAvailable() &&
                            channel_->Submit(allocation_, GetSizingProgram(),
                                             {.payload = payload_, .expect_reply = false});
  payload_.resize(1);
  return is_submitted;
}

}  // namespace capsule::services
