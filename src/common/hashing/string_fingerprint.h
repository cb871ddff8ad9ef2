// The 64-bit value by which heavy hitters count a string key, and how their top-key rows store it.
#pragma once

#include <absl/status/status.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "capsule/allocation.h"

namespace capsule::services {

using FingerprintKey = std::array<unsigned char, 16>;

// The top-key table stores the hash 0 as this, which selects the same row, and with an even count.
// The key that has this hash is stored with an odd count.
inline constexpr Word kZeroHashSubstitute = Word{1} << 63;

// Removes a colon and a hexadecimal key from the end of `table_name`, if it has them.
std::optional<FingerprintKey> TakeFingerprintKey(std::string& table_name);

// SipHash-2-4, so that nobody without `fingerprint_key` can choose a string that counts as another.
// Tables from releases before 0.3.0 have no key, and their contents need the unkeyed function.
uint64_t ComputeFingerprint(const std::optional<FingerprintKey>& fingerprint_key,
                            std::string_view text);

// It is XORed into the first word of the string in a top-key row. So a row shows its FingerprintKey
// even if the string is all zeros, as it is for an integer key.
Word ComputeRowTag(const std::optional<FingerprintKey>& fingerprint_key);

// Both take the words of one row of a top-key table: the hash, the count and the padded string.
uint64_t DecodeTopKey(std::span<const Word> row);
// Returns nothing for an integer key, and for a string of another `fingerprint_key`.
std::optional<std::string> DecodeStringKey(std::span<const Word> row,
                                           const std::optional<FingerprintKey>& fingerprint_key);

// Fails if `tables` are those of heavy hitters with string keys, and `arrays` has counts that may
// have been made with another FingerprintKey. An array may be empty.
absl::Status CheckLoadedFingerprints(std::span<const TableSpec> tables,
                                     std::span<const std::span<const Word>> arrays);

}  // namespace capsule::services
