// The memory and the verified rate of one tenant with 1 and with 16 shards of a whole switch each,
// on a local fleet. Each capsule increments the counter of its key. See docs/shards.md.
//
// Usage: shard_rate_bench [MAX_PACKETS_PER_S]
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <thread>

#include "base/status.h"
#include "capsule/services/shards.h"
#include "launcher/local_cluster.h"
#include "loadgen/samplers.h"

namespace capsule {
namespace {

using services::Sharded;

constexpr uint32_t kSwitchCount = 16;
constexpr uint32_t kKeyCount = kStageWords;
constexpr uint32_t kThreadCount = 2;
// Of each thread. A throttled shard fills it, so the keys that run keep their distribution.
constexpr uint32_t kWindowSize = 2048;
// Uses up the burst of the rate limit.
constexpr Duration kWarmUpDuration = std::chrono::seconds(1);
constexpr Duration kMeasuredDuration = std::chrono::seconds(3);

struct ThreadResult {
  uint64_t measured_count = 0;
  uint64_t unknown_count = 0;
  // By key.
  std::vector<Word> executed_counts = std::vector<Word>(kKeyCount);
};

void SendIncrements(const Sharded<Allocation>& shards, const loadgen::ZipfSampler& keys,
                    TimePoint start_time, loadgen::Random random, ThreadResult& result) {
  const Program program =
      Program::Assemble(
          ".array counts\n.argument key\n.result total\nadd_fetch total, counts[key], 1")
          .value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  const TimePoint end_time = start_time + kMeasuredDuration;
  // Throttled keys are sent again, and no key is skipped.
  std::vector<Word> unsent_keys;
  for (TimePoint now = Clock::now(); now < end_time || channel->GetPendingCount() > 0;
       now = Clock::now()) {
    while (now < end_time && channel->GetPendingCount() < kWindowSize) {
      if (unsent_keys.empty()) unsent_keys.push_back(keys.DrawRank(random));
      const Word key = unsent_keys.back();
      if (!channel->Submit(shards.GetShard(key), program, {.arguments = {&key, 1}, .tag = key}))
        break;
      unsent_keys.pop_back();
    }
    for (const Completion& completion : channel->Poll(std::chrono::microseconds(200))) {
      if (completion.outcome == Outcome::kReplied) {
        ++result.executed_counts[completion.tag];
        result.measured_count += now >= start_time && now < end_time;
      } else if (completion.outcome == Outcome::kThrottled) {
        unsent_keys.push_back(completion.tag);
      } else {
        ++result.unknown_count;
      }
    }
  }
}

// Each counter equals the replies for its key on that key's shard, and 0 on the others.
absl::Status VerifyCounters(Client& client, const Sharded<Allocation>& shards,
                            std::span<const ThreadResult> results) {
  for (const Allocation& shard : shards.GetShards()) {
    CAPSULE_ASSIGN_OR_RETURN(
        const MemorySnapshot snapshot,
        client.AccessMemory(shard.GetId(), {.epoch = shard.GetEpoch(), .snapshot = true}));
    for (Word key = 0; key < kKeyCount; ++key) {
      Word expected_count = 0;
      for (const ThreadResult& result : results) expected_count += result.executed_counts[key];
      if (&shards.GetShard(key) != &shard) expected_count = 0;
      if (snapshot.arrays[0][key] == expected_count) continue;
      return MakeError(absl::StatusCode::kInternal, "key {} has the count {}, expected {}", key,
                       snapshot.arrays[0][key], expected_count);
    }
  }
  return absl::OkStatus();
}

absl::Status MeasureRate(Client& client, uint32_t shard_count, double zipf_exponent) {
  const AllocationSpec spec = {.tables = {{.row_count = kStageWords, .array_count = kStageCount}},
                               .shard_count = shard_count};
  const TimePoint create_time = Clock::now();
  CAPSULE_ASSIGN_OR_RETURN(const Allocation first, client.CreateAllocation(spec, {"sharded"}));
  const auto create_ms = (Clock::now() - create_time) / std::chrono::milliseconds(1);
  CAPSULE_ASSIGN_OR_RETURN(const auto shards, services::OpenShards(client, first));
  const loadgen::ZipfSampler keys(kKeyCount, zipf_exponent);
  const TimePoint start_time = Clock::now() + kWarmUpDuration;
  std::vector<ThreadResult> results(kThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (uint32_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back(SendIncrements, std::cref(shards), std::cref(keys), start_time,
                         loadgen::Random(1, index), std::ref(results[index]));
  }
  threads.clear();
  ThreadResult sum;
  for (const ThreadResult& result : results) {
    sum.measured_count += result.measured_count;
    sum.unknown_count += result.unknown_count;
  }
  fmt::print("{:2} shards, {:3} MiB, created in {} ms, Zipf {}: {} capsules/s, {} failed\n",
             shards.GetShards().size(),
             shards.GetShards().size() * kStageWords * kStageCount * sizeof(Word) >> 20, create_ms,
             zipf_exponent, sum.measured_count * std::chrono::seconds(1) / kMeasuredDuration,
             sum.unknown_count);
  CAPSULE_RETURN_IF_ERROR(VerifyCounters(client, shards, results));
  return client.DeleteAllocation(first.GetId());
}

absl::Status RunBenchmark(uint32_t max_packets_per_s) {
  CAPSULE_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start({.switch_count = kSwitchCount}));
  CAPSULE_ASSIGN_OR_RETURN(const auto client, Client::Connect(cluster->GetClientOptions()));
  CAPSULE_RETURN_IF_ERROR(client
                              ->PutTenant({.name = "sharded",
                                           .quota_words = kSwitchCount * kDefaultQuotaWords,
                                           .max_packets_per_s = max_packets_per_s})
                              .status());
  CAPSULE_RETURN_IF_ERROR(MeasureRate(*client, 0, 0));
  CAPSULE_RETURN_IF_ERROR(MeasureRate(*client, kSwitchCount, 0));
  return MeasureRate(*client, kSwitchCount, 1.2);
}

}  // namespace
}  // namespace capsule

int main(int argument_count, char** arguments) {
  // 0 selects the default limit.
  uint32_t max_packets_per_s = 0;
  if (argument_count > 1 && !absl::SimpleAtoi(arguments[1], &max_packets_per_s)) {
    fmt::print(stderr, "usage: shard_rate_bench [MAX_PACKETS_PER_S]\n");
    return 2;
  }
  const absl::Status status = capsule::RunBenchmark(max_packets_per_s);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
