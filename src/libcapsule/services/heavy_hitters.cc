#include "capsule/services/heavy_hitters.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/fork.h"
#include "base/status.h"
#include "hashing/key_hash.h"
#include "hashing/string_fingerprint.h"
#include "requests/request_id.h"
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

// The arguments of a capsule. A string key is padded with zeros to `key_word_count` words.
class AddArguments {
 public:
  AddArguments(uint64_t key, uint32_t weight, uint32_t key_word_count, Word row_tag,
               std::string_view string_key = {})
      : count_(2 + key_word_count) {
    words_[0] = HashKey(key);
    words_[1] = weight;
    std::fill_n(&words_[2], key_word_count, 0);
    string_key.copy(reinterpret_cast<char*>(&words_[2]), key_word_count * sizeof(Word));
    if (key_word_count > 0) words_[2] ^= row_tag;
  }

  Request MakeRequest(uint64_t tag = 0) const {
    return {.arguments = {words_.data(), count_}, .tag = tag, .idempotent = words_[1] == 0};
  }

 private:
  std::array<Word, kMaxArrays> words_;
  size_t count_;
};

constexpr std::string_view kEncodeKeySource = R"(
      select    stored_hash, key_hash, key_hash, SUBSTITUTE
      eq        is_substitute, stored_hash, SUBSTITUTE
      eq        is_zero, key_hash, 0
      or        stored_count, estimate, is_substitute
      xor       stored_count, stored_count, is_zero)";

// The arrays of the candidate `name`, which is "top" or "runner_up".
std::string DeclareCandidate(std::string_view name, uint32_t key_word_count) {
  return fmt::format(".array {0}_threshold, {0}_hash, {0}_count{1}\n", name,
                     key_word_count > 0 ? fmt::format(", {}_key[{}]", name, key_word_count) : "");
}

// Follows the access to the top threshold. A key that is below it, or that the capsule's key
// displaces, competes for the runner-up row. Ends with that key encoded, if it has won.
std::string MakeRunnerUpSource(uint32_t key_word_count) {
  std::string key_swaps;
  for (uint32_t index = 0; index < key_word_count; ++index) {
    key_swaps += fmt::format("swap key.{0}, top_key.{0}[top_index], key.{0}\n", index);
  }
  return fmt::format(R"(
      row       runner_up_index, runner_up_threshold, key_hash
      jle       estimate, highest, offer_own_key
      {0}
      row       top_index, top_hash, key_hash
      swap      old_hash, top_hash[top_index], stored_hash
      swap      old_count, top_count[top_index], stored_count
      {1}
      jeq       old_hash, 0, done
      jne       old_hash, stored_hash, offer_old_key
      xor       differs, old_count, stored_count
      and       differs, differs, is_substitute
      jeq       differs, 0, done
    offer_old_key:
      mov       stored_hash, old_hash
      mov       stored_count, old_count
      row       runner_up_index, runner_up_threshold, old_hash
      fetch_max second_highest, runner_up_threshold[runner_up_index], highest
      jlt       highest, second_highest, done
      jump      store_key
    offer_own_key:
      fetch_max second_highest, runner_up_threshold[runner_up_index], estimate
      jle       estimate, second_highest, done
      {0}
    store_key:)",
                     kEncodeKeySource, key_swaps);
}

