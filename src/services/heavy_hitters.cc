#include "capsule/services/heavy_hitters.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/status.h"
#include "services/hash.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// The `row` instruction uses 21 bits, so the first three counters use disjoint bits of one hash.
constexpr uint32_t kRowBits = 21;
constexpr uint32_t kCountersPerHash = 3;
constexpr size_t kFirstCounterArray = 1;

Word GetCounterHash(Word key_hash, uint32_t counter) {
  return counter < kCountersPerHash ? key_hash >> (counter * kRowBits)
                                    : HashWords(key_hash, counter);
}

// The threshold of a row is the highest estimate that it has seen. It precedes the row in the
// pipeline, so a key knows whether it takes the row before it reaches the row.
std::string MakeAddSource(uint32_t depth, bool updates_top_keys) {
  std::string rows = "row index0, counters.0, key_hash\n";
  std::string additions = "add_fetch estimate, counters.0[index0], weight\n";
  for (uint32_t counter = 1; counter < depth; ++counter) {
    rows += counter < kCountersPerHash ? fmt::format("shr bits, key_hash, {}\n", counter * kRowBits)
                                       : fmt::format("hash bits, key_hash, {}\n", counter);
    rows += fmt::format("row index{0}, counters.{0}, bits\n", counter);
    additions += fmt::format(
        "add_fetch count, counters.{0}[index{0}], weight\nmin estimate, estimate, count\n",
        counter);
  }
  return fmt::format(R"(
    .array    sum, counters[{}], threshold, top_hash, top_count
    .argument key_hash, weight
    .result   estimate, total
      row       threshold_index, threshold, key_hash
      {}
      add_fetch total, sum[0], weight
      {}{}
      fetch_max highest, threshold[threshold_index], estimate
      jle       estimate, highest, done
      row       top_index, top_hash, key_hash
      write     top_hash[top_index], key_hash
      write     top_count[top_index], estimate
    done:
      reply)",
                     depth, rows, additions, updates_top_keys ? "" : "jump done");
}

bool HasEveryWord(const MemorySnapshot& snapshot) {
  std::vector<size_t> sizes;
  for (const TableSpec& table : snapshot.tables) {
    if (table.row_count == 0) return false;
    sizes.insert(sizes.end(), table.array_count, table.row_count);
  }
  return std::ranges::equal(sizes, snapshot.arrays, {}, {}, &std::vector<Word>::size);
}

}  // namespace

absl::StatusOr<HeavyHitterReport> HeavyHitterReport::FromSnapshot(MemorySnapshot snapshot) {
  if (!FindSketchDepth(snapshot.tables) || !HasEveryWord(snapshot)) {
    return MakeInvalidArgument(
        "the snapshot lacks the arrays of heavy hitters; set MemoryAccess::snapshot");
  }
  return HeavyHitterReport(std::move(snapshot));
}

std::vector<HeavyHitter> HeavyHitterReport::GetTopKeys(size_t limit) const {
  std::vector<HeavyHitter> keys;
  for (const Word hash : snapshot_.arrays[snapshot_.arrays.size() - 2]) {
    if (hash != 0) keys.push_back({UnhashKey(hash), GetEstimate(UnhashKey(hash))});
  }
  std::ranges::stable_sort(keys, std::greater{}, &HeavyHitter::estimate);
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

uint64_t HeavyHitterReport::GetEstimate(uint64_t key) const {
  const TableSpec& sketch = snapshot_.tables[1];
  uint64_t estimate = UINT64_MAX;
  for (uint32_t counter = 0; counter < sketch.array_count; ++counter) {
    const uint32_t row = GetLinearHashRow(GetCounterHash(HashKey(key), counter), sketch.row_count);
    estimate = std::min(estimate, snapshot_.arrays[kFirstCounterArray + counter][row]);
  }
  return estimate;
}

uint64_t HeavyHitterReport::GetTotal() const { return snapshot_.arrays[0][0]; }

absl::StatusOr<HeavyHitters> HeavyHitters::Open(const Allocation& allocation) {
  const std::optional<uint32_t> depth = FindSketchDepth(allocation.GetInfo().spec.tables);
  if (!depth) return MakeWrongTablesError(allocation, "HeavyHitters");
  return HeavyHitters(allocation, GetSharedProgram(MakeAddSource(*depth, true)),
                      GetSharedProgram(MakeAddSource(*depth, false)));
}

HeavyHitters::HeavyHitters(Allocation allocation, const Program& add_program,
                           const Program& read_program)
    : allocation_(std::move(allocation)),
      add_program_(&add_program),
      read_program_(&read_program) {}

absl::StatusOr<KeyCount> HeavyHitters::Add(Channel& channel, uint64_t key, uint32_t weight) const {
  const std::array<Word, 2> arguments = {HashKey(key), weight};
  return ParseReply(channel.Call(allocation_, GetProgram(weight),
                                 {.arguments = arguments, .idempotent = weight == 0}));
}

bool HeavyHitters::SubmitAdd(Channel& channel, uint64_t key, uint32_t weight, uint64_t tag) const {
  const std::array<Word, 2> arguments = {HashKey(key), weight};
  return channel.Submit(allocation_, GetProgram(weight),
                        {.arguments = arguments, .tag = tag, .idempotent = weight == 0});
}

absl::StatusOr<KeyCount> HeavyHitters::ParseReply(const Completion& completion) {
  if (!completion.IsOk()) return ToStatus(completion);
  if (completion.results.size() != 2) {
    return absl::InternalError("the reply is not that of heavy hitters");
  }
  return KeyCount{completion.results[0], completion.results[1]};
}

absl::StatusOr<HeavyHitterReport> HeavyHitters::Read(Client& client, bool reset) const {
  CAPSULE_ASSIGN_OR_RETURN(
      MemorySnapshot snapshot,
      client.AccessMemory(allocation_.GetId(),
                          {.epoch = allocation_.GetEpoch(), .snapshot = true, .clear = reset}));
  return HeavyHitterReport::FromSnapshot(std::move(snapshot));
}

}  // namespace capsule::services
