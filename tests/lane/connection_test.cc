#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file_size_limit.h"
#include "lane/tenant_lane.h"
#include "wire/id_generator.h"
#include "wire/reader.h"

namespace capsule::lane {
namespace {

using enum TenantLane::AttachResult;

class LaneConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(lane_, nullptr);
    ASSERT_TRUE(connection_.is_open());
  }

  const Offer offer_{
      .socket_name = wire::IdGenerator().GenerateId(), .proof = 5, .ticket = {.tenant_id = 7}};
  const FileDescriptor listener_ = Listen(offer_.socket_name);
  const std::unique_ptr<TenantLane> lane_ = TenantLane::Connect(offer_);
  const FileDescriptor connection_{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  const FileDescriptor file_ = CreateLaneFile();
  const FileDescriptor doorbell_ = CreateDoorbell();
};

TEST_F(LaneConnectionTest, SharesTheMemoryOfAGrant) {
  EXPECT_EQ(PeekTicket(connection_).value_or(Ticket()).tenant_id, 7);
  EXPECT_EQ(lane_->Attach(), kPending);
  ASSERT_TRUE(SendGrant(connection_, {offer_.proof, 3}, file_, doorbell_));
  ASSERT_EQ(lane_->Attach(), kAttached);
  const Mapping mapping(file_, 3);
  EXPECT_EQ(mapping.memory().to_tenant_control.is_attached, 1);

  const std::vector<Word> program(kMaxProgramWords, 9);
  uint32_t count = 0;
  for (uint8_t index = 0;
       (index = lane_->AddProgram(std::as_bytes(std::span(program)))) != kInlineProgram; ++count) {
    EXPECT_EQ(index, 8 * count);
    EXPECT_EQ(mapping.memory().programs[index * kSegmentWords + kMaxProgramWords - 1], 9);
  }
  EXPECT_EQ(count, 32);
}

TEST_F(LaneConnectionTest, RefusesAGrantWithoutTheProof) {
  ASSERT_TRUE(SendGrant(connection_, {offer_.proof + 1}, file_, doorbell_));
  EXPECT_EQ(lane_->Attach(), kFailed);
}

TEST_F(LaneConnectionTest, RefusesAFileThatCanShrink) {
  const FileDescriptor file = *CreateMemoryFile("unsealed", lseek(file_.get(), 0, SEEK_END));
  ASSERT_TRUE(SendGrant(connection_, {offer_.proof}, file, doorbell_));
  EXPECT_EQ(lane_->Attach(), kFailed);
}

TEST_F(LaneConnectionTest, FailsIfTheSwitchEnds) {
  shutdown(connection_.get(), SHUT_RDWR);
  EXPECT_EQ(lane_->Attach(), kFailed);
  EXPECT_EQ(TenantLane::Connect({.socket_name = offer_.socket_name + 1}), nullptr);
}

TEST_F(LaneConnectionTest, OneDoorbellWakesEachSideSeparately) {
  const auto watch = [&](uint32_t events) {
    FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{events, {}};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, doorbell_.get(), &event);
    epoll_wait(epoll.get(), &event, 1, 0);
    return epoll;
  };
  const FileDescriptor switch_epoll = watch(kSwitchDoorbellEvents);
  const FileDescriptor tenant_epoll = watch(kTenantDoorbellEvents);
  const auto count_events = [&] {
    epoll_event event;
    return std::pair(epoll_wait(switch_epoll.get(), &event, 1, 0),
                     epoll_wait(tenant_epoll.get(), &event, 1, 0));
  };
  WakeSwitch(doorbell_);
  EXPECT_EQ(count_events(), std::pair(1, 0));
  WakeTenant(doorbell_);
  EXPECT_EQ(count_events(), std::pair(0, 1));
  EXPECT_EQ(count_events(), std::pair(0, 0));
}

TEST(LaneOfferTest, IsADatagramWithoutRecords) {
  Offer offer{.proof = 3};
  const std::span bytes = std::as_bytes(std::span(&offer, 1));
  EXPECT_TRUE(wire::RecordReader(bytes).IsComplete());
  EXPECT_EQ(ParseOffer(bytes).value_or(Offer()).proof, 3);
  EXPECT_FALSE(ParseOffer(bytes.first(bytes.size() - 1)));
  ++offer.type;
  EXPECT_FALSE(ParseOffer(bytes));
}

}  // namespace
}  // namespace capsule::lane
