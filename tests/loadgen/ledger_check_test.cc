#include "loadgen/ledger_check.h"

#include <gmock/gmock.h>

namespace capsule::loadgen {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(LedgerCheckTest, FindsMissingResizedAndOverlappingAllocations) {
  const std::vector<TableSpec> tables = {{.row_count = 10}};
  std::vector<AllocationInfo> ledger = {
      {.id = 1, .spec = {.tables = tables}, .switch_id = 1, .array_blocks = {{7}}},
      {.id = 2, .spec = {.tables = tables}, .switch_id = 2, .array_blocks = {{7}}}};
  EXPECT_THAT(CheckLedger({{1, tables}, {2, {}}}, ledger), testing::IsEmpty());
  EXPECT_THAT(CheckLedger({{3, tables}}, ledger), ElementsAre(HasSubstr("missing")));
  EXPECT_THAT(CheckLedger({{1, {{.row_count = 20}}}}, ledger), ElementsAre(HasSubstr("size")));
  ledger[1].switch_id = 1;
  EXPECT_THAT(CheckLedger({}, ledger), ElementsAre(HasSubstr("block 7 of switch 1")));
}

}  // namespace
}  // namespace capsule::loadgen
