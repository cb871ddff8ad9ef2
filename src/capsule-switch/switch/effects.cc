#include "switch/effects.h"

#include "base/check.h"

namespace capsule::control {

void EffectQueue::FinishJob(std::unique_ptr<pipeline::Job> job) {
  const auto entry = callbacks_.extract(job.get());
  CAPSULE_CHECK(!entry.empty(), "the finished job is none of the {} outstanding ones",
                callbacks_.size());
  entry.mapped()(std::move(job));
}

}  // namespace capsule::control
