// capsule-agent: relays the lanes of a host's tenants to switches on other hosts.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "agent/agent.h"
#include "base/process.h"
#include "base/scheduling.h"
#include "base/status.h"
#include "fleet/logging.h"

namespace {

// A thread's round takes about 12 us for each of its switches. A thread without load sleeps.
uint32_t CountDefaultThreads() {
  constexpr size_t kCoresPerThread = 8;
  constexpr size_t kMaxThreadCount = 4;
  return std::clamp<size_t>(capsule::CountAvailableCores() / kCoresPerThread, 1, kMaxThreadCount);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Relays the lanes of this host's tenants to other hosts until SIGTERM or SIGINT",
               "capsule-agent");
  capsule::agent::Agent::Options options;
  std::vector<std::string> networks;
  app.add_option("--switch-network", networks,
                 "Connect only to switches in this network; may be repeated (default: 10.0.0.0/8, "
                 "172.16.0.0/12 and 192.168.0.0/16)")
      ->type_name("CIDR")
      ->check([](const std::string& text) {
        return std::string(capsule::Network::Parse(text).status().message());
      });
  options.thread_count = CountDefaultThreads();
  app.add_option("--threads", options.thread_count,
                 "Threads among which the switches are divided (default: one for every 8 "
                 "cores that it may run on, from 1 to 4)")
      ->check(CLI::Range(1, 64));
  uint32_t busy_poll_us = options.busy_poll_duration / std::chrono::microseconds(1);
  app.add_option("--busy-poll-us", busy_poll_us, "As for capsule-switch")
      ->capture_default_str()
      ->check(CLI::Range(0, 50'000));
  CLI11_PARSE(app, argc, argv);
  options.busy_poll_duration = std::chrono::microseconds(busy_poll_us);
  if (!networks.empty()) options.switch_networks.clear();
  for (const std::string& text : networks)
    options.switch_networks.push_back(*capsule::Network::Parse(text));

  capsule::ReserveFileDescriptors();
  capsule::StartLogging("agent");
  const sigset_t stop_signals = capsule::BlockStopSignals();
  const auto agent = capsule::agent::Agent::Open(options);
  if (!agent.ok()) {
    spdlog::error("{}", capsule::GetMessage(agent.status()));
    return 1;
  }
  spdlog::info("listening at {}", options.socket_path.string());
  const std::jthread thread([&](const std::stop_token& token) { (*agent)->Run(token); });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  spdlog::info("stopping on signal {}", signal_number);
  return 0;
}
