// capsule-agent: merges the traffic of a host's tenants.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "agent/agent.h"
#include "base/process.h"
#include "base/status.h"
#include "fleet/logging.h"

int main(int argc, char** argv) {
  CLI::App app(
      "Merges the datagrams of this host's tenants until SIGTERM or SIGINT. Needs root or "
      "CAP_NET_BIND_SERVICE.",
      "capsule-agent");
  capsule::agent::Agent::Options options;
  app.add_option("--min-rate", options.min_rate_per_s,
                 "Leave the traffic on plain UDP below this many datagrams/s, sent and received")
      ->capture_default_str();
  uint32_t busy_poll_us = options.busy_poll_duration / std::chrono::microseconds(1);
  app.add_option("--busy-poll-us", busy_poll_us, "As for capsule-switch")
      ->capture_default_str()
      ->check(CLI::Range(0, 50'000));
  CLI11_PARSE(app, argc, argv);
  options.busy_poll_duration = std::chrono::microseconds(busy_poll_us);

  capsule::ReserveFileDescriptors();
  capsule::StartLogging("agent");
  const sigset_t stop_signals = capsule::BlockStopSignals();
  const auto agent = capsule::agent::Agent::Open(options);
  if (!agent.ok()) {
    spdlog::error("{}", capsule::GetMessage(agent.status()));
    return 1;
  }
  spdlog::info("listening on UDP port {}", capsule::port::kAgentPort);
  const std::jthread thread([&](const std::stop_token& token) { (*agent)->Run(token); });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  spdlog::info("stopping on signal {}", signal_number);
  return 0;
}
