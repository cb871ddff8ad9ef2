// Compares admission policies on a model of the key cache: one key for each row, immediate fills,
// reads only. See journal/cache-admission.md.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "capsule/program.h"
#include "services/admission_policy.h"

namespace capsule::services {
namespace {

constexpr uint32_t kKeyCount = 1'000'000;
constexpr size_t kReadCount = 8'000'000;

std::vector<Word> MakeTrace(double exponent) {
  std::vector<double> weights(kKeyCount);
  for (uint32_t rank = 0; rank < kKeyCount; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  std::mt19937_64 random(1);
  std::vector<Word> trace(kReadCount);
  for (Word& hash : trace) hash = HashKey(distribution(random));
  return trace;
}

void PrintResult(std::string_view name, const std::vector<Word>& trace, uint32_t row_count,
                 const CacheOptions& options) {
  AdmissionPolicy policy(options);
  uint64_t random_state = 0;
  std::vector<Word> rows(row_count);
  fmt::print("| {} | {} |", row_count, name);
  size_t start = 0;
  double fill_ratio = 0;
  for (const size_t end : {size_t{100'000}, size_t{1'000'000}, kReadCount / 2, kReadCount}) {
    double hit_count = 0;
    double fill_count = 0;
    for (size_t index = start; index < end; ++index) {
      Word& row = rows[GetLinearHashRow(trace[index], row_count)];
      const bool admit = policy.ShouldAdmit(trace[index], random_state);
      if (row == trace[index]) {
        ++hit_count;
      } else if (admit) {
        row = trace[index];
        ++fill_count;
      }
    }
    const auto read_count = static_cast<double>(end - std::exchange(start, end));
    fmt::print(" {:.3f} |", hit_count / read_count);
    fill_ratio = fill_count / read_count;
  }
  fmt::print(" {:.4f} |\n", fill_ratio);
}

}  // namespace
}  // namespace capsule::services

int main() {
  using namespace capsule::services;
  for (const double exponent : {0.99, 0.7, 1.2}) {
    const std::vector<capsule::Word> trace = MakeTrace(exponent);
    fmt::print("Zipf {}: rows, policy, hit ratio up to 0.1, 1, 4 and 8 M reads, fills per read\n",
               exponent);
    for (const uint32_t row_count : {1000, 10000, 60000}) {
      for (const int divisor : {1, 8, 64}) {
        PrintResult(fmt::format("random 1/{}", divisor), trace, row_count, {1.0 / divisor, 0});
      }
      for (const uint32_t size : {256, 1024, 4096, 16384}) {
        PrintResult(fmt::format("repeat {}", size), trace, row_count, {0, size});
      }
      PrintResult("repeat 4096, random 1/8", trace, row_count, {0.125, 4096});
    }
  }
}
