// Eight tenants' caches share one switch through a day, in time zones three hours apart. It runs on
// rack 0 of the cluster of the default profile, which must have one empty switch, and checks every
// value. See journal/elastic-allocations.md.
#include <fmt/core.h>

#include <cmath>
#include <numbers>
#include <random>

#include "base/check.h"
#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "services/cache_model.h"

namespace capsule::services {
namespace {

constexpr size_t kTenantCount = 8;
constexpr int kWarmUpHourCount = 6;
constexpr int kHourCount = 24;
// Of all tenants.
constexpr size_t kReadsPerHour = 1'000'000;
constexpr size_t kReadsPerBatch = 500;
// The minimum of an elastic cache is one of these parts of the shared rows.
constexpr uint32_t kUnitCount = 64;
constexpr CacheLayout kDefaultLayout = {{}, /*has_seeds=*/true};

struct Day {
  // Of all tenants. Another allocation fills the rest of the switch.
  uint32_t row_count = 0;
  double peak_key_count = 0;
  double zipf_exponent = 0;
  double target_hit_ratio = 0;
  uint64_t seed = 0;
};

struct TenantRead {
  size_t tenant = 0;
  std::string key;
};

// A tenant's reads and its active keys both vary tenfold.
std::vector<TenantRead> DrawBatch(const Day& day, double hour, std::mt19937_64& random) {
  std::array<double, kTenantCount> activities{};
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    const double phase = hour / kHourCount - static_cast<double>(tenant) / kTenantCount;
    activities[tenant] = 0.55 + 0.45 * std::cos(2 * std::numbers::pi * phase);
  }
  std::discrete_distribution<size_t> tenants(activities.begin(), activities.end());
  std::vector<TenantRead> reads(kReadsPerBatch);
  for (TenantRead& read : reads) {
    read.tenant = tenants(random);
    const double quantile =
        std::pow(std::uniform_real_distribution()(random), 1 / (1 - day.zipf_exponent));
    read.key = std::to_string(std::lround(quantile * activities[read.tenant] * day.peak_key_count));
  }
  return reads;
}

// Calls `read_batch` for each batch of an hour, and then `end_hour` with whether it is measured.
void RunDay(const Day& day, const auto& read_batch, const auto& end_hour) {
  std::mt19937_64 random(day.seed);
  for (int hour = -kWarmUpHourCount; hour < kHourCount; ++hour) {
    for (size_t index = 0; index < kReadsPerHour; index += kReadsPerBatch) {
      read_batch(DrawBatch(day, hour + static_cast<double>(index) / kReadsPerHour, random));
    }
    end_hour(hour >= 0);
  }
}

class EchoStore final : public MemoryStore {
 public:
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    return std::optional<std::string_view>(value_.assign(key));
  }
  std::chrono::milliseconds GetTtl(std::string_view /*key*/) override { return kMaxCacheAge; }

 private:
  std::string value_;
};

std::vector<Cache> OpenCaches(Client& client, CacheServer& server, const Day& day,
                              bool is_elastic) {
  std::vector<Cache> caches;
  for (size_t index = 0; index < kTenantCount; ++index) {
    const std::string tenant = fmt::format("zone-{}", index);
    client.PutTenant({.name = tenant, .max_packets_per_s = 10'000'000}).value();
    const uint32_t row_count = day.row_count / (is_elastic ? kUnitCount : kTenantCount);
    const AllocationSpec spec = {
        .tables = Cache::MakeTables(kDefaultLayout.CountWords(row_count)).value(),
        .endpoints = {server.GetAddress().ToString()},
        .allowed_racks = {0},
        .max_word_count = is_elastic ? kDefaultLayout.CountWords(day.row_count) : 0};
    const Allocation allocation = client.CreateAllocation(spec, {.tenant = tenant}).value();
    const absl::Status status = server.Serve(allocation, std::make_shared<EchoStore>(),
                                             {.target_hit_ratio = day.target_hit_ratio});
    CAPSULE_CHECK(status.ok(), "{}", status.ToString());
    caches.push_back(Cache::Open(allocation).value());
  }
  return caches;
}

