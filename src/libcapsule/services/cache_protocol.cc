#include "services/cache_protocol.h"

#include <fmt/core.h>

#include <map>
#include <mutex>
#include <string>

#include "base/check.h"
#include "base/fork.h"
#include "services/cache_chunks.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// A miss forwards the MissWords, which are `state` and the first value registers.
constexpr std::string_view kReadPrologue = R"(
    .argument key_hash
    .argument key_tail
    .argument sample
    .argument key_tag
    .result   state, value[{register_count}]
    .local    zero
      {find_row}
      time  value.1
      read  value.0, control[zero]
      {apply_seed}
      add   key_tail, key_tail, seed
      add   limit, value.0, value.1
      add   limit, limit, key_tag)";

constexpr std::string_view kPlainRead = R"(
      read  found, stored_hash[index]
      jne   found, key_hash, miss
      read  found_tail, stored_tail[index]
      jne   found_tail, key_tail, miss
      read  state, stored_state[index]
      {}
    miss:
      mov   value.2, sample
      mov   value.3, seed ; With the sample.
      forward zero, value.{})";

constexpr std::string_view kAdmittedRead = R"(
      nonce value.2
      swap  found, stored_hash[index], key_hash
      swap  found_tail, stored_tail[index], key_tail
      jne   found, key_hash, lease
      jne   found_tail, key_tail, lease
      swap_lt state, stored_state[index], limit, value.2
      {}
    lease:
      write stored_state[index], value.2
    miss:
      forward zero, value.2)";

// The time is above any remaining lifetime and below the distance between two tags, which saves a
// constant.
constexpr std::string_view kReplyIfValid = R"(
      sub   lifetime, state, limit
      jgt   lifetime, value.1, miss
      and   head_code, state, {code_mask}
      jgt   head_code, {max_row_code}, miss
      read  value.0, stored_value.0[index], {word_count}
      reply value.{last_word_index})";

constexpr std::string_view kPlainRefetch = R"(
      mov   state, {{missing_chunk_state}}
      mov   value.2, sample
      mov   value.3, seed ; With the sample.
      forward zero, value.{})";

constexpr std::string_view kAdmittedRefetch = R"(
      mov   state, {missing_chunk_state}
      nonce value.2
      write stored_hash[index], key_hash
      write stored_tail[index], key_tail
      write stored_state[index], value.2
      forward zero, value.2)";

constexpr std::string_view kWriteSource = R"(
    .array    control
    .argument header, timeout_ms
    .result   generation
    .local    zero
      read  generation, control[zero]
      forward zero)";

constexpr std::string_view kPartSource = R"(
    .argument transfer_id, index, value_size, is_upload, timeout_ms
      forward 0)";

// An invalidation omits the lines with "slot", and a registration those with "zero".
constexpr std::string_view kInvalidationSource = R"(
    .argument slot_index, expected_slot, desired_slot
    .argument key_hash
    .argument key_tail
    .result   lease, control_word, now
    .local    zero
      {find_row}
      time  now
      read  control_word, control[zero]
      cas   control_word, control[slot_index], expected_slot, desired_slot
      {apply_seed}
      add   key_tail, key_tail, seed
      read  found, stored_hash[index]
      jne   found, key_hash, done
      read  found_tail, stored_tail[index]
      jne   found_tail, key_tail, done
      nonce lease
      write stored_state[index], lease
    done:
      reply)";

constexpr std::string_view kAdmissionSource = R"(
    .argument key_hash, last_key_word
    .argument new_seed
      {find_row}
      fetch_max seed, seeds[bucket], new_seed
      max   seed, seed, new_seed
      add   key_hash, key_hash, seed
      add   last_key_word, last_key_word, seed
      row   index, stored_hash, key_hash ; With the seed.
      nonce lease
      write stored_hash[index], key_hash
      write stored_tail[index], last_key_word
      write stored_state[index], lease
      drop)";

// A lease is unique, so the row that holds it is the key's.
constexpr std::string_view kFillSource = R"(
    .argument key_hash, lease, state, value[{word_count}]
      {find_row}
      {apply_seed}
      cas   found, stored_state[index], lease, state
      jne   found, lease, done
      write stored_value[index], value
    done:
      drop)";

