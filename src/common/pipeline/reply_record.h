// Writes the header of a reply record, into a datagram, a lane or a stored answer.
#pragma once

#include <concepts>
#include <cstring>

#include "wire/format.h"

namespace capsule::pipeline {

inline constexpr size_t kReplyHeaderWords = sizeof(wire::ReplyHeader) / sizeof(Word);

// Returns the end of the words.
Word* StoreWords(Word* destination, std::same_as<Word> auto... words) {
  (std::memcpy(destination++, &words, sizeof(Word)), ...);
  return destination;
}

// Returns where the results go. A copy of the structure would store each field and load the words,
// which waits until the stores have retired.
inline Word* StoreReplyHeader(const wire::ReplyHeader& header, Word* record) {
  return StoreWords(record,
                    static_cast<Word>(header.type) | Word{header.flags} << 8 |
                        Word{header.result_count} << 16 | static_cast<Word>(header.status) << 24 |
                        Word{header.payload_size} << 32 | Word{header.instruction_index} << 48,
                    header.request_id, header.epoch | Word{header.version} << 32);
}

}  // namespace capsule::pipeline
