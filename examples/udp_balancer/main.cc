// A UDP load balancer for unmodified clients and servers. See README.md.
#include <absl/cleanup/cleanup.h>
#include <capsule/client.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <thread>

#include "backend_agent.h"
#include "gateway.h"

namespace udp_balancer {
namespace {

using capsule::Address;
using capsule::services::LoadBalancer;

constexpr std::chrono::seconds kIdleTimeout{30};

struct Options {
  std::string listen_address = "127.0.0.1:0";
  std::string agent_ip = "127.0.0.1";
  std::vector<std::string> servers;
  std::vector<uint32_t> weights;
  uint64_t word_count = 65536;
};

template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  if (!result.ok()) throw std::runtime_error(result.status().ToString());
  return *std::move(result);
}

// A new epoch starts with an empty pool, so the pool is written at the start of each.
void MaintainPool(const std::stop_token& stop, capsule::Client& client,
                  const LoadBalancer& balancer, const capsule::services::Pool& pool) {
  bool has_pool = true;
  while (!stop.stop_requested()) {
    const auto notice = client.WaitForNotice(std::chrono::milliseconds(100));
    if (notice && notice->kind == capsule::NoticeKind::kLost) {
      std::cerr << "the flow table was lost: " << notice->reason << '\n';
      balancer.GetAllocation().AdoptEpoch(notice->epoch);
      has_pool = false;
    }
    if (!has_pool) has_pool = balancer.SetPool(pool).ok();
  }
}

void Run(const Options& options) {
  asio::io_context context;
  asio::signal_set stop_signals(context, SIGINT, SIGTERM);
  stop_signals.async_wait([&](auto&&...) { context.stop(); });

  capsule::AllocationSpec spec = {.name = "udp-balancer",
                                  .tables = GetValue(LoadBalancer::MakeTables(options.word_count))};
  const Address agent_address = GetValue(Address::Parse(options.agent_ip + ":0"));
  std::list<BackendAgent> agents;
  for (const std::string& server : options.servers) {
    agents.emplace_back(context, GetValue(capsule::Endpoint::Open(agent_address)),
                        GetValue(Address::Parse(server)), kIdleTimeout);
    spec.endpoints.push_back(agents.back().endpoint().GetAddress().ToString());
  }
  const auto client =
      GetValue(capsule::Client::Connect(GetValue(capsule::ClientOptions::FromProfile())));
  const capsule::Allocation allocation = GetValue(client->CreateAllocation(spec));
  const absl::Cleanup delete_allocation = [&] {
    client->DeleteAllocation(allocation.GetId()).IgnoreError();
  };
  for (BackendAgent& agent : agents) agent.endpoint().Accept(allocation);

  const LoadBalancer balancer = GetValue(LoadBalancer::Open(allocation, {kIdleTimeout}));
  capsule::services::Pool pool = {options.weights};
  pool.weights.resize(options.servers.size(), 1);
  if (const absl::Status status = balancer.SetPool(pool); !status.ok()) {
    throw std::runtime_error(status.ToString());
  }
  const std::jthread pool_thread(MaintainPool, std::ref(*client), balancer, pool);
  const Gateway gateway(context, GetValue(Address::Parse(options.listen_address)), balancer,
                        GetValue(capsule::Channel::Open()));
  std::cout << "listening on " << gateway.GetAddress().ToString() << '\n' << std::flush;
  context.run();
}

}  // namespace
}  // namespace udp_balancer

int main(int argc, char** argv) try {
  udp_balancer::Options options;
  CLI::App app("Balances UDP flows over unmodified servers through a Capsule switch");
  app.option_defaults()->always_capture_default();
  app.add_option("SERVER", options.servers, "IPv4:port of each UDP server")->required();
  app.add_option("--listen", options.listen_address, "IPv4:port for clients");
  app.add_option("--weights", options.weights, "Comma-separated, in the order of the servers")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--agent-ip", options.agent_ip, "An address of this host that switches reach");
  app.add_option("--words", options.word_count, "Size of the flow table in 64-bit words");
  CLI11_PARSE(app, argc, argv);
  udp_balancer::Run(options);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
