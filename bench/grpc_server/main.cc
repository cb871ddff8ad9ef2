// Compares the gRPC server of src/common/rpc with grpc++, each alone in a process and under the
// same clients. journal/grpc-server.md has the results.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "base/check.h"
#include "rpc/channel.h"
#include "security/certificates.h"
#include "servers.h"

namespace capsule::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRunDuration = 1500ms;
constexpr Duration kProbeInterval = 5ms;
constexpr Duration kCallTimeout = 5s;

// One client's load, beside which another makes a small call every kProbeInterval.
struct Load {
  const char* name;
  size_t connection_count = 0;
  // On each connection.
  size_t concurrent_call_count = 0;
  size_t request_bytes = 64;
  size_t response_bytes = 256;
  // False: it makes its calls once, and then neither reads nor closes.
  bool repeats_calls = true;
};

constexpr Load kLoads[] = {
    {"none"},
    {"small calls", 16, 8},
    {"idle connections", 1500, 1, 64, 256, false},
    {"unread responses", 16, 1024, 64, size_t{128} << 10, false},
    {"large requests", 8, 8, size_t{8} << 20},
};

class Connection {
 public:
  Connection(asio::io_context& io_context, rpc::ChannelOptions options, const Load& load)
      : channel_(io_context, std::move(options)), load_(load) {}

  void StartCall() {
    const auto on_finish = [this](const absl::Status& status, auto&&...) {
      ++(status.ok() ? success_count : failure_count);
      if (load_.repeats_calls) StartCall();
    };
    channel_.StartEncodedCall(
        {"/bench.Service/Call",
         EncodePayload(load_.request_bytes),
         kCallTimeout,
         {{kClientKey, load_.name}, {kResponseBytesKey, std::to_string(load_.response_bytes)}},
         nullptr,
         on_finish});
  }
  bool IsConnected() const { return channel_.IsConnected(); }
  uint64_t CountFinishedCalls() const { return success_count + failure_count; }

  uint64_t success_count = 0;
  uint64_t failure_count = 0;

 private:
  rpc::Channel channel_;
  const Load load_;
};

// Returns the number of calls that succeeded.
uint64_t RunLoad(const rpc::ChannelOptions& options, const Load& load) {
  // A connection stops reading when its event loop is no longer run.
  const bool stops_reading = !load.repeats_calls && load.concurrent_call_count > 1;
  std::deque<asio::io_context> io_contexts(1);
  std::deque<Connection> connections;
  for (size_t index = 0; index < load.connection_count; ++index) {
    asio::io_context& io_context = stops_reading ? io_contexts.emplace_back() : io_contexts[0];
    Connection& connection = connections.emplace_back(io_context, options, load);
    for (size_t count = 0; count < load.concurrent_call_count; ++count) connection.StartCall();
    if (load.repeats_calls) continue;
    while (!connection.IsConnected() && connection.CountFinishedCalls() == 0) io_context.run_one();
    if (stops_reading) io_context.run_for(5ms);
  }
  const auto work_guard = asio::make_work_guard(io_contexts[0]);
  io_contexts[0].run_for(kRunDuration);
  uint64_t success_count = 0;
  for (const Connection& connection : connections) success_count += connection.success_count;
  return success_count;
}

// Returns the process ID and the port. This process must have one thread.
std::pair<pid_t, uint16_t> ForkServer(ServerKind kind, const TlsIdentity& identity) {
  int descriptors[2];
  CAPSULE_CHECK(pipe(descriptors) == 0, "cannot create a pipe");
  const pid_t pid = fork();
  CAPSULE_CHECK(pid >= 0, "cannot fork");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    RunServer(kind, identity, [&](uint16_t port) {
      CAPSULE_CHECK(write(descriptors[1], &port, sizeof(port)) > 0, "cannot report the port");
    });
    _exit(1);
  }
  close(descriptors[1]);
  uint16_t port = 0;
  CAPSULE_CHECK(read(descriptors[0], &port, sizeof(port)) > 0, "the server did not start");
  close(descriptors[0]);
  return {pid, port};
}

void MeasureServer(ServerKind kind, const char* name, const TlsIdentity& identity,
                   const Load& load) {
  const auto [pid, port] = ForkServer(kind, identity);
  rpc::ChannelOptions options;
  options.address = {kServerIp, port};
  options.tls_context = rpc::CreateClientTlsContext({identity.ca_certificate, "", ""}).value();
  asio::io_context io_context(1);
  const auto work_guard = asio::make_work_guard(io_context);
  Connection probe(io_context, options, {.name = "probe", .repeats_calls = false});
  const auto time_call_ms = [&] {
    const TimePoint start_time = Clock::now();
    const uint64_t finished_count = probe.CountFinishedCalls();
    probe.StartCall();
    while (probe.CountFinishedCalls() == finished_count) io_context.run_one();
    return (Clock::now() - start_time) / 1.0ms;
  };
  const auto get_cpu_time_us = [server_pid = pid] {
    clockid_t clock = 0;
    timespec time{};
    clock_getcpuclockid(server_pid, &clock);
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
  };
  time_call_ms();

  const double start_cpu_time_us = get_cpu_time_us();
  std::future<uint64_t> load_result = std::async(std::launch::async, RunLoad, options, load);
  std::vector<double> latencies_ms;
  while (load_result.wait_for(kProbeInterval) != std::future_status::ready) {
    latencies_ms.push_back(time_call_ms());
  }
  const double cpu_time_us = get_cpu_time_us() - start_cpu_time_us;
  const uint64_t call_count = load_result.get() + latencies_ms.size();
  kill(pid, SIGKILL);
  rusage usage{};
  wait4(pid, nullptr, 0, &usage);
  std::ranges::sort(latencies_ms);
  fmt::print("| {} | {} | {} | {:.1f} | {} | {:.2f} | {:.2f} | {} |\n", load.name, name, call_count,
             cpu_time_us / call_count, usage.ru_maxrss >> 10, latencies_ms[latencies_ms.size() / 2],
             latencies_ms[latencies_ms.size() * 99 / 100], probe.failure_count);
  std::fflush(stdout);
}

void CompareServers() {
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  CertificateAuthority authority{{}, GeneratePrivateKey().value()};
  authority.certificate = CreateCaCertificate("bench CA", authority.private_key).value();
  const std::string key = GeneratePrivateKey().value();
  const TlsIdentity identity{authority.certificate,
                             IssueCertificate(authority, {"server", {}, {kServerIp}}, key).value(),
                             key};
  fmt::print(
      "| Load | Server | Calls | CPU us per call | Peak MiB | Probe p50 ms | p99 ms | Failed "
      "probes "
      "|\n|---|---|---|---|---|---|---|---|\n");
  std::fflush(stdout);
  for (const Load& load : kLoads) {
    for (const auto& [kind, name] : {std::pair{ServerKind::kNghttp2, "rpc"},
                                     {ServerKind::kGrpcWithEventLoop, "grpc++"},
                                     {ServerKind::kGrpcInline, "grpc++ inline"}}) {
      // In a new process, so that the server does not inherit the memory of an earlier load.
      if (fork() == 0) {
        MeasureServer(kind, name, identity, load);
        _exit(0);
      }
      int wait_status = 1;
      wait(&wait_status);
      CAPSULE_CHECK(wait_status == 0, "the run of {} failed", load.name);
    }
  }
}

}  // namespace
}  // namespace capsule::bench

int main() { capsule::bench::CompareServers(); }
