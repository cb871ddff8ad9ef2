#include "replica/event_log.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "requests/request_id.h"

namespace capsule::replica {

void EventLog::AddEvents(const proto::EventList& list) {
  const std::lock_guard lock(mutex_);
  const auto toggle_digest = [this](const Entry& entry) {
    digest_ ^= requests::ComputeDigest(fmt::format("{}", fmt::join(entry, " ")));
  };
  for (const proto::FleetEvent& event : list.events()) {
    std::set<Entry>& entries = entries_by_kind_[event.kind()];
    const auto [entry, is_new] =
        entries.emplace(event.unix_time_ms(), event.cell(), event.description());
    if (is_new) toggle_digest(*entry);
    if (entries.size() > kMaxEventsPerKind) toggle_digest(entries.extract(entries.begin()).value());
  }
}

proto::EventList EventLog::ListEvents() const {
  proto::EventList list;
  const std::lock_guard lock(mutex_);
  for (const auto& [kind, entries] : entries_by_kind_) {
    for (const auto& [unix_time_ms, cell, description] : entries) {
      proto::FleetEvent& event = *list.add_events();
      event.set_unix_time_ms(unix_time_ms);
      event.set_kind(kind);
      event.set_description(description);
      event.set_cell(cell);
    }
  }
  std::stable_sort(list.mutable_events()->pointer_begin(), list.mutable_events()->pointer_end(),
                   [](const proto::FleetEvent* left, const proto::FleetEvent* right) {
                     return left->unix_time_ms() < right->unix_time_ms();
                   });
  return list;
}

uint64_t EventLog::GetDigest() const {
  const std::lock_guard lock(mutex_);
  return digest_;
}

}  // namespace capsule::replica
