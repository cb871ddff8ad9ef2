// The delays of a client's paths to its switches, from the replies to its probes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

#include "base/host_addresses.h"
#include "client/path_delay.h"
#include "wire/format.h"

namespace capsule::client {

// A switch on this host has no delay: its round trip is its own queue, which credits must remove.
// Not thread-safe.
class SwitchPaths {
 public:
  // `wait` is the time since the first copy of the first probe without an answer. It includes lost
  // probes, which are all that a network with short queues shows of its congestion.
  void RecordRoundTrip(Address address, Duration round_trip, Duration wait = {}) {
    Path& path = GetPath(address);
    if (path.is_local) return;
    const Duration sample = std::max(round_trip, wait);
    path.sample = std::min(path.sample.value_or(sample), sample);
    path.has_first_reply |= sample <= round_trip + kIgnoredQueueDelay;
    longest_sample_ = std::max(longest_sample_, round_trip);
  }

  // A switch without a reply gets the mean of the others, because their paths share this host's
  // link. The capsules that bypass a dead switch thus still slow down with the network.
  void FinishRound() {
    longest_.RecordSample(std::exchange(longest_sample_, {}));
    Duration sum{};
    int count = 0;
    for (const auto& [address, path] : paths_) {
      if (!path.sample) continue;
      sum += *path.sample;
      ++count;
    }
    for (auto& [address, path] : paths_) {
      if (!path.is_local && count > 0)
        path.estimator.RecordRoundTrip(path.sample.value_or(sum / count), !path.has_first_reply);
      path.sample.reset();
      path.has_first_reply = false;
    }
  }

  PathDelay GetDelay(Address address) {
    return GetPath(address).estimator.GetDelay(longest_.GetValue());
  }

 private:
  struct Path {
    bool is_local = false;
    // In this round, the first copy of a probe has had a reply.
    bool has_first_reply = false;
    // The shortest of this round, which a pause of the switch does not lengthen.
    std::optional<Duration> sample;
    PathDelayEstimator estimator;
  };

  Path& GetPath(Address address) {
    const auto [entry, is_new] = paths_.try_emplace(wire::PackAddress(address));
    if (is_new) entry->second.is_local = IsLocalIp(address.ip);
    return entry->second;
  }

  // Of this round, and of recent ones. Stalls are too rare to be measured for each path.
  Duration longest_sample_{};
  RecentExtreme<std::greater<>, 300> longest_;
  // By packed address.
  absl::flat_hash_map<Word, Path> paths_;
};

}  // namespace capsule::client
