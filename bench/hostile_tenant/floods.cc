#include "floods.h"

#include <arpa/inet.h>

#include <deque>
#include <numeric>
#include <span>
#include <thread>

#include "capsule/limits.h"
#include "rpc/control_methods.h"

namespace capsule {
namespace {

// A flood that reads no response stops its event loop after this time.
constexpr Duration kSendTime = std::chrono::milliseconds(300);

// 15 MB of empty arrays.
std::string MakeOversizedLoad() {
  proto::AccessMemoryRequest request;
  request.add_load();
  const std::string entry = request.SerializeAsString();
  constexpr uint32_t kEntryCount = 7'500'000;
  const uint32_t length = htonl(kEntryCount * entry.size());
  std::string body = '\0' + std::string(reinterpret_cast<const char*>(&length), sizeof(length));
  for (uint32_t index = 0; index < kEntryCount; ++index) body += entry;
  return body;
}

// One block, with every field at its limit.
proto::CreateAllocationRequest MakeLargestCreate() {
  proto::CreateAllocationRequest request;
  request.set_tenant(kHostileTenant);
  proto::AllocationSpec& spec = *request.mutable_spec();
  spec.set_name(std::string(kMaxNameBytes, 'n'));
  spec.set_metadata(std::string(kMaxMetadataBytes, 'm'));
  proto::Table& table = *spec.add_tables();
  table.set_name(spec.name());
  table.set_row_count(1);
  table.set_array_count(1);
  for (uint32_t index = 0; index < kMaxEndpoints; ++index) {
    spec.add_endpoints("127.100.100.100:" + std::to_string(10'000 + index));
  }
  spec.mutable_racks()->mutable_allowed_racks()->Resize(1022, UINT32_MAX);
  for (const uint32_t rack : {2, 3}) spec.mutable_racks()->add_allowed_racks(rack);
  return request;
}

// `complete` gets a copy of `request` and the call's index.
template <typename Request, typename Response>
Flood MakeFlood(
    std::string name, rpc::Method<Request, Response> method, Request request,
    const std::type_identity_t<std::function<void(Request&, uint64_t)>>& complete = nullptr) {
  return {std::move(name), method.path, [request, complete](uint64_t call_index) mutable {
            if constexpr (requires { request.request_id(); }) {
              request.set_request_id(GenerateRequestId());
            }
            if (complete) complete(request, call_index);
            return rpc::EncodeMessage(request);
          }};
}

}  // namespace

Flood MakeCreateFlood() {
  Flood flood = MakeFlood("create", rpc::kCreateAllocation, MakeLargestCreate());
  flood.concurrent_call_count = 2048;
  return flood;
}

std::vector<Flood> ListFloods(const FloodTargets& targets) {
  std::vector<Flood> floods;
  const auto add = [&](const auto&... arguments) -> Flood& {
    return floods.emplace_back(MakeFlood(arguments...));
  };
  const auto for_large = [&](auto request) {
    request.set_allocation_id(targets.large_id);
    return request;
  };
  const auto set_next_id = [&targets](auto& request, uint64_t index) {
    request.set_allocation_id(targets.all_ids[index % targets.all_ids.size()]);
  };

  floods.push_back({"oversized", rpc::kAccessMemory.path,
                    [body = MakeOversizedLoad()](uint64_t) { return body; }, 1, 2});
  proto::AccessMemoryRequest access = for_large(proto::AccessMemoryRequest());
  access.set_epoch(1);
  access.set_snapshot(true);
  add("snapshot", rpc::kAccessMemory, access);
  add("unread-snapshot", rpc::kAccessMemory, access).reads_responses = false;
  access.set_clear(true);
  for (uint32_t index = 0; index < kMaxArrays; ++index) {
    auto& words = *access.add_load()->mutable_words();
    words.Resize(kLargeRowCount, 0);
    std::iota(words.begin(), words.end(), Word{1} << 32);
  }
  add("load", rpc::kAccessMemory, access).concurrent_call_count = 2;
  add("resize", rpc::kResizeAllocation, for_large(proto::ResizeAllocationRequest()),
      [](auto& request, uint64_t index) {
        request.clear_row_counts();
        request.add_row_counts(index % 2 == 0 ? 1 : kLargeRowCount);
      });
  add("move", rpc::kMoveAllocation, for_large(proto::MoveAllocationRequest()));
  add("get", rpc::kGetAllocation, for_large(proto::GetAllocationRequest()),
      [](auto& request, uint64_t) { request.set_include_layout(true); });
  add("cancel", rpc::kCancelRequest, proto::CancelRequestRequest());
  add("connect", rpc::kGetAllocation, for_large(proto::GetAllocationRequest()));
  floods.back().connection_count = 1500;
  floods.back().concurrent_call_count = 1;

  floods.push_back(MakeCreateFlood());
  const size_t first_full_quota_index = floods.size();
  proto::UpdateAllocationRequest update;
  update.set_rotate_token(true);
  add("update", rpc::kUpdateAllocation, update, set_next_id);
  proto::ListAllocationsRequest list;
  list.set_include_layout(true);
  add("unpaged-list", rpc::kListAllocations, list);
  add("unpaged-watch", rpc::kWatchAllocations, list);
  list.set_paged(true);
  add("list", rpc::kListAllocations, list);
  add("watch", rpc::kWatchAllocations, list);
  add("unread-watch", rpc::kWatchAllocations, list).reads_responses = false;
  add("delete", rpc::kDeleteAllocation, proto::DeleteAllocationRequest(), set_next_id);
  for (Flood& flood : std::span(floods).subspan(first_full_quota_index))
    flood.needs_full_quota = true;
  return floods;
}

std::map<std::string, size_t> RunFlood(const Flood& flood, const ClientOptions& tenant,
                                       Duration duration) {
  const TimePoint end_time = Clock::now() + duration;
  asio::io_context io_context(1);
  std::map<std::string, size_t> counts;
  uint64_t call_count = 0;
  const std::function<void(rpc::Channel&)> start_call = [&](rpc::Channel& channel) {
    rpc::EncodedCall call;
    call.path = flood.path;
    call.body = flood.make_body(call_count++);
    if (flood.path == rpc::kWatchAllocations.path) {
      call.on_message = [](std::string_view) { return absl::OkStatus(); };
    }
    call.on_finish = [&](const absl::Status& status, std::string_view, const rpc::Metadata&) {
      ++counts[absl::StatusCodeToString(status.code())];
      start_call(channel);
    };
    channel.StartEncodedCall(std::move(call));
  };

  rpc::ChannelOptions options;
  options.tls_context = rpc::CreateClientTlsContext({tenant.ca_certificate_pem, "", ""}).value();
  options.server_name = kAllocatorServerName;
  options.metadata = {{rpc::kAuthorizationKey, "Bearer " + tenant.credential}};
  std::deque<rpc::Channel> channels;
  for (const std::string& address : tenant.allocator_addresses) {
    options.address = Address::Parse(address).value();
    for (size_t index = 0; index < flood.connection_count; ++index) {
      channels.emplace_back(io_context, options);
    }
  }
  for (size_t index = 0; index < flood.concurrent_call_count; ++index) {
    for (rpc::Channel& channel : channels) start_call(channel);
  }
  io_context.run_until(flood.reads_responses ? end_time : Clock::now() + kSendTime);
  std::this_thread::sleep_until(end_time);
  return counts;
}

}  // namespace capsule
