// The latency of one tenant on a switch that other tenants overload, through the public client with
// default settings. CAPSULE_TRANSPORT selects the transport.
// The switch, the control plane and that tenant get a core each. Needs at least 4 cores.
// Usage: fairness_bench [call] [alone] [fanout] [programs] [flood] [merged=RATE] [single=RATE]
// The last two send RATE datagrams/s by UDP without congestion control: full ones by GSO, or one
// capsule in each send.
// `fairness_bench rebalance` instead times the relief of a switch that long programs saturate.
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/epoll.h>

#include <algorithm>
#include <latch>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/file.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "launcher/local_cluster.h"
#include "wire/udp_socket.h"

namespace capsule {
namespace {

constexpr auto kRunDuration = std::chrono::seconds(2);
constexpr uint32_t kNeighborRatePerS = 20'000;

struct Tenant {
  Tenant(Client& client, uint32_t endpoint_count) {
    static int tenant_count = 0;
    const std::string name = fmt::format("tenant-{}", ++tenant_count);
    CAPSULE_CHECK(client.CreateTenant(name, {.max_packets_per_s = 100'000'000}).ok(), "{}", name);
    AllocationSpec spec{.tables = {{.row_count = 128}}};
    while (endpoints.size() < endpoint_count) {
      endpoints.push_back(Endpoint::Open({INADDR_LOOPBACK, 0}).value());
      spec.endpoints.push_back(endpoints.back()->GetAddress().ToString());
    }
    allocation = client.CreateAllocation(spec, {.tenant = name}).value();
    for (const auto& endpoint : endpoints) endpoint->Accept(allocation).IgnoreError();
  }

