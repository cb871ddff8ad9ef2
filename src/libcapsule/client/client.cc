// Construction of a Client, and the calls on allocations.
#include "capsule/client.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>

#include "client/client_impl.h"
#include "fleet/profile.h"

namespace capsule {
namespace {

using client::ConvertResponse;
using client::WrapProgramCallback;

uint32_t ClampMilliseconds(std::chrono::milliseconds duration) {
  return std::clamp<int64_t>(duration.count(), 0, std::numeric_limits<uint32_t>::max());
}

absl::Status ValidateOptions(const ClientOptions& options) {
  if (options.allocator_addresses.empty()) {
    return MakeInvalidArgument("allocator_addresses is empty; use ClientOptions::FromProfile");
  }
  if (options.ca_certificate_pem.find("-----BEGIN CERTIFICATE-----") == std::string::npos) {
    return MakeInvalidArgument("the CA certificate is not in PEM format; use the fleet's profile");
  }
  // It is sent as a header value.
  if (options.credential.empty() || !std::ranges::all_of(options.credential, absl::ascii_isgraph)) {
    return MakeInvalidArgument("credential must be non-empty printable ASCII without spaces");
  }
  if (options.timeout.count() <= 0 || options.probe_interval.count() < 0) {
    return MakeInvalidArgument(
        "timeout ({} ms) must be positive and probe_interval ({} ms) must "
        "not be negative",
        options.timeout.count(), options.probe_interval.count());
  }
  return absl::OkStatus();
}

// A name that does not resolve is left out, as an allocator that is down would be.
absl::StatusOr<std::vector<std::string>> ResolveAllocators(const std::vector<std::string>& texts) {
  std::vector<std::string> resolved_texts;
  absl::Status error;
  for (const std::string& text : texts) {
    const absl::StatusOr<std::vector<Address>> addresses = Address::ResolveAll(text);
    if (absl::IsInvalidArgument(addresses.status())) return addresses.status();
    error.Update(addresses.status());
    for (const Address address : addresses.value_or(std::vector<Address>())) {
      resolved_texts.push_back(address.ToString());
    }
  }
  if (resolved_texts.empty()) return error;
  return resolved_texts;
}

template <typename RequestProto>
RequestProto MakeRequest(AllocationId id, const CallOptions& options) {
  RequestProto request;
  request.set_request_id(options.request_id);
  request.set_allocation_id(id);
  return request;
}

constexpr int kMaxSnapshotReleaseRetries = 60;

// A snapshot that stays held can get later clears refused, so its release outlasts an outage.
void RetrySnapshotRelease(client::RpcLoop& loop, const proto::AccessMemoryRequest& release,
                          const absl::Status& last_status, int retry_count) {
  if (!absl::IsUnavailable(last_status) || retry_count == 0) return;
  loop.Call(rpc::kAccessMemory, release, {}, [&loop, release, retry_count](const auto& answer) {
    RetrySnapshotRelease(loop, release, answer.status(), retry_count - 1);
  });
}

}  // namespace

std::string GenerateRequestId() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return requests::MakeRequestId(time / std::chrono::milliseconds(1));
}

absl::StatusOr<ClientOptions> ClientOptions::FromProfile(const std::string& path) {
  CAPSULE_ASSIGN_OR_RETURN(Profile profile, LoadProfile(path));
  return ClientOptions{.allocator_addresses = std::move(profile.allocator_addresses),
                       .ca_certificate_pem = std::move(profile.ca_certificate_pem),
                       .credential = std::move(profile.credential)};
}

Client::Impl::Impl(const ClientOptions& options, const rpc::TlsContext& tls_context)
    : has_operator_credential(!options.credential.starts_with(kTenantCredentialPrefix)),
      fleet_id(std::hash<std::string>()(rpc::GetCaPublicKey(tls_context))),
      registry([queue = notices](Notice notice) { queue->Push(std::move(notice)); }),
      loop(options, tls_context),
      watcher(loop, registry) {}

void Client::Impl::Stop() {
  link->SetClient(nullptr);
  prober.reset();
  notices->Close();
  // First, so that an on_notice callback that is blocked in a call returns.
  loop.Stop();
  notice_thread.Join();
}

Allocation Client::Impl::Open(const AllocationInfo& info) {
  const auto tracker = registry.Open(info);
  tracker->set_fleet_id(fleet_id);
  tracker->SetUpdateFunction(std::bind_front(&client::ClientLink::RequestUpdate, link));
  tracker->SetReadFunction([this, client_link = link](AllocationId id) {
    client_link->RunIfOpen([&] { loop.RunAfter({}, [this, id] { watcher.Refresh(id); }); });
  });
  Allocation allocation(tracker);
  loop.RunAfter({}, [this, id = info.id, tenant = info.tenant] { watcher.Track(id, tenant); });
  return allocation;
}