constexpr std::string_view kLookupSource = R"(
    .argument key_hash
    .argument key_tail
    .argument key_tag
    .result   state, value[{word_count}]
      row   index, stored_hash, key_hash
      read  found, stored_hash[index]
      jne   found, key_hash, miss
      read  found_tail, stored_tail[index]
      jne   found_tail, key_tail, miss
      read  state, stored_state[index]
      sub   code, state, key_tag
      jgt   code, {code_mask}, miss
      read  value, stored_value[index]
      reply
    miss:
      reply 0)";

constexpr std::string_view kStoreSource = R"(
    .argument key_hash, last_key_word, state, value[{word_count}]
      row   index, stored_hash, key_hash
      write stored_hash[index], key_hash
      write stored_tail[index], last_key_word
      write stored_state[index], state
      write stored_value[index], value
      drop)";

constexpr std::string_view kFindBucket = R"(
      shr   bucket, key_hash, {}
      row   bucket, seeds, bucket)";

// It follows the access to the control table, whose stage is earlier.
constexpr std::string_view kApplySeed = R"(
      read  seed, seeds[bucket]
      add   key_hash, key_hash, seed
      row   index, stored_hash, key_hash)";

size_t CountValueWords(const CacheLayout& layout) { return layout.GetRowBytes() / sizeof(Word); }

// Omits each line of `source` that mentions one of `omitted_names`, or a key tail or seed that the
// layout lacks.
const Program* AssembleForLayout(const CacheLayout& layout, std::string_view source,
                                 std::vector<std::string_view> omitted_names = {}) {
  constexpr std::string_view kArrays = R"(
    .array control
    .array seeds
    .array stored_hash
    .array stored_tail
    .array stored_state, stored_value[{word_count}])";
  const size_t word_count = CountValueWords(layout);
  const std::string text = fmt::format(
      fmt::runtime(std::string(kArrays).append(source)), fmt::arg("word_count", word_count),
      fmt::arg("last_word_index", word_count - 1),
      fmt::arg("register_count", std::max<size_t>(word_count, kMissNewLease)),
      fmt::arg("code_mask", kStateCodeMask), fmt::arg("max_row_code", layout.GetRowBytes() + 1),
      fmt::arg("missing_chunk_state", kMissingChunkState),
      fmt::arg("find_row", layout.has_seeds ? fmt::format(kFindBucket, kBucketShift)
                                            : "row index, stored_hash, key_hash"),
      fmt::arg("apply_seed", layout.has_seeds ? kApplySeed : ""));
  if (layout.key_bytes == sizeof(Word)) omitted_names.emplace_back("tail");
  if (!layout.has_seeds) omitted_names.emplace_back("seed");
  std::string kept;
  for (size_t start = 0; start < text.size();) {
    const size_t end = std::min(text.find('\n', start), text.size() - 1) + 1;
    const std::string_view line = std::string_view(text).substr(start, end - start);
    const auto is_mentioned = [&](std::string_view name) { return line.find(name) != line.npos; };
    if (std::ranges::none_of(omitted_names, is_mentioned)) kept += line;
    start = end;
  }
  return &GetSharedProgram(kept);
}

const Program* AssembleRead(const CacheLayout& layout, ReadMode mode, Admission admission,
                            bool has_tag) {
  std::vector<std::string_view> omitted_names;
  if (!has_tag) omitted_names.emplace_back("key_tag");
  if (admission != Admission::kByOrigin) omitted_names.emplace_back("sample");
  if (mode != ReadMode::kSingleRow || layout.value_bytes <= kMaxCacheRowBytes) {
    omitted_names.emplace_back("head_code");
  }
  const bool admit = admission == Admission::kImmediate;
  const bool has_seed = admission == Admission::kByOrigin && layout.has_seeds;
  const int last_value_index = admission == Admission::kNone ? 1 : 2 + int{has_seed};
  std::string source(kReadPrologue);
  if (mode == ReadMode::kRefetch) {
    source += admit ? std::string(kAdmittedRefetch) : fmt::format(kPlainRefetch, last_value_index);
  } else {
    source += fmt::format(fmt::runtime(admit ? kAdmittedRead : kPlainRead), kReplyIfValid,
                          last_value_index);
  }
  return AssembleForLayout(layout, source, omitted_names);
}

}  // namespace

