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

}  // namespace capsule
