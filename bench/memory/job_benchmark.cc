// Prints the tables of journal/memory-jobs.md: the time of each job by slice size, for a mean and a
// large allocation, and the size of a move's last delta by the granularity of dirty tracking.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "capsule/program.h"
#include "memory/access_job.h"
#include "memory/block_cursor.h"
#include "memory/resize_job.h"
#include "pipeline/datagram_recorder.h"
#include "switch/placement_builder.h"

namespace capsule::memory {
namespace {

using control::MakeLayout;
using control::TestTable;

// The mean allocation of 700 tenants on 48 switches that are 70% full, as a cache of 20 arrays.
constexpr uint32_t kRowCount = 3150;
// Grows to nearly a whole switch.
constexpr uint32_t kLargeRowCount = 43000;
constexpr int kRepetitionCount = 9;
// Twice the last-level cache.
constexpr size_t kEvictionWords = 8 << 20;

struct Scenario {
  const char* name;
  proto::ResizePolicy policy;
  std::function<std::unique_ptr<SlicedJob>(const pipeline::Bounds&, const proto::Layout&)> make_job;
  uint32_t max_row_count = kStageWords;
};

auto MakeResize(double factor, uint32_t first_block_index = 0) {
  return [=](const pipeline::Bounds& bounds, const proto::Layout& before) {
    const auto row_count = static_cast<uint32_t>(before.tables(0).row_count() * factor);
    const TestTable table{before.tables(0).policy(), row_count, kMaxArrays};
    return std::make_unique<ResizeJob>(bounds, before, MakeLayout({{table}}, first_block_index), 2);
  };
}

std::vector<Scenario> ListScenarios() {
  const auto make_reset = [](const pipeline::Bounds& bounds, const proto::Layout& layout) {
    proto::AccessMemoryRequest request;
    request.set_snapshot(true);
    request.set_clear(true);
    return std::make_unique<AccessJob>(bounds, layout, request);
  };
  return {
      {"keyed, x1.5", proto::RESIZE_POLICY_KEYED, MakeResize(1.5)},
      {"keyed, /1.5", proto::RESIZE_POLICY_KEYED, MakeResize(1 / 1.5)},
      {"sketch, x1.5", proto::RESIZE_POLICY_SKETCH, MakeResize(1.5)},
      {"sketch, /1.5", proto::RESIZE_POLICY_SKETCH, MakeResize(1 / 1.5)},
      {"direct, x1.5", proto::RESIZE_POLICY_DIRECT, MakeResize(1.5)},
      {"relocate every block", proto::RESIZE_POLICY_KEYED, MakeResize(1, 100), 100 * kBlockWords},
      {"snapshot and clear", proto::RESIZE_POLICY_KEYED, make_reset}};
}

// Fills two rows in three with a key that hashes to the row, zeroes everything else, and evicts the
// allocation from the processor's caches.
void ResetMemory(pipeline::Memory& memory, const pipeline::Bounds& bounds) {
  const uint32_t row_count = bounds.row_counts[0];
  std::fill_n(&memory.GetWord(0, 0), kBlocksPerSwitch * kBlockWords, 0);
  for (BlockCursor cursor; !cursor.IsAtEnd(bounds); cursor.MoveToNextBlock(bounds)) {
    const pipeline::BlockWords words = cursor.GetWords(memory, bounds);
    for (uint32_t offset = 0; offset < words.size(); ++offset) {
      const uint32_t row = cursor.first_row + offset;
      if (HashWords(row, 0) % 3 == 0) continue;
      const Word hash = HashWords(row, cursor.array);
      words[offset] = (hash & ~Word{std::bit_ceil(row_count) - 1}) | row;
      const Word sibling = words[offset] | std::bit_floor(row_count);
      if (hash % 2 == 1 && GetLinearHashRow(sibling, row_count) == row) words[offset] = sibling;
    }
  }
  static std::vector<Word> eviction_words(kEvictionWords);
  for (Word& word : eviction_words) ++word;
}

double GetMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Returns the medians, in microseconds, of the job's total time and of its longest slice.
std::string MeasureJob(pipeline::Pipeline& pipeline, const Scenario& scenario, uint32_t row_count,
                       int64_t slice_words) {
  const proto::Layout layout = MakeLayout({{{scenario.policy, row_count, kMaxArrays}}});
  const pipeline::Bounds bounds = {.access = std::make_shared<pipeline::Access>(),
                                   .blocks = MakeBlockTable(layout, GetBlockMaps(layout)),
                                   .row_counts = GetRowCounts(layout)};
  std::vector<double> totals_us;
  std::vector<double> maxima_us;
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    pipeline.Publish(bounds);
    const std::unique_ptr<SlicedJob> job = scenario.make_job(bounds, layout);
    job->set_slice_words(slice_words);
    ResetMemory(pipeline.memory(), bounds);
    std::vector<double> slices_us;
    for (bool is_finished = false; !is_finished;) {
      const TimePoint start = Clock::now();
      is_finished = job->RunSlice(pipeline) == pipeline::Job::Progress::kFinished;
      slices_us.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start).count());
    }
    totals_us.push_back(std::reduce(slices_us.begin(), slices_us.end()));
    maxima_us.push_back(std::ranges::max(slices_us));
  }
  return fmt::format("{:.0f} / {:.1f}", GetMedian(totals_us), GetMedian(maxima_us));
}

