#include "monitor/monitor_server.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/util/json_util.h>
#include <httplib.h>
#include <openssl/pem.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "base/timing.h"
#include "capsule/limits.h"
#include "monitor/dashboard_files.h"
#include "monitor/metrics.h"
#include "security/crypto.h"

namespace capsule::monitor {
namespace {

using httplib::Request;
using httplib::Response;
using HandlerResponse = httplib::Server::HandlerResponse;

constexpr size_t kThreadCount = 8;
// Bounds the load that any number of viewers put on the cell leaders.
constexpr Duration kViewLifetime = std::chrono::milliseconds(500);
// One list of the whole fleet replaces the get calls for a switch's layouts when it has fewer than
// this many allocations for each call that it saves.
constexpr int64_t kListedAllocationsPerGet = 16;
constexpr char kText[] = "text/plain; charset=utf-8";

bool IsLoopback(uint32_t ip) { return ip >> 24 == 127; }

// A web page can make its own host name resolve to 127.0.0.1, so a loopback server answers only to
// names that no other party controls.
bool HasLoopbackHost(const Request& request) {
  const std::string header = request.get_header_value("Host");
  const std::string host = header.substr(0, header.find(':'));
  const auto address = Address::Parse(host + ":0");
  return host == "localhost" || (address.ok() && IsLoopback(address->ip));
}

std::unique_ptr<httplib::Server> CreateTlsServer(const TlsIdentity& tls) {
  const auto read_pem = [](const std::string& text, auto read_function) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> input(
        BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
    return read_function(input.get(), nullptr, nullptr, nullptr);
  };
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      read_pem(tls.certificate, PEM_read_bio_X509), X509_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      read_pem(tls.private_key, PEM_read_bio_PrivateKey), EVP_PKEY_free);
  return std::make_unique<httplib::SSLServer>(certificate.get(), key.get());
}

std::string FormatJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  CAPSULE_CHECK(google::protobuf::util::MessageToJsonString(message, &json, options).ok(),
                "{} has no JSON form", message.GetTypeName());
  return json;
}

void SendText(Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text + "\n", kText);
}

class HttpMonitorServer final : public MonitorServer {
 public:
  HttpMonitorServer(std::unique_ptr<httplib::Server> server, FleetSource source)
      : server_(std::move(server)), source_(std::move(source)) {
    server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    // An idle connection would occupy one of the threads.
    server_->set_keep_alive_max_count(1);
    server_->set_payload_max_length(0);
    // The default adds SO_REUSEPORT, which would let two replicas share the address.
    server_->set_socket_options([](int socket) {
      const int enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    });
    server_->set_default_headers({{"Content-Security-Policy", "default-src 'self'"},
                                  {"X-Content-Type-Options", "nosniff"},
                                  {"Cache-Control", "no-store"}});
    AddRoutes();
  }

  ~HttpMonitorServer() override {
    server_->stop();
    if (thread_.joinable()) thread_.join();
  }

  absl::Status Listen(Address address, const std::string& password) {
    server_->set_pre_routing_handler(
        [is_loopback = IsLoopback(address.ip),
         expected = "Basic " + absl::Base64Escape("monitor:" + password)](const Request& request,
                                                                          Response& response) {
          if (request.path.ends_with("/healthz") || request.path == "/readyz" ||
              (is_loopback
                   ? HasLoopbackHost(request)
                   : AreEqualInConstantTime(request.get_header_value("Authorization"), expected))) {
            return HandlerResponse::Unhandled;
          }
          if (is_loopback) {
            SendText(response, 403, "Use localhost or a loopback address as the host name.");
          } else {
            response.set_header("WWW-Authenticate", "Basic realm=\"Capsule\"");
            SendText(response, 401,
                     "Sign in as 'monitor' with the password from "
                     "`capsule-allocator --fleet FILE --print-monitor-password`.");
          }
          return HandlerResponse::Handled;
        });
    if (!server_->is_valid() || !server_->bind_to_port(address.FormatIp(), address.port)) {
      return MakeError(absl::StatusCode::kUnavailable, "cannot serve HTTP on {}: is it in use?",
                       address.ToString());
    }
    thread_ = std::thread([this] { server_->listen_after_bind(); });
    // stop() does nothing before the accept loop runs.
    while (!server_->is_running()) std::this_thread::yield();
    return absl::OkStatus();
  }

 private:
  void AddRoutes() {
    for (const DashboardFile& file : kDashboardFiles) {
      server_->Get(file.path, [&file](const Request&, Response& response) {
        response.set_content(file.contents, file.content_type);
      });
    }
    server_->Get("/healthz",
                 [](const Request&, Response& response) { SendText(response, 200, "ok"); });
    server_->Get("/readyz", std::bind_front(&HttpMonitorServer::SendReadiness, this));
    server_->Get(R"(/switches/(\d{1,9})/healthz)",
                 std::bind_front(&HttpMonitorServer::SendSwitchHealth, this));
    server_->Get("/metrics", [this](const Request&, Response& response) {
      response.set_content(FormatMetrics(*GetView()), "text/plain; version=0.0.4");
    });
    server_->Get("/api/fleet", std::bind_front(&HttpMonitorServer::SendFleet, this));
    server_->Get(R"(/api/switches/(\d{1,9}))",
                 std::bind_front(&HttpMonitorServer::SendLayouts, this));
  }

