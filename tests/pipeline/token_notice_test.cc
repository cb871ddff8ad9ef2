// What a switch does for endpoints that have missed a token rotation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

class TokenNoticeTest : public testing::Test {
 protected:
  TokenNoticeTest() { pipeline_.Publish(bounds_); }

  void PublishAccess(const Access& access) {
    bounds_.access = std::make_shared<Access>(access);
    pipeline_.Publish(bounds_);
  }

  void RotateToken(uint8_t first_byte, TimePoint expiry) {
    Access access = *bounds_.access;
    access.replaced_tokens.emplace(access.replaced_tokens.begin(),
                                   std::exchange(access.token, {first_byte}), expiry);
    PublishAccess(access);
  }

  void SubmitTokenReport(const wire::Token& token, uint64_t secret) {
    wire::Target target = target_;
    target.token = wire::MakeEndpointToken(token, secret);
    wire::SendBuffer buffer({}, 1);
    buffer.AppendControlRequest({.type = wire::RecordType::kClockQuery}, target,
                                std::array{wire::kNoStreamId});
    switch_.SubmitDatagram(buffer.bytes(), kClient);
  }

  // The second secret of each notice.
  std::vector<uint64_t> TakeNotices() {
    std::vector<uint64_t> secrets;
    for (const Forward& forward : switch_.TakeOutput().forwards) {
      EXPECT_EQ(forward.destination, kEndpoint);
      EXPECT_EQ(forward.header.stream_id, wire::kNoStreamId);
      EXPECT_EQ(forward.header.secrets[0], wire::DeriveForwardSecret(bounds_.access->token));
      secrets.push_back(forward.header.secrets[1]);
    }
    return secrets;
  }

  Bounds bounds_ = MakeBounds(1, 1, 1);
  const wire::Target target_ = GetTarget(bounds_);
  TestSwitch switch_;
  Pipeline& pipeline_ = switch_.pipeline();
  const TimePoint expiry_{std::chrono::seconds(10)};
  const uint64_t secret_ = wire::DeriveForwardSecret(target_.token);
};

// As after a move or in a new epoch.
TEST_F(TokenNoticeTest, ProbeOfItsProcessMakesAnEndpointKnown) {
  switch_.SubmitProbe(target_);
  RotateToken(1, expiry_);
  EXPECT_THAT(TakeNotices(), testing::IsEmpty());
  wire::SendBuffer buffer({}, 1);
  buffer.AppendProbe(target_, 0, wire::kEndpointHint);
  switch_.SubmitDatagram(buffer.bytes(), kClient);
  EXPECT_THAT(TakeNotices(), testing::ElementsAre(secret_));
  RotateToken(2, expiry_);
  EXPECT_THAT(TakeNotices(), testing::ElementsAre(wire::DeriveForwardSecret({1})));
}

TEST_F(TokenNoticeTest, EndpointGetsTheNewSecretOnlyDuringAGracePeriod) {
  SubmitTokenReport(target_.token, secret_);
  RotateToken(1, TimePoint::max());
  switch_.SubmitProbe(target_);
  EXPECT_THAT(TakeNotices(), testing::IsEmpty());
  Access access = *bounds_.access;
  access.replaced_tokens[0].expiry = expiry_;
  PublishAccess(access);
  pipeline_.Publish(bounds_);
  EXPECT_THAT(TakeNotices(), testing::ElementsAre(secret_));

  // It has missed two rotations, and answers a notice without its secret with a report.
  RotateToken(2, expiry_);
  EXPECT_THAT(TakeNotices(), testing::ElementsAre(wire::DeriveForwardSecret({1})));
  SubmitTokenReport(target_.token, secret_);
  EXPECT_THAT(TakeNotices(), testing::ElementsAre(secret_));

  for (const TimePoint now : {expiry_ - std::chrono::milliseconds(500), expiry_}) {
    pipeline_.SetTime(now, 0);
    for (int count = 0; count < 3; ++count) switch_.SubmitProbe(target_);
    EXPECT_EQ(TakeNotices().size(), now < expiry_ ? 1 : 0);
  }
}

TEST_F(TokenNoticeTest, PlainServerGetsNoNotice) {
  RotateToken(1, expiry_);
  switch_.SubmitProbe(target_);
  EXPECT_THAT(TakeNotices(), testing::IsEmpty());
}

TEST_F(TokenNoticeTest, TokenIdSelectsASecretButAuthenticatesNothing) {
  RotateToken(1, expiry_);
  RotateToken(2, expiry_);
  SubmitTokenReport({}, wire::DeriveTokenId(target_.token));
  EXPECT_THAT(switch_.TakeDatagrams(), testing::IsEmpty());
  EXPECT_EQ(pipeline_.FindBounds(bounds_.allocation_id)->ChooseEndpointSecret({}), secret_);
  wire::Target target = target_;
  target.token = wire::MakeEndpointToken(target_.token, wire::DeriveTokenId(target_.token));
  EXPECT_EQ(switch_.RunCapsule(target, AssembleOrAbort("reply")).header.status,
            ReplyStatus::kAccessDenied);
}

}  // namespace
}  // namespace capsule::pipeline
