#include "hashing/string_fingerprint.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "hashing/key_hash.h"

namespace capsule::services {
namespace {

static_assert(sizeof(FingerprintKey) == crypto_shorthash_siphash24_KEYBYTES);

// In a top-key row, after the hash and the count.
constexpr size_t kStringOffset = 2;

bool IsNonzero(Word word) { return word != 0; }

// The first row of `arrays` that has a key. Empty if there is none, or an array lacks it.
std::vector<Word> FindUsedRow(std::span<const std::span<const Word>> arrays) {
  const size_t index = std::ranges::find_if(arrays[0], IsNonzero) - arrays[0].begin();
  std::vector<Word> row;
  for (const std::span<const Word> array : arrays) {
    if (index >= array.size()) return {};
    row.push_back(array[index]);
  }
  return row;
}

std::string GetPaddedString(std::span<const Word> row,
                            const std::optional<FingerprintKey>& fingerprint_key) {
  std::vector<Word> words(row.begin() + kStringOffset, row.end());
  if (!words.empty()) words[0] ^= ComputeRowTag(fingerprint_key);
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(Word)};
}

}  // namespace

std::optional<FingerprintKey> TakeFingerprintKey(std::string& table_name) {
  FingerprintKey key;
  const size_t key_offset = table_name.find(':') + 1;
  if (key_offset == 0 || table_name.size() != key_offset + 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), &table_name[key_offset], 2 * key.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  table_name.resize(key_offset - 1);
  return key;
}

uint64_t ComputeFingerprint(const std::optional<FingerprintKey>& fingerprint_key,
                            std::string_view text) {
  if (fingerprint_key) {
    std::array<unsigned char, crypto_shorthash_siphash24_BYTES> bytes;
    crypto_shorthash_siphash24(bytes.data(), reinterpret_cast<const unsigned char*>(text.data()),
                               text.size(), fingerprint_key->data());
    return std::bit_cast<uint64_t>(bytes);
  }
  Word fingerprint = MixWord(text.size() + kHashIncrement);
  for (size_t offset = 0; offset < text.size(); offset += sizeof(Word)) {
    Word word = 0;
    text.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
    fingerprint = MixWord(fingerprint + word);
  }
  return fingerprint;
}

Word ComputeRowTag(const std::optional<FingerprintKey>& fingerprint_key) {
  // Longer than any string key, so the tag reveals no fingerprint that is in use.
  return fingerprint_key
             ? ComputeFingerprint(fingerprint_key, std::string(kMaxArrays * sizeof(Word), '\0'))
             : 0;
}

uint64_t DecodeTopKey(std::span<const Word> row) {
  const bool is_zero = row[0] == kZeroHashSubstitute && row[1] % 2 == 0;
  return UnhashKey(is_zero ? 0 : row[0]);
}

std::optional<std::string> DecodeStringKey(std::span<const Word> row,
                                           const std::optional<FingerprintKey>& fingerprint_key) {
  std::string key = GetPaddedString(row, fingerprint_key);
  // The row does not store the key's length: it is the one that gives the fingerprint.
  for (; ComputeFingerprint(fingerprint_key, key) != DecodeTopKey(row); key.pop_back()) {
    if (!key.ends_with('\0')) return std::nullopt;
  }
  return key;
}

absl::Status CheckLoadedFingerprints(std::span<const TableSpec> tables,
                                     std::span<const std::span<const Word>> arrays) {
  if (tables.size() < 4 || tables[0].name != "total" || tables[2].name != "thresholds" ||
      tables[3].name != "top" || tables[3].array_count <= kStringOffset) {
    return absl::OkStatus();
  }
  std::string sketch_name = tables[1].name;
  const std::optional<FingerprintKey> key = TakeFingerprintKey(sketch_name);
  const size_t top_index = tables[0].array_count + tables[1].array_count + tables[2].array_count;
  // The switch refuses a load with too few arrays.
  if (sketch_name != "sketch" || arrays.size() < top_index + tables[3].array_count ||
      std::ranges::none_of(arrays.subspan(tables[0].array_count),
                           [](auto array) { return std::ranges::any_of(array, IsNonzero); })) {
    return absl::OkStatus();
  }
  // The first key that is counted takes a row, and no resize empties the table.
  const std::vector<Word> row = FindUsedRow(arrays.subspan(top_index, tables[3].array_count));
  if (!row.empty() && (GetPaddedString(row, key).find_first_not_of('\0') == std::string::npos ||
                       DecodeStringKey(row, key))) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      "the table \"top\" of the load does not show this allocation's fingerprint key, which is "
      "part of the name of table 1; load whole snapshots of heavy hitters with string keys, into "
      "an allocation that was created with the snapshot's tables");
}

}  // namespace capsule::services