OriginCode GetOriginCode(const Completion& completion) {
  const std::span<const Word> words = completion.results;
  if (completion.outcome != Outcome::kEndpointReplied || words.empty()) return kOriginFailed;
  const bool is_valid = words[0] <= kOriginFailed || words[0] == kOriginRetry
                            ? words.size() == 1
                            : (words[0] == kOriginLarge && words.size() == 3 && words[1] > 0 &&
                               words[1] <= kMaxOriginValueBytes) ||
                                  (words[0] == kOriginPart && words.size() == 2);
  return is_valid ? static_cast<OriginCode>(words[0]) : kOriginFailed;
}

[[gnu::cold]] absl::Status MakeOriginError(const Completion& completion) {
  if (!completion.IsOk()) return ToStatus(completion);
  const OriginCode code = GetOriginCode(completion);
  if (code == kOriginAborted || code == kOriginRetry) {
    return MakeError(absl::StatusCode::kAborted, "the write was not applied: {}",
                     completion.payload);
  }
  if (code == kOriginLarge) {
    return MakeError(absl::StatusCode::kOutOfRange,
                     "the value has {} bytes, but SubmitRead carries {}; use Get or PrepareRead",
                     completion.results[1], kMaxCapsuleValueBytes);
  }
  if (completion.outcome != Outcome::kEndpointReplied || completion.results.size() != 1 ||
      completion.results[0] != kOriginFailed) {
    return absl::InternalError("the reply is not that of a cache or its origin");
  }
  return MakeError(absl::StatusCode::kUnknown, "the origin failed: {}", completion.payload);
}

const CachePrograms& CachePrograms::Get(const CacheLayout& layout) {
  static ForkSafeMutex mutex;
  static auto& programs = *new std::map<std::tuple<uint32_t, uint32_t, bool>, CachePrograms>;
  const std::scoped_lock lock(mutex);
  const std::tuple key(layout.key_bytes, layout.value_bytes, layout.has_seeds);
  if (!programs.contains(key)) programs.emplace(key, CachePrograms(layout));
  return programs.at(key);
}

CachePrograms::CachePrograms(const CacheLayout& layout)
    : layout_(layout),
      key_word_count_(layout.key_bytes > sizeof(Word) ? 2 : 1),
      write_program_(&GetSharedProgram(std::string(kWriteSource))),
      part_program_(&GetSharedProgram(std::string(kPartSource))),
      // One program for every value width, because each distinct program of a batch has a cost.
      invalidation_program_(AssembleForLayout({{layout.key_bytes, sizeof(Word)}, layout.has_seeds},
                                              kInvalidationSource, {"slot"})),
      registration_program_(AssembleForLayout({{layout.key_bytes, sizeof(Word)}, layout.has_seeds},
                                              kInvalidationSource, {"zero"})),
      admission_program_(AssembleForLayout(layout, kAdmissionSource)),
      fill_program_(AssembleForLayout(layout, kFillSource)),
      lookup_program_(AssembleForLayout(layout, kLookupSource)),
      store_program_(AssembleForLayout(layout, kStoreSource)) {
  for (const ReadMode mode : {ReadMode::kSingleRow, ReadMode::kHead, ReadMode::kRefetch}) {
    for (const Admission admission :
         {Admission::kNone, Admission::kImmediate, Admission::kByOrigin}) {
      for (const bool has_tag : {false, true}) {
        read_programs_[GetReadIndex(mode, admission, has_tag)] =
            AssembleRead(layout, mode, admission, has_tag);
      }
    }
  }
}

std::optional<std::string_view> CachePrograms::ParseKey(const Forward& forward, CacheKey& key,
                                                        CacheKey::Bytes& buffer) const {
  const std::span<const Word> words = forward.arguments;
  if (words.size() < key_word_count_) return std::nullopt;
  key = {words[0], key_word_count_ == 1 ? 0 : words[1],
         words.size() > key_word_count_ ? words.back() & ~kStateCodeMask : kFullKeyTag};
  if (key.tag != kDigestKeyTag) return key.Decode(key_word_count_, buffer);
  const std::string_view text = forward.payload;
  if (text.size() > layout_.key_bytes || EncodeKey(text, forward.target.allocation_id) != key) {
    return std::nullopt;
  }
  return text;
}

