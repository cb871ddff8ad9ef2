// The sizes of the values of recent misses, which a client's sample of a read does not have.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "services/cache_protocol.h"

namespace capsule::services {

// Direct-mapped, in 1 MiB.
class MissSizes {
 public:
  [[gnu::noinline]] void RecordSize(Word key_hash, size_t value_size) {
    entries_[key_hash % kEntryCount] = {
        MakeFingerprint(key_hash),
        static_cast<uint16_t>(std::min<size_t>(value_size, kMaxCacheValueBytes + 1))};
  }

  // At most kMaxCacheValueBytes + 1.
  std::optional<size_t> FindSize(Word key_hash) const {
    const Entry entry = entries_[key_hash % kEntryCount];
    if (entry.fingerprint != MakeFingerprint(key_hash)) return std::nullopt;
    return entry.value_size;
  }

 private:
  static constexpr size_t kEntryCount = 1 << 18;

  struct Entry {
    uint16_t fingerprint = 0;
    uint16_t value_size = 0;
  };

  static uint16_t MakeFingerprint(Word key_hash) { return key_hash >> 48 | 1; }

  std::vector<Entry> entries_{kEntryCount};
};

}  // namespace capsule::services
