// Lets each write through at most once, however often the network delivers it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <cstdint>
#include <utility>

namespace capsule::services {

// A sliding window over the sequence numbers of each writer, as in IPsec's replay check.
class DuplicateFilter {
 public:
  static constexpr uint64_t kWindowSize = 4096;
  // At least this many of the most recent writers are remembered.
  static constexpr size_t kWriterCount = 16384;

  DuplicateFilter() = default;
  DuplicateFilter(const DuplicateFilter&) = delete;
  DuplicateFilter& operator=(const DuplicateFilter&) = delete;

  // False for a sequence number that was seen, or that is kWindowSize or more behind the writer's
  // highest.
  bool Accept(uint64_t writer_id, uint64_t sequence) {
    if (last_window_ == nullptr || last_writer_id_ != writer_id) {
      last_writer_id_ = writer_id;
      last_window_ = &GetWindow(writer_id);
    }
    Window& window = *last_window_;
    if (sequence > window.highest) {
      if (sequence - window.highest >= kWindowSize) {
        window.seen.reset();
        window.highest = sequence;
      }
      while (window.highest < sequence) window.seen.reset(++window.highest % kWindowSize);
    }
    if (window.highest - sequence >= kWindowSize || window.seen[sequence % kWindowSize]) {
      return false;
    }
    window.seen.set(sequence % kWindowSize);
    return true;
  }

 private:
  struct Window {
    uint64_t highest = 0;
    // Indexed by the sequence number modulo kWindowSize.
    std::bitset<kWindowSize> seen;
  };

  Window& GetWindow(uint64_t writer_id) {
    if (const auto entry = recent_.find(writer_id); entry != recent_.end()) return entry->second;
    const auto entry = older_.find(writer_id);
    const Window window = entry == older_.end() ? Window{} : entry->second;
    if (recent_.size() == kWriterCount) older_ = std::exchange(recent_, {});
    return recent_[writer_id] = window;
  }

  // Saves the cache misses of a lookup. Points into recent_.
  Window* last_window_ = nullptr;
  uint64_t last_writer_id_ = 0;
  absl::flat_hash_map<uint64_t, Window> recent_;
  absl::flat_hash_map<uint64_t, Window> older_;
};

}  // namespace capsule::services
