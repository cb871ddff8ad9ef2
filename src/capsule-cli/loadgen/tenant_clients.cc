#include "loadgen/tenant_clients.h"

#include <future>
#include <span>

#include "base/status.h"

namespace capsule::loadgen {

absl::StatusOr<std::unique_ptr<TenantClients>> TenantClients::Connect(
    ClientOptions options, uint32_t client_count, const NoticeCallback& on_notice) {
  auto result = std::make_unique<TenantClients>();
  for (uint32_t index = 0; index < client_count; ++index) {
    options.on_notice = std::bind_front(on_notice, index);
    CAPSULE_ASSIGN_OR_RETURN(result->clients_.emplace_back(), Client::Connect(options));
  }
  return result;
}

absl::StatusOr<TenantClients::Handles> TenantClients::CreateAllocation(const AllocationSpec& spec) {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<AllocationChange>>>();
  GetFirst().CreateAllocationAsync(spec, {}, [promise](absl::StatusOr<AllocationChange> result) {
    promise->set_value(std::move(result));
  });
  CAPSULE_ASSIGN_OR_RETURN(const AllocationChange change, promise->get_future().get());
  Handles handles = {change.allocation, {}};
  for (const auto& client : std::span(clients_).subspan(1)) {
    handles.others.push_back(client->OpenAllocation(change.info));
  }
  return handles;
}

}  // namespace capsule::loadgen
