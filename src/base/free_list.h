// The free entries of a pool that grows with its peak use.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace capsule {

// Last in, first out, which keeps the working set in cache, and low indexes first. Without that
// preference one backlog would leave the working set scattered over the whole pool for good.
template <typename Entry>
class FreeList {
 public:
  bool IsEmpty() const { return stacks_[0].empty() && stacks_[1].empty(); }

  // `index` is the position of `entry` in the pool.
  void Add(Entry entry, uint32_t index) { stacks_[index >= kPreferredCount].push_back(entry); }

  // Requires an entry. Passes one that a later call will return to `prefetch`.
  template <typename Prefetch>
  Entry Take(Prefetch prefetch) {
    std::vector<Entry>& stack = stacks_[stacks_[0].empty()];
    const Entry entry = stack.back();
    stack.pop_back();
    if (stack.size() >= kPrefetchDistance) prefetch(stack[stack.size() - kPrefetchDistance]);
    return entry;
  }

  size_t size() const { return stacks_[0].size() + stacks_[1].size(); }

 private:
  static constexpr uint32_t kPreferredCount = 2048;
  static constexpr size_t kPrefetchDistance = 4;

  std::array<std::vector<Entry>, 2> stacks_;
};

}  // namespace capsule
