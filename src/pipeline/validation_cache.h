// Remembers the verdicts on recently seen programs, by their bytes. It stores no translated code:
// a capsule always runs the program that it carries.
#pragma once

#include <array>
#include <cstring>
#include <memory>

#include "isa/validator.h"

namespace capsule::pipeline {

// A miss costs one validation and one copy, so a tenant that evicts entries slows others by at most
// that much per datagram. Not thread-safe.
class ValidationCache {
 public:
  // Returns isa::ValidateProgram(program), and has the same precondition.
  isa::Validation Validate(const isa::ProgramHeader& program) {
    const size_t size = program.GetProgramBytes();
    if (size > sizeof(ProgramWords)) return isa::ValidateProgram(program);
    const auto* words = reinterpret_cast<const Word*>(&program);
    // Variants of one program tend to differ in their last constant or instruction.
    const size_t index = HashWords(words[0], words[size / sizeof(Word) - 1]) % kEntryCount;
    Entry& entry = entries_[index];
    // Equal headers imply equal sizes, so the comparison reads only words that were stored.
    if (entry.header != words[0] || std::memcmp(programs_[index].data(), words, size) != 0) {
      entry.header = words[0];
      std::memcpy(programs_[index].data(), words, size);
      entry.validation = isa::ValidateProgram(program);
    }
    return entry.validation;
  }

 private:
  static constexpr size_t kEntryCount = 256;

  using ProgramWords = std::array<Word, 1 + isa::kMaxInstructions + isa::kMaxConstants>;

  struct Entry {
    // 0, which no program record starts with, marks an unused entry.
    Word header = 0;
    isa::Validation validation;
  };

  std::array<Entry, kEntryCount> entries_;
  // Uninitialized, so that unused entries touch no page.
  std::unique_ptr<ProgramWords[]> programs_ =
      std::make_unique_for_overwrite<ProgramWords[]>(kEntryCount);
};

}  // namespace capsule::pipeline
