// The control client, allocation handles and snapshots.
#include <algorithm>
#include <cstdio>

#include "base/status.h"
#include "c_api/handles.h"
#include "capsule/services/sizing.h"
#include "client/allocation_lookup.h"

// NOLINTNEXTLINE(readability-identifier-naming)
struct capsule_snapshot {
  capsule::MemorySnapshot snapshot;
};

namespace capsule::c_api {
namespace {

static_assert(CAPSULE_NOTICE_UNREACHABLE == static_cast<int>(NoticeKind::kUnreachable) &&
              CAPSULE_NOTICE_REACHABLE == static_cast<int>(NoticeKind::kReachable) &&
              CAPSULE_NOTICE_DELETED == static_cast<int>(NoticeKind::kDeleted));

CallOptions ToCallOptions(const capsule_call_options* options) {
  if (options == nullptr) return {};
  return {.tenant = ToString(options->tenant),
          .request_id = ToString(options->request_id),
          .queue_timeout = std::chrono::milliseconds(options->queue_timeout_ms)};
}

}  // namespace

extern "C" {

void capsule_allocation_destroy(capsule_allocation* allocation) { delete allocation; }

uint64_t capsule_allocation_get_id(const capsule_allocation* allocation) {
  return allocation->allocation.GetId();
}

uint32_t capsule_allocation_get_epoch(const capsule_allocation* allocation) {
  return allocation->allocation.GetEpoch();
}

bool capsule_allocation_is_lost(const capsule_allocation* allocation) {
  return allocation->allocation.IsLost();
}

bool capsule_allocation_is_deleted(const capsule_allocation* allocation) {
  const std::optional<Notice> notice = allocation->allocation.GetNotice();
  return notice && notice->kind == NoticeKind::kDeleted;
}

void capsule_allocation_adopt_epoch(const capsule_allocation* allocation, uint32_t epoch) {
  allocation->allocation.AdoptEpoch(epoch);
}

uint32_t capsule_allocation_get_switch_id(const capsule_allocation* allocation) {
  return allocation->allocation.GetInfo().switch_id;
}

size_t capsule_allocation_get_row_counts(const capsule_allocation* allocation, uint32_t* row_counts,
                                         size_t capacity) {
  const std::vector<TableSpec> tables = allocation->allocation.GetInfo().spec.tables;
  for (size_t index = 0; index < std::min(capacity, tables.size()); ++index) {
    row_counts[index] = tables[index].row_count;
  }
  return tables.size();
}

capsule_error* capsule_client_connect(const char* profile_path, uint32_t timeout_ms,
                                      capsule_client** client) try {
  absl::StatusOr<ClientOptions> options = ClientOptions::FromProfile(ToString(profile_path));
  if (!options.ok()) return ToError(options.status());
  if (timeout_ms != 0) options->timeout = std::chrono::milliseconds(timeout_ms);
  return StoreHandle(Client::Connect(*std::move(options)), client);
} catch (const std::bad_alloc&) {
  return GetMemoryError();
}

void capsule_client_destroy(capsule_client* client) { delete client; }

capsule_error* capsule_client_fetch_request_id(capsule_client* client,
                                               char request_id[CAPSULE_REQUEST_ID_SIZE]) {
  const absl::StatusOr<std::string> id = client->client->FetchRequestId();
  if (id.ok()) std::snprintf(request_id, CAPSULE_REQUEST_ID_SIZE, "%s", id->c_str());
  return ToError(id.status());
}

capsule_error* capsule_client_create_allocation(capsule_client* client, const capsule_spec* spec,
                                                const capsule_call_options* options,
                                                capsule_allocation** allocation) {
  return StoreHandle(client->client->CreateAllocation(spec->spec, ToCallOptions(options)),
                     allocation);
}

capsule_error* capsule_client_find_allocation(capsule_client* client, const char* reference,
                                              const capsule_call_options* options,
                                              capsule_allocation** allocation) {
  const absl::StatusOr<AllocationInfo> info =
      client::FindAllocation(*client->client, ToString(reference), ToCallOptions(options));
  if (info.ok()) *allocation = new capsule_allocation{client->client->OpenAllocation(*info)};
  return ToError(info.status());
}

capsule_error* capsule_client_resize_allocation(capsule_client* client,
                                                const capsule_allocation* allocation,
                                                const uint32_t* row_counts, size_t table_count,
                                                const capsule_call_options* options) {
  return ToError(client->client
                     ->ResizeAllocation(allocation->allocation.GetId(),
                                        {row_counts, row_counts + table_count},
                                        ToCallOptions(options))
                     .status());
}

capsule_error* capsule_client_resize_service(capsule_client* client,
                                             const capsule_allocation* allocation,
                                             uint64_t word_count,
                                             const capsule_call_options* options) {
  const absl::StatusOr<std::vector<uint32_t>> row_counts =
      services::GetRowCounts(allocation->allocation.GetInfo().spec.tables, word_count);
  if (!row_counts.ok()) return ToError(row_counts.status());
  return capsule_client_resize_allocation(client, allocation, row_counts->data(),
                                          row_counts->size(), options);
}

capsule_error* capsule_client_move_allocation(capsule_client* client,
                                              const capsule_allocation* allocation,
                                              uint32_t switch_id,
                                              const capsule_call_options* options) {
  const auto destination = switch_id == 0 ? std::nullopt : std::optional(switch_id);
  return ToError(
      client->client
          ->MoveAllocation(allocation->allocation.GetId(), destination, ToCallOptions(options))
          .status());
}

capsule_error* capsule_client_set_endpoints(capsule_client* client,
                                            const capsule_allocation* allocation,
                                            const char* const* addresses, size_t address_count,
                                            const capsule_call_options* options) {
  std::vector<std::string> endpoints;
  for (const char* address : std::span(addresses, address_count)) {
    endpoints.push_back(ToString(address));
  }
  return ToError(client->client
                     ->UpdateAllocation(allocation->allocation.GetId(), {.endpoints = endpoints},
                                        ToCallOptions(options))
                     .status());
}

capsule_error* capsule_client_delete_allocation(capsule_client* client,
                                                const capsule_allocation* allocation,
                                                const capsule_call_options* options) {
  return ToError(
      client->client->DeleteAllocation(allocation->allocation.GetId(), ToCallOptions(options)));
}

capsule_error* capsule_client_take_snapshot(capsule_client* client,
                                            const capsule_allocation* allocation, bool clear,
                                            const capsule_call_options* options,
                                            capsule_snapshot** snapshot) {
  const MemoryAccess access{
      .epoch = allocation->allocation.GetEpoch(), .snapshot = true, .clear = clear};
  return StoreHandle(
      client->client->AccessMemory(allocation->allocation.GetId(), access, ToCallOptions(options)),
      snapshot);
}

bool capsule_client_wait_for_notice(capsule_client* client, uint32_t timeout_ms,
                                    capsule_notice* notice) {
  const std::optional<Notice> next =
      client->client->WaitForNotice(std::chrono::milliseconds(timeout_ms));
  if (!next) return false;
  *notice = {next->allocation_id, static_cast<int32_t>(next->kind), next->epoch, {}};
  next->reason.copy(notice->reason, CAPSULE_REASON_SIZE - 1);
  return true;
}

void capsule_snapshot_destroy(capsule_snapshot* snapshot) { delete snapshot; }

size_t capsule_snapshot_get_array(const capsule_snapshot* snapshot, size_t array_index,
                                  const uint64_t** words) {
  if (array_index >= snapshot->snapshot.arrays.size()) return 0;
  *words = snapshot->snapshot.arrays[array_index].data();
  return snapshot->snapshot.arrays[array_index].size();
}
}

}  // namespace capsule::c_api