void MeasureCluster(const Day& day, bool is_elastic) {
  const auto client = Client::Connect(ClientOptions::FromProfile().value()).value();
  const auto server = CacheServer::Start(Address::Parse("127.0.0.1:0").value()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(30)}).value();
  const uint32_t other_row_count = kStageWords - day.row_count;
  Allocation other;
  if (other_row_count > 0) {
    other =
        client
            ->CreateAllocation(
                {.tables = Cache::MakeTables(kDefaultLayout.CountWords(other_row_count)).value(),
                 .allowed_racks = {0}})
            .value();
  }
  std::vector<Cache> caches = OpenCaches(*client, *server, day, is_elastic);
  // Reads and hits of this hour.
  std::array<std::array<double, 2>, kTenantCount> counts{};
  const auto read_batch = [&](const std::vector<TenantRead>& reads) {
    for (size_t next = 0; next < reads.size() || channel->GetPendingCount() > 0;) {
      while (next < reads.size() &&
             caches[reads[next].tenant].SubmitRead(*channel, reads[next].key, next).ok()) {
        ++next;
      }
      for (const Completion& completion : channel->Poll(std::chrono::milliseconds(1))) {
        const TenantRead& read = reads[completion.tag];
        const CacheRead result = Cache::ParseRead(completion).value();
        CAPSULE_CHECK(result.value == read.key, "wrong value of {}", read.key);
        ++counts[read.tenant][0];
        counts[read.tenant][1] += result.hit ? 1 : 0;
      }
    }
  };
  double hit_count = 0;
  double goal_count = 0;
  RunDay(day, read_batch, [&](bool is_measured) {
    const AllocationSpec spec = caches[0].GetAllocation().GetInfo().spec;
    fmt::print(stderr, "the first tenant: hit ratio {:.3f}, {} rows, desires {}\n",
               counts[0][1] / counts[0][0], spec.tables.back().row_count,
               spec.desired_word_count / kDefaultLayout.CountRowWords());
    for (const auto& [tenant_read_count, tenant_hit_count] : std::exchange(counts, {})) {
      if (!is_measured) break;
      hit_count += tenant_hit_count;
      goal_count += tenant_hit_count >= day.target_hit_ratio * tenant_read_count ? 1 : 0;
    }
  });
  uint32_t resize_count = 0;
  for (const Cache& cache : caches) {
    resize_count += cache.GetAllocation().GetInfo().version - 1;
    client->DeleteAllocation(cache.GetAllocation().GetId()).IgnoreError();
  }
  if (other) client->DeleteAllocation(other.GetId()).IgnoreError();
  fmt::print("hit ratio {:.4f}, goals met {:.3f}, {} resizes\n",
             hit_count / kHourCount / kReadsPerHour, goal_count / kHourCount / kTenantCount,
             resize_count);
}

// For each hour, the best division of the switch among models of each size that never resize.
void ComputeOptimum(const Day& day) {
  constexpr std::array<uint32_t, 20> kUnits = {1,  2,  3,  4,  5,  6,  7,  8,  9,  10,
                                               11, 12, 13, 14, 15, 16, 18, 20, 24, 32};
  std::array<std::vector<CacheModel>, kTenantCount> models;
  for (auto& tenant_models : models) {
    for (const uint32_t units : kUnits) {
      tenant_models.emplace_back(kDefaultLayout, units * day.row_count / kUnitCount);
    }
  }
  std::array<std::array<double, kUnits.size()>, kTenantCount> hit_counts{};
  const auto read_batch = [&](const std::vector<TenantRead>& reads) {
    for (const auto& [tenant, key] : reads) {
      const Word hash = CacheKey::Encode(key, 2, 0).hash;
      for (size_t index = 0; index < kUnits.size(); ++index) {
        hit_counts[tenant][index] +=
            models[tenant][index].ReadKey(hash, key.size(), Admission::kByOrigin) ? 1 : 0;
      }
    }
  };
  double hit_count = 0;
  RunDay(day, read_batch, [&](bool is_measured) {
    // By the units that the tenants so far may use.
    std::array<double, kUnitCount + 1> best{};
    for (const auto& tenant_counts : std::exchange(hit_counts, {})) {
      for (size_t total = kUnitCount; total > 0; --total) {
        for (size_t index = 0; index < kUnits.size() && kUnits[index] <= total; ++index) {
          best[total] = std::max(best[total], best[total - kUnits[index]] + tenant_counts[index]);
        }
      }
    }
    if (is_measured) hit_count += best.back();
  });
  fmt::print("hit ratio {:.4f}\n", hit_count / kHourCount / kReadsPerHour);
}

}  // namespace
}  // namespace capsule::services

int main(int argc, char** argv) {
  const std::string_view mode = argc == 7 ? argv[1] : "";
  if (mode != "static" && mode != "elastic" && mode != "optimum") {
    fmt::print(stderr,
               "Usage: cache-daily-cycle-study static|elastic|optimum ROW_COUNT PEAK_KEY_COUNT "
               "ZIPF_EXPONENT "
               "TARGET_HIT_RATIO SEED\n"
               "ZIPF_EXPONENT is below 1. Prints the share of all reads that hit, and that of the "
               "tenants' hours that reach the target.\n");
    return 2;
  }
  const capsule::services::Day day = {static_cast<uint32_t>(std::stoul(argv[2])),
                                      std::stod(argv[3]), std::stod(argv[4]), std::stod(argv[5]),
                                      std::stoull(argv[6])};
  if (mode == "optimum") {
    capsule::services::ComputeOptimum(day);
  } else {
    capsule::services::MeasureCluster(day, mode == "elastic");
  }
}
