// `capsule balancer`.
#include <absl/strings/escaping.h>
#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>

#include "base/process.h"
#include "base/status.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli_limits/limits.h"
#include "services/stored_pool.h"
#include "services/tables.h"
#include "udp_proxy/proxy.h"

namespace capsule::cli {
namespace {

using services::LoadBalancer;

// For the control client, the channels and the standard streams.
constexpr rlim_t kReservedDescriptorCount = 64;

struct BalancerArguments {
  AllocationArgument allocation;
  std::vector<std::string> servers;
  std::string server;
  uint64_t word_count = 262144;
  std::string listen_address;
  std::vector<std::string> source_networks;
  std::optional<std::string> health_request;
  std::chrono::milliseconds idle_timeout = udp_proxy::kDefaultProxyIdleTimeout;
  const CLI::Option* idle_timeout_option = nullptr;
  udp_proxy::ProxyOptions proxy;
};

// Parses "HOST:PORT" or "HOST:PORT=weight".
absl::StatusOr<services::Backend> ParseServer(std::string_view text) {
  const size_t separator = text.find('=');
  CAPSULE_ASSIGN_OR_RETURN(const Address address, Address::Resolve(text.substr(0, separator)));
  CAPSULE_ASSIGN_OR_RETURN(
      const Word weight,
      ParseWord(separator == std::string_view::npos ? "1" : text.substr(separator + 1), "weight"));
  if (weight < 1 || weight > UINT32_MAX) {
    return MakeInvalidArgument("weight is {}; it must be from 1 to {}", weight, UINT32_MAX);
  }
  return services::Backend{.address = address, .weight = static_cast<uint32_t>(weight)};
}

void PrintServers(const AllocationInfo& info, Context& context) {
  Json servers = Json::array();
  std::vector<std::vector<std::string>> rows = {{"INDEX", "SERVER", "WEIGHT", "STATE"}};
  for (const auto& [index, address, weight, is_down] : services::ListStoredBackends(info.spec)) {
    const char* const state_if_up = weight > 0 ? "active" : "draining";
    const std::string state = is_down ? "down" : state_if_up;
    servers.push_back(
        {{"index", index}, {"address", address.ToString()}, {"weight", weight}, {"state", state}});
    rows.push_back({std::to_string(index), address.ToString(), std::to_string(weight), state});
  }
  context.PrintResult({{"allocation_id", FormatAllocationId(info.id)}, {"servers", servers}},
                      FormatColumns(rows));
}

absl::Status CreateBalancer(const BalancerArguments& arguments, Context& context) {
  AllocationSpec spec = {.name = arguments.allocation.reference};
  CAPSULE_ASSIGN_OR_RETURN(spec.tables, LoadBalancer::MakeTables(arguments.word_count));
  services::StoredPool pool;
  for (const std::string& text : arguments.servers) {
    CAPSULE_ASSIGN_OR_RETURN(const services::Backend server, ParseServer(text));
    const std::string address = server.address.ToString();
    if (std::ranges::count(spec.endpoints, address) > 0)
      return MakeInvalidArgument("server {} is listed twice", address);
    spec.endpoints.push_back(address);
    pool.weights.push_back(server.weight);
  }
  CAPSULE_RETURN_IF_ERROR(services::ValidatePool(pool));
  spec.metadata = services::EncodePool(pool, /*metadata_version=*/0);
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  if (FindAllocation(*client, spec.name, arguments.allocation.call).ok()) {
    return MakeError(absl::StatusCode::kAlreadyExists, "an allocation named \"{}\" exists",
                     spec.name);
  }
  CAPSULE_ASSIGN_OR_RETURN(const Allocation allocation,
                           client->CreateAllocation(spec, arguments.allocation.call));
  CAPSULE_RETURN_IF_ERROR(LoadBalancer::Open(allocation).status());
  PrintServers(allocation.GetInfo(), context);
  return absl::OkStatus();
}

absl::StatusOr<udp_proxy::ProxyOptions> MakeProxyOptions(const BalancerArguments& arguments) {
  udp_proxy::ProxyOptions options = arguments.proxy;
  if (!arguments.idle_timeout_option->empty()) options.idle_timeout = arguments.idle_timeout;
  CAPSULE_ASSIGN_OR_RETURN(options.listen_address, Address::Resolve(arguments.listen_address));
  for (const std::string& text : arguments.source_networks) {
    CAPSULE_ASSIGN_OR_RETURN(const Network network, Network::Parse(text));
    if (~network.mask > kMaxSourceHostMask)
      return MakeInvalidArgument("--source {} is larger than a /16", text);
    for (uint32_t host = 0; host <= ~network.mask; ++host)
      options.flows.source_ips.push_back(network.prefix | host);
  }
  if (std::string error;
      arguments.health_request &&
      !absl::CUnescape(*arguments.health_request, &options.health_request.emplace(), &error)) {
    return MakeInvalidArgument("--health-request: {}", error);
  }
  ReserveFileDescriptors();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  options.flows.max_port_count =
      std::min<rlim_t>(options.flows.max_port_count,
                       limit.rlim_cur - std::min(kReservedDescriptorCount, limit.rlim_cur / 2));
  return options;
}

// The rows for the proxies' health reports fit the last block of a pool that lacks them.
absl::Status AddReportRows(Client& client, const AllocationInfo& info, const CallOptions& call) {
  const std::vector<TableSpec>& tables = info.spec.tables;
  if (!services::AreLoadBalancerTables(tables) || tables[0].row_count >= services::kPoolRowCount) {
    return absl::OkStatus();
  }
  std::vector<uint32_t> row_counts(tables.size());
  std::ranges::transform(tables, row_counts.begin(), &TableSpec::row_count);
  row_counts[0] = services::kPoolRowCount;
  return client.ResizeAllocation(info.id, row_counts, call).status();
}

absl::Status ServeClients(const BalancerArguments& arguments, Client& client,
                          const AllocationInfo& info, Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(udp_proxy::ProxyOptions options, MakeProxyOptions(arguments));
  // A smaller flow table would make room, but evict pins.
  if (const absl::Status status = AddReportRows(client, info, arguments.allocation.call);
      !status.ok()) {
    context.PrintProgress(fmt::format(
        "each proxy marks servers down by its own checks alone, until one starts that can add {} "
        "words for shared health reports: {}",
        services::kPoolRowCount - info.spec.tables[0].row_count, GetMessage(status)));
  }
  const Allocation allocation = client.OpenAllocation(info);
  context.EnableOutputQueues();
  options.log = [&context](const std::string& line) { context.PrintProgress(line); };
  asio::io_context io_context(1);
  asio::signal_set stop_signals(io_context, SIGINT, SIGTERM);
  stop_signals.async_wait([&](auto&&...) { io_context.stop(); });
  CAPSULE_ASSIGN_OR_RETURN(const auto proxy,
                           udp_proxy::Proxy::Start(io_context, allocation, options));
  const std::string address = proxy->GetAddress().ToString();
  const uint32_t port_count = options.flows.max_port_count;
  context.PrintResult(
      {{"address", address}, {"max_ports", port_count}},
      fmt::format("listening on {}, with up to {} flows for each server and source IP", address,
                  port_count));
  io_context.run();
  return absl::OkStatus();
}

void AddServeOptions(CLI::App& command, BalancerArguments& arguments) {
  command.add_option("--listen", arguments.listen_address, "HOST:PORT for clients")->required();
  AddSecondsOption(command, "--idle-timeout", arguments.idle_timeout,
                   "A flow ends after this long without a datagram. Stored for all proxies");
  arguments.idle_timeout_option = command.get_option("--idle-timeout");
  AddSecondsOption(command, "--health-interval", arguments.proxy.health_interval,
                   "Between health checks. 0: only of a server that another proxy suspects");
  command.add_option("--health-request", arguments.health_request,
                     "Datagram that a healthy server answers, with C escapes such as \\x00");
  command
      .add_option("--source", arguments.source_networks,
                  "Local IP or CIDR block from which to reach the servers; repeatable")
      ->allow_extra_args(false);
  command
      .add_option("--max-ports", arguments.proxy.flows.max_port_count,
                  "Source ports, each of which takes a descriptor")
      ->transform(MakeUnsignedTransform())
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
}

}  // namespace

void AddBalancerCommands(CLI::App& app, Context& context) {
  const auto arguments = std::make_shared<BalancerArguments>();
  CLI::App& group = *app.add_subcommand("balancer", "Balance UDP clients over unmodified servers");
  group.require_subcommand(1);

  CLI::App& create = *group.add_subcommand("create", "Create a balancer with its first servers");
  create.add_option("NAME", arguments->allocation.reference, "Name of its allocation")
      ->required()
      ->check(MakeUtf8Validator());
  create.add_option("SERVER", arguments->servers, "HOST:PORT or HOST:PORT=WEIGHT")->required();
  create.add_option("--tenant", arguments->allocation.call.tenant,
                    "Owner, for an operator profile");
  create
      .add_option("--words", arguments->word_count,
                  "Size of the switch's flow table in 64-bit words")
      ->transform(MakeUnsignedTransform())
      ->capture_default_str();
  context.SetAction(create, [arguments, &context] { return CreateBalancer(*arguments, context); });

  CLI::App& serve = *group.add_subcommand("serve", "Relay datagrams until SIGINT or SIGTERM");
  arguments->allocation.AddTo(serve);
  AddServeOptions(serve, *arguments);
  SetAllocationAction(serve, context, arguments->allocation,
                      [arguments, &context](Client& client, const AllocationInfo& info) {
                        return ServeClients(*arguments, client, info, context);
                      });

  using Change = std::function<absl::Status(const LoadBalancer&, const std::string& server)>;
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const Change& change) {
    CLI::App& command = *group.add_subcommand(name, description);
    arguments->allocation.AddTo(command);
    if (change) command.add_option("SERVER", arguments->server, "HOST:PORT")->required();
    SetAllocationAction(command, context, arguments->allocation,
                        [=, &context](Client& client, const AllocationInfo& info) -> absl::Status {
                          const Allocation allocation = client.OpenAllocation(info);
                          if (change) {
                            CAPSULE_ASSIGN_OR_RETURN(const LoadBalancer balancer,
                                                     LoadBalancer::Open(allocation));
                            CAPSULE_RETURN_IF_ERROR(change(balancer, arguments->server));
                          } else if (!services::AreLoadBalancerTables(info.spec.tables)) {
                            return services::MakeWrongTablesError(allocation, "LoadBalancer");
                          }
                          PrintServers(allocation.GetInfo(), context);
                          return absl::OkStatus();
                        });
  };
  add_command("show", "List the servers", nullptr);
  add_command("add", "Add a server, or change its weight with SERVER=WEIGHT",
              [](const LoadBalancer& balancer, const std::string& text) {
                const auto server = ParseServer(text);
                return server.ok() ? balancer.SetBackend(server->address, server->weight)
                                   : server.status();
              });
  add_command("drain", "Give a server no new flows",
              [](const LoadBalancer& balancer, const std::string& text) {
                const auto address = Address::Resolve(text);
                return address.ok() ? balancer.SetBackend(*address, 0) : address.status();
              });
  add_command("remove", "Move a server's flows to the others",
              [](const LoadBalancer& balancer, const std::string& text) {
                const auto address = Address::Resolve(text);
                return address.ok() ? balancer.RemoveBackend(*address) : address.status();
              });
}

}  // namespace capsule::cli
