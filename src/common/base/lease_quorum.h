// The quorum of a lease, on which its holder and the leader that fences it must agree.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "base/timing.h"
#include "capsule/limits.h"

namespace capsule {

// Returns the latest time that a `quorum` of the distinct `grantor_ids` has reached by `get_time`,
// or TimePoint::min() if they are too few. The holder never refuses itself, so it counts without a
// call of `get_time` if it is among them. It is no quorum by itself.
template <typename Ids, typename GetTime>
TimePoint FindQuorumTime(SwitchId holder_id, const Ids& grantor_ids, size_t quorum,
                         const GetTime& get_time) {
  absl::InlinedVector<TimePoint, 64> times;
  size_t own_count = 0;
  for (const SwitchId grantor_id : grantor_ids) {
    if (grantor_id == holder_id) {
      own_count = 1;
    } else {
      times.push_back(get_time(grantor_id));
    }
  }
  if (quorum <= own_count || quorum - own_count > times.size()) return TimePoint::min();
  const auto oldest_required = times.begin() + (quorum - own_count - 1);
  std::ranges::nth_element(times, oldest_required, std::greater{});
  return *oldest_required;
}

}  // namespace capsule