void PrintJobTimes(uint32_t row_count) {
  pipeline::DatagramRecorder recorder;
  pipeline::Pipeline pipeline(recorder);
  pipeline.memory().MakeResident();
  fmt::print("\n| {} rows: total / longest slice, us | 2,048 words | 8,192 | 32,768 | Unsliced |\n",
             row_count);
  fmt::print("|---|---|---|---|---|\n");
  for (const Scenario& scenario : ListScenarios()) {
    if (row_count > scenario.max_row_count) continue;
    fmt::print("| {} |", scenario.name);
    for (const int64_t slice_words : {2048, 8192, 32768, INT32_MAX}) {
      fmt::print(" {} |", MeasureJob(pipeline, scenario, row_count, slice_words));
    }
    fmt::print("\n");
  }
}

// Each write changes one row, of a key with about a Zipf(1) rank among a million, in every array. A
// unit of more than one word is sent whole, with one header word.
void PrintDeltaSizes() {
  fmt::print("\n| Writes in one pass | Word, KiB | Cache line | Block |\n|---|---|---|---|\n");
  for (const uint32_t write_count : {10, 100, 1000}) {
    std::mt19937_64 random(1);
    std::set<uint32_t> rows;
    for (uint32_t index = 0; index < write_count; ++index) {
      const auto key = static_cast<Word>(std::pow(1e6, std::uniform_real_distribution()(random)));
      rows.insert(GetLinearHashRow(HashWords(key, 0), kRowCount));
    }
    const auto count_units = [&](uint32_t unit_rows) {
      std::set<uint32_t> units;
      for (const uint32_t row : rows) units.insert(row / unit_rows);
      return units.size();
    };
    const auto to_kib = [](size_t word_count) {
      return word_count * kMaxArrays * sizeof(Word) / 1024.0;
    };
    fmt::print("| {} | {:.0f} | {:.0f} | {:.0f} |\n", write_count,
               to_kib(rows.size() + 2 * count_units(64)), to_kib(count_units(8) * (8 + 1)),
               to_kib(count_units(kBlockWords) * (kBlockWords + 1)));
  }
}

}  // namespace
}  // namespace capsule::memory

int main() {
  capsule::memory::PrintJobTimes(capsule::memory::kRowCount);
  capsule::memory::PrintJobTimes(capsule::memory::kLargeRowCount);
  capsule::memory::PrintDeltaSizes();
}
