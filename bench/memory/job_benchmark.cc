// Prints two tables for journal/memory-jobs.md: the time of each job by slice size, and the size of
// a move's last delta by the granularity of dirty tracking.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "capsule/program.h"
#include "memory/access_job.h"
#include "memory/delta.h"
#include "memory/resize_job.h"
#include "pipeline/datagram_recorder.h"
#include "switch/placement_builder.h"

namespace capsule::memory {
namespace {

using control::MakeLayout;
using control::TestTable;

// The mean allocation of 700 tenants on 48 switches that are 70% full, as a cache of 20 arrays.
constexpr uint32_t kRowCount = 3150;
constexpr int kRepetitionCount = 40;

struct Scenario {
  const char* name;
  proto::ResizePolicy policy;
  std::function<std::unique_ptr<SlicedJob>(const pipeline::Bounds&, const proto::Layout&)> make_job;
};

auto MakeResize(uint32_t row_count, uint32_t first_block_index = 0) {
  return [=](const pipeline::Bounds& bounds, const proto::Layout& before) {
    const TestTable table{before.tables(0).policy(), row_count, kMaxArrays};
    return std::make_unique<ResizeJob>(bounds, before, MakeLayout({{table}}, first_block_index), 2);
  };
}

std::vector<Scenario> ListScenarios() {
  const auto make_removal = [](const pipeline::Bounds& bounds, const proto::Layout& layout) {
    return std::make_unique<RemoveJob>(bounds.allocation_id, ListBlocks(layout), std::nullopt);
  };
  const auto make_reset = [](const pipeline::Bounds& bounds, const proto::Layout& layout) {
    proto::AccessMemoryRequest request;
    request.set_snapshot(true);
    request.set_clear(true);
    return std::make_unique<AccessJob>(bounds, layout, request);
  };
  const auto make_collection = [](const pipeline::Bounds& bounds, const proto::Layout&) {
    auto job = std::make_unique<CollectJob>(Address{});
    job->Prepare(bounds);
    return job;
  };
  return {{"keyed, x1.5", proto::RESIZE_POLICY_KEYED, MakeResize(kRowCount * 3 / 2)},
          {"keyed, /1.5", proto::RESIZE_POLICY_KEYED, MakeResize(kRowCount * 2 / 3)},
          {"sketch, x1.5", proto::RESIZE_POLICY_SKETCH, MakeResize(kRowCount * 3 / 2)},
          {"sketch, /1.5", proto::RESIZE_POLICY_SKETCH, MakeResize(kRowCount * 2 / 3)},
          {"direct, x1.5", proto::RESIZE_POLICY_DIRECT, MakeResize(kRowCount * 3 / 2)},
          {"relocate every block", proto::RESIZE_POLICY_KEYED, MakeResize(kRowCount, 100)},
          {"remove", proto::RESIZE_POLICY_KEYED, make_removal},
          {"snapshot and clear", proto::RESIZE_POLICY_KEYED, make_reset},
          {"collect one chunk", proto::RESIZE_POLICY_KEYED, make_collection}};
}

// Fills every row with a key that hashes to it, and zeroes everything else. That also evicts the
// allocation from the core's own caches.
void ResetMemory(pipeline::Memory& memory, const pipeline::Bounds& bounds) {
  for (BlockCursor cursor; !cursor.IsAtEnd(bounds); cursor.Advance(bounds)) {
    const pipeline::BlockWords words = cursor.GetWords(memory, bounds);
    for (uint32_t offset = 0; offset < words.size(); ++offset) {
      const uint32_t row = cursor.first_row + offset;
      const Word hash = HashWords(row, cursor.array);
      words[offset] = (hash & ~Word{std::bit_ceil(kRowCount) - 1}) | row;
      const Word sibling = words[offset] | std::bit_floor(kRowCount);
      if (hash % 2 == 1 && GetLinearHashRow(sibling, kRowCount) == row) words[offset] = sibling;
    }
  }
  for (uint32_t block = 0; block < kBlocksPerSwitch; ++block) {
    if (block % kBlocksPerStage * kBlockWords >= kRowCount) {
      std::ranges::fill(memory.GetBlock(block), 0);
    }
  }
}

double GetMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Returns the medians, in microseconds, of the job's total time and of its longest slice.
std::string MeasureJob(pipeline::Pipeline& pipeline, const Scenario& scenario,
                       int64_t slice_words) {
  const proto::Layout layout = MakeLayout({{{scenario.policy, kRowCount, kMaxArrays}}});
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

void PrintJobTimes() {
  pipeline::DatagramRecorder recorder;
  pipeline::Pipeline pipeline(recorder);
  pipeline.memory().MakeResident();
  fmt::print("| Total / longest slice, us | 2,048 words | 8,192 | 32,768 | Unsliced |\n");
  fmt::print("|---|---|---|---|---|\n");
  for (const Scenario& scenario : ListScenarios()) {
    fmt::print("| {} |", scenario.name);
    for (const int64_t slice_words : {2048, 8192, 32768, INT32_MAX}) {
      fmt::print(" {} |", MeasureJob(pipeline, scenario, slice_words));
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
  capsule::memory::PrintJobTimes();
  capsule::memory::PrintDeltaSizes();
}
