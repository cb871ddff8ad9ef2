// Emulates thousands of clients on one thread, to measure the allocators' front end. Each has a
// tenant's credential, its own connections and the library's watches. They resize in an open loop.
// A real Client has three threads, so one machine runs far fewer. See journal/front-end-threads.md.
#include <CLI/CLI.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <latch>
#include <random>
#include <semaphore>

#include "base/process.h"
#include "base/status.h"
#include "capsule/client.h"
#include "rpc/control_methods.h"
#include "security/secrets.h"

namespace capsule {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kMaxOpeningStreamCount = 96;

struct SwarmOptions {
  std::string profile_path;
  std::string tenant_prefix = "swarm-";
  uint32_t tenant_count = 1000;
  uint32_t watcher_count = 2;
  // Resizes in each second, in turn. The last holds until the end.
  std::vector<double> rates = {0};
  uint32_t duration_s = 10;
  bool uses_single_watch = false;
};

struct SwarmTenant {
  std::string credential;
  AllocationId allocation_id = 0;
};

// Takes over the tenants and allocations of an earlier run.
std::vector<SwarmTenant> PrepareTenants(const SwarmOptions& options, ClientOptions client_options) {
  client_options.probe_interval = {};
  client_options.timeout = seconds(60);
  const auto client = Client::Connect(client_options).value();
  std::map<std::string, AllocationId> ids;
  const auto allocations = client->ListAllocations({.tenant_prefix = options.tenant_prefix});
  for (const AllocationInfo& info : allocations.value()) ids[info.tenant] = info.id;
  std::vector<SwarmTenant> tenants(options.tenant_count);
  std::counting_semaphore<> slots(128);
  std::latch done(options.tenant_count);
  for (uint32_t index = 0; index < options.tenant_count; ++index) {
    slots.acquire();
    const std::string name = options.tenant_prefix + std::to_string(index);
    const auto finish = [&, index](AllocationId id) {
      tenants[index].allocation_id = id;
      slots.release();
      done.count_down();
    };
    client->PutTenantAsync({.name = name}, false, [&, index, name, finish](const auto& tenant) {
      tenants[index].credential = tenant.value().credential;
      if (ids.contains(name)) return finish(ids.at(name));
      client->CreateAllocationAsync(
          {.tables = {{.row_count = 128, .array_count = 1}}}, {.tenant = name},
          [finish](const auto& change) { finish(change.value().info.id); });
    });
  }
  done.wait();
  return tenants;
}

class Swarm {
 public:
  Swarm(const SwarmOptions& options, const ClientOptions& client_options)
      : options_(options),
        addresses_(client_options.allocator_addresses),
        tenants_(PrepareTenants(options, client_options)),
        tls_(rpc::CreateClientTlsContext({client_options.ca_certificate_pem, "", ""}).value()) {}

  // Connects every client, and then prints a line for each second of the load.
  void Run() {
    if (options_.duration_s == 0) return;
    const TimePoint start_time = Clock::now();
    const size_t client_count = size_t{options_.tenant_count} * options_.watcher_count;
    const size_t streams_per_client = options_.uses_single_watch ? 1 : addresses_.size();
    const size_t stream_count = client_count * streams_per_client;
    while (open_stream_count_ < stream_count) {
      // One thread runs all handshakes, so a backlog here would make them time out.
      while (clients_.size() < client_count &&
             clients_.size() * streams_per_client < open_stream_count_ + kMaxOpeningStreamCount) {
        StartClient();
      }
      io_context_.run_for(milliseconds(1));
    }
    fmt::print("connected {} streams in {:.1f} s\n", stream_count,
               ToSeconds(Clock::now() - start_time));
    std::fflush(stdout);
    const TimePoint load_time = Clock::now();
    for (uint32_t second = 0; second < options_.duration_s; ++second) {
      const auto count =
          static_cast<int64_t>(options_.rates[std::min<size_t>(second, options_.rates.size() - 1)]);
      for (int64_t index = 0; index < count; ++index) {
        const TimePoint due_time = load_time + seconds(second) + Duration(seconds(index)) / count;
        if (Clock::now() < due_time) io_context_.run_until(due_time);
        StartResize(due_time);
      }
      io_context_.poll();
      io_context_.run_until(load_time + seconds(second + 1));
      PrintSecond(second + 1);
    }
  }

 private:
  struct EmulatedClient {
    const SwarmTenant& tenant;
    std::deque<rpc::Channel> channels{};
    uint32_t open_stream_count = 0;
  };

  static double ToSeconds(Duration duration) {
    return std::chrono::duration<double>(duration).count();
  }

  void RunAfter(Duration delay, std::function<void()> task) {
    const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
    timer->async_wait([timer, task = std::move(task)](const asio::error_code&) { task(); });
  }

  void StartClient() {
    EmulatedClient& client = clients_.emplace_back(tenants_[clients_.size() % tenants_.size()]);
    for (const std::string& address : addresses_) {
      client.channels.emplace_back(
          io_context_,
          rpc::ChannelOptions{Address::Parse(address).value(),
                              tls_,
                              kAllocatorServerName,
                              {},
                              {{rpc::kAuthorizationKey, "Bearer " + client.tenant.credential}},
                              rpc::kMaxTenantReconnectDelay});
    }
    if (options_.uses_single_watch) {
      Watch(client, clients_.size() % addresses_.size());
      return Discover(client, clients_.size() % addresses_.size());
    }
    for (size_t replica = 0; replica < addresses_.size(); ++replica) Watch(client, replica);
  }

