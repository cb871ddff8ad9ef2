#include "history/operator_driver.h"

#include <algorithm>

#include "base/status.h"

namespace capsule::history {
namespace {

using enum TenantCallKind;

constexpr Micros kReadInterval = 40 * kMillisecond;
constexpr Micros kMaxThinkTime = 20 * kMillisecond;
// Outlasts every fault, so that few outcomes are unknown.
constexpr auto kChangeTimeout = std::chrono::seconds(30);

// Every credential that a call has returned, oldest first. Thread-safe.
class CredentialLog {
 public:
  void Add(const TenantCredential& credential) {
    const std::lock_guard lock(mutex_);
    credentials_.push_back(credential);
  }

  // Prefers the `recent_count` latest ones, of which many are valid.
  std::optional<TenantCredential> Draw(std::mt19937_64& random, size_t recent_count) {
    const std::lock_guard lock(mutex_);
    const size_t size = credentials_.size();
    if (size == 0) return std::nullopt;
    const size_t count = DrawIndex(random, 2) == 0 ? size : std::min(size, recent_count);
    return credentials_.rbegin()[DrawIndex(random, count)];
  }

 private:
  std::mutex mutex_;
  std::vector<TenantCredential> credentials_;
};

std::string GetTenantName(const Recording& recording, uint32_t index) {
  return fmt::format("{}managed-{}", recording.tenant_prefix(), index);
}

uint64_t HashCredential(const TenantCredential& tenant) {
  return std::hash<std::string>{}(tenant.credential);
}

absl::StatusOr<TenantCredential> SendChange(Client& client, const TenantCall& call) {
  TenantLimits limits;
  if (call.kind == kCreate || call.kind == kSetQuota) limits.quota_words = call.value;
  if (call.kind == kCreate || call.kind == kSetRate) limits.max_packets_per_s = call.value;
  if (call.kind == kCreate) return client.CreateTenant(call.name, limits);
  return client.UpdateTenant(call.name,
                             {.limits = limits, .rotate_credential = call.kind == kRotate});
}

// Like the CLI, a new client does not know which replica is cut off, and may try that one first.
std::unique_ptr<Client> ConnectOperator(const Recording& recording, std::mt19937_64& random) {
  ClientOptions options = recording.operator_options();
  std::ranges::shuffle(options.allocator_addresses, random);
  options.timeout = kChangeTimeout;
  return ConnectClient(options);
}

void ChangeTenant(const std::stop_token& stop, Recording& recording, const std::string& name,
                  const std::shared_ptr<CredentialLog>& credentials, std::mt19937_64 random) {
  // As of this operator's latest call.
  bool exists = false;
  while (!stop.stop_requested()) {
    constexpr TenantCallKind kChanges[] = {kSetQuota, kSetRate, kRotate, kDelete};
    const std::unique_ptr<Client> client = ConnectOperator(recording, random);
    TenantCall call = {.kind = exists ? kChanges[DrawIndex(random, std::size(kChanges))] : kCreate,
                       .name = name,
                       .value = recording.TakeUniqueValue(),
                       .invoked = recording.GetTime()};
    absl::StatusOr<TenantCredential> result;
    if (call.kind != kDelete) result = SendChange(*client, call);
    const absl::Status status = call.kind == kDelete ? client->DeleteTenant(name) : result.status();
    call.completed = recording.GetTime();
    call.status = absl::StatusCodeToString(status.code());
    exists = result.ok() || IsAlreadyExists(status);
    if (result.ok()) {
      const TenantInfo& tenant = result->tenant;
      call.result = {tenant.id, tenant.quota_words, tenant.max_packets_per_s,
                     HashCredential(*result)};
      credentials->Add(*result);
    }
    recording.Append(&History::tenant_calls, call);
    recording.SleepUntil(call.completed + DrawIndex(random, kMaxThinkTime));
  }
}

void RecordTenantList(Recording& recording, Client& client) {
  const Micros invoked = recording.GetTime();
  const absl::StatusOr<std::vector<TenantInfo>> tenants = client.ListTenants();
  if (!tenants.ok()) return;
  for (uint32_t index = 0; index < recording.workload().tenant_name_count; ++index) {
    TenantCall call = {kList,      GetTenantName(recording, index), 0, invoked, recording.GetTime(),
                       "NOT_FOUND"};
    const auto tenant = std::ranges::find(*tenants, call.name, &TenantInfo::name);
    if (tenant != tenants->end()) {
      call.status = "OK";
      call.result = {tenant->id, tenant->quota_words, tenant->max_packets_per_s};
    }
    recording.Append(&History::tenant_calls, call);
  }
}

void RecordTenantRead(Recording& recording, Client& client, const std::string& name) {
  const Micros invoked = recording.GetTime();
  const absl::StatusOr<TenantInfo> tenant = client.GetTenant(name);
  if (!tenant.ok() && !absl::IsNotFound(tenant.status())) return;
  TenantCall call = {
      kList, name, 0, invoked, recording.GetTime(), tenant.ok() ? "OK" : "NOT_FOUND"};
  if (tenant.ok()) call.result = {tenant->id, tenant->quota_words, tenant->max_packets_per_s};
  recording.Append(&History::tenant_calls, call);
}

void RecordAuthentication(Recording& recording, ClientOptions options,
                          const TenantCredential& tenant) {
  options.credential = tenant.credential;
  const Micros invoked = recording.GetTime();
  const absl::StatusCode code = ConnectClient(options)->ListAllocations().status().code();
  recording.Append(&History::tenant_calls,
                   {kAuthenticate, tenant.tenant.name, HashCredential(tenant), invoked,
                    recording.GetTime(), absl::StatusCodeToString(code)});
}

void ReadTenants(const std::stop_token& stop, Recording& recording, const std::string& address,
                 const std::shared_ptr<CredentialLog>& credentials, std::mt19937_64 random) {
  ClientOptions options = recording.operator_options();
  options.allocator_addresses = {address};
  options.discover_allocators = false;
  options.timeout = std::chrono::milliseconds(500);
  const std::unique_ptr<Client> client = ConnectClient(options);
  while (!stop.stop_requested()) {
    RecordTenantList(recording, *client);
    RecordTenantRead(
        recording, *client,
        GetTenantName(recording, DrawIndex(random, recording.workload().tenant_name_count)));
    if (const auto tenant = credentials->Draw(random, recording.workload().tenant_name_count)) {
      RecordAuthentication(recording, options, *tenant);
    }
    recording.SleepUntil(recording.GetTime() + kReadInterval);
  }
}

}  // namespace

void StartOperators(Recording& recording, std::vector<std::jthread>& writers,
                    std::vector<std::jthread>& readers) {
  const Workload& workload = recording.workload();
  if (workload.tenant_name_count == 0) return;
  const auto credentials = std::make_shared<CredentialLog>();
  for (uint32_t index = 0; index < workload.tenant_name_count * workload.operators_per_name;
       ++index) {
    writers.emplace_back(ChangeTenant, std::ref(recording),
                         GetTenantName(recording, index % workload.tenant_name_count), credentials,
                         recording.MakeRandom());
  }
  for (const std::string& address : recording.operator_options().allocator_addresses) {
    readers.emplace_back(ReadTenants, std::ref(recording), address, credentials,
                         recording.MakeRandom());
  }
}

}  // namespace capsule::history