template <typename RequestProto>
void Client::Impl::CallChange(rpc::Method<RequestProto, proto::ChangeResult> method,
                              const RequestProto& request, const CallOptions& options,
                              ChangeCallback callback) {
  loop.Call(
      method, request, std::chrono::milliseconds(ClampMilliseconds(options.queue_timeout)),
      [this, callback = std::move(callback)](const absl::StatusOr<proto::ChangeResult>& result) {
        absl::StatusOr<AllocationChange> change = ConvertResponse(result);
        if (const auto tracker = change.ok() ? registry.Find(change->info.id) : nullptr) {
          change->allocation = client::HandleState::MakeHandle(tracker->FindHandle());
          tracker->Update(change->info);
        }
        callback(std::move(change));
      },
      options.is_request_id_unused);
}

absl::StatusOr<std::unique_ptr<Client>> Client::Connect(ClientOptions options) {
  CAPSULE_RETURN_IF_ERROR(ValidateOptions(options));
  CAPSULE_ASSIGN_OR_RETURN(options.allocator_addresses,
                           ResolveAllocators(options.allocator_addresses));
  options.timeout = std::min(options.timeout, client::kMaxClientDuration);
  options.probe_interval = std::min(options.probe_interval, client::kMaxClientDuration);
  options.on_notice = WrapProgramCallback(std::move(options.on_notice));
  options.on_slow_call = WrapProgramCallback(std::move(options.on_slow_call));
  const absl::StatusOr<rpc::TlsContext> tls_context =
      rpc::CreateClientTlsContext({options.ca_certificate_pem, "", ""});
  if (absl::IsResourceExhausted(tls_context.status())) return tls_context.status();
  if (!tls_context.ok()) {
    return MakeInvalidArgument("the CA certificate is not valid PEM ({}); use the fleet's profile",
                               GetMessage(tls_context.status()));
  }
  auto impl = std::make_unique<Impl>(options, *tls_context);
  CAPSULE_RETURN_IF_ERROR(impl->loop.Start());
  if (options.probe_interval.count() > 0) {
    const auto refresh = [state = impl.get()](AllocationId id) {
      state->loop.RunAfter({}, [state, id] { state->watcher.Refresh(id); });
    };
    CAPSULE_ASSIGN_OR_RETURN(
        impl->prober, client::Prober::Start(impl->registry, options.probe_interval, refresh));
  }
  if (options.on_notice) {
    auto deliver_notices = [queue = impl->notices, on_notice = std::move(options.on_notice)] {
      while (const std::optional<Notice> notice = queue->Pop()) on_notice(*notice);
    };
    CAPSULE_ASSIGN_OR_RETURN(
        impl->notice_thread,
        Thread::Start("capsule-notice", std::move(deliver_notices), Thread::Stack::kDefault));
  }
  return std::unique_ptr<Client>(new Client(std::move(impl)));
}

