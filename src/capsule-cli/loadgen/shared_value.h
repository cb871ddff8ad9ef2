// A value that the clients of a tenant share across threads.
#pragma once

#include <atomic>

namespace capsule::loadgen {

// Loads and stores are atomic, and compile to plain moves on x86-64. There is no read-modify-write,
// which would wait for every earlier store that missed the cache. So a value either has one writer,
// or is a bound that stays valid when one of two concurrent stores is overwritten.
template <typename Value>
class SharedValue {
 public:
  SharedValue() = default;
  SharedValue(const SharedValue& other) : value_(other.Load()) {}
  SharedValue& operator=(const SharedValue& other) {
    if (this != &other) Store(other.Load());
    return *this;
  }

  Value Load() const { return value_.load(std::memory_order_acquire); }
  void Store(Value value) { value_.store(value, std::memory_order_release); }
  void RaiseTo(Value value) {
    if (value > Load()) Store(value);
  }
  // Returns the sum.
  Value Add(int addend) {
    const Value sum = Load() + addend;
    Store(sum);
    return sum;
  }

 private:
  std::atomic<Value> value_{Value{}};
};

}  // namespace capsule::loadgen
