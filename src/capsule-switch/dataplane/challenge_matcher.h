// Matches the secrets of agents with the challenges of their tenants, which may come in either
// order. relay/reach_proof.h has the protocol. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "relay/limits.h"
#include "relay/reach_proof.h"

namespace capsule::dataplane {

// It keeps an entry for at least as long as an agent accepts a secret. Not thread-safe.
class ChallengeMatcher {
 public:
  struct Entry {
    std::optional<relay::ReachSecret> secret;
    // Of the links that have sent the challenge before the secret. They may have been closed.
    std::vector<int> waiting_descriptors;
  };

  // The result is valid until the next call.
  Entry& GetEntry(relay::Challenge challenge, TimePoint now) {
    if (now >= rotation_time_) {
      rotation_time_ = now + 2 * relay::kReachSecretInterval;
      earlier_entries_ = std::exchange(entries_, {});
    }
    if (auto earlier = earlier_entries_.extract(challenge)) entries_.insert(std::move(earlier));
    return entries_[challenge];
  }

 private:
  absl::flat_hash_map<relay::Challenge, Entry> entries_;
  absl::flat_hash_map<relay::Challenge, Entry> earlier_entries_;
  TimePoint rotation_time_;
};

}  // namespace capsule::dataplane
