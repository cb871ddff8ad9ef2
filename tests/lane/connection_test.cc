#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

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

  const VerifiedOffer offer_{{INADDR_LOOPBACK, 1},
                             INADDR_LOOPBACK,
                             wire::IdGenerator().GenerateId(),
                             {.tenant_id = 7},
                             /*key=*/{5}};
  const uint64_t signature_ = SignStatement(offer_.key, Statement::kGrant);
  const FileDescriptor listener_ = Listen(offer_.socket_name);
  const std::unique_ptr<TenantLane> lane_ = TenantLane::Connect(offer_);
  const FileDescriptor connection_{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  const FileDescriptor file_ = CreateLaneFile();
  const FileDescriptor doorbell_ = CreateDoorbell();
};

TEST_F(LaneConnectionTest, SharesTheMemoryOfAGrant) {
  EXPECT_EQ(PeekClaim(connection_).value_or(Claim()).ticket.tenant_id, 7);
  EXPECT_EQ(lane_->Attach(), kPending);
  ASSERT_TRUE(SendGrant(connection_, {signature_, 3}, file_, doorbell_));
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
  ASSERT_TRUE(SendGrant(connection_, {offer_.MakeClaim().signature}, file_, doorbell_));
  EXPECT_EQ(lane_->Attach(), kFailed);
}

TEST_F(LaneConnectionTest, RefusesAFileThatCanShrink) {
  const FileDescriptor file = *CreateMemoryFile("unsealed", lseek(file_.get(), 0, SEEK_END));
  ASSERT_TRUE(SendGrant(connection_, {signature_}, file, doorbell_));
  EXPECT_EQ(lane_->Attach(), kFailed);
}

TEST_F(LaneConnectionTest, FailsIfTheSwitchEnds) {
  shutdown(connection_.get(), SHUT_RDWR);
  EXPECT_EQ(lane_->Attach(), kFailed);
  EXPECT_EQ(TenantLane::Connect({offer_.switch_address, offer_.bound_ip, offer_.socket_name + 1}),
            nullptr);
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

TEST_F(LaneConnectionTest, SendsNoClaimToTheAbstractNameOutsideTheSwitchsNamespace) {
  constexpr uint32_t kForeignIp = 0xc0000201;
  EXPECT_EQ(TenantLane::Connect({{kForeignIp, 1}, offer_.bound_ip, offer_.socket_name}), nullptr);
  EXPECT_EQ(TenantLane::Connect({offer_.switch_address, kForeignIp, offer_.socket_name}), nullptr);
  EXPECT_LT(accept(listener_.get(), nullptr, nullptr), 0);
}

TEST(LaneOfferTest, NeedsTheSharedKeyAndASourceAndFieldsThatTheSwitchHasSigned) {
  constexpr Address kBound{1, 2};
  constexpr Address kPublic{3, 4};
  constexpr Key kToken = {5};
  Offer offer{.bound_address = wire::PackAddress(kBound),
              .public_address = wire::PackAddress(kPublic)};
  const Key key = SignOffer(offer, kToken);
  for (const Address source : {kBound, kPublic})
    EXPECT_EQ(VerifyOffer(offer, source, kToken).value_or(VerifiedOffer()).key, key);
  EXPECT_FALSE(VerifyOffer(offer, {kBound.ip, 7}, kToken));
  EXPECT_FALSE(VerifyOffer(offer, kBound, Key{6}));
  for (size_t offset = 0; offset < sizeof(offer); ++offset) {
    Offer changed = offer;
    std::as_writable_bytes(std::span(&changed, 1))[offset] ^= std::byte{1};
    EXPECT_FALSE(VerifyOffer(changed, kBound, kToken)) << offset;
  }
}

TEST(DoorbellTest, IsNotCreatedIfTheKernelCannotWakeATenant) {
  EXPECT_TRUE(CreateDoorbell().is_open());
  std::jthread([] {
    std::array<sock_filter, 4> instructions = {{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog program = {instructions.size(), instructions.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    EXPECT_FALSE(CreateDoorbell().is_open());
  }).join();
}

TEST(LaneOfferTest, IsADatagramWithoutRecords) {
  Offer offer{.signature = 3};
  const std::span bytes = std::as_bytes(std::span(&offer, 1));
  EXPECT_TRUE(wire::RecordReader(bytes).IsComplete());
  EXPECT_EQ(ParseOffer(bytes).value_or(Offer()).signature, 3);
  EXPECT_FALSE(ParseOffer(bytes.first(bytes.size() - 1)));
  ++offer.type;
  EXPECT_FALSE(ParseOffer(bytes));
}

}  // namespace
}  // namespace capsule::lane
