// Compresses the entries of a bundle. A tenant's records mostly repeat its earlier ones, so each is
// sent as its difference from one of those. docs/agent.md has the format.
//
// Nothing is kept between bundles, so a lost one affects no other. A record is compared only with
// one of the same owner, so the size of a bundle tells no tenant about another's data.
#pragma once

#include "port/tunnel_format.h"

namespace capsule::port {

// Of a bundle's entries, before and after compression.
inline constexpr size_t kMaxBundleWords = 1024;
inline constexpr size_t kMaxCompressedBytes = kMaxBodyBytes - sizeof(BundleHeader);
// Later segments of a bundle cannot be a base.
inline constexpr size_t kMaxBaseCount = UINT8_MAX;

// True if an entry with `body`, a multiple of 8 bytes, is sure to fit an empty bundle.
bool FitsBundle(std::span<const std::byte> body);

// Not thread-safe.
class BundleEncoder {
 public:
  // `entry` is an EntryHeader and what follows it, and must stay valid until Clear. `tenant_id`
  // tells apart the owners of entries with the same ports. Returns false if the bundle has no room.
  // Clear must then precede the next call.
  bool AppendEntry(std::span<const Word> entry, uint32_t tenant_id);
  void Clear() { byte_count_ = word_count_ = base_count_ = 0; }

  std::span<const std::byte> bytes() const { return std::span(bytes_).first(byte_count_); }

 private:
  // The header and the references of an entry, or one record.
  struct Segment {
    const Word* words = nullptr;
    // A secret in the record, or else its ports and tenant.
    Word owner = 0;
    uint32_t word_count = 0;
    uint8_t record_type = 0;
  };

  static Segment FindFirstRecord(std::span<const Word> words, Word default_owner);
  std::byte* AppendSegment(const Segment& segment, std::byte* output);

  size_t byte_count_ = 0;
  size_t word_count_ = 0;
  size_t base_count_ = 0;
  std::array<Segment, kMaxBaseCount> bases_;
  // By the hash of a segment. An element may be left from an earlier bundle.
  std::array<uint8_t, 1024> base_indexes_ = {};
  // With room for an entry that does not fit.
  std::array<std::byte, 3 * kMaxDatagramBytes> bytes_;
};

// Returns the entries, which it writes to `words`, or nothing if `bytes` is malformed.
std::span<const std::byte> DecodeBundle(std::span<const std::byte> bytes,
                                        std::array<Word, kMaxBundleWords>& words);

}  // namespace capsule::port
