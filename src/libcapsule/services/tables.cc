#include "services/tables.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <ranges>

#include "base/check.h"
#include "base/fork.h"
#include "base/status.h"
#include "capsule/services/heavy_hitters.h"
#include "capsule/services/load_balancer.h"
#include "capsule/services/sizing.h"
#include "hashing/string_fingerprint.h"
#include "security/crypto.h"
#include "services/load_balancer_layout.h"

namespace capsule::services {
namespace {

constexpr uint32_t kSketchRowsPerTopRow = 4;
// Of heavy hitters without runner-up keys.
constexpr size_t kSketchTableCount = 4;
// For each candidate, one word of threshold and two of key.
constexpr uint32_t kWordsPerTopRow = 3;
constexpr uint32_t kWordsPerRowOfBothWays = 8;

uint32_t CountWords(uint32_t byte_count) { return (byte_count + sizeof(Word) - 1) / sizeof(Word); }

uint32_t CountKeyWords(const CacheShape& shape) {
  return shape.value_bytes > kMaxCacheRowBytes || shape.key_bytes > sizeof(Word) ? 2 : 1;
}

// Rows of `words_per_row` words within `word_count`, after `fixed_word_count`.
absl::StatusOr<uint32_t> CountRows(uint64_t word_count, uint32_t fixed_word_count,
                                   uint32_t words_per_row) {
  constexpr uint64_t kMaxWordCount = uint64_t{kStageCount} * kStageWords;
  if (word_count > kMaxWordCount) {
    return MakeInvalidArgument("word_count is {}, but a switch has {} words", word_count,
                               kMaxWordCount);
  }
  if (word_count < fixed_word_count + words_per_row) return 1;
  return (word_count - fixed_word_count) / words_per_row;
}

bool MatchesExceptRowCounts(const std::vector<TableSpec>& tables,
                            const absl::StatusOr<std::vector<TableSpec>>& expected) {
  return expected.ok() && std::ranges::equal(tables, *expected, [](auto& left, auto& right) {
           return left.name == right.name && left.policy == right.policy &&
                  left.array_count == right.array_count;
         });
}

absl::StatusOr<std::vector<TableSpec>> MakeSketchTables(uint64_t word_count, uint32_t depth,
                                                        uint32_t key_bytes, bool has_runner_up) {
  if (depth < 1 || depth > kMaxSketchDepth) {
    return MakeInvalidArgument("depth is {}, but must be from 1 to {}", depth, kMaxSketchDepth);
  }
  const uint32_t max_key_bytes = (kMaxArrays - 1 - depth - kWordsPerTopRow) * sizeof(Word);
  if (key_bytes > max_key_bytes) {
    return MakeInvalidArgument("key_bytes is {}, but depth {} allows at most {}", key_bytes, depth,
                               max_key_bytes);
  }
  const uint32_t candidate_word_count = kWordsPerTopRow + CountWords(key_bytes);
  CAPSULE_ASSIGN_OR_RETURN(
      const uint32_t top_row_count,
      CountRows(word_count, 1,
                kSketchRowsPerTopRow * depth + (has_runner_up ? 2 : 1) * candidate_word_count));
  std::vector<TableSpec> tables = {
      {"total", TablePolicy::kDirect, 1, 1},
      {"sketch", TablePolicy::kSketch, top_row_count * kSketchRowsPerTopRow, depth},
      {"thresholds", TablePolicy::kSketch, top_row_count, 1},
      {"top", TablePolicy::kKeyed, top_row_count, candidate_word_count - 1}};
  if (has_runner_up) {
    tables.push_back({"runner_up_thresholds", TablePolicy::kSketch, top_row_count, 1});
    tables.push_back({"runner_up", TablePolicy::kKeyed, top_row_count, candidate_word_count - 1});
  }
  return tables;
}

// For heavy hitters with `top_row_count` rows in their last table. Only the ratios of the row
// counts of `tables` matter.
double CountStages(const std::vector<TableSpec>& tables, double top_row_count) {
  double stage_count = 1;
  for (const TableSpec& table : std::span(tables).subspan(1)) {
    const double row_count = top_row_count * table.row_count / tables.back().row_count;
    stage_count += std::ceil(row_count / kStageWords) * table.array_count;
  }
  return stage_count;
}

absl::StatusOr<std::vector<TableSpec>> MakeResizedTables(const std::vector<TableSpec>& tables,
                                                         uint64_t word_count) {
  if (const auto layout = FindCacheLayout(tables)) return MakeCacheTables(word_count, *layout);
  if (AreLoadBalancerTables(tables)) return LoadBalancer::MakeTables(word_count);
  if (const auto shape = FindSketchShape(tables)) {
    return MakeSketchTables(word_count, shape->depth, shape->key_word_count * sizeof(Word),
                            shape->has_runner_up);
  }
  return MakeInvalidArgument("the tables are not those of a cache, load balancer or heavy hitters");
}

}  // namespace

uint32_t CacheLayout::CountRowWords() const {
  return CountKeyWords(*this) + 1 + services::CountWords(GetRowBytes()) + (has_seeds ? 1 : 0);
}

absl::StatusOr<std::vector<TableSpec>> Cache::MakeTables(uint64_t word_count,
                                                         const CacheShape& shape) {
  return MakeCacheTables(word_count, {shape, /*has_seeds=*/shape.value_bytes > kMaxCacheRowBytes});
}

absl::StatusOr<std::vector<TableSpec>> MakeCacheTables(uint64_t word_count,
                                                       const CacheLayout& layout) {
  if (layout.key_bytes < 1 || layout.key_bytes > kMaxCacheKeyBytes) {
    return MakeInvalidArgument("key_bytes is {}, but must be from 1 to {}", layout.key_bytes,
                               kMaxCacheKeyBytes);
  }
  if (layout.value_bytes < 1 || layout.value_bytes > kMaxCacheValueBytes) {
    return MakeInvalidArgument("value_bytes is {}, but must be from 1 to {}", layout.value_bytes,
                               kMaxCacheValueBytes);
  }
  const bool has_chunks = layout.value_bytes > kMaxCacheRowBytes;
  const uint32_t array_count = layout.CountRowWords() - (layout.has_seeds ? 1 : 0);
  CAPSULE_ASSIGN_OR_RETURN(const uint32_t row_count,
                           CountRows(word_count, kCacheControlWordCount, layout.CountRowWords()));
  const std::string name =
      fmt::format("cache{}{}", CountKeyWords(layout) * sizeof(Word), has_chunks ? "_chunked" : "");
  std::vector<TableSpec> tables = {
      {"control", TablePolicy::kDirect, kCacheControlWordCount, 1, /*is_managed=*/true},
      {name, TablePolicy::kKeyed, row_count, array_count}};
  if (layout.has_seeds)
    tables.insert(tables.begin() + 1, {"seeds", TablePolicy::kSketch, row_count, 1});
  return tables;
}

absl::StatusOr<std::vector<TableSpec>> LoadBalancer::MakeTables(uint64_t word_count) {
  CAPSULE_ASSIGN_OR_RETURN(const uint32_t row_count,
                           CountRows(word_count, kPoolRowCount, kWordsPerRowOfBothWays));
  return std::vector<TableSpec>{
      {"pool", TablePolicy::kDirect, kPoolRowCount, 1, /*is_managed=*/true},
      {"guards", TablePolicy::kSketch, row_count, 1},
      {"first_way", TablePolicy::kKeyed, row_count, 3},
      {"second_way", TablePolicy::kKeyed, row_count, 4}};
}

absl::StatusOr<std::vector<TableSpec>> HeavyHitters::MakeTables(uint64_t word_count, uint32_t depth,
                                                                uint32_t key_bytes) {
  CAPSULE_ASSIGN_OR_RETURN(auto single_key_tables,
                           MakeSketchTables(word_count, depth, key_bytes, /*has_runner_up=*/false));
  CAPSULE_ASSIGN_OR_RETURN(auto tables,
                           MakeSketchTables(word_count, depth, key_bytes, /*has_runner_up=*/true));
  if (key_bytes > 0) {
    tables[1].name += ":" + EncodeHex(GenerateRandomBytes(sizeof(FingerprintKey)));
    single_key_tables[1].name = tables[1].name;
  }
  // A resize cannot drop a table, so the runner-up keys must fit at every size that fits without
  // them.
  constexpr uint32_t kRowCountStep = kStageWords / kSketchRowsPerTopRow;
  for (uint32_t row_count = kRowCountStep; CountStages(single_key_tables, row_count) <= kStageCount;
       row_count += kRowCountStep) {
    if (CountStages(tables, row_count) > kStageCount) return single_key_tables;
  }
  return tables;
}

absl::StatusOr<uint64_t> HeavyHitters::GetWordCount(double error_fraction, uint32_t depth,
                                                    uint32_t key_bytes) {
  CAPSULE_ASSIGN_OR_RETURN(const auto smallest_tables,
                           MakeSketchTables(0, depth, key_bytes, /*has_runner_up=*/false));
  if (!(error_fraction > 0 && error_fraction < 1)) {
    return MakeInvalidArgument("error_fraction is {}, but must be between 0 and 1", error_fraction);
  }
  // Twice the rows of a plain count-min sketch, because an unsplit row gets twice the keys.
  const double top_row_count =
      std::ceil(2 * std::numbers::e / error_fraction / kSketchRowsPerTopRow);
  const double stage_count = CountStages(smallest_tables, top_row_count);
  if (stage_count > kStageCount) {
    return MakeInvalidArgument("error_fraction {} needs {} stages, but a switch has {}",
                               error_fraction, stage_count, kStageCount);
  }
  const auto word_counts = std::views::iota(0U, kStageCount * kStageWords);
  return *std::ranges::partition_point(word_counts, [&](uint32_t word_count) {
    return MakeTables(word_count, depth, key_bytes)->back().row_count < top_row_count;
  });
}

std::optional<CacheLayout> FindCacheLayout(const std::vector<TableSpec>& tables) {
  if (tables.size() < 2 || tables[0].row_count < kCacheControlWordCount ||
      tables[1].array_count > kMaxArrays) {
    return std::nullopt;
  }
  const uint32_t row_bytes = tables[1].array_count * sizeof(Word);
  for (const CacheLayout layout :
       {CacheLayout{{}, /*has_seeds=*/true}, CacheLayout{}, CacheLayout{{8, row_bytes - 16}},
        CacheLayout{{.value_bytes = row_bytes - 24}}}) {
    if (MatchesExceptRowCounts(tables, MakeCacheTables(0, layout))) return layout;
  }
  return std::nullopt;
}

bool AreLoadBalancerTables(const std::vector<TableSpec>& tables) {
  return MatchesExceptRowCounts(tables, LoadBalancer::MakeTables(0)) &&
         tables[0].row_count >= kFirstReportRow;
}

std::optional<SketchShape> FindSketchShape(std::vector<TableSpec> tables) {
  if (tables.size() < 2) return std::nullopt;
  const SketchShape shape = {tables[1].array_count, tables.back().array_count - 2,
                             tables.size() > kSketchTableCount, TakeFingerprintKey(tables[1].name)};
  const auto expected =
      MakeSketchTables(0, shape.depth, shape.key_word_count * sizeof(Word), shape.has_runner_up);
  return MatchesExceptRowCounts(tables, expected) ? std::optional(shape) : std::nullopt;
}

absl::StatusOr<std::vector<uint32_t>> GetRowCounts(const std::vector<TableSpec>& tables,
                                                   uint64_t word_count) {
  CAPSULE_ASSIGN_OR_RETURN(const auto resized_tables, MakeResizedTables(tables, word_count));
  std::vector<uint32_t> row_counts;
  row_counts.reserve(resized_tables.size());
  for (const TableSpec& table : resized_tables) row_counts.push_back(table.row_count);
  return row_counts;
}

absl::Status MakeWrongTablesError(const Allocation& allocation, std::string_view class_name) {
  return MakeInvalidArgument("the tables of allocation {} did not come from {}::MakeTables",
                             FormatAllocationId(allocation.GetId()), class_name);
}

absl::Status MakeChannelFullError() {
  return absl::ResourceExhaustedError("the channel has max_pending capsules; call Poll first");
}

const Program& GetSharedProgram(const std::string& source) {
  static ForkSafeMutex mutex;
  // Never destroyed: a channel on another thread may use a program during exit.
  static auto& programs = *new std::map<std::string, Program>;
  const std::scoped_lock lock(mutex);
  auto entry = programs.find(source);
  if (entry == programs.end()) {
    absl::StatusOr<Program> program = Program::Assemble(source);
    CAPSULE_CHECK(program.ok(), "{} in:\n{}", GetMessage(program.status()), source);
    entry = programs.emplace(source, *std::move(program)).first;
  }
  return entry->second;
}

}  // namespace capsule::services
