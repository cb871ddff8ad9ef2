// The origin and the backends. Each prints one line when it is ready.

#include <unordered_map>

#include "capsule/services/cache_origin.h"
#include "capsule_transport.h"
#include "udp_transport.h"

namespace capsule::peers {

namespace {

// In case the script that started it dies.
constexpr int64_t kServerLifetimeNs = 600 * kSecondNs;

void ReportReady(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

// A hash table, as in the peers. The library's MemoryStore is an ordered map.
class HashStore : public services::CacheStore {
 public:
  HashStore() {
    for (uint32_t key = 0; key < kKeyCount; ++key) items_[GetKeyName(key)] = MakeValue(key, 0);
  }
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    return GetBytes(items_.at(key));
  }
  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override {
    if (!value || value->size() != sizeof(Value)) return absl::InvalidArgumentError("wrong size");
    std::memcpy(items_.at(key).data(), value->data(), sizeof(Value));
    return absl::OkStatus();
  }
  std::chrono::milliseconds GetTtl(std::string_view /*key*/) override {
    return services::kMaxCacheAge;
  }
  bool MayBlock() const override { return false; }
  bool FenceEarlierOrigins() override { return true; }

 private:
  std::unordered_map<std::string_view, Value> items_;
};

}  // namespace

int RunOrigin(const Options& options) {
  const bool is_narrow = options.GetNumber("narrow") != 0;
  const auto shape =
      is_narrow ? services::CacheShape{kKeyBytes, sizeof(Value)} : services::CacheShape{};
  // The largest cache of the shape: one row for each word of a stage.
  const uint64_t word_count = 128 + (is_narrow ? 11 : 19) * kStageWords;
  const auto client = ConnectToFleet();
  const auto server = Check(services::CacheServer::Start({INADDR_LOOPBACK, 0}));
  const Allocation allocation =
      Check(client->CreateAllocation({.tables = Check(Cache::MakeTables(word_count, shape)),
                                      .endpoints = {server->GetAddress().ToString()}}));
  Check(server->Serve(allocation, std::make_shared<HashStore>()));
  ReportReady(FormatAllocationId(allocation.GetId()));
  SleepUntil(ReadClock() + kServerLifetimeNs);
  return 0;
}

int RunCapsuleBackends() {
  const auto client = ConnectToFleet();
  const Allocation allocation =
      Check(client->CreateAllocation({.tables = Check(LoadBalancer::MakeTables(262'144))}));
  const LoadBalancer balancer = Check(LoadBalancer::Open(allocation));
  Epoll epoll;
  std::vector<std::unique_ptr<Endpoint>> endpoints;
  for (int i = 0; i < kBackendCount; ++i) {
    endpoints.push_back(Check(Endpoint::Open({INADDR_LOOPBACK, 0})));
    Check(endpoints[i]->Accept(allocation));
    epoll.Add(endpoints[i]->GetFileDescriptor(), i);
    Check(balancer.SetBackend(endpoints[i]->GetAddress(), 1));
  }
  ReportReady(FormatAllocationId(allocation.GetId()));
  for (const int64_t end_ns = ReadClock() + kServerLifetimeNs; ReadClock() < end_ns;) {
    for (const epoll_event& event : epoll.Wait(kSecondNs)) {
      Endpoint& endpoint = *endpoints[event.data.u32];
      do {
        for (const Forward& forward : endpoint.Receive()) {
          auto packet = LoadBalancer::ParseForward(forward);
          if (!packet) continue;
          packet->backend = event.data.u32;  // The socket that it reached, not the switch's claim.
          LoadBalancer::Reply(endpoint, forward.target, *packet, packet->payload);
        }
      } while (endpoint.MayHaveMoreForwards());
      endpoint.Flush();
    }
  }
  return 0;
}

int RunUdpBackends(const Options& options) {
  Epoll epoll;
  std::vector<int> sockets;
  for (int i = 0; i < kBackendCount; ++i) {
    sockets.push_back(Check(socket(AF_INET, SOCK_DGRAM, 0), "socket"));
    const sockaddr_in address = GetLoopbackAddress(options.GetNumber("port") + i);
    Check(bind(sockets[i], reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    epoll.Add(sockets[i], i);
  }
  ReportReady("ready");
  DatagramBatch batch(true);
  for (const int64_t end_ns = ReadClock() + kServerLifetimeNs; ReadClock() < end_ns;) {
    for (const epoll_event& event : epoll.Wait(kSecondNs)) {
      const int socket = sockets[event.data.u32];
      const int count = recvmmsg(socket, batch.headers.data(), batch.kSize, MSG_DONTWAIT, nullptr);
      for (int i = 0; i < count; ++i) batch.datagrams[i].backend = event.data.u32;
      if (count > 0) sendmmsg(socket, batch.headers.data(), count, 0);
    }
  }
  return 0;
}

// A direct table keeps its first kKeyCount rows, so the counters must stay exact.
int RunResizes(const Options& options) {
  const auto client = ConnectToFleet();
  const int64_t start_ns = ReadClock();
  for (int64_t step = 1; ReadClock() < start_ns + kServerLifetimeNs; ++step) {
    const uint32_t row_count = step % 2 ? 2 * kKeyCount : kKeyCount;
    Check(client->ResizeAllocation(GetAllocationId(options), {row_count}));
    if (step == 1) ReportReady("ready");
    SleepUntil(start_ns + step * kSecondNs / 40);
  }
  return 0;
}

}  // namespace capsule::peers
