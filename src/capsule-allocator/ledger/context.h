// What every part of an Authority shares: its options, the current time and the pending effects.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/status/status.h>
#include <fmt/core.h>

#include <string>
#include <string_view>
#include <utility>

#include "ledger/effects.h"
#include "ledger/ledger_options.h"
#include "ledger/work_meter.h"

namespace capsule::allocator {

struct Context {
  Context(LedgerOptions ledger_options, TimePoint start_time)
      : options(std::move(ledger_options)), now(start_time) {}

  LedgerOptions options;
  // The time of the event being handled.
  TimePoint now;
  // The newest head that the Election has seen was built no later than this.
  TimePoint head_observation_time = now;
  Effects effects;
  WorkMeter work;
  uint64_t last_call_id = 0;
  absl::btree_set<RequestHandle> unanswered_handles;

  // Return the call ID.
  uint64_t StartRead(std::string key, bool is_prefix, bool allows_stale = false);
  uint64_t StartWrite(StoreWrite write);

  // `node_address` must be valid. See OutgoingMessage for `route_number`.
  void Send(std::string_view node_address, proto::NodeMessage message, uint32_t route_number = 0);

  // `handle` must be unanswered.
  void Respond(RequestHandle handle, proto::LedgerResponse response);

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

proto::LedgerResponse MakeResponse(const absl::Status& status);

}  // namespace capsule::allocator
