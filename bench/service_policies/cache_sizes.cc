// Measures how many reads a cache takes off its origin when keys and values have realistic sizes.
// It runs on the cluster of the default profile and checks every value. See
// journal/cache-protocol.md.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "base/check.h"
#include "capsule/client.h"
#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "services/cache_chunks.h"

namespace capsule::services {
namespace {

constexpr uint32_t kKeyCount = 100'000;
constexpr size_t kReadsPerInterval = 300'000;
constexpr size_t kIntervalCount = 3;
constexpr size_t kConcurrentReadCount = 32;

struct Item {
  std::string key;
  // Empty for a value over the limit, which an application reads from its store directly.
  std::string value;
};

// Keys have 20 to 250 bytes. 47, 81 and 89% of the values have up to 128, 512 and 1,024 bytes.
std::vector<Item> MakeItems(std::mt19937_64& random) {
  const std::array<double, 5> bounds = {8, 129, 513, 1025, 1026};
  const std::array<double, 4> weights = {47, 34, 8, 11};
  std::piecewise_constant_distribution value_sizes(bounds.begin(), bounds.end(), weights.begin());
  std::vector<Item> items(kKeyCount);
  for (uint32_t rank = 0; rank < kKeyCount; ++rank) {
    const double key_size = 20 + std::exponential_distribution(1.0 / 30)(random);
    items[rank].key = fmt::format("user:profile:{}:", rank);
    items[rank].key.resize(std::min(static_cast<uint32_t>(key_size), kMaxCacheKeyBytes), 'k');
    const auto value_size = static_cast<size_t>(value_sizes(random));
    if (value_size > kMaxCacheValueBytes) continue;
    while (items[rank].value.size() < value_size) items[rank].value += static_cast<char>(random());
  }
  return items;
}

// The share of all reads that hit if `row_count` rows hold, without collisions, the items with the
// most reads for each row. `weights` are the items' read rates.
double ComputeOptimalHitRatio(const std::vector<Item>& items, const std::vector<double>& weights,
                              uint32_t row_count) {
  std::vector<double> row_weights;
  for (size_t rank = 0; rank < items.size(); ++rank) {
    if (items[rank].value.empty()) continue;
    const uint32_t item_row_count =
        CountItemRows(items[rank].value.size(), CacheLayout{{}, true}.GetRowBytes());
    row_weights.insert(row_weights.end(), item_row_count, weights[rank] / item_row_count);
  }
  std::ranges::sort(row_weights, std::greater());
  row_weights.resize(row_count);
  return std::reduce(row_weights.begin(), row_weights.end()) /
         std::reduce(weights.begin(), weights.end());
}

// Reads every item of `trace`. Returns the number of capsules.
size_t ReadItems(Cache& cache, Channel& channel, const std::vector<const Item*>& trace) {
  std::vector<std::optional<CacheReadOperation>> operations(trace.size());
  size_t capsule_count = 0;
  const auto submit_step = [&](size_t tag) {
    for (uint32_t index = 0; index < operations[tag]->GetCapsuleCount(); ++index, ++capsule_count) {
      CAPSULE_CHECK(operations[tag]->SubmitCapsule(channel, index, tag).ok(),
                    "the channel is full");
    }
  };
  for (size_t started_count = 0, ended_count = 0; ended_count < trace.size();) {
    while (started_count < std::min(trace.size(), ended_count + kConcurrentReadCount)) {
      operations[started_count] = cache.PrepareRead(trace[started_count]->key).value();
      submit_step(started_count++);
    }
    for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
      std::optional<CacheReadOperation>& operation = operations[completion.tag];
      if (!operation->HandleCompletion(completion)) continue;
      submit_step(completion.tag);
      if (operation->GetCapsuleCount() > 0) continue;
      const Item& item = *trace[completion.tag];
      CAPSULE_CHECK(operation->GetResult().value().value == item.value, "wrong value of {}",
                    item.key);
      operation.reset();
      ++ended_count;
    }
  }
  return capsule_count;
}

void Run(const std::string& tenant, uint64_t word_count, uint32_t repeat_window, uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::vector<Item> items = MakeItems(random);
  const auto store = std::make_shared<MemoryStore>();
  std::vector<double> weights;
  for (const Item& item : items) {
    store->Write(item.key, item.value).IgnoreError();
    weights.push_back(std::pow(weights.size() + 1, -0.99));
  }
  std::discrete_distribution<uint32_t> ranks(weights.begin(), weights.end());

  const auto client = Client::Connect(ClientOptions::FromProfile().value()).value();
  const auto server = CacheServer::Start(Address::Parse("127.0.0.1:0").value()).value();
  const Allocation allocation =
      client
          ->CreateAllocation({.tables = Cache::MakeTables(word_count).value(),
                              .endpoints = {server->GetAddress().ToString()}},
                             {.tenant = tenant})
          .value();
  CAPSULE_CHECK(server->Serve(allocation, store).ok(), "the switch does not answer");
  CacheOptions options;
  if (repeat_window > 0) options.repeat_window = repeat_window;
  Cache cache = Cache::Open(allocation, options).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();

  fmt::print("| {} | {} | {} |", word_count, repeat_window, seed);
  for (size_t interval = 0; interval < 2 * kIntervalCount; ++interval) {
    // In the second half other keys are hot.
    const uint32_t rank_offset = interval < kIntervalCount ? 0 : kKeyCount / 2;
    std::vector<const Item*> trace;
    for (size_t index = 0; index < kReadsPerInterval; ++index) {
      const Item& item = items[(ranks(random) + rank_offset) % kKeyCount];
      if (!item.value.empty()) trace.push_back(&item);
    }
    const uint64_t earlier_miss_count = server->GetCounters(allocation.GetId()).reads;
    const auto capsule_count = static_cast<double>(ReadItems(cache, *channel, trace));
    const auto read_count = static_cast<double>(trace.size());
    const double hit_count =
        read_count -
        static_cast<double>(server->GetCounters(allocation.GetId()).reads - earlier_miss_count);
    fmt::print(" {:.3f} |", hit_count / read_count);
    if (interval + 1 != kIntervalCount) continue;
    fmt::print(" {:.3f} | {:.2f} |", hit_count / kReadsPerInterval, capsule_count / read_count);
  }
  const uint32_t row_count = allocation.GetInfo().spec.tables.back().row_count;
  fmt::print(" {:.3f} |\n", ComputeOptimalHitRatio(items, weights, row_count));
  client->DeleteAllocation(allocation.GetId()).IgnoreError();
}

}  // namespace
}  // namespace capsule::services

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr,
               "Usage: cache-size-study TENANT WORD_COUNT REPEAT_WINDOW SEED\n"
               "REPEAT_WINDOW 0 is the default. TENANT needs a rate limit that does not throttle. "
               "Prints the arguments, the hit "
               "ratio in three intervals, that of the last with values over 1,024 bytes counted as "
               "misses, the capsules for each read, the hit ratio in three intervals with "
               "other hot keys, and the optimum with values over 1,024 bytes counted as misses.\n");
    return 2;
  }
  capsule::services::Run(argv[1], std::stoull(argv[2]), std::stoul(argv[3]), std::stoull(argv[4]));
}
