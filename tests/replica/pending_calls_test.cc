#include "replica/pending_calls.h"

#include <gtest/gtest.h>

#include "allocator_limits/limits.h"

namespace capsule::replica {
namespace {

constexpr uint32_t kOwnId = 1;
constexpr uint64_t kCallId = 101;
constexpr LeaderHint kNoLeader{std::nullopt, 1};
constexpr LeaderHint kLocalLeader{kOwnId, 2};
constexpr LeaderHint kRemoteLeader{2, 3};
constexpr Duration kTimeout = std::chrono::seconds(30);

class PendingCallsTest : public testing::Test {
 protected:
  void StartResize(LeaderHint leader) {
    LedgerCall call{{}, now_ + kTimeout, [this] { return has_caller_left_; }, nullptr};
    call.request.mutable_resize();
    call.callback = [this](const auto& result) { results_.push_back(result.status()); };
    calls_.StartCall(now_, leader, std::move(call));
  }

  void Tick(LeaderHint leader, Duration duration = allocator::kTickInterval) {
    calls_.Tick(now_ += duration, leader);
  }

  void Respond(absl::StatusCode code) {
    proto::LedgerResponse response;
    response.set_status_code(static_cast<int32_t>(code));
    calls_.HandleResponse(now_, kCallId, response);
  }

  void ExpectOnlyResult(absl::StatusCode code) {
    ASSERT_EQ(results_.size(), 1);
    EXPECT_EQ(results_[0].code(), code);
  }

  TimePoint now_{std::chrono::hours(1)};
  bool has_caller_left_ = false;
  std::vector<uint32_t> destinations_;
  std::vector<absl::Status> results_;
  PendingCalls calls_{kOwnId, kCallId - 1, [this](uint32_t replica_id, uint64_t, const auto&) {
                        destinations_.push_back(replica_id);
                      }};
};

TEST_F(PendingCallsTest, SendsToEachNewLeaderAndAnswersOnce) {
  StartResize(kNoLeader);
  Tick(kLocalLeader);
  Tick(kRemoteLeader);
  EXPECT_EQ(destinations_, (std::vector<uint32_t>{1, 2}));
  Respond(absl::StatusCode::kResourceExhausted);
  Respond(absl::StatusCode::kOk);
  ExpectOnlyResult(absl::StatusCode::kResourceExhausted);
  EXPECT_TRUE(IsStoredRefusal(results_.at(0)));
}

TEST_F(PendingCallsTest, RepeatsAnUnansweredRequestOnlyToAnotherReplica) {
  StartResize(kLocalLeader);
  Tick(kLocalLeader, kMaxForwardingResendInterval);
  Tick(kRemoteLeader);
  Tick(kRemoteLeader, kMinForwardingResendInterval);
  EXPECT_EQ(destinations_, (std::vector<uint32_t>{1, 2, 2}));
}

TEST_F(PendingCallsTest, RepeatsAnUnknownOutcomeUntilTheDeadline) {
  StartResize(kLocalLeader);
  Respond(absl::StatusCode::kUnavailable);
  Tick(kLocalLeader);
  EXPECT_EQ(destinations_.size(), 2);
  EXPECT_TRUE(results_.empty());
  Tick(kLocalLeader, kTimeout);
  ExpectOnlyResult(absl::StatusCode::kUnavailable);
  EXPECT_FALSE(IsStoredRefusal(results_.at(0)));
}

TEST_F(PendingCallsTest, DropsACallWhoseCallerLeftDuringAnElection) {
  StartResize(kNoLeader);
  has_caller_left_ = true;
  Tick(kRemoteLeader);
  EXPECT_TRUE(destinations_.empty());
  ExpectOnlyResult(absl::StatusCode::kUnavailable);
}

TEST_F(PendingCallsTest, SendsNoCallWithoutACallerToTheNextLeader) {
  StartResize(kRemoteLeader);
  has_caller_left_ = true;
  Tick(kLocalLeader);
  EXPECT_EQ(destinations_.size(), 1);
  ExpectOnlyResult(absl::StatusCode::kUnavailable);
}

TEST_F(PendingCallsTest, RepeatsNoUnknownOutcomeWithoutACaller) {
  StartResize(kLocalLeader);
  has_caller_left_ = true;
  Respond(absl::StatusCode::kUnavailable);
  Tick(kLocalLeader);
  EXPECT_EQ(destinations_.size(), 1);
  ExpectOnlyResult(absl::StatusCode::kUnavailable);
}

TEST_F(PendingCallsTest, AwaitsTheOutcomeOfWorkThatTheLeaderHas) {
  StartResize(kLocalLeader);
  has_caller_left_ = true;
  Tick(kLocalLeader);
  Respond(absl::StatusCode::kOk);
  ExpectOnlyResult(absl::StatusCode::kOk);
}

}  // namespace
}  // namespace capsule::replica
