#include "loadgen/memory_history.h"

#include <gtest/gtest.h>

namespace capsule::loadgen {
namespace {

TEST(MemoryHistoryTest, ReportsThePeakWithoutARefusal) {
  EXPECT_EQ(FindWordCountAtFirstRefusal({{1, 50}, {2, 30}, {3, -60}}), 80);
}

TEST(MemoryHistoryTest, ReportsTheLowestRefusalOfMergedProcesses) {
  EXPECT_EQ(FindWordCountAtFirstRefusal({{1, 50}, {3, 0, true}, {5, 0, true}, {2, 30}, {4, -20}}),
            60);
}

}  // namespace
}  // namespace capsule::loadgen
