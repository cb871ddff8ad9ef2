#include "replica/recovery_evidence.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "allocator_limits/limits.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

// A longer list would make an error exceed the limit of gRPC's trailers.
constexpr size_t kMaxNamedSwitches = 12;

// Unlike IsNewerRecord, it also orders a revocation after a change that its store had lost.
bool IsWrittenLater(const proto::TenantRecord& first, const proto::TenantRecord& second) {
  const auto get_time_ms = [](const proto::TenantRecord& record) {
    return std::max(GetMaxRequestTimeMs(record), record.revocation_time_ms());
  };
  if (get_time_ms(first) == get_time_ms(second)) return IsNewerRecord(first, second);
  return get_time_ms(first) > get_time_ms(second);
}

void CopyLaterRevocation(const proto::TenantRecord& source, proto::TenantRecord& record) {
  if (source.tenant().id() == record.tenant().id() &&
      source.revocation_time_ms() > record.revocation_time_ms() && IsWrittenLater(source, record)) {
    record.set_credential_nonce(source.credential_nonce());
    record.set_revocation_time_ms(source.revocation_time_ms());
  }
}

// Each function that describes a gap returns an empty string if there is none.

// The switches may have followed another store since, such as an empty one that started after a
// power loss. A store on older disks has the same history ID, but lacks stored records.
std::string DescribeHistoryGap(const RecoveryEvidence& evidence) {
  if (!evidence.holders) return "no switch that answers remembers the fleet";
  if (evidence.history_id && *evidence.history_id != evidence.holders->history_id()) {
    return "no switch that answers remembers this store, because they have followed another since";
  }
  for (const auto& [name, record] : evidence.stored_records) {
    const auto copy = evidence.copies.find(name);
    if (record.change_unix_us() > evidence.max_evicted_unix_us &&
        (copy == evidence.copies.end() ||
         copy->second.change_unix_us() < record.change_unix_us())) {
      return fmt::format("no switch that answers remembers the stored state of tenant '{}'", name);
    }
  }
  return "";
}

// Any holder can be the only one that has received a change.
std::string DescribeMissingHolders(const RecoveryEvidence& evidence) {
  if (!evidence.holders) return "";
  std::vector<std::string> problems;
  for (const proto::Peer& holder : evidence.holders->holders()) {
    const auto answer =
        evidence.incarnations.find(Address::Parse(holder.node_address()).value_or(Address()));
    const bool is_silent = answer == evidence.incarnations.end();
    if (is_silent || answer->second != holder.incarnation()) {
      problems.push_back(fmt::format("switch {} at {} {}", holder.switch_id(),
                                     holder.node_address(),
                                     is_silent ? "does not answer" : "has restarted"));
    }
  }
  if (problems.empty()) return "";
  return fmt::format("of the switches that hold tenant changes, {}", fmt::join(problems, ", "));
}

std::string DescribeEvictions(const RecoveryEvidence& evidence) {
  int64_t stored_unix_us = 0;
  for (const auto& [name, record] : evidence.stored_records) {
    stored_unix_us = std::max(stored_unix_us, record.change_unix_us());
  }
  // A lost change can have an earlier time than a stored one, from another allocator's clock.
  const int64_t min_lost_unix_us = std::max<int64_t>(1, stored_unix_us - 1000 * kMaxClockLeadMs);
  if (evidence.max_evicted_unix_us < min_lost_unix_us) return "";
  return "more tenants have changed than the switches can hold";
}

// `is_holder_list_current`: the holders' list of switches makes that of a silent allocator
// needless.
std::string DescribeUnlistedSwitches(const RecoveryEvidence& evidence,
                                     bool is_holder_list_current) {
  for (const auto& [id, digest] : evidence.other_fleet_digests) {
    if (digest && *digest != evidence.fleet_digest) {
      return fmt::format("the fleet file of allocator {} {}", id,
                         digest->empty() ? "is unreadable" : "has other switches");
    }
    if (!digest && !is_holder_list_current) {
      return fmt::format("allocator {} does not answer, and may have a newer fleet file", id);
    }
  }
  if (!evidence.holders) return "";
  std::vector<std::string> unlisted;
  for (const std::string& text : evidence.holders->registered_node_addresses()) {
    const Address address = Address::Parse(text).value_or(Address());
    if (!evidence.listed_addresses.contains(address)) unlisted.push_back(text);
  }
  if (unlisted.empty()) return "";
  const size_t count = unlisted.size();
  unlisted.resize(std::min(count, kMaxNamedSwitches));
  return fmt::format("the fleet file lacks {} of the last registered switches, such as at {}",
                     count, fmt::join(unlisted, ", "));
}

}  // namespace