Client::Client(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {
  impl_->link->SetClient(this);
}

// Callbacks that are still running use impl_, so they must end before it is destroyed.
Client::~Client() {
  if (impl_->loop.owner().IsInherited()) {
    LeakObject(std::move(impl_));
  } else {
    impl_->Stop();
  }
}

bool Client::HasOperatorCredential() const { return impl_->has_operator_credential; }

void Client::CreateAllocationAsync(const AllocationSpec& spec, const CallOptions& options,
                                   ChangeCallback callback) {
  proto::CreateAllocationRequest request;
  request.set_request_id(options.request_id);
  request.set_tenant(options.tenant);
  *request.mutable_spec() = client::ToProto(spec);
  request.set_queue_timeout_ms(ClampMilliseconds(options.queue_timeout));
  impl_->CallChange(rpc::kCreateAllocation, request, options,
                    [this, callback = WrapProgramCallback(std::move(callback))](
                        absl::StatusOr<AllocationChange> change) {
                      if (change.ok()) change->allocation = impl_->Open(change->info);
                      callback(std::move(change));
                    });
}

void Client::ResizeAllocationAsync(AllocationId id, const std::vector<uint32_t>& row_counts,
                                   const CallOptions& options, ChangeCallback callback) {
  auto request = MakeRequest<proto::ResizeAllocationRequest>(id, options);
  request.mutable_row_counts()->Add(row_counts.begin(), row_counts.end());
  request.set_queue_timeout_ms(ClampMilliseconds(options.queue_timeout));
  impl_->CallChange(rpc::kResizeAllocation, request, options,
                    WrapProgramCallback(std::move(callback)));
}

void Client::MoveAllocationAsync(AllocationId id, std::optional<SwitchId> switch_id,
                                 const CallOptions& options, ChangeCallback callback) {
  auto request = MakeRequest<proto::MoveAllocationRequest>(id, options);
  if (switch_id) request.set_switch_id(*switch_id);
  impl_->CallChange(rpc::kMoveAllocation, request, options,
                    WrapProgramCallback(std::move(callback)));
}

void Client::UpdateAllocationAsync(AllocationId id, const AllocationUpdate& update,
                                   const CallOptions& options, ChangeCallback callback) {
  auto request = MakeRequest<proto::UpdateAllocationRequest>(id, options);
  if (update.endpoints) {
    request.mutable_endpoints()->mutable_addresses()->Add(update.endpoints->begin(),
                                                          update.endpoints->end());
  }
  if (update.metadata) request.set_metadata(*update.metadata);
  if (update.expected_metadata_version) {
    request.set_expected_metadata_version(*update.expected_metadata_version);
  }
  request.set_marks_managed(update.marks_managed);
  if (update.desired_word_count) request.set_desired_word_count(*update.desired_word_count);
  if (update.origin) {
    proto::OriginChange& origin = *request.mutable_origin();
    origin.set_expected_generation(update.origin->expected_generation);
    origin.set_generation(update.origin->generation);
    origin.set_socket_id(update.origin->socket_id);
  }
  request.set_rotate_token(update.rotate_token);
  request.set_previous_token_ttl_ms(ClampMilliseconds(update.previous_token_ttl));
  impl_->CallChange(rpc::kUpdateAllocation, request, options,
                    WrapProgramCallback(std::move(callback)));
}

void Client::DeleteAllocationAsync(AllocationId id, const CallOptions& options,
                                   ChangeCallback callback) {
  impl_->CallChange(rpc::kDeleteAllocation,
                    MakeRequest<proto::DeleteAllocationRequest>(id, options), options,
                    [this, id, callback = WrapProgramCallback(std::move(callback))](
                        absl::StatusOr<AllocationChange> change) {
                      if (const auto tracker = impl_->registry.Find(id); tracker && change.ok()) {
                        tracker->MarkDeleted();
                      }
                      callback(std::move(change));
                    });
}

void Client::AccessMemoryAsync(AllocationId id, const MemoryAccess& access,
                               const CallOptions& options, Callback<MemorySnapshot> callback) {
  auto request = MakeRequest<proto::AccessMemoryRequest>(id, options);
  request.set_epoch(access.epoch);
  request.set_snapshot(access.snapshot);
  request.set_clear(access.clear);
  for (const std::vector<Word>& words : access.load) {
    request.add_load()->mutable_words()->Add(words.begin(), words.end());
  }
  request.set_stored_snapshot(access.stored_snapshot);
  request.set_hold_snapshot(access.stored_snapshot ||
                            (access.snapshot && (access.clear || !access.load.empty())));
  impl_->loop.Call(
      rpc::kAccessMemory, std::move(request), {},
      [&loop = impl_->loop, id, callback = WrapProgramCallback(std::move(callback))](
          absl::StatusOr<proto::AccessMemoryResult> result) {
        if (!result.ok() || result->hold_id() == 0) return callback(ConvertResponse(result));
        auto release = MakeRequest<proto::AccessMemoryRequest>(id, {});
        release.set_epoch(result->epoch());
        release.set_released_hold_id(result->hold_id());
        // Before the callback, after which the program may exit.
        loop.CallWithTimeout(
            rpc::kAccessMemory, release, client::kSnapshotReleaseTimeout,
            [&loop, release, callback, result = std::move(result)](const auto& answer) {
              RetrySnapshotRelease(loop, release, answer.status(), kMaxSnapshotReleaseRetries);
              callback(ConvertResponse(result));
            });
      },
      options.is_request_id_unused);
}

absl::StatusOr<Allocation> Client::CreateAllocation(const AllocationSpec& spec,
                                                    const CallOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(const AllocationChange change,
                           impl_->Await<AllocationChange>([&](ChangeCallback callback) {
                             CreateAllocationAsync(spec, options, std::move(callback));
                           }));
  return change.allocation;
}

absl::StatusOr<AllocationChange> Client::ResizeAllocation(AllocationId id,
                                                          const std::vector<uint32_t>& row_counts,
                                                          const CallOptions& options) {
  return impl_->Await<AllocationChange>([&](ChangeCallback callback) {
    ResizeAllocationAsync(id, row_counts, options, std::move(callback));
  });
}

absl::StatusOr<AllocationChange> Client::MoveAllocation(AllocationId id,
                                                        std::optional<SwitchId> switch_id,
                                                        const CallOptions& options) {
  return impl_->Await<AllocationChange>([&](ChangeCallback callback) {
    MoveAllocationAsync(id, switch_id, options, std::move(callback));
  });
}

absl::StatusOr<AllocationChange> Client::UpdateAllocation(AllocationId id,
                                                          const AllocationUpdate& update,
                                                          const CallOptions& options) {
  return impl_->Await<AllocationChange>([&](ChangeCallback callback) {
    UpdateAllocationAsync(id, update, options, std::move(callback));
  });
}

absl::Status Client::DeleteAllocation(AllocationId id, const CallOptions& options) {
  const auto start = [&](ChangeCallback callback) {
    DeleteAllocationAsync(id, options, std::move(callback));
  };
  return impl_->Await<AllocationChange>(start).status();
}

absl::StatusOr<MemorySnapshot> Client::AccessMemory(AllocationId id, const MemoryAccess& access,
                                                    const CallOptions& options) {
  return impl_->Await<MemorySnapshot>([&](Callback<MemorySnapshot> callback) {
    AccessMemoryAsync(id, access, options, std::move(callback));
  });
}

absl::StatusOr<Allocation> Client::OpenAllocation(AllocationId id) {
  proto::GetAllocationRequest request;
  request.set_allocation_id(id);
  CAPSULE_ASSIGN_OR_RETURN(const auto record, impl_->Call(rpc::kGetAllocation, request));
  return impl_->Open(client::FromProto(record));
}

Allocation Client::OpenAllocation(const AllocationInfo& info) {
  impl_->loop.owner().AbortIfInherited("Client");
  return impl_->Open(info);
}

absl::StatusOr<std::string> Client::FetchRequestId() {
  CAPSULE_ASSIGN_OR_RETURN(const auto list, impl_->Call(rpc::kGetAllocators, proto::Empty()));
  return requests::MakeRequestId(list.time_ms());
}

absl::Status Client::CancelRequest(const std::string& request_id, const CallOptions& options) {
  if (request_id.empty()) return MakeInvalidArgument("request_id is empty");
  proto::CancelRequestRequest request;
  request.set_request_id(request_id);
  request.set_tenant(options.tenant);
  return impl_->Call(rpc::kCancelRequest, request).status();
}

absl::StatusOr<AllocationInfo> Client::GetAllocation(AllocationId id, const CallOptions& options) {
  proto::GetAllocationRequest request;
  request.set_allocation_id(id);
  request.set_include_layout(options.include_layout);
  return ConvertResponse(impl_->Call(rpc::kGetAllocation, request));
}

absl::StatusOr<std::vector<AllocationInfo>> Client::ListAllocations(const CallOptions& options) {
  proto::ListAllocationsRequest request;
  request.set_tenant(options.tenant);
  request.set_tenant_prefix(options.tenant_prefix);
  request.set_include_layout(options.include_layout);
  request.set_paged(true);
  std::vector<AllocationInfo> allocations;
  do {
    CAPSULE_ASSIGN_OR_RETURN(const auto page, impl_->Call(rpc::kListAllocations, request));
    std::ranges::move(client::FromProto(page), std::back_inserter(allocations));
    request.set_after_id(page.next_after_id());
  } while (request.after_id() != 0);
  return allocations;
}

void Client::WatchAllocations(std::function<void(const AllocationInfo&)> callback,
                              const CallOptions& options) {
  impl_->loop.owner().AbortIfInherited("Client");
  auto subscriber =
      [options, callback = WrapProgramCallback(std::move(callback))](const AllocationInfo& info) {
        if ((options.tenant.empty() || info.tenant == options.tenant) &&
            info.tenant.starts_with(options.tenant_prefix)) {
          callback(info);
        }
      };
  impl_->loop.RunAfter({},
                       [this, subscriber = std::move(subscriber),
                        prefix = options.tenant.empty() ? options.tenant_prefix : options.tenant] {
                         impl_->watcher.Subscribe(prefix, subscriber);
                       });
}

std::optional<Notice> Client::WaitForNotice(std::chrono::milliseconds timeout) {
  impl_->loop.owner().AbortIfInherited("Client");
  return impl_->notices->Pop(std::chrono::milliseconds(ClampMilliseconds(timeout)));
}

}  // namespace capsule
