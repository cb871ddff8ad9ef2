#include "monitor/monitor_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <httplib.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "base/timing.h"
#include "capsule/limits.h"
#include "monitor/dashboard_api.h"
#include "monitor/dashboard_files.h"
#include "monitor/metrics.h"
#include "security/crypto.h"

namespace capsule::monitor {
namespace {

using httplib::Request;
using httplib::Response;
using HandlerResponse = httplib::Server::HandlerResponse;

constexpr size_t kThreadCount = 8;
// One list of the whole fleet replaces the get calls for a switch's layouts when it has fewer than
// this many allocations for each call that it saves.
constexpr int64_t kListedAllocationsPerGet = 16;
constexpr char kJson[] = "application/json";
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

// httplib would compress a body that is set directly, at Brotli's slowest level.
void SendUncompressed(Response& response, std::string body, const char* content_type) {
  const size_t byte_count = body.size();
  response.set_content_provider(
      byte_count, content_type,
      [body = std::move(body)](size_t offset, size_t length, httplib::DataSink& sink) {
        // httplib passes the values of a Range header unchecked.
        return offset <= body.size() && length <= body.size() - offset &&
               sink.write(body.data() + offset, length);
      });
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
    if (!thread_.joinable()) return;
    is_stopping_ = true;
    // stop() does nothing before the accept loop runs.
    while (!server_->is_running() && !has_stopped_) std::this_thread::yield();
    server_->stop();
    thread_.join();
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
    thread_ = std::thread(&HttpMonitorServer::ServeUntilStopped, this, address);
    return absl::OkStatus();
  }

 private:
  // httplib closes the socket and returns after most errors of accept(), including transient ones.
  void ServeUntilStopped(Address address) {
    while (!server_->listen_after_bind() && !is_stopping_) {
      spdlog::warn("accept() failed on {}; reopening the HTTP port", address.ToString());
      do {
        std::this_thread::sleep_for(kRebindInterval);
      } while (!is_stopping_ && !server_->bind_to_port(address.FormatIp(), address.port));
      if (is_stopping_) break;
    }
    has_stopped_ = true;
  }

  void AddRoutes() {
    for (const DashboardFile& file : kDashboardFiles) {
      server_->Get(file.path, [&file](const Request&, Response& response) {
        SendUncompressed(response, file.contents, file.content_type);
      });
    }
    server_->Get("/healthz",
                 [](const Request&, Response& response) { SendText(response, 200, "ok"); });
    server_->Get("/readyz", std::bind_front(&HttpMonitorServer::SendReadiness, this));
    server_->Get(R"(/switches/(\d{1,9})/healthz)",
                 std::bind_front(&HttpMonitorServer::SendSwitchHealth, this));
    server_->Get("/metrics", [this](const Request&, Response& response) {
      response.set_content(FormatMetrics(*source_.get_view()), "text/plain; version=0.0.4");
    });
    server_->Get("/api/fleet", std::bind_front(&HttpMonitorServer::SendFleet, this));
    server_->Get("/api/tenants",
                 std::bind_front(&HttpMonitorServer::SendTable, this, FormatTenants));
    server_->Get("/api/allocations",
                 std::bind_front(&HttpMonitorServer::SendTable, this, FormatAllocations));
    server_->Get(R"(/api/switches/(\d{1,9}))",
                 std::bind_front(&HttpMonitorServer::SendLayouts, this));
  }

  void SendReadiness(const Request& /*request*/, Response& response) {
    const auto view = source_.get_view();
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
    const auto view = source_.get_view();
    for (const proto::CellStatus& cell : view->status.cells()) {
      for (const proto::SwitchStatus& status : cell.switches()) {
        if (status.spec().id() != id || !cell.has_leader_id()) continue;
        const bool is_up = IsServing(status);
        return SendText(response, is_up ? 200 : 503, is_up ? "ok" : "the switch is not serving");
      }
    }
    SendText(response, 404, fmt::format("no cell leader knows switch {}", id));
  }

  void SendFleet(const Request& /*request*/, Response& response) {
    const auto view = source_.get_view();
    SendUncompressed(response, FormatFleet(*view, Clock::now() - view->time), kJson);
  }

  void SendTable(decltype(&FormatTenants) format_table, const Request& request,
                 Response& response) {
    TableQuery query{request.get_param_value("filter"), request.get_param_value("sort"),
                     request.get_param_value("order") == "descending"};
    if (request.has_param("page") &&
        !absl::SimpleAtoi(request.get_param_value("page"), &query.page_index)) {
      return SendText(response, 400, "page must be an unsigned integer");
    }
    absl::StatusOr<std::string> page = format_table(*source_.get_view(), query);
    if (!page.ok()) return SendText(response, 400, GetMessage(page.status()));
    SendUncompressed(response, *std::move(page), kJson);
  }

  // The allocations of a switch with their layouts, and possibly others.
  absl::StatusOr<proto::AllocationList> FetchLayouts(SwitchId switch_id) {
    const auto view = source_.get_view();
    if (!view->is_list_current) return absl::UnavailableError("the allocations cannot be listed");
    const auto& allocations = view->allocations->allocations();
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
      allocation.mutable_spec()->clear_metadata();
      *list.add_allocations() = std::move(allocation);
    }
    SendUncompressed(response, FormatJson(list), kJson);
  }

  const std::unique_ptr<httplib::Server> server_;
  const FleetSource source_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_stopped_ = false;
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
