// Paces the large memory commands for switches that answer none. Each of those occupies one of the
// replica's few permits until it stalls, so together they get the time of only one permit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>

#include "base/timing.h"

namespace capsule::replica {

// A switch is identified by its incarnation. Not thread-safe.
class SilentSwitches {
 public:
  // A switch that is only busy answers some command within this time of a stall.
  static constexpr Duration kSilenceTimeout = std::chrono::milliseconds(250);
  // Of a switch without a further command.
  static constexpr Duration kEntryLifetime = std::chrono::seconds(5);

  void RecordStall(uint64_t incarnation, TimePoint now) {
    absl::erase_if(switches_, [now](const auto& entry) {
      return now > entry.second.use_time + kEntryLifetime;
    });
    switches_.try_emplace(incarnation, Entry{.stall_time = now, .use_time = now, .send_time = now});
  }

  void RecordAnswer(uint64_t incarnation) { switches_.erase(incarnation); }

  // Returns whether to send a command that occupies its permit for `hold_time` if it stalls.
  bool TryAdmit(uint64_t incarnation, Duration hold_time, TimePoint now) {
    const auto found = switches_.find(incarnation);
    if (found == switches_.end()) return true;
    Entry& entry = found->second;
    entry.use_time = now;
    const Duration interval = entry.hold_time * static_cast<int64_t>(switches_.size());
    if (now >= entry.stall_time + kSilenceTimeout && now < entry.send_time + interval) return false;
    entry.send_time = now;
    entry.hold_time = hold_time;
    return true;
  }

 private:
  struct Entry {
    // Of the first command that has stalled since the last answer.
    TimePoint stall_time;
    TimePoint use_time;
    // Of the last admitted command.
    TimePoint send_time;
    Duration hold_time{};
  };

  absl::flat_hash_map<uint64_t, Entry> switches_;
};

}  // namespace capsule::replica
