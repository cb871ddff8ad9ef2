// Loads one server through real sockets, checks every answer and prints one line of figures.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/process.h"
#include "dataplane/packet_thread.h"
#include "dataplane/servers.h"
#include "fleet/cores.h"

namespace capsule::bench {
namespace {

// The rating of a switch, and the limit of the tenant that floods.
constexpr uint32_t kRatedPacketsPerS = 300000;

struct Options {
  std::string server = "switch";
  bool is_cache_only = false;
  uint32_t server_thread_count = dataplane::PacketThread::Options().overflow_thread_count;
  uint32_t server_core_count = 0;
  LoadOptions load;
};

// Returns the exit code.
int Report(const Options& options, const LoadResult& result, double server_cpu_s) {
  const double duration_s = options.load.duration_s;
  const uint64_t lost_count = result.sent_count - result.verified_count - result.wrong_count;
  fmt::print(
      "{:<11} batch {:>3}  verified {:6.3f} M/s  {:6.3f} M/core-s  cores {:5.3f}  p50 {:5.0f} us  "
      "p99 {:5.0f} us (clients {:.0f})  lost {:.4f}%  wrong {}",
      options.server, options.load.batch_size, result.verified_count / duration_s / 1e6,
      result.verified_count / server_cpu_s / 1e6, server_cpu_s / duration_s,
      result.latency.GetQuantileUs(0.5), result.latency.GetQuantileUs(0.99),
      result.send_delay.GetQuantileUs(0.99),
      100.0 * lost_count / std::max<uint64_t>(result.sent_count, 1), result.wrong_count);
  if (result.flood_sent_count > 0) {
    fmt::print("  flood: sent {:.3f}  verified {:.3f}  throttled {:.3f} M/s",
               result.flood_sent_count / duration_s / 1e6,
               result.flood_verified_count / duration_s / 1e6,
               result.throttled_count / duration_s / 1e6);
  }
  fmt::print("\n");
  return result.wrong_count == 0 && result.verified_count > 0 ? 0 : 1;
}

std::unique_ptr<Server> StartServer(const Options& options, const Traffic& traffic) {
  if (options.server == "echo") return StartEchoServer();
  if (options.server == "xdp") return StartXdpSwitch(traffic);
  if (options.server == "shared-port") {
    return StartLockingSwitch(traffic, options.server_thread_count,
                              SocketSharing::kSocketPerThread);
  }
  if (options.server == "shared-socket") {
    return StartLockingSwitch(traffic, options.server_thread_count, SocketSharing::kOneSocket);
  }
  return StartSwitch(traffic, options.server_thread_count);
}

int Measure(Options options) {
  if (options.server_core_count > 0) {
    const std::vector<int> cores = ListAvailableCores();
    if (options.server_core_count >= cores.size()) {
      fmt::print(stderr, "--server-cores must be below the {} available cores\n", cores.size());
      return 2;
    }
    options.load.client_cores.assign(cores.begin() + options.server_core_count, cores.end());
    ConfineThread(0, std::span(cores).first(options.server_core_count));
  }
  if (options.server == "memcached") {
    const MemcachedResult result = MeasureMemcached(options.load);
    return Report(options, result.load, result.server_cpu_s);
  }
  ReserveFileDescriptors();

  UdpLoad load(options.load, options.server == "xdp" ? CreateXdpNetwork() : kLoopbackIp);
  const Traffic traffic(options.is_cache_only ? Mix::kCacheOnly : Mix::kMixed, load.GetEndpoints(),
                        options.load.flood_per_s > 0 ? kRatedPacketsPerS : UINT32_MAX);
  const std::unique_ptr<Server> server = StartServer(options, traffic);
  const auto get_cpu_s = [] {
    return GetCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
  };
  const double start_cpu_s = get_cpu_s();
  const LoadResult result = load.Run(traffic, server->GetAddress());
  return Report(options, result, get_cpu_s() - start_cpu_s - result.cpu_s);
}

}  // namespace
}  // namespace capsule::bench

int main(int argc, char** argv) {
  capsule::bench::Options options;
  capsule::bench::LoadOptions& load = options.load;
  CLI::App app("Measures one server over real sockets.");
  app.option_defaults()->always_capture_default();
  app.add_option("server", options.server, "xdp needs root")
      ->check(
          CLI::IsMember({"switch", "echo", "shared-port", "shared-socket", "xdp", "memcached"}));
  app.add_flag("--cache-only", options.is_cache_only, "One cache instead of 15 mixed tenants");
  app.add_option("--server-threads", options.server_thread_count,
                 "Overflow threads of switch, or threads of shared-port and shared-socket")
      ->check(CLI::Range(0, 16));
  app.add_option(
      "--server-cores", options.server_core_count,
      "Confine the server to this many cores and the clients to the others; 0 shares all");
  app.add_option("--seconds", load.duration_s)->check(CLI::Range(0.01, 3600.0));
  app.add_option("--threads", load.thread_count, "Client threads")->check(CLI::Range(1, 63));
  app.add_option("--sockets", load.socket_count, "Client sockets")->check(CLI::Range(1, 16384));
  app.add_option("--batch", load.batch_size, "Capsules per send")->check(CLI::Range(1, 500));
  app.add_option("--rate", load.rate_per_s, "Capsules per second; 0 is a closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--window", load.window, "Outstanding sends per thread in a closed loop")
      ->check(CLI::Range(1, 256));
  app.add_option("--flood-batch", load.flood_batch_size, "Capsules per send of the flood")
      ->check(CLI::Range(1, 500));
  app.add_option("--flood-threads", load.flood_thread_count, "Senders of the flood")
      ->check(CLI::Range(1, 16));
  app.add_flag("--flood-random-tokens", load.has_random_flood_tokens,
               "Give each capsule of the flood another invalid token");
  app.add_option("--flood", load.flood_per_s, "Capsules per second from one limited tenant")
      ->check(CLI::NonNegativeNumber)
      ->excludes("--cache-only");
  CLI11_PARSE(app, argc, argv);
  return capsule::bench::Measure(options);
}
