#include "history/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace capsule::history {
namespace {

// Tries every order. An operation with an unknown outcome that never executed is ordered last.
bool IsLinearizableByExhaustiveSearch(const std::vector<RegisterOperation>& operations) {
  std::vector<size_t> order(operations.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    uint64_t value = 0;
    Micros latest_invocation = 0;
    const bool is_valid = std::ranges::all_of(order, [&](size_t index) {
      const RegisterOperation& operation = operations[index];
      latest_invocation = std::max(latest_invocation, operation.invoked);
      const bool matches = operation.observed.value_or(value) == value;
      value = operation.written.value_or(value);
      return matches && operation.completed >= latest_invocation;
    });
    if (is_valid) return true;
  } while (std::ranges::next_permutation(order).found);
  return false;
}

std::vector<RegisterOperation> MakeRandomOperations(std::mt19937_64& random) {
  std::vector<RegisterOperation> operations(2 + random() % 5);
  std::vector<uint64_t> values = {0};
  for (RegisterOperation& operation : operations) {
    operation.invoked = random() % 12;
    operation.completed = operation.invoked + random() % 8;
    if (random() % 3 != 0) operation.written = values.emplace_back(values.size());
  }
  for (RegisterOperation& operation : operations) {
    if (!operation.written || random() % 2 == 0) {
      operation.observed = values[random() % values.size()];
    } else if (random() % 2 == 0) {
      operation.completed = kNever;
    }
  }
  return operations;
}

TEST(LinearizabilityTest, AgreesWithExhaustiveSearch) {
  constexpr int kHistoryCount = 30'000;
  std::mt19937_64 random(1);
  int linearizable_count = 0;
  for (int index = 0; index < kHistoryCount; ++index) {
    const std::vector<RegisterOperation> operations = MakeRandomOperations(random);
    const bool expected = IsLinearizableByExhaustiveSearch(operations);
    ASSERT_EQ(!FindLinearizabilityConflict(operations), expected) << "history " << index;
    linearizable_count += expected;
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 10);
  EXPECT_LT(linearizable_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace capsule::history
