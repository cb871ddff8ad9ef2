// A bounded queue from one thread to one other. No method blocks or allocates.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

namespace capsule::dataplane {

template <typename Element>
class SpscQueue {
 public:
  explicit SpscQueue(size_t capacity) : elements_(capacity) {}

  // Returns false, and leaves `element` alone, if the queue is full.
  bool TryPush(Element& element) {
    const uint64_t count = push_count_.load(std::memory_order_relaxed);
    if (count - pop_count_.load(std::memory_order_acquire) == elements_.size()) return false;
    elements_[count % elements_.size()] = std::move(element);
    push_count_.store(count + 1, std::memory_order_release);
    return true;
  }

  std::optional<Element> TryPop() {
    const uint64_t count = pop_count_.load(std::memory_order_relaxed);
    if (count == push_count_.load(std::memory_order_acquire)) return std::nullopt;
    std::optional<Element> element = std::move(elements_[count % elements_.size()]);
    pop_count_.store(count + 1, std::memory_order_release);
    return element;
  }

 private:
  std::vector<Element> elements_;
  std::atomic<uint64_t> push_count_ = 0;
  std::atomic<uint64_t> pop_count_ = 0;
};

}  // namespace capsule::dataplane
