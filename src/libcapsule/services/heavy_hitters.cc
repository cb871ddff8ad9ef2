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
// The top-key table stores the hash 0 as this, which selects the same row, and with an even count.
// The key that has this hash is stored with an odd count.
constexpr Word kZeroHashSubstitute = Word{1} << 63;

Word GetCounterHash(Word key_hash, uint32_t counter) {
  return counter < kCountersPerHash ? key_hash >> (counter * kRowBits)
                                    : HashWords(key_hash, counter);
}

uint64_t GetFingerprint(std::string_view key) {
  Word fingerprint = MixWord(key.size() + kHashIncrement);
  for (size_t offset = 0; offset < key.size(); offset += sizeof(Word)) {
    Word word = 0;
    key.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
    fingerprint = MixWord(fingerprint + word);
  }
  return fingerprint;
}

// The arguments of a capsule. A string key is padded with zeros to `key_word_count` words.
class AddArguments {
 public:
  AddArguments(uint64_t key, uint32_t weight, uint32_t key_word_count,
               std::string_view string_key = {})
      : count_(2 + key_word_count) {
    words_[0] = HashKey(key);
    words_[1] = weight;
    std::fill_n(&words_[2], key_word_count, 0);
    string_key.copy(reinterpret_cast<char*>(&words_[2]), key_word_count * sizeof(Word));
  }

  Request MakeRequest(uint64_t tag = 0) const {
    return {.arguments = {words_.data(), count_}, .tag = tag, .idempotent = words_[1] == 0};
  }

 private:
  std::array<Word, kMaxArrays> words_;
  size_t count_;
};

// The row does not store the key's length: it is the one that gives the fingerprint.
std::optional<std::string> ReadStringKey(std::span<const std::vector<Word>> key_arrays, size_t row,
                                         uint64_t fingerprint) {
  std::string key;
  for (const std::vector<Word>& array : key_arrays)
    key.append(reinterpret_cast<const char*>(&array[row]), sizeof(Word));
  for (; GetFingerprint(key) != fingerprint; key.pop_back()) {
    if (!key.ends_with('\0')) return std::nullopt;
  }
  return key;
}

// The threshold of a row is the highest estimate that it has seen. It precedes the row in the
// pipeline, so a key knows whether it takes the row before it reaches the row.
std::string MakeAddSource(uint32_t depth, uint32_t key_word_count, bool updates_top_keys) {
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
  const bool has_key = key_word_count > 0;
  return fmt::format(
      R"(
    .array    sum, counters[{}], threshold, top_hash, top_count
    .const    SUBSTITUTE {}
    .argument key_hash, weight
    {}
    .result   estimate, total
      row       threshold_index, threshold, key_hash
      {}
      add_fetch total, sum[0], weight
      {}{}
      fetch_max highest, threshold[threshold_index], estimate
      jle       estimate, highest, done
      row       top_index, top_hash, key_hash
      select    stored_hash, key_hash, key_hash, SUBSTITUTE
      eq        is_substitute, stored_hash, SUBSTITUTE
      eq        is_zero, key_hash, 0
      or        stored_count, estimate, is_substitute
      xor       stored_count, stored_count, is_zero
      write     top_hash[top_index], stored_hash
      write     top_count[top_index], stored_count
      {}
    done:
      reply)",
      depth, kZeroHashSubstitute,
      has_key ? fmt::format(".array top_key[{0}]\n.argument key[{0}]", key_word_count) : "", rows,
      additions, updates_top_keys ? "" : "jump done",
      has_key ? "write top_key[top_index], key" : "");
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
  if (!FindSketchShape(snapshot.tables) || !HasEveryWord(snapshot)) {
    return MakeInvalidArgument(
        "the snapshot lacks the arrays of heavy hitters; set MemoryAccess::snapshot");
  }
  return HeavyHitterReport(std::move(snapshot));
}

std::vector<HeavyHitter> HeavyHitterReport::GetTopKeys(size_t limit) const {
  std::vector<HeavyHitter> keys;
  const auto top_arrays = std::span(snapshot_.arrays).last(snapshot_.tables.back().array_count);
  for (size_t row = 0; row < top_arrays[0].size(); ++row) {
    if (top_arrays[0][row] == 0) continue;
    const bool is_zero = top_arrays[0][row] == kZeroHashSubstitute && top_arrays[1][row] % 2 == 0;
    const uint64_t key = UnhashKey(is_zero ? 0 : top_arrays[0][row]);
    keys.push_back({key, GetEstimate(key), ReadStringKey(top_arrays.subspan(2), row, key)});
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

uint64_t HeavyHitterReport::GetEstimate(std::string_view key) const {
  return GetEstimate(GetFingerprint(key));
}

uint64_t HeavyHitterReport::GetTotal() const { return snapshot_.arrays[0][0]; }

absl::StatusOr<HeavyHitters> HeavyHitters::Open(const Allocation& allocation) {
  const std::optional<SketchShape> shape = FindSketchShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "HeavyHitters");
  return HeavyHitters(allocation, shape->depth, shape->key_word_count);
}

HeavyHitters::HeavyHitters(Allocation allocation, uint32_t depth, uint32_t key_word_count)
    : allocation_(std::move(allocation)),
      key_word_count_(key_word_count),
      add_program_(&GetSharedProgram(MakeAddSource(depth, key_word_count, true))),
      read_program_(&GetSharedProgram(MakeAddSource(depth, key_word_count, false))) {}

absl::StatusOr<KeyCount> HeavyHitters::Add(Channel& channel, uint64_t key, uint32_t weight) const {
  const AddArguments arguments(key, weight, key_word_count_);
  return ParseReply(channel.Call(allocation_, GetProgram(weight), arguments.MakeRequest()));
}

bool HeavyHitters::SubmitAdd(Channel& channel, uint64_t key, uint32_t weight, uint64_t tag) const {
  const AddArguments arguments(key, weight, key_word_count_);
  return channel.Submit(allocation_, GetProgram(weight), arguments.MakeRequest(tag));
}

absl::StatusOr<KeyCount> HeavyHitters::Add(Channel& channel, std::string_view key,
                                           uint32_t weight) const {
  CAPSULE_RETURN_IF_ERROR(ValidateKey(key));
  const AddArguments arguments(GetFingerprint(key), weight, key_word_count_, key);
  return ParseReply(channel.Call(allocation_, GetProgram(weight), arguments.MakeRequest()));
}

absl::Status HeavyHitters::SubmitAdd(Channel& channel, std::string_view key, uint32_t weight,
                                     uint64_t tag) const {
  CAPSULE_RETURN_IF_ERROR(ValidateKey(key));
  const AddArguments arguments(GetFingerprint(key), weight, key_word_count_, key);
  return channel.Submit(allocation_, GetProgram(weight), arguments.MakeRequest(tag))
             ? absl::OkStatus()
             : MakeChannelFullError();
}

absl::Status HeavyHitters::ValidateKey(std::string_view key) const {
  if (key.size() <= key_word_count_ * sizeof(Word)) return absl::OkStatus();
  return MakeInvalidArgument("the key has {} bytes, but the tables were made with key_bytes {}",
                             key.size(), key_word_count_ * sizeof(Word));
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
