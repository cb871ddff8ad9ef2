#include "loadgen/final_checks.h"

#include <gmock/gmock.h>

namespace capsule::loadgen {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FinalChecksTest : public testing::Test {
 protected:
  FinalChecksTest() {
    measurements_.phase_traffic.resize(1);
    measurements_.phase_traffic[0][CapsuleResult::kVerified] = 100'000;
    measurements_.bystanders.resize(2);
  }

  std::vector<std::string> ListViolations(const std::string& workload_text) const {
    const Workload workload = ParseWorkload("name = 'test'\n" + workload_text, "test").value();
    RunState state(workload, 1, 1, [] { return false; });
    CheckMeasurements(state, measurements_, /*has_external_faults=*/false);
    return state.violations.FormatLines();
  }

  Measurements measurements_;
};

TEST_F(FinalChecksTest, ManyDeclinedCapsulesNeedAFault) {
  measurements_.phase_traffic[0][CapsuleResult::kDeclined] = 100;
  EXPECT_THAT(ListViolations(""), IsEmpty());
  measurements_.phase_traffic[0][CapsuleResult::kDeclined] = 101;
  EXPECT_THAT(ListViolations(""), ElementsAre(HasSubstr("declined 101")));
  EXPECT_THAT(ListViolations("faults = [{ at_s = 1, kind = 'kill', target = 'switch:busiest' }]"),
              IsEmpty());
}

TEST_F(FinalChecksTest, ChurnNeedsAComparisonOfBystanders) {
  const std::string workload_text = "duration_s = 4\nchurn = { rate = 40 }";
  EXPECT_THAT(ListViolations(workload_text), ElementsAre(HasSubstr("P4 was not checked")));
  measurements_.bystanders.back().compared_count = 1;
  EXPECT_THAT(ListViolations(workload_text), IsEmpty());
}

}  // namespace
}  // namespace capsule::loadgen
