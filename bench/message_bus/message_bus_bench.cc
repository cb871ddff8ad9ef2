// Round trips between two message buses on loopback, each on its own thread.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <thread>

#include "base/temporary_directory.h"
#include "base/timing.h"
#include "net/message_bus.h"
#include "security/crypto.h"

namespace capsule {
namespace {

using proto::NodeMessage;

class EchoPair {
 public:
  EchoPair() {
    CAPSULE_CHECK(InitializeSecrets(directory_.path(), {}).ok(), "cannot create secrets");
    secrets_ = LoadNodeSecrets(directory_.path(), NodeRole::kAllocator).value();
    const auto answer = [this](Address sender, NodeMessage message) {
      if (message.has_replica_message()) message.set_replica_message("");
      server_->Send(sender, std::move(message));
    };
    server_ = MessageBus::Create(server_context_, server_address_, secrets_, answer).value();
    server_thread_ = std::jthread([this] { server_context_.run(); });
    ReplaceClient();
  }

  ~EchoPair() { server_context_.stop(); }

  // The next round trip pays for a handshake in each direction.
  void ReplaceClient() {
    ++client_address_.port;
    const auto finish = [this](Address, const NodeMessage&) { answered_ = true; };
    client_ = MessageBus::Create(client_context_, client_address_, secrets_, finish).value();
  }

  Duration MeasureRoundTrip(NodeMessage message) {
    const TimePoint start = Clock::now();
    answered_ = false;
    client_->Send(server_address_, std::move(message));
    while (!answered_) client_context_.run_one();
    return Clock::now() - start;
  }

 private:
  TemporaryDirectory directory_;
  NodeSecrets secrets_;
  const Address server_address_{
      INADDR_LOOPBACK + 256 + static_cast<uint32_t>(GenerateRandomUint64() % 60000), 7401};
  Address client_address_ = server_address_;
  asio::io_context server_context_;
  asio::io_context client_context_;
  std::unique_ptr<MessageBus> server_;
  std::unique_ptr<MessageBus> client_;
  bool answered_ = false;
  std::jthread server_thread_;
};

void MeasureRoundTrips(benchmark::State& state, const NodeMessage& message, bool reconnect) {
  EchoPair pair;
  pair.MeasureRoundTrip(message);
  std::vector<double> samples_us;
  while (state.KeepRunning()) {
    if (reconnect) pair.ReplaceClient();
    const std::chrono::duration<double> elapsed = pair.MeasureRoundTrip(message);
    state.SetIterationTime(elapsed.count());
    samples_us.push_back(elapsed.count() * 1e6);
  }
  std::ranges::sort(samples_us);
  state.counters["p50_us"] = samples_us[samples_us.size() / 2];
  state.counters["p99_us"] = samples_us[samples_us.size() * 99 / 100];
}

void MeasureDatagram(benchmark::State& state) {
  NodeMessage message;
  message.mutable_probe();
  MeasureRoundTrips(state, message, /*reconnect=*/false);
}

// Arguments: request bytes, and whether each round trip needs new connections.
void MeasureTls(benchmark::State& state) {
  NodeMessage message;
  message.set_replica_message(std::string(state.range(0), 'x'));
  MeasureRoundTrips(state, message, state.range(1) != 0);
}

BENCHMARK(MeasureDatagram)->UseManualTime();
BENCHMARK(MeasureTls)
    ->ArgsProduct({{64, 4 << 10, 64 << 10, 1 << 20, 10 << 20}, {0}})
    ->UseManualTime();
BENCHMARK(MeasureTls)->Args({64, 1})->UseManualTime();

}  // namespace
}  // namespace capsule
