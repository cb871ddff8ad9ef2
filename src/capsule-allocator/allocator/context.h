// What every part of a Cell shares: its options, the current time and the pending effects.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/status/status.h>
#include <fmt/core.h>

#include <string>
#include <string_view>
#include <utility>

#include "allocator/cell_options.h"
#include "allocator/effects.h"

namespace capsule::allocator {

struct Context {
  Context(CellOptions cell_options, TimePoint start_time)
      : options(std::move(cell_options)), now(start_time) {}

  CellOptions options;
  // The time of the event being handled.
  TimePoint now;
  // The newest head that the Election has seen was built no later than this.
  TimePoint head_observation_time = now;
  Effects effects;
  uint64_t last_call_id = 0;
  absl::btree_set<RequestHandle> unanswered_handles;

  // Return the call ID.
  uint64_t StartRead(std::string key, bool is_prefix, bool allows_stale = false);
  uint64_t StartWrite(StoreWrite write);

  // `node_address` must be valid.
  void Send(std::string_view node_address, proto::NodeMessage message);

  // `handle` must be unanswered.
  void Respond(RequestHandle handle, proto::CellResponse response);

  std::string GenerateToken() const;

  // See SteadyClock.
  int64_t GetSteadyTimeUs() const;
  int64_t GetSteadyTimeMs() const { return GetSteadyTimeUs() / 1000; }

  template <typename... Arguments>
  void RecordEvent(std::string_view kind, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    AppendEvent(kind, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void AppendEvent(std::string_view kind, std::string description);
};

proto::CellResponse MakeResponse(const absl::Status& status);

}  // namespace capsule::allocator
