// Copying of a few words on the packet path.
#pragma once

#include <cstring>
#include <span>

#include "capsule/limits.h"

namespace capsule {

// Returns the end of the copy. For up to a few dozen words this beats both a call to memcpy and the
// `rep movsq` that GCC emits for it; see journal/interpreter.md.
inline Word* CopyWords(std::span<const Word> source, Word* destination) {
  size_t index = 0;
  for (; index + 2 <= source.size(); index += 2) {
    std::memcpy(destination + index, &source[index], 2 * sizeof(Word));
    // Keeps the compiler from turning the loop back into memcpy.
    asm("" : "+r"(index));
  }
  if (index < source.size()) destination[index] = source[index];
  return destination + source.size();
}

// CopyWords for words that the caller may just have stored. A load that is wider than those stores
// waits until every earlier store has reached the cache, which for one to a lane takes a miss.
inline Word* CopyRecentWords(const void* source, size_t count, Word* destination) {
  for (size_t index = 0; index < count; ++index) {
    std::memcpy(destination + index, static_cast<const Word*>(source) + index, sizeof(Word));
    asm("" : "+r"(index));
  }
  return destination + count;
}

// A call to memcpy. For a size with a known bound GCC would emit the slower `rep movsq`.
inline void CopyBytes(std::span<const std::byte> source, void* destination) {
  size_t size = source.size();
  asm("" : "+r"(size));
  std::memcpy(destination, source.data(), size);
}

// Copies `count` words between sequences whose elements are the given numbers of words apart.
template <size_t kSourceStride, size_t kDestinationStride>
[[gnu::always_inline]] inline void CopyStridedWords(const Word* source, size_t count,
                                                    Word* destination) {
  const auto copy = [&](size_t chunk_size) {
    for (size_t index = 0; index < chunk_size; ++index) {
      Word word = source[index * kSourceStride];
      // Keeps the compiler from vectorizing, whose setup costs more than a short copy.
      asm("" : "+r"(word));
      destination[index * kDestinationStride] = word;
    }
    source += chunk_size * kSourceStride;
    destination += chunk_size * kDestinationStride;
  };
  for (; count >= 8; count -= 8) {
    copy(8);
    // Keeps the compiler from computing the final pointers a second time.
    asm("" : "+r"(count));
  }
  if ((count & 4) != 0) copy(4);
  if ((count & 2) != 0) copy(2);
  if ((count & 1) != 0) copy(1);
}

}  // namespace capsule