  void Discover(EmulatedClient& client, size_t replica) {
    client.channels[replica].StartCall(
        rpc::kGetAllocators, {}, seconds(10),
        [this, &client, replica](const absl::StatusOr<proto::AllocatorList>& list) {
          const size_t next = list.ok() ? replica : (replica + 1) % addresses_.size();
          RunAfter(seconds(2), [this, &client, next] { Discover(client, next); });
        });
  }

  void Watch(EmulatedClient& client, size_t replica) {
    proto::ListAllocationsRequest request;
    request.set_paged(true);
    request.set_redundant(!options_.uses_single_watch);
    const auto is_open = std::make_shared<bool>(false);
    const auto on_list = [this, &client, is_open](const proto::AllocationList&) {
      if (std::exchange(*is_open, true)) return;
      ++open_stream_count_;
      ++client.open_stream_count;
    };
    const auto on_end = [this, &client, replica, is_open](const absl::Status&) {
      open_stream_count_ -= *is_open ? 1 : 0;
      client.open_stream_count -= *is_open ? 1 : 0;
      const size_t next = (replica + (options_.uses_single_watch ? 1 : 0)) % addresses_.size();
      RunAfter(ApplyJitter(seconds(1)), [this, &client, next] { Watch(client, next); });
    };
    client.channels[replica].StartStream(rpc::kWatchAllocations, request, on_list, on_end);
  }

  void StartResize(TimePoint due_time) {
    EmulatedClient& client = clients_[resize_count_++ % tenants_.size()];
    proto::ResizeAllocationRequest request;
    request.set_request_id(GenerateRequestId());
    request.set_allocation_id(client.tenant.allocation_id);
    request.add_row_counts(1 + random_() % 1000);
    const auto on_result = [this, due_time, replica = leader_](
                               const absl::StatusOr<proto::ChangeResult>& result,
                               const rpc::Metadata& trailers) {
      if (result.ok()) latencies_.push_back(Clock::now() - due_time);
      const bool is_refused = rpc::FindMetadata(trailers, rpc::kDiscardedKey) == "8";
      if (!result.ok()) ++(is_refused ? refused_count_ : failed_count_);
      if (!result.ok() && !is_refused) leader_ = (replica + 1) % addresses_.size();
      if (const auto leader = rpc::FindMetadata(trailers, rpc::kLeaderKey)) {
        leader_ = (std::ranges::find(addresses_, *leader) - addresses_.begin()) % addresses_.size();
      }
    };
    client.channels[leader_].StartCall(rpc::kResizeAllocation, request, seconds(10), on_result);
  }

  void PrintSecond(uint32_t second) {
    std::ranges::sort(latencies_);
    const auto get_ms = [this](size_t percentile) {
      if (latencies_.empty()) return 0.0;
      return 1000 * ToSeconds(latencies_[(latencies_.size() - 1) * percentile / 100]);
    };
    fmt::print(
        "{} s: {} streams, {} clients without one; {} resizes, {} refused, {} failed; p50 {:.1f}, "
        "p99 {:.1f} ms\n",
        second, open_stream_count_,
        std::ranges::count(clients_, 0U, &EmulatedClient::open_stream_count), latencies_.size(),
        std::exchange(refused_count_, 0), std::exchange(failed_count_, 0), get_ms(50), get_ms(99));
    std::fflush(stdout);
    latencies_.clear();
  }

  const SwarmOptions options_;
  const std::vector<std::string> addresses_;
  const std::vector<SwarmTenant> tenants_;
  const rpc::TlsContext tls_;
  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  std::deque<EmulatedClient> clients_;
  std::minstd_rand random_{std::random_device()()};
  size_t open_stream_count_ = 0;
  size_t resize_count_ = 0;
  size_t leader_ = 0;
  // Since the last line.
  std::vector<Duration> latencies_;
  size_t refused_count_ = 0;
  size_t failed_count_ = 0;
};

}  // namespace
}  // namespace capsule

int main(int argc, char** argv) {
  CLI::App app("Many watching clients of a running fleet");
  capsule::SwarmOptions options;
  app.add_option("--profile", options.profile_path, "The operator's profile");
  app.add_option("--tenant-prefix", options.tenant_prefix, "Unique among the running swarms");
  app.add_option("--tenants", options.tenant_count)->check(CLI::PositiveNumber);
  app.add_option("--watchers", options.watcher_count, "For each tenant")
      ->check(CLI::PositiveNumber);
  app.add_option("--rates", options.rates, "Resizes in each second; the last is repeated");
  app.add_option("--duration", options.duration_s, "In seconds. 0 only creates the tenants");
  app.add_flag("--single-watch", options.uses_single_watch,
               "One watch with a heartbeat every 250 ms, and a call every 2 s");
  CLI11_PARSE(app, argc, argv);
  capsule::ReserveFileDescriptors();
  capsule::Swarm(options, capsule::ClientOptions::FromProfile(options.profile_path).value()).Run();
}