  std::shared_ptr<const FleetView> GetView() {
    const std::scoped_lock lock(view_mutex_);
    if (view_ && Clock::now() < view_expiry_) return view_;
    auto view = std::make_shared<FleetView>();
    proto::GetFleetStatusRequest request;
    request.set_include_events(true);
    view->status = source_.get_fleet_status(request);
    view->is_store_member_serving = source_.is_store_member_serving();
    // Listing would wait for an election.
    if (std::ranges::all_of(view->status.cells(), &proto::CellStatus::has_leader_id)) {
      view->tenants = source_.list_tenants().value_or(proto::TenantList());
      if (auto list = source_.list_allocations({}); list.ok()) {
        view->allocations = *std::move(list);
        view->allocations.set_complete(true);
      }
    }
    for (auto& allocation : *view->allocations.mutable_allocations()) allocation.clear_token();
    view_ = std::move(view);
    view_expiry_ = Clock::now() + kViewLifetime;
    return view_;
  }

  void SendReadiness(const Request& /*request*/, Response& response) {
    const auto view = GetView();
    if (!view->is_store_member_serving)
      return SendText(response, 503, "the etcd member is not serving");
    for (const proto::CellStatus& cell : view->status.cells()) {
      if (!cell.has_leader_id() || !cell.halt_reason().empty()) {
        return SendText(response, 503,
                        fmt::format("cell {} {}", cell.cell(),
                                    cell.has_leader_id() ? "is halted" : "has no leader"));
      }
      if (!cell.wait_reason().empty()) {
        return SendText(response, 503, fmt::format("cell {} waits for its switches", cell.cell()));
      }
    }
    SendText(response, 200, "ok");
  }

  void SendSwitchHealth(const Request& request, Response& response) {
    const SwitchId id = std::stoul(request.matches[1]);
    const auto view = GetView();
    for (const proto::CellStatus& cell : view->status.cells()) {
      for (const proto::SwitchStatus& status : cell.switches()) {
        if (status.spec().id() != id) continue;
        const bool is_up = status.state() == proto::SWITCH_STATE_UP;
        return SendText(response, is_up ? 200 : 503, is_up ? "ok" : "the switch is not serving");
      }
    }
    SendText(response, 404, fmt::format("no cell leader knows switch {}", id));
  }

  void SendFleet(const Request& /*request*/, Response& response) {
    const auto view = GetView();
    response.set_content(
        fmt::format(
            R"({{"stage_words":{},"block_words":{},"stage_count":{},"status":{},"list":{}}})",
            kStageWords, kBlockWords, kStageCount, FormatJson(view->status),
            FormatJson(view->allocations)),
        "application/json");
  }

  // The allocations of a switch with their layouts, and possibly others.
  absl::StatusOr<proto::AllocationList> FetchLayouts(SwitchId switch_id) {
    const auto view = GetView();
    const auto& allocations = view->allocations.allocations();
    const auto count = std::ranges::count(allocations, switch_id, &proto::Allocation::switch_id);
    if (count * kListedAllocationsPerGet > allocations.size()) {
      proto::ListAllocationsRequest request;
      request.set_include_layout(true);
      return source_.list_allocations(request);
    }
    proto::AllocationList list;
    for (const proto::Allocation& listed : allocations) {
      if (listed.switch_id() != switch_id) continue;
      proto::GetAllocationRequest request;
      request.set_allocation_id(listed.id());
      request.set_include_layout(true);
      auto allocation = source_.get_allocation(request);
      if (absl::IsNotFound(allocation.status())) continue;
      CAPSULE_ASSIGN_OR_RETURN(*list.add_allocations(), std::move(allocation));
    }
    return list;
  }

  void SendLayouts(const Request& request, Response& response) {
    const SwitchId id = std::stoul(request.matches[1]);
    absl::StatusOr<proto::AllocationList> fetched = FetchLayouts(id);
    if (!fetched.ok()) return SendText(response, 503, GetMessage(fetched.status()));
    proto::AllocationList list;
    for (proto::Allocation& allocation : *fetched->mutable_allocations()) {
      if (allocation.switch_id() != id) continue;
      allocation.clear_token();
      *list.add_allocations() = std::move(allocation);
    }
    response.set_content(FormatJson(list), "application/json");
  }

  const std::unique_ptr<httplib::Server> server_;
  const FleetSource source_;
  std::mutex view_mutex_;
  std::shared_ptr<const FleetView> view_;  // Guarded by view_mutex_.
  TimePoint view_expiry_;                  // Guarded by view_mutex_.
  std::thread thread_;
};

}  // namespace

std::string DeriveMonitorPassword(const AllocatorSecrets& secrets) {
  return EncodeHex(ComputeMac(secrets.credential_key, "monitor password"));
}

absl::StatusOr<std::unique_ptr<MonitorServer>> MonitorServer::Start(Address address,
                                                                    const TlsIdentity& tls,
                                                                    const std::string& password,
                                                                    FleetSource source) {
  auto server = std::make_unique<HttpMonitorServer>(
      IsLoopback(address.ip) ? std::make_unique<httplib::Server>() : CreateTlsServer(tls),
      std::move(source));
  CAPSULE_RETURN_IF_ERROR(server->Listen(address, password));
  return server;
}

}  // namespace capsule::monitor
