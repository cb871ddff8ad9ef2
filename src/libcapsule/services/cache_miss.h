// A read that the origin has to answer.
#pragma once

#include <array>

#include "capsule/services/cache_origin.h"
#include "services/cache_overload_policy.h"
#include "services/cache_protocol.h"

namespace capsule::services {

// The class of a read. Null if it has none yet.
using ReadCounter = uint64_t CacheOriginCounters::*;

struct CacheMiss {
  enum class Source : uint8_t {
    kSwitch,
    // The client came directly, so there are no words.
    kBypass,
    // The origin has invalidated the key for the client, and `words` answered that.
    kInvalidation,
    // The same after a write. No client waits.
    kRefill,
  };

  bool HasWord(MissWord word) const { return word < word_count; }

  ReplyTarget target{};
  CacheKey key{};
  RequestTiming timing{};
  Source source = Source::kSwitch;
  uint8_t word_count = 0;
  std::array<Word, kMissWordCount> words{};
};

}  // namespace capsule::services