  Allocation allocation;
  std::vector<std::unique_ptr<Endpoint>> endpoints;
  std::unique_ptr<Channel> channel = Channel::Open().value();
  uint64_t scheduled_count = 0;
  // Of the answered capsules, from their scheduled times.
  std::vector<float> latencies_us;
};

struct Load {
  uint32_t tenant_count = 0;
  uint32_t rate_per_s = 0;
  uint32_t endpoint_count = 0;
  // Each takes one argument below 64.
  std::vector<Program> programs{};
};

Program MakeCounter() {
  return Program::Assemble(".array a\n.argument x\n.result y\nadd_fetch y, a[x], 1").value();
}

// More than the switch's cache of validated programs holds. Most instructions are jumped over.
std::vector<Program> MakeLongPrograms() {
  std::vector<Program> programs;
  for (int constant = 100; constant < 1100; ++constant) {
    std::string source = ".array a\n.argument x\n.result y\n";
    for (int branch = 0; branch < 5; ++branch) source += fmt::format("jeq x, {0}, b{0}\n", branch);
    for (int branch = 0; branch < 5; ++branch) {
      source += fmt::format("b{}:\nadd_fetch y, a[x], 1\n", branch);
      for (int count = 0; count < 15; ++count) source += fmt::format("hash y, y, {}\n", constant);
      source += "reply\n";
    }
    programs.push_back(Program::Assemble(source).value());
  }
  return programs;
}

bool IsUncontrolled(std::string_view name) {
  return name.starts_with("merged=") || name.starts_with("single=");
}

Load MakeLoad(std::string_view name) {
  if (name == "fanout") return {3, 100'000, 64, {*Program::Assemble(".argument x\nforward x")}};
  if (name == "programs") return {2, 300'000, 0, MakeLongPrograms()};
  if (name == "flood") return {3, 10'000'000, 0, {MakeCounter()}};
  CAPSULE_CHECK(name == "alone" || name == "call" || IsUncontrolled(name), "unknown case {}", name);
  return {};
}

void RecordLatency(Tenant& tenant, const Completion& completion, TimePoint start, TimePoint end) {
  if (completion.IsOk()) tenant.latencies_us.push_back((end - start).count() / 1e3F);
}

void SendAtRate(Tenant& tenant, const Load& load) {
  std::minstd_rand random;
  const Duration interval = Duration(std::chrono::seconds(1)) / load.rate_per_s;
  const TimePoint start = Clock::now();
  tenant.scheduled_count = kRunDuration / interval;
  tenant.latencies_us.reserve(tenant.scheduled_count);
  for (uint64_t count = 0; count < tenant.scheduled_count || tenant.channel->GetPendingCount();) {
    const uint64_t due_count = (Clock::now() - start) / interval;
    for (const uint64_t end = std::min(due_count, tenant.scheduled_count); count < end; ++count) {
      const Word argument = random() % 64;
      const Program& program = load.programs[count % load.programs.size()];
      const Request request{.arguments = {&argument, 1}, .tag = count + 1};
      if (!tenant.channel->Submit(tenant.allocation, program, request)) count = end - 1;
    }
    const std::span<const Completion> completions = tenant.channel->Poll();
    const TimePoint now = Clock::now();
    for (const Completion& completion : completions) {
      RecordLatency(tenant, completion, start + interval * completion.tag, now);
    }
  }
}

// Returns the number of datagrams sent.
uint64_t SendUncontrolled(const Allocation& allocation, bool is_merged, uint32_t rate_per_s,
                          std::latch& start_latch) {
  const AllocationInfo info = allocation.GetInfo();
  const wire::Target target{info.id, info.tenant_id, info.epoch, info.token};
  const Program program = MakeCounter();
  const Word argument = 0;
  const auto socket = wire::UdpSocket::Bind({}).value();
  wire::SendBuffer buffer(info.switch_address, is_merged ? wire::kMaxDatagramsPerSend : 1);
  buffer.AppendCapsule(target, 0, program, {&argument, 1});
  socket->Send(buffer);
  wire::ReceiveBuffer input;
  CAPSULE_CHECK(socket->WaitUntilReadable(kRunDuration), "the switch sent no sender ID");
  wire::Numbering& numbering = buffer.numbering();
  numbering.sender_id = wire::RecordReader(socket->Receive(input)[0].bytes).ReadReply()->results[0];
  while (is_merged && buffer.AppendCapsule(target, 0, program, {&argument, 1})) {
  }
  start_latch.arrive_and_wait();
  uint64_t count = 0;
  const TimePoint start = Clock::now();
  for (Duration elapsed{0}; elapsed < kRunDuration; elapsed = Clock::now() - start) {
    if (std::cmp_greater(count, elapsed * rate_per_s / std::chrono::seconds(1))) continue;
    numbering.first_unacknowledged = numbering.next_sequence;
    buffer.RenumberDatagrams();
    socket->Send(buffer);
    count += buffer.datagram_count();
  }
  return count;
}

void SendCalls(Tenant& tenant) {
  const Program program = MakeCounter();
  const Word argument = 0;
  for (const TimePoint end = Clock::now() + kRunDuration; Clock::now() < end;) {
    const TimePoint start = Clock::now();
    const Completion completion =
        tenant.channel->Call(tenant.allocation, program, {{&argument, 1}});
    RecordLatency(tenant, completion, start, Clock::now());
    ++tenant.scheduled_count;
  }
}

void ServeEndpoints(const std::stop_token& stop_token, const Tenant& tenant) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  for (const auto& endpoint : tenant.endpoints) {
    epoll_event event{EPOLLIN, {endpoint.get()}};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, endpoint->GetFileDescriptor(), &event);
  }
  for (std::array<epoll_event, 64> events; !stop_token.stop_requested();) {
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), /*timeout=*/10);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto& endpoint = *static_cast<Endpoint*>(event.data.ptr);
      for (const Forward& forward : endpoint.Receive()) endpoint.Reply(forward.target, {});
      endpoint.Flush();
    }
  }
}

