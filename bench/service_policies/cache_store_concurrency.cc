// Compares 32 direct connections to a store of 2 ms with clients whose every read misses: 32, or
// as many as the argument says.
// Needs a cluster from `capsule up` in the current directory. See journal/cache-origin-core.md.
#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "base/check.h"
#include "capsule/client.h"
#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"

namespace capsule::services {
namespace {

constexpr int kConnectionCount = 32;
constexpr std::chrono::seconds kRunDuration{2};

// Each key is its own value.
class SleepingStore : public MemoryStore {
 public:
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    return value_ = key;
  }

 private:
  std::string value_;
};

// Each thread calls `make_reader` once, and its result with new keys. Returns reads per second.
template <typename MakeReader>
double MeasureRate(int thread_count, const MakeReader& make_reader) {
  static std::atomic<uint64_t> next_key = 0;
  const uint64_t first_key = next_key;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back([&](const std::stop_token& stop) {
      for (auto read = make_reader(); !stop.stop_requested();) {
        const std::string key = std::to_string(next_key++);
        CAPSULE_CHECK(read(key) == key, "key {} has a wrong value", key);
      }
    });
  }
  std::this_thread::sleep_for(kRunDuration);
  return static_cast<double>(next_key - first_key) / kRunDuration.count();
}

void RunComparison(int client_count) {
  const auto client = Client::Connect(ClientOptions::FromProfile("").value()).value();
  const auto server = CacheServer::Start(Address::Parse("127.0.0.1:0").value()).value();
  const Allocation allocation =
      client
          ->CreateAllocation({.tables = Cache::MakeTables(65'536).value(),
                              .endpoints = {server->GetAddress().ToString()}})
          .value();
  std::vector<std::shared_ptr<CacheStore>> stores(kConnectionCount);
  std::ranges::generate(stores, std::make_shared<SleepingStore>);
  CAPSULE_CHECK(server->ServeConcurrently(allocation, stores).ok(), "the origin did not start");
  for (int round = 0; round < 3; ++round) {
    const double direct_rate = MeasureRate(kConnectionCount, [] {
      return [store = SleepingStore()](std::string_view key) mutable { return *store.Read(key); };
    });
    const double cache_rate = MeasureRate(client_count, [&] {
      return [cache = Cache::Open(allocation).value(), channel = Channel::Open().value()](
                 std::string_view key) mutable { return cache.Get(*channel, key).value(); };
    });
    fmt::print("direct {:.0f}/s, through the cache {:.0f}/s: {:.1f}%\n", direct_rate, cache_rate,
               100 * cache_rate / direct_rate);
  }
  client->DeleteAllocation(allocation.GetId()).IgnoreError();
}

}  // namespace
}  // namespace capsule::services

int main(int argument_count, char** arguments) {
  capsule::services::RunComparison(argument_count > 1 ? std::stoi(arguments[1]) : 32);
}
