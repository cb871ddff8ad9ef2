// The values of NodeMessage.tenant_log_entry for the newest changes. The allocators send old ones
// again, so the order of arrival says nothing about their age.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/timing.h"
#include "capsule/node.pb.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class TenantLog {
 public:
  void AddEntry(const proto::NodeMessage& message) {
    entries_.emplace(message.tenant_change_unix_us(), message.tenant_log_entry());
    if (entries_.size() <= kMaxTenantLogEntries) return;
    max_evicted_unix_us_ = std::max(max_evicted_unix_us_, entries_.begin()->first);
    entries_.erase(entries_.begin());
  }

  void SetHolders(TimePoint now, const proto::TenantLogHolders& holders) {
    if (holders_ && std::pair(holders.term(), holders.number()) <
                        std::pair(holders_->term(), holders_->number())) {
      return;
    }
    holders_ = holders;
    holders_time_ = now;
  }

  // Unless `change_unix_us` is 0, it copies only the entries of that time, and of the holders
  // only the term and the number.
  void CopyTo(TimePoint now, int64_t change_unix_us, proto::TenantLog& log) const {
    for (auto entry = entries_.lower_bound({change_unix_us, ""});
         entry != entries_.end() && (change_unix_us == 0 || entry->first == change_unix_us);
         ++entry) {
      log.add_entries(entry->second);
    }
    log.set_max_evicted_unix_us(max_evicted_unix_us_);
    if (!holders_) return;
    if (change_unix_us != 0) {
      log.mutable_holders()->set_term(holders_->term());
      log.mutable_holders()->set_number(holders_->number());
      return;
    }
    *log.mutable_holders() = *holders_;
    log.mutable_holders()->set_unix_time_ms(holders_->unix_time_ms() +
                                            (now - holders_time_) / std::chrono::milliseconds(1));
  }

 private:
  // By the time of the change.
  std::set<std::pair<int64_t, std::string>> entries_;
  int64_t max_evicted_unix_us_ = 0;
  std::optional<proto::TenantLogHolders> holders_;
  // When `holders_` arrived.
  TimePoint holders_time_;
};

}  // namespace capsule::control
