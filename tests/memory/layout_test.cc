#include "memory/layout.h"

#include <gmock/gmock.h>

#include "memory/relocation.h"
#include "support/test_helpers.h"
#include "switch/placement_builder.h"

namespace capsule::memory {
namespace {

using control::MakeLayout;
using control::MakeRandomLayout;
using control::TestTable;
using testing::HasSubstr;

// Two arrays of two blocks, in stages 0 and 1.
proto::Layout MakeSmallLayout() {
  return MakeLayout({{{.row_count = kBlockWords + 1, .array_count = 2}}});
}

TEST(LayoutTest, NamesTheDefectOfAnInvalidLayout) {
  const struct {
    void (*damage)(proto::Layout&);
    const char* message;
  } cases[] = {
      {[](proto::Layout& layout) { layout.Clear(); }, "the tables have 0 arrays"},
      {[](proto::Layout& layout) { layout.add_arrays(); }, "the layout has 3 block maps"},
      {[](proto::Layout& layout) { layout.mutable_tables(0)->set_row_count(0); }, "row_count 0"},
      {[](proto::Layout& layout) { layout.mutable_tables(0)->set_array_count(UINT32_MAX); },
       "more than 2 arrays"},
      {[](proto::Layout& layout) { layout.mutable_tables(0)->set_row_count(UINT32_MAX); },
       "array 0 has 2 blocks"},
      {[](proto::Layout& layout) { layout.mutable_arrays(1)->set_blocks(0, kBlocksPerSwitch); },
       "does not exist"},
      {[](proto::Layout& layout) { layout.mutable_arrays(0)->set_blocks(1, 0); }, "named twice"},
      {[](proto::Layout& layout) { layout.mutable_arrays(1)->set_blocks(1, 9); },
       "array 1 has a block in stage 0"},
  };
  EXPECT_OK(ValidateLayout(MakeSmallLayout()));
  for (const auto& [damage, message] : cases) {
    proto::Layout layout = MakeSmallLayout();
    damage(layout);
    EXPECT_THAT(GetMessage(ValidateLayout(layout)), HasSubstr(message));
  }
}

TEST(LayoutTest, RefusesAResizeThatChangesAPolicyOrSwapsBlocks) {
  proto::Layout after = MakeSmallLayout();
  after.mutable_tables(0)->set_policy(proto::RESIZE_POLICY_KEYED);
  EXPECT_THAT(GetMessage(ValidateResize(MakeSmallLayout(), after)), HasSubstr("policies"));

  after = MakeSmallLayout();
  after.mutable_arrays(0)->mutable_blocks()->SwapElements(0, 1);
  EXPECT_THAT(GetMessage(ValidateResize(MakeSmallLayout(), after)), HasSubstr("holds other rows"));
}

TEST(RelocationTest, KeepsTheStageOrderAfterEverySingleCopy) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const TestTable table{.row_count = 1 + static_cast<uint32_t>(random() % 1000),
                          .array_count = 1 + static_cast<uint32_t>(random() % 12)};
    proto::Layout layout = MakeRandomLayout({{table}}, {}, {}, random);
    const proto::Layout after = MakeRandomLayout({{table}}, layout, {}, random);
    for (const RelocationStep& step : PlanRelocation(layout, after)) {
      for (const BlockCopy& copy : step.copies) {
        for (proto::BlockMap& array : *layout.mutable_arrays()) {
          std::ranges::replace(*array.mutable_blocks(), copy.source, copy.destination);
        }
        ASSERT_OK(ValidateLayout(layout));
      }
    }
    ASSERT_TRUE(AreLayoutsEqual(layout, after));
  }
}

}  // namespace
}  // namespace capsule::memory
