#include "services/cache_protocol.h"

#include <fmt/core.h>

#include <map>
#include <mutex>
#include <string>

#include "base/check.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// Keeps the lines of `source` that mention the key's tail only if the shape has one.
const Program& AssembleForShape(const CacheShape& shape, const std::string& source) {
  const std::string text = fmt::format(R"(
    .array stored_hash
    .array stored_tail
    .array stored_state, stored_value[{}]
    {})",
                                       shape.value_bytes / sizeof(Word), source);
  std::string kept;
  for (size_t start = 0; start < text.size();) {
    const size_t end = std::min(text.find('\n', start), text.size() - 1) + 1;
    const std::string_view line = std::string_view(text).substr(start, end - start);
    if (shape.key_bytes > sizeof(Word) || line.find("tail") == std::string_view::npos) kept += line;
    start = end;
  }
  return GetSharedProgram(kept);
}

// Without `admit` the row is only read. With it, another key's row is taken and leased.
const Program& AssembleRead(const CacheShape& shape, bool admit, std::string_view on_miss) {
  constexpr std::string_view kMatchKey = R"(
      read  found, stored_hash[index]
      jne   found, key_hash, miss
      read  found_tail, stored_tail[index]
      jne   found_tail, key_tail, miss)";
  constexpr std::string_view kTakeRow = R"(
      swap  found, stored_hash[index], key_hash
      swap  found_tail, stored_tail[index], key_tail
      jne   found, key_hash, lease
      jne   found_tail, key_tail, lease)";
  constexpr std::string_view kLeaseRow = R"(
    lease:
      nonce state
      write stored_state[index], state)";
  return AssembleForShape(
      shape, fmt::format(R"(
    .argument key_hash, key_tag
    .argument key_tail
    .result   state, value[{}]
      row   index, stored_hash, key_hash
      {}
      read  state, stored_state[index]
      sub   length, state, key_tag
      jgt   length, 0xff, miss
      read  value, stored_value[index]
      reply
      {}
    miss:
      {})",
                         shape.value_bytes / sizeof(Word), admit ? kTakeRow : kMatchKey,
                         admit ? kLeaseRow : "", on_miss));
}

constexpr std::string_view kInvalidationSource = R"(
    .argument key_hash, key_tag
    .argument key_tail
    .result   lease
      row   index, stored_hash, key_hash
      read  found, stored_hash[index]
      jne   found, key_hash, done
      read  found_tail, stored_tail[index]
      jne   found_tail, key_tail, done
      nonce lease
      write stored_state[index], lease
    done:
      reply)";

// A lease is unique, so the row that holds it is the key's.
constexpr std::string_view kFillSource = R"(
    .argument key_hash, lease, state, value[{}]
      row   index, stored_hash, key_hash
      cas   found, stored_state[index], lease, state
      jne   found, lease, done
      write stored_value[index], value
    done:
      drop)";

constexpr std::string_view kStoreSource = R"(
    .argument key_hash, last_key_word, state, value[{}]
      row   index, stored_hash, key_hash
      write stored_hash[index], key_hash
      write stored_tail[index], last_key_word
      write stored_state[index], state
      write stored_value[index], value
      drop)";

}  // namespace

const CachePrograms& CachePrograms::Get(const CacheShape& shape) {
  static std::mutex mutex;
  static auto& programs = *new std::map<std::pair<uint32_t, uint32_t>, CachePrograms>;
  const std::scoped_lock lock(mutex);
  const std::pair widths(shape.key_bytes, shape.value_bytes);
  if (!programs.contains(widths)) programs.emplace(widths, CachePrograms(shape));
  return programs.at(widths);
}

CachePrograms::CachePrograms(const CacheShape& shape)
    : shape_(shape),
      read_programs_{&AssembleRead(shape, false, "forward 0, state"),
                     &AssembleRead(shape, true, "forward 0, state")},
      lookup_program_(&AssembleRead(shape, false, "reply state")),
      store_program_(
          &AssembleForShape(shape, fmt::format(kStoreSource, shape.value_bytes / sizeof(Word)))),
      write_program_(&GetSharedProgram(
          fmt::format(".argument words[{}]\nforward 0", static_cast<int>(kWriteWordCount)))),
      // One program for every value width, because each distinct program of a batch has a cost.
      invalidation_program_(
          &AssembleForShape({shape.key_bytes, sizeof(Word)}, std::string(kInvalidationSource))),
      fill_program_(
          &AssembleForShape(shape, fmt::format(kFillSource, shape.value_bytes / sizeof(Word)))) {}

bool CachePrograms::SubmitLookup(Channel& channel, const Allocation& allocation,
                                 const CacheKey& key, uint64_t tag) const {
  return channel.Submit(allocation, *lookup_program_,
                        {.arguments = GetKeyArguments(key), .tag = tag, .idempotent = true});
}

bool CachePrograms::SubmitInvalidation(Channel& channel, const Allocation& allocation,
                                       const CacheKey& key, uint64_t tag) const {
  return channel.Submit(allocation, *invalidation_program_,
                        {.arguments = GetKeyArguments(key), .tag = tag, .idempotent = true});
}

bool CachePrograms::SubmitFill(Channel& channel, const Allocation& allocation, const CacheKey& key,
                               Word lease, std::optional<std::string_view> value,
                               uint64_t tag) const {
  return SubmitValue(channel, allocation, *fill_program_, key, lease, value, tag);
}

bool CachePrograms::SubmitStore(Channel& channel, const Allocation& allocation, const CacheKey& key,
                                std::string_view value, uint64_t tag) const {
  return SubmitValue(channel, allocation, *store_program_, key, key.tail(), value, tag);
}

bool CachePrograms::SubmitValue(Channel& channel, const Allocation& allocation,
                                const Program& program, const CacheKey& key, Word second_word,
                                std::optional<std::string_view> value, uint64_t tag) const {
  constexpr size_t kHeaderWordCount = 3;
  const std::string_view bytes = value.value_or("");
  CAPSULE_CHECK(bytes.size() <= shape_.value_bytes, "a fill of {} bytes for value_bytes {}",
                bytes.size(), shape_.value_bytes);
  std::array<Word, kHeaderWordCount + kMaxCacheValueBytes / sizeof(Word)> arguments = {
      key.hash(), second_word, key.tag() + (value ? bytes.size() : kAbsentLength)};
  bytes.copy(reinterpret_cast<char*>(&arguments[kHeaderWordCount]), bytes.size());
  const size_t word_count = kHeaderWordCount + shape_.value_bytes / sizeof(Word);
  return channel.Submit(
      allocation, program,
      {.arguments = std::span(arguments).first(word_count), .tag = tag, .expect_reply = false});
}

}  // namespace capsule::services
