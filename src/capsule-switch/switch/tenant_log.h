// The values of NodeMessage.tenant_log_entry for the newest changes. The allocators send old ones
// again, so the order of arrival says nothing about their age.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "capsule/node.pb.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class TenantLog {
 public:
  void AddEntry(const proto::NodeMessage& message) {
    entries_.emplace(message.tenant_change_unix_us(), message.tenant_log_entry());
    if (entries_.size() > kMaxTenantLogEntries) entries_.erase(entries_.begin());
  }

  void CopyEntries(proto::TenantLog& log) const {
    for (const auto& [unix_us, bytes] : entries_) log.add_entries(bytes);
  }

 private:
  // By the time of the change.
  std::set<std::pair<uint64_t, std::string>> entries_;
};

}  // namespace capsule::control
