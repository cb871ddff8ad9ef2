// Remembers the summaries of recently seen programs, by their bytes. It stores no translated code:
// a capsule always runs the bytes that it carries.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "base/prefetch.h"
#include "pipeline/program_summary.h"

namespace capsule::pipeline {

// A miss costs one validation and one copy, so a tenant that evicts entries slows others by at most
// that much per datagram or frame. Not thread-safe.
class ValidationCache {
 public:
  using ProgramWords = std::array<Word, 1 + isa::kMaxInstructions + isa::kMaxConstants>;

  struct alignas(64) Entry {
    const isa::ProgramHeader& program() const {
      return *reinterpret_cast<const isa::ProgramHeader*>(words.data());
    }

    // Has its `identity` set.
    ProgramSummary summary;
    // Only the header, if the program is too long.
    ProgramWords words;
  };

  ValidationCache() { entries_.reserve(kWayCount * kSetCount); }

  // In both, `header` is the first of `words`, which another process may be changing. As many words
  // must be readable as it implies, unless those exceed ProgramWords.

  // Returns the entry whose words equal the program's, or null.
  const Entry* Find(Word header, const Word* words) const {
    const size_t count = CountStoredWords(header);
    for (const uint8_t number : entry_numbers_[GetSetIndex(header, words[count - 1])]) {
      if (number == 0) break;
      // Equal headers imply equal sizes, so the comparison reads only words that were stored.
      const Entry& entry = entries_[number - 1];
      if (entry.words[0] == header &&
          std::memcmp(&entry.words[1], &words[1], (count - 1) * sizeof(Word)) == 0) [[likely]] {
        return &entry;
      }
    }
    return nullptr;
  }
  // Copies the program, and validates the copy. It may overwrite another entry.
  [[gnu::noinline]] const Entry& Insert(Word header, const Word* words) {
    const size_t count = CountStoredWords(header);
    std::array<uint8_t, kWayCount>& numbers = entry_numbers_[GetSetIndex(header, words[count - 1])];
    std::ranges::rotate(numbers, numbers.end() - 1);
    if (numbers[0] == 0) {
      entries_.emplace_back();
      numbers[0] = entries_.size();
    }
    Entry& entry = entries_[numbers[0] - 1];
    std::memcpy(entry.words.data(), words, count * sizeof(Word));
    entry.words[0] = header;
    entry.summary = count == CountWords(header) ? SummarizeProgram(entry.program())
                                                : ProgramSummary{{isa::Violation::kHeader}};
    entry.summary.identity = ++last_identity_;
    return entry;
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
  static constexpr size_t kSetCount = 63;
  static constexpr size_t kWayCount = 4;

  static size_t CountWords(Word header) {
    return std::bit_cast<isa::ProgramHeader>(header).GetProgramBytes() / sizeof(Word);
  }
  static size_t CountStoredWords(Word header) {
    return CountWords(header) <= ProgramWords().size() ? CountWords(header) : 1;
  }
  // Variants of one program tend to differ in their last constant or instruction.
  static size_t GetSetIndex(Word header, Word last_word) {
    return ((header ^ last_word) * 0x9e3779b97f4a7c15 >> 32) * kSetCount >> 32;
  }

  // By hash, the newest first: an entry's index plus one, or 0. The entries in use are thus on few
  // pages.
  std::array<std::array<uint8_t, kWayCount>, kSetCount> entry_numbers_ = {};
  uint64_t last_identity_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace capsule::pipeline
