// The checks of quotas, the queue, drains and cells, on altered histories.
#include <gmock/gmock.h>

#include "history/checker_fixture.h"

namespace capsule::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AdmissionCheckTest : public CheckerTest {
 protected:
  Call& AddResize(Micros time_ms) {
    Call& call = AddCall(CallKind::kResize, time_ms);
    call.row_counts = {kRowCount, kRowCount};
    return call;
  }
};

TEST_F(AdmissionCheckTest, RequiresARefusalExactlyAboveTheQuota) {
  history.header.quota_words = 1000;
  history.calls.front().word_count = 600;
  Call& resize = AddResize(300);
  resize.word_count = 1000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  resize.word_count = 1001;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("quota"));
  resize.status = "RESOURCE_EXHAUSTED";
  resize.message = "over the quota";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  resize.word_count = 1000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("quota"));
}

TEST_F(AdmissionCheckTest, RequiresACallToAgreeWithItsCancellation) {
  Call& resize = AddResize(300);
  resize.queue_timeout = 300'000;
  resize.cancellation_status = "FAILED_PRECONDITION";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  resize.cancellation_status = "OK";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("queue"));
  resize.status = "CANCELLED";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  resize.cancellation_status = "";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("queue"));
}

TEST_F(AdmissionCheckTest, RejectsAQueueTimeoutThatIsEarlyOrLate) {
  Call& resize = AddResize(6000);
  resize.queue_timeout = 300'000;
  resize.status = "RESOURCE_EXHAUSTED";
  resize.message = "the queue timeout expired";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("queue"));
  resize.completed = 6'310'000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  resize.completed = 7'310'000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("queue"));
}

TEST_F(AdmissionCheckTest, RequiresADrainedSwitchToBecomeAndStayEmpty) {
  history.drains = {{3, 4'600'000, 4'601'000, 4'900'000, 5'200'000}};
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.drains[0].switch_id = 2;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("drain"));
  history.drains[0].emptied = 5'100'000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.drains[0].emptied = kNever;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("drain"));
}

TEST_F(AdmissionCheckTest, RejectsACreateOnADrainingSwitch) {
  history.drains = {{1, -2000, 500, 4'000'000, 4'200'000}};
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.drains[0].acknowledged = -1000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("drain"));
}

TEST_F(AdmissionCheckTest, RejectsASlowCallOnlyIfTheFaultsAreInOtherCells) {
  history.faults.push_back({"kill", true, 4, 5'900'000, 5'901'000, 9'000'000, 9'100'000});
  Call& resize = AddResize(6000);
  resize.completed = 7'100'000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.header.switch_cells[4] = 1;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("cell_isolation"));
  resize.completed = 6'900'000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

}  // namespace
}  // namespace capsule::history
