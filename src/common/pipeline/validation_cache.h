// Remembers the summaries of recently seen programs, by their bytes. It stores no translated code:
// a capsule always runs the program that it carries.
#pragma once

#include <array>
#include <cstring>
#include <vector>

#include "base/prefetch.h"
#include "pipeline/program_summary.h"

namespace capsule::pipeline {

// A miss costs one validation and one copy, so a tenant that evicts entries slows others by at most
// that much per datagram. Not thread-safe.
class ValidationCache {
 public:
  ValidationCache() { entries_.reserve(2 * kSetCount); }

  // Returns SummarizeProgram(program) with its `identity` set, and has the same precondition.
  // The result is valid until the next call.
  const ProgramSummary& Summarize(const isa::ProgramHeader& program) {
    const size_t size = program.GetProgramBytes();
    if (size > sizeof(ProgramWords)) return oversized_summary_ = SummarizeProgram(program);
    const auto* words = reinterpret_cast<const Word*>(&program);
    // Variants of one program tend to differ in their last constant or instruction.
    const Word hash = (words[0] ^ words[size / sizeof(Word) - 1]) * 0x9e3779b97f4a7c15;
    std::array<uint8_t, 2>& numbers = entry_numbers_[(hash >> 32) * kSetCount >> 32];
    for (const uint8_t number : numbers) {
      // Equal headers imply equal sizes, so the comparison reads only words that were stored.
      if (number != 0 && entries_[number - 1].words[0] == words[0] &&
          std::memcmp(entries_[number - 1].words.data(), words, size) == 0) [[likely]] {
        return entries_[number - 1].summary;
      }
    }
    std::swap(numbers[0], numbers[1]);
    if (numbers[0] == 0) {
      entries_.emplace_back();
      numbers[0] = entries_.size();
    }
    Entry& entry = entries_[numbers[0] - 1];
    entry.summary = SummarizeProgram(program);
    std::memcpy(entry.words.data(), words, size);
    entry.summary.identity = ++last_identity_;
    return entry.summary;
  }

  // Does nothing if there are too many.
  void PrefetchEntries() const {
    constexpr size_t kMaxEntryCount = 48;
    constexpr size_t kTypicalEntryBytes = 256;
    if (entries_.size() > kMaxEntryCount) return;
    PrefetchBytes(&entry_numbers_, sizeof(entry_numbers_));
    for (const Entry& entry : entries_) PrefetchBytes(&entry, kTypicalEntryBytes);
  }

 private:
  static constexpr size_t kSetCount = 127;

  using ProgramWords = std::array<Word, 1 + isa::kMaxInstructions + isa::kMaxConstants>;

  struct alignas(64) Entry {
    ProgramSummary summary;
    ProgramWords words;
  };

  // By hash, the newer first: an entry's index plus one, or 0. The entries in use are thus on few
  // pages.
  std::array<std::array<uint8_t, 2>, kSetCount> entry_numbers_ = {};
  uint64_t last_identity_ = 0;
  std::vector<Entry> entries_;
  ProgramSummary oversized_summary_;
};

}  // namespace capsule::pipeline