std::chrono::milliseconds CachePrograms::GetClientTimeout(const Forward& forward) const {
  const std::span<const Word> words = forward.arguments;
  if (IsCacheWrite(forward) && words.size() > 1) return DecodeTimeout(words[1]);
  const Word unit_count = words.size() > key_word_count_ ? words.back() & kStateCodeMask : 0;
  return unit_count == 0 ? ChannelOptions().timeout
                         : static_cast<int64_t>(unit_count) * kReadTimeoutUnit;
}

bool CachePrograms::SubmitRegistration(CapsuleSink& sink, const CacheKey& key,
                                       const ControlSwap& swap, uint64_t tag) const {
  const std::array<Word, 5> arguments = {swap.index, swap.expected, swap.desired, key.hash,
                                         key.tail};
  return sink.Submit(*registration_program_,
                     {.arguments = std::span(arguments).first(3 + key_word_count_),
                      .tag = tag,
                      .idempotent = true,
                      .is_follow_up = true,
                      .retry_on_throttle = true});
}

bool CachePrograms::SubmitFill(CapsuleSink& sink, const CacheKey& key, Word lease, Word deadline,
                               std::optional<std::string_view> value, uint32_t placement,
                               uint64_t tag) const {
  // Rounded so that the state with any code is not above the deadline.
  const Word state = key.tag + ((deadline - kStateCodeMask) & ~kStateCodeMask);
  return SubmitValue(sink, *fill_program_,
                     {key.hash, lease, state + (value ? value->size() + 1 : 0)}, value.value_or(""),
                     /*salt=*/lease, placement, tag);
}

bool CachePrograms::SubmitAdmission(CapsuleSink& sink, const CacheKey& key, Word seed,
                                    uint64_t tag) const {
  const std::array<Word, 3> arguments = {key.hash, key.tail, seed};
  return sink.Submit(*admission_program_,
                     {.arguments = std::span(arguments).first(layout_.has_seeds ? 3 : 2),
                      .tag = tag,
                      .expect_reply = false,
                      .is_follow_up = true});
}

bool CachePrograms::SubmitStore(CapsuleSink& sink, const CacheKey& key, std::string_view value,
                                Word salt, uint32_t placement, uint64_t tag) const {
  return SubmitValue(sink, *store_program_, {key.hash, key.tail, key.tag + value.size() + 1}, value,
                     salt, placement, tag);
}

bool CachePrograms::SubmitValue(CapsuleSink& sink, const Program& program, const RowHeader& header,
                                std::string_view value, Word salt, uint32_t placement,
                                uint64_t tag) const {
  const size_t row_bytes = layout_.GetRowBytes();
  const size_t word_count = row_bytes / sizeof(Word);
  const auto submit_row = [&](const Program& row_program, const RowHeader& row_header,
                              std::string_view bytes) {
    std::array<Word, RowHeader().size() + kMaxCacheRowBytes / sizeof(Word)> arguments = {
        row_header[0], row_header[1], row_header[2]};
    bytes.copy(reinterpret_cast<char*>(&arguments[row_header.size()]), row_bytes);
    return sink.Submit(row_program,
                       {.arguments = std::span(arguments).first(row_header.size() + word_count),
                        .tag = tag,
                        .expect_reply = false,
                        .is_follow_up = true});
  };
  if (value.size() <= row_bytes) return submit_row(program, header, value);
  CAPSULE_CHECK(layout_.value_bytes > kMaxCacheRowBytes && value.size() < kStateCodeMask,
                "a fill of {} bytes for value_bytes {}", value.size(), layout_.value_bytes);

  // Concurrent misses share a lease. With distinct IDs, each of their fills would replace the
  // chunks of the one head that succeeded.
  const Word fill_id = ComputeDigest(value, salt ^ header[0])[0] * kPlacementCount + placement;
  for (uint32_t index = 0; index + 1 < CountItemRows(value.size(), row_bytes); ++index) {
    const CacheKey key = MakeChunkKey(header[0], fill_id, index);
    if (!submit_row(*store_program_, {key.hash, key.tail, key.tag + index},
                    value.substr(GetChunkOffset(index, row_bytes)))) {
      return false;
    }
  }
  std::array<char, kMaxCacheRowBytes> head;
  std::memcpy(head.data(), &fill_id, sizeof(Word));
  value.copy(head.data() + sizeof(Word), row_bytes - sizeof(Word));
  return submit_row(program, header, {head.data(), row_bytes});
}

}  // namespace capsule::services