void RunCase(Client& client, std::string_view name, std::span<const int> cores) {
  const Load load = MakeLoad(name);
  Tenant neighbor(client, 0);
  std::vector<Tenant> others;
  while (others.size() < load.tenant_count) others.emplace_back(client, load.endpoint_count);
  std::atomic<uint64_t> datagram_count = 0;
  const uint32_t thread_count = cores.size() - 1;
  std::latch start_latch(thread_count);
  {
    ConfineThread(0, cores.subspan(1));
    std::vector<std::jthread> servers;
    std::vector<std::jthread> senders;
    for (Tenant& tenant : others) {
      servers.emplace_back(ServeEndpoints, std::cref(tenant));
      senders.emplace_back(SendAtRate, std::ref(tenant), std::cref(load));
    }
    if (uint32_t rate_per_s = 0; IsUncontrolled(name)) {
      CAPSULE_CHECK(absl::SimpleAtoi(std::string(name.substr(name.find('=') + 1)), &rate_per_s),
                    "{} has no rate", name);
      const Allocation allocation = Tenant(client, 0).allocation;
      while (senders.size() < thread_count) {
        senders.emplace_back([=, &datagram_count, &start_latch] {
          datagram_count += SendUncontrolled(allocation, name.starts_with("merged"),
                                             rate_per_s / thread_count, start_latch);
        });
      }
    }
    ConfineThread(0, cores.first(1));
    name == "call" ? SendCalls(neighbor)
                   : SendAtRate(neighbor, {1, kNeighborRatePerS, 0, {MakeCounter()}});
  }
  std::vector<float>& latencies = neighbor.latencies_us;
  std::ranges::sort(latencies);
  fmt::print("{}: p50 {:.1f} us, p90 {:.1f} us, p99 {:.1f} us, lost {} of {}; others answered/s:",
             name, latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 9 / 10),
             latencies.at(latencies.size() * 99 / 100), neighbor.scheduled_count - latencies.size(),
             neighbor.scheduled_count);
  for (const Tenant& tenant : others) {
    fmt::print(" {}", tenant.latencies_us.size() / kRunDuration.count());
  }
  if (datagram_count > 0)
    fmt::print(" unknown; datagrams/s: {}", datagram_count / kRunDuration.count());
  fmt::print("\n");
}

// Two tenants on one of two idle switches start to send, together under 500,000 capsules/s.
void MeasureRebalancing() {
  const auto cluster = LocalCluster::Start({.switch_count = 2, .allocator_count = 1}).value();
  const auto client = Client::Connect(cluster->GetClientOptions()).value();
  for (const uint32_t rate_per_s : {20'000, 100'000, 240'000}) {
    const Load load{2, rate_per_s, 0, MakeLongPrograms()};
    Tenant first(*client, 0);
    Tenant second(*client, 0);
    const auto get_switch_id = [](const Tenant& tenant) {
      return tenant.allocation.GetInfo().switch_id;
    };
    CAPSULE_CHECK(client->MoveAllocation(second.allocation.GetInfo().id, get_switch_id(first)).ok(),
                  "the move failed");
    std::this_thread::sleep_for(kRunDuration);
    const TimePoint start = Clock::now();
    std::jthread first_sender(SendAtRate, std::ref(first), std::cref(load));
    std::jthread second_sender(SendAtRate, std::ref(second), std::cref(load));
    while (get_switch_id(first) == get_switch_id(second) && Clock::now() < start + kRunDuration) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    fmt::print("2 x {} capsules/s: {} after {} ms; ", rate_per_s,
               get_switch_id(first) == get_switch_id(second) ? "no move" : "moved",
               (Clock::now() - start) / std::chrono::milliseconds(1));
    first_sender.join();
    second_sender.join();
    std::ranges::sort(first.latencies_us);
    fmt::print("{} answered/s, p50 {:.0f} us\n",
               (first.latencies_us.size() + second.latencies_us.size()) / kRunDuration.count(),
               first.latencies_us.at(first.latencies_us.size() / 2));
  }
}

}  // namespace
}  // namespace capsule

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == "rebalance") {
    capsule::MeasureRebalancing();
    return 0;
  }
  const auto tenant_cores = capsule::ReserveCores(capsule::ListAvailableCores().size() - 2);
  CAPSULE_CHECK(tenant_cores != nullptr && tenant_cores->cores.size() >= 2, "too few free cores");
  const auto cluster =
      capsule::LocalCluster::Start({.switch_count = 1,
                                    .allocator_count = 1,
                                    .cores = {.switch_core_count = 1, .control_core_count = 1}})
          .value();
  const auto client = capsule::Client::Connect(cluster->GetClientOptions()).value();
  for (int index = 1; index < argc; ++index)
    capsule::RunCase(*client, argv[index], tenant_cores->cores);
}
