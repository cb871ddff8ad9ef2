#include "monitor/monitor_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <httplib.h>

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "base/timing.h"
#include "capsule/limits.h"
#include "monitor/dashboard_api.h"
#include "monitor/dashboard_files.h"
#include "monitor/http_listener.h"
#include "monitor/metrics.h"
#include "monitor/redaction.h"
#include "monitor/tenant_document.h"
#include "security/crypto.h"

namespace capsule::monitor {
namespace {

using httplib::Request;
using httplib::Response;
using HandlerResponse = httplib::Server::HandlerResponse;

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

// httplib would compress a body that is set directly, at Brotli's slowest level.
void SendUncompressed(Response& response, std::string body, const char* content_type) {
  const size_t byte_count = body.size();
  response.set_content_provider(
      byte_count, content_type,
      [body = std::move(body)](size_t offset, size_t length, httplib::DataSink& sink) {
        return sink.write(body.data() + offset, length);
      });
}

void SendText(Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text + "\n", kText);
}

class HttpMonitorServer final : public MonitorServer {
 public:
  explicit HttpMonitorServer(FleetSource source) : source_(std::move(source)) {
    server_->set_payload_max_length(0);
    server_->set_default_headers({{"Content-Security-Policy", "default-src 'self'"},
                                  {"X-Content-Type-Options", "nosniff"},
                                  {"Cache-Control", "no-store"}});
    AddRoutes();
  }

  absl::Status Listen(Address address, const TlsIdentity& tls, const std::string& password) {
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
    return listener_.Start(address, IsLoopback(address.ip) ? nullptr : &tls);
  }

 private:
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
    server_->Get("/api/tenant", std::bind_front(&HttpMonitorServer::SendTenant, this));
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

  absl::StatusOr<proto::Allocation> FetchLayout(uint64_t allocation_id) {
    proto::GetAllocationRequest request;
    request.set_allocation_id(allocation_id);
    request.set_include_layout(true);
    return source_.get_allocation(request);
  }

  void SendTenant(const Request& request, Response& response) {
    absl::StatusOr<std::string> document =
        FormatTenant(*source_.get_view(), request.get_param_value("name"),
                     std::bind_front(&HttpMonitorServer::FetchLayout, this));
    if (!document.ok()) {
      return SendText(response, absl::IsNotFound(document.status()) ? 404 : 503,
                      GetMessage(document.status()));
    }
    SendUncompressed(response, *std::move(document), kJson);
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
      auto allocation = FetchLayout(listed.id());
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
    RedactHashSecrets(list);
    SendUncompressed(response, FormatJson(list), kJson);
  }

  const FleetSource source_;
  HttpListener listener_;
  httplib::Server* const server_ = &listener_.router();
};

}  // namespace

std::string DeriveMonitorPassword(const AllocatorSecrets& secrets) {
  return EncodeHex(ComputeMac(secrets.credential_key, "monitor password"));
}

absl::StatusOr<std::unique_ptr<MonitorServer>> MonitorServer::Start(Address address,
                                                                    const TlsIdentity& tls,
                                                                    const std::string& password,
                                                                    FleetSource source) {
  auto server = std::make_unique<HttpMonitorServer>(std::move(source));
  CAPSULE_RETURN_IF_ERROR(server->Listen(address, tls, password));
  return server;
}

}  // namespace capsule::monitor