// The threshold of a row is the highest estimate that it has seen. It precedes the row in the
// pipeline, so a key knows whether it takes the row before it reaches the row.
std::string MakeAddSource(const SketchShape& shape, bool updates_top_keys) {
  const uint32_t key_word_count = shape.key_word_count;
  std::string rows = "row index0, counters.0, key_hash\n";
  std::string additions = "add_fetch estimate, counters.0[index0], weight\n";
  for (uint32_t counter = 1; counter < shape.depth; ++counter) {
    rows += counter < kCountersPerHash ? fmt::format("shr bits, key_hash, {}\n", counter * kRowBits)
                                       : fmt::format("hash bits, key_hash, {}\n", counter);
    rows += fmt::format("row index{0}, counters.{0}, bits\n", counter);
    additions += fmt::format(
        "add_fetch count, counters.{0}[index{0}], weight\nmin estimate, estimate, count\n",
        counter);
  }
  const bool has_key = key_word_count > 0;
  const std::string_view last = shape.has_runner_up ? "runner_up" : "top";
  const std::string top_key_update = fmt::format(
      R"(
      fetch_max highest, top_threshold[threshold_index], estimate
      {choose_key}
      row       key_index, {last}_hash, stored_hash
      write     {last}_hash[key_index], stored_hash
      write     {last}_count[key_index], stored_count
      {write_key})",
      fmt::arg("last", last),
      fmt::arg("choose_key", shape.has_runner_up
                                 ? MakeRunnerUpSource(key_word_count)
                                 : fmt::format("jle estimate, highest, done{}", kEncodeKeySource)),
      fmt::arg("write_key", has_key ? fmt::format("write {}_key[key_index], key", last) : ""));
  return fmt::format(
      R"(
    .array    sum, counters[{depth}]
    {candidates}
    .const    SUBSTITUTE {substitute}
    .argument key_hash, weight{key_argument}
    .result   estimate, total
      row       threshold_index, top_threshold, key_hash
      {rows}
      add_fetch total, sum[0], weight
      {additions}
      {top_key_update}
    done:
      reply)",
      fmt::arg("depth", shape.depth), fmt::arg("substitute", kZeroHashSubstitute),
      fmt::arg("candidates",
               DeclareCandidate("top", key_word_count) +
                   (shape.has_runner_up ? DeclareCandidate(last, key_word_count) : "")),
      fmt::arg("key_argument", has_key ? fmt::format(", key[{}]", key_word_count) : ""),
      fmt::arg("rows", rows), fmt::arg("additions", additions),
      fmt::arg("top_key_update", updates_top_keys ? top_key_update : ""));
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
  const std::optional<SketchShape> shape = FindSketchShape(snapshot.tables);
  if (!shape || !HasEveryWord(snapshot)) {
    return MakeInvalidArgument(
        "the snapshot lacks the arrays of heavy hitters; set MemoryAccess::snapshot");
  }
  return HeavyHitterReport(std::move(snapshot), shape->fingerprint_key);
}

