#include "replica/tenant_change_log.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "replica/store_confirmation.h"
#include "security/crypto.h"

namespace capsule::replica {

Task<absl::Status> TenantChangeLog::Append(std::string name, proto::TenantRecord record,
                                           TimePoint deadline) {
  proto::TenantLogEntry entry;
  entry.set_name(std::move(name));
  *entry.mutable_record() = std::move(record);
  const std::string body = entry.SerializeAsString();
  proto::NodeMessage message;
  message.set_tenant_log_entry(ComputeEntryMac(body) + body);
  // Evenly spaced in the fleet file, and so in different racks.
  const size_t copy_count = std::min(kTenantLogCopyCount, fleet_.switches.size());
  for (size_t index = 0; index < copy_count; ++index) {
    bus_.SendToNode(fleet_.switches[index * fleet_.switches.size() / copy_count].node_address,
                    message);
  }

  const absl::StatusOr<uint32_t> cell = FindConfirmedCell(fleet_, host_);
  // The record is committed, so the error must be an unknown outcome.
  if (!cell.ok()) co_return absl::UnavailableError(cell.status().message());
  proto::CellRequest barrier;
  barrier.set_is_operator(true);
  barrier.set_cell(*cell);
  barrier.mutable_report_barrier();
  const auto response = co_await router_.Call(barrier, deadline);
  co_return response.status();
}

Task<TenantChangeLog::Records> TenantChangeLog::Read(std::vector<Address> node_addresses) {
  const uint64_t call_id = GenerateRandomUint64();
  const PendingRead& read = reads_[call_id];
  proto::NodeMessage message;
  message.set_read_tenant_log(call_id);
  for (const Address address : node_addresses) bus_.SendToNode(address, message);
  const TimePoint deadline = Clock::now() + kTenantLogReadTimeout;
  while (read.answer_count < node_addresses.size() && Clock::now() < deadline) {
    co_await SleepFor(allocator::kTickInterval);
  }
  auto node = reads_.extract(call_id);
  co_return std::move(node.mapped().records);
}

void TenantChangeLog::HandleLog(const proto::TenantLog& log) {
  const auto read = reads_.find(log.call_id());
  if (read == reads_.end()) return;
  ++read->second.answer_count;
  for (const std::string& bytes : log.entries()) {
    const std::string mac = bytes.substr(0, kMacBytes);
    const std::string body = bytes.substr(mac.size());
    proto::TenantLogEntry entry;
    if (!AreEqualInConstantTime(mac, ComputeEntryMac(body)) || !entry.ParseFromString(body))
      continue;
    proto::TenantRecord& newest = read->second.records[entry.name()];
    if (entry.record().change_unix_us() > newest.change_unix_us()) newest = entry.record();
  }
}

// The prefix keeps a MAC from being valid in a credential.
std::string TenantChangeLog::ComputeEntryMac(std::string_view body) const {
  return ComputeMac(secrets_.credential_key, fmt::format("log-entry.{}", body));
}

}  // namespace capsule::replica