void RecoveryEvidence::AddAnswer(Address sender, const proto::TenantLog& log) {
  incarnations[sender] = log.incarnation();
  max_evicted_unix_us = std::max(max_evicted_unix_us, log.max_evicted_unix_us());
  unix_time_ms = std::max(unix_time_ms, log.holders().unix_time_ms());
  const auto get_rank = [](const proto::TenantLogHolders& announcement) {
    return std::tuple(announcement.term(), announcement.number(),
                      announcement.registered_node_addresses_size());
  };
  if (log.has_holders() && (!holders || get_rank(log.holders()) > get_rank(*holders))) {
    holders = log.holders();
  }
}

void RecoveryEvidence::AddCopy(const std::string& name, const proto::TenantRecord& copy) {
  proto::TenantRecord& newest = copies[name];
  proto::RequestHistory history = std::move(*newest.mutable_requests());
  if (copy.has_last_request()) {
    requests::HistoryEntry request = copy.last_request();
    request.set_result(copy.SerializeAsString());
    AddMissingResult(std::move(request), history);
  }
  if (IsNewerRecord(copy, newest)) newest = copy;
  *newest.mutable_requests() = std::move(history);

  if (!copy.has_tenant()) return;
  proto::TenantRecord& last_written = last_written_copies[{name, copy.tenant().id()}];
  if (IsWrittenLater(copy, last_written)) last_written = copy;
}

void RecoveryEvidence::ApplyLastRevocation(const std::string& name,
                                           proto::TenantRecord& record) const {
  if (!record.has_tenant()) return;
  const auto copy = last_written_copies.find({name, record.tenant().id()});
  if (copy != last_written_copies.end()) CopyLaterRevocation(copy->second, record);
  const auto stored = stored_records.find(name);
  if (stored != stored_records.end()) CopyLaterRevocation(stored->second, record);
}

absl::Status RecoveryEvidence::Check(const proto::RecoverFleetRequest& request) const {
  const std::string history_gap = DescribeHistoryGap(*this);
  std::string tenant_gap = DescribeMissingHolders(*this);
  if (tenant_gap.empty()) tenant_gap = history_gap;
  const std::string switch_gap = DescribeUnlistedSwitches(*this, tenant_gap.empty());
  if (tenant_gap.empty()) tenant_gap = DescribeEvictions(*this);

  std::vector<std::string> refusals;
  if (!tenant_gap.empty() && !request.accept_lost_tenant_changes()) {
    refusals.push_back(fmt::format(
        "{}, so a deleted tenant could return, or a suspension be lifted; make silent switches "
        "reachable, or pass --accept-lost-tenant-changes",
        tenant_gap));
  }
  if (!switch_gap.empty() && !request.accept_unlisted_switches()) {
    refusals.push_back(fmt::format(
        "{}, so earlier epochs and tokens could keep answering; give every allocator the current "
        "file, or pass --accept-unlisted-switches",
        switch_gap));
  }
  if (!history_gap.empty() && !request.confirm_clock()) {
    refusals.push_back(fmt::format(
        "no switch confirms the time, and a slow clock would reuse IDs and epochs; if the "
        "allocators' clocks are right (this one shows {}), pass --confirm-clock",
        absl::FormatTime("%F %T UTC", absl::Now(), absl::UTCTimeZone())));
  }
  if (refusals.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition, "the recovery lacks evidence: {}",
                   fmt::join(refusals, ". Also, "));
}

}  // namespace capsule::replica