std::vector<HeavyHitter> HeavyHitterReport::GetTopKeys(size_t limit) const {
  std::vector<HeavyHitter> keys;
  // After a shrink, a key can be both candidates of its row.
  absl::flat_hash_set<uint64_t> listed_keys;
  size_t array_index = 0;
  for (const TableSpec& table : snapshot_.tables) {
    const auto arrays = std::span(snapshot_.arrays).subspan(array_index, table.array_count);
    array_index += table.array_count;
    if (table.policy != TablePolicy::kKeyed) continue;
    std::vector<Word> row(arrays.size());
    for (size_t index = 0; index < table.row_count; ++index) {
      if (arrays[0][index] == 0) continue;
      std::ranges::transform(arrays, row.begin(), [&](const auto& array) { return array[index]; });
      const uint64_t key = DecodeTopKey(row);
      if (!listed_keys.insert(key).second) continue;
      keys.push_back({key, GetEstimate(key), DecodeStringKey(row, fingerprint_key_)});
    }
  }
  std::ranges::stable_sort(keys, std::greater{}, &HeavyHitter::estimate);
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

uint64_t HeavyHitterReport::GetOmittedCountBound() const {
  const size_t last_threshold_index =
      snapshot_.arrays.size() - snapshot_.tables.back().array_count - 1;
  return std::ranges::max(snapshot_.arrays[last_threshold_index]);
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
  return GetEstimate(ComputeFingerprint(fingerprint_key_, key));
}

uint64_t HeavyHitterReport::GetTotal() const { return snapshot_.arrays[0][0]; }

struct HeavyHitters::UnansweredResets {
  // Returns nothing unless a reset of `epoch` is unanswered. Discards those of other epochs.
  std::optional<std::string> TakeRequestId(uint32_t epoch) {
    const std::scoped_lock lock(mutex);
    std::erase_if(requests, [epoch](const auto& request) { return request.first != epoch; });
    if (requests.empty() || owner.IsInherited()) return std::nullopt;
    std::string request_id = std::move(requests.front().second);
    requests.erase(requests.begin());
    return request_id;
  }

  ForkSafeMutex mutex;
  // A forked child must not report the same counts as its parent.
  const ProcessOwner owner;
  // The epoch and the request ID of each.
  std::vector<std::pair<uint32_t, std::string>> requests;
};

absl::StatusOr<HeavyHitters> HeavyHitters::Open(const Allocation& allocation) {
  const std::optional<SketchShape> shape = FindSketchShape(allocation.GetInfo().spec.tables);
  if (!shape) return MakeWrongTablesError(allocation, "HeavyHitters");
  return HeavyHitters(allocation, *shape);
}

HeavyHitters::HeavyHitters(Allocation allocation, const SketchShape& shape)
    : allocation_(std::move(allocation)),
      key_word_count_(shape.key_word_count),
      fingerprint_key_(shape.fingerprint_key),
      row_tag_(ComputeRowTag(shape.fingerprint_key)),
      add_program_(&GetSharedProgram(MakeAddSource(shape, true))),
      read_program_(&GetSharedProgram(MakeAddSource(shape, false))),
      unanswered_resets_(std::make_shared<UnansweredResets>()) {}

absl::StatusOr<KeyCount> HeavyHitters::Add(Channel& channel, uint64_t key, uint32_t weight) const {
  const AddArguments arguments(key, weight, key_word_count_, row_tag_);
  return ParseReply(channel.Call(allocation_, GetProgram(weight), arguments.MakeRequest()));
}

bool HeavyHitters::SubmitAdd(Channel& channel, uint64_t key, uint32_t weight, uint64_t tag) const {
  const AddArguments arguments(key, weight, key_word_count_, row_tag_);
  return channel.Submit(allocation_, GetProgram(weight), arguments.MakeRequest(tag));
}

absl::StatusOr<KeyCount> HeavyHitters::Add(Channel& channel, std::string_view key,
                                           uint32_t weight) const {
  CAPSULE_RETURN_IF_ERROR(ValidateKey(key));
  const AddArguments arguments(ComputeFingerprint(fingerprint_key_, key), weight, key_word_count_,
                               row_tag_, key);
  return ParseReply(channel.Call(allocation_, GetProgram(weight), arguments.MakeRequest()));
}

absl::Status HeavyHitters::SubmitAdd(Channel& channel, std::string_view key, uint32_t weight,
                                     uint64_t tag) const {
  CAPSULE_RETURN_IF_ERROR(ValidateKey(key));
  const AddArguments arguments(ComputeFingerprint(fingerprint_key_, key), weight, key_word_count_,
                               row_tag_, key);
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

absl::StatusOr<MemorySnapshot> HeavyHitters::TakeSnapshotAndClear(Client& client,
                                                                  uint32_t epoch) const {
  std::optional<std::string> request_id = unanswered_resets_->TakeRequestId(epoch);
  const bool is_repeat = request_id.has_value();
  if (!request_id) {
    CAPSULE_ASSIGN_OR_RETURN(request_id, client.FetchRequestId());
  }
  absl::StatusOr<MemorySnapshot> snapshot =
      client.AccessMemory(allocation_.GetId(), {.epoch = epoch, .snapshot = true, .clear = true},
                          {.request_id = *request_id, .is_request_id_unused = !is_repeat});
  const absl::Status& status = snapshot.status();
  const bool is_dropped = is_repeat && requests::IsDroppedResultError(status);
  if (absl::IsUnavailable(status) || absl::IsCancelled(status) ||
      (absl::IsUnknown(status) && !is_dropped)) {
    const std::scoped_lock lock(unanswered_resets_->mutex);
    unanswered_resets_->requests.emplace_back(epoch, *request_id);
  }
  return snapshot;
}

absl::StatusOr<HeavyHitterReport> HeavyHitters::Read(Client& client, bool reset,
                                                     std::optional<uint32_t> epoch) const {
  const MemoryAccess access = {.epoch = epoch.value_or(allocation_.GetEpoch()), .snapshot = true};
  CAPSULE_ASSIGN_OR_RETURN(MemorySnapshot snapshot,
                           reset ? TakeSnapshotAndClear(client, access.epoch)
                                 : client.AccessMemory(allocation_.GetId(), access));
  return HeavyHitterReport::FromSnapshot(std::move(snapshot));
}

}  // namespace capsule::services
