#include "port/socket.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <cstdlib>
#include <set>
#include <thread>

#include "support/test_helpers.h"

namespace capsule::port {
namespace {

using testing::ElementsAre;

constexpr auto kTimeout = std::chrono::seconds(20);

class ScopedDescriptorLimit {
 public:
  explicit ScopedDescriptorLimit(int free_count) {
    getrlimit(RLIMIT_NOFILE, &original_);
    rlimit limit{0, original_.rlim_max};
    for (; free_count > 0; ++limit.rlim_cur)
      free_count -= fcntl(limit.rlim_cur, F_GETFD) < 0 ? 1 : 0;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~ScopedDescriptorLimit() { setrlimit(RLIMIT_NOFILE, &original_); }

 private:
  rlimit original_ = {};
};

// Closes the named Unix sockets and leaves the rings unmarked, as the death of the process would.
void ReleaseLocalNames() {
  const FileDescriptor replacement(eventfd(0, EFD_CLOEXEC));
  for (int descriptor = STDERR_FILENO + 1; descriptor < 256; ++descriptor) {
    sockaddr_un name = {};
    socklen_t size = sizeof(name);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size);
    if (std::string_view(&name.sun_path[1]).starts_with("capsule-"))
      dup2(replacement.get(), descriptor);
  }
}

// An endpoint sends replies to a client. The sockets get the time from `now_`.
class SocketTest : public testing::Test {
 protected:
  static std::unique_ptr<Socket> OpenSocket(Role role, uint16_t port = 0) {
    return Socket::Open({GetReservedIp(0), port}, role).value();
  }

  void SendReply(uint64_t request_id) {
    wire::SendBuffer buffer(client_address_, 1);
    buffer.AppendReply({.request_id = request_id}, {});
    endpoint_->Send({&buffer, 1}, now_);
  }

  std::vector<uint64_t> ReceiveReplies(bool confirms_peer = true) {
    std::vector<uint64_t> request_ids;
    for (const wire::Datagram& datagram : client_->Receive(client_buffer_, now_)) {
      EXPECT_EQ(datagram.peer, endpoint_address_);
      request_ids.push_back(wire::RecordReader(datagram.bytes).ReadReply()->header->request_id);
      if (confirms_peer) client_->ConfirmPeer(datagram.peer);
    }
    return request_ids;
  }

  // Returns whether the reply arrived through a ring.
  bool ExchangeReply(bool confirms_peer = true) {
    now_ += std::chrono::milliseconds(10);
    SendReply(7);
    EXPECT_TRUE(WaitUntil([&] {
      client_->WaitUntilReadable({});
      return ReceiveReplies(confirms_peer) == std::vector<uint64_t>{7};
    }));
    endpoint_->Receive(endpoint_buffer_, now_);
    return client_buffer_.IsEmpty();
  }

  bool EstablishLink(bool confirms_peer = true) {
    for (int count = 0; count < 100; ++count) {
      if (ExchangeReply(confirms_peer)) return true;
    }
    return false;
  }

  bool IsClientReadable() {
    pollfd request{client_->GetDescriptor(), POLLIN, 0};
    return poll(&request, 1, 0) == 1;
  }

  void ExpectDoorbellForEachReply() {
    for (uint64_t request_id = 0; request_id < 3; ++request_id) {
      EXPECT_FALSE(IsClientReadable());
      SendReply(request_id);
      EXPECT_TRUE(IsClientReadable());
      EXPECT_TRUE(IsClientReadable()) << "the descriptor must be level-triggered";
      EXPECT_THAT(ReceiveReplies(), ElementsAre(request_id));
    }
  }

  void RunLinkChecks(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kLinkCheckInterval;
      endpoint_->Receive(endpoint_buffer_, now_);
    }
  }

  TimePoint now_ = Clock::now();
  std::unique_ptr<Socket> endpoint_ = OpenSocket(Role::kEndpoint);
  std::unique_ptr<Socket> client_ = OpenSocket(Role::kClient);
  const Address endpoint_address_ = endpoint_->local_address();
  const Address client_address_ = client_->local_address();
  wire::ReceiveBuffer endpoint_buffer_;
  wire::ReceiveBuffer client_buffer_;
};

TEST_F(SocketTest, ChangesFromUdpToARingWithoutLoss) {
  EXPECT_FALSE(ExchangeReply());
  ASSERT_TRUE(EstablishLink());
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(ExchangeReply());
  EXPECT_EQ(client_->link_count(), 1);
}

TEST_F(SocketTest, IgnoresTheOffersOfAnUnconfirmedPeer) {
  EXPECT_FALSE(EstablishLink(/*confirms_peer=*/false));
  EXPECT_EQ(endpoint_->link_count(), 0);
}

TEST_F(SocketTest, UnconfirmedOfferExpires) {
  now_ -= 2 * kOfferLifetime;
  EXPECT_FALSE(EstablishLink(/*confirms_peer=*/false));
  // The next offer follows the 128th datagram.
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(ExchangeReply());
  EXPECT_EQ(endpoint_->link_count(), 0);
  now_ = Clock::now();
  EXPECT_TRUE(EstablishLink());
}

TEST_F(SocketTest, SecondTenantEndsTheUseOfRingsWithoutLoss) {
  client_->RecordTenant(1);
  ASSERT_TRUE(EstablishLink());
  client_->RecordTenant(1);
  EXPECT_TRUE(ExchangeReply());
  SendReply(1);
  client_->RecordTenant(2);
  EXPECT_THAT(ReceiveReplies(), ElementsAre(1));
  RunLinkChecks(kLinkCheckInterval);
  EXPECT_FALSE(EstablishLink());
}

TEST_F(SocketTest, LinkWhoseOfferTheAcceptorForgotIsReplaced) {
  while (endpoint_->link_count() == 0) ExchangeReply();
  // These displace the accepted offer before the link's memory is received.
  const auto stranger = wire::UdpSocket::Bind({GetReservedIp(0), 0}).value();
  for (uint64_t cookie = 1; cookie <= 20; ++cookie) {
    SendLinkMessage(*stranger, client_address_,
                    {.type = LinkMessage::Type::kOffer, .cookie = cookie});
  }
  ExchangeReply();
  EXPECT_EQ(client_->link_count(), 0);
  EXPECT_TRUE(EstablishLink());
}

TEST_F(SocketTest, EnvironmentSelectsUdp) {
  client_.reset();
  setenv("CAPSULE_TRANSPORT", "udp", /*replace=*/1);
  client_ = OpenSocket(Role::kClient, client_address_.port);
  setenv("CAPSULE_TRANSPORT", "tcp", /*replace=*/1);
  EXPECT_EQ(Socket::Open({}, Role::kClient).status().message(),
            "CAPSULE_TRANSPORT is \"tcp\"; it must be auto or udp");
  unsetenv("CAPSULE_TRANSPORT");
  EXPECT_FALSE(EstablishLink());
}

TEST_F(SocketTest, FullRingOverflowsToUdp) {
  ASSERT_TRUE(EstablishLink());
  constexpr uint64_t kReplyCount = kRingBytes / kCacheLineBytes;
  std::set<uint64_t> request_ids;
  uint64_t sent_count = 0;
  for (; sent_count < kReplyCount && endpoint_->udp_send_time() < now_; ++sent_count) {
    SendReply(sent_count);
  }
  EXPECT_THAT(sent_count, testing::AllOf(testing::Gt(kReplyCount / 2), testing::Lt(kReplyCount)));
  while (request_ids.size() < sent_count && client_->WaitUntilReadable(kTimeout)) {
    for (const uint64_t request_id : ReceiveReplies()) {
      EXPECT_TRUE(request_ids.insert(request_id).second);
    }
  }
  EXPECT_EQ(request_ids.size(), sent_count);
}

TEST_F(SocketTest, StalledLinkUsesUdpUntilItsReaderCatchesUp) {
  ASSERT_TRUE(EstablishLink());
  SendReply(1);
  RunLinkChecks(kStallTimeout / 2);
  EXPECT_EQ(endpoint_->CountQueuedDatagrams(client_address_), 1) << "the reader is alive";
  RunLinkChecks(kStallTimeout / 2 + kLinkCheckInterval);
  SendReply(2);
  EXPECT_EQ(endpoint_->udp_send_time(), now_);
  std::set<uint64_t> request_ids;
  while (request_ids.size() < 2 && client_->WaitUntilReadable(kTimeout)) {
    for (const uint64_t request_id : ReceiveReplies()) request_ids.insert(request_id);
  }
  EXPECT_THAT(request_ids, ElementsAre(1, 2));
  ExchangeReply();
  EXPECT_TRUE(ExchangeReply());
}

TEST_F(SocketTest, SlowReaderKeepsItsRing) {
  ASSERT_TRUE(EstablishLink());
  // More than one Receive takes.
  for (int count = 0; count < 2400; ++count) SendReply(1);
  EXPECT_EQ(endpoint_->CountQueuedDatagrams(client_address_), 2400);
  RunLinkChecks(kLinkCheckInterval);
  const size_t unread_count = 2400 - ReceiveReplies().size();
  RunLinkChecks(kLinkCheckInterval);
  EXPECT_GT(unread_count, 0);
  EXPECT_EQ(endpoint_->CountQueuedDatagrams(client_address_), unread_count);
}

TEST_F(SocketTest, LinkOfAKilledReaderStallsWithinTwoChecks) {
  ASSERT_TRUE(EstablishLink());
  ReleaseLocalNames();
  SendReply(1);
  RunLinkChecks(2 * kLinkCheckInterval);
  EXPECT_EQ(endpoint_->CountQueuedDatagrams(client_address_), std::nullopt);
  SendReply(2);
  EXPECT_EQ(endpoint_->udp_send_time(), now_);
}

TEST_F(SocketTest, FirstDatagramAfterAPauseUsesUdpOnlyIfTheReaderWasKilled) {
  ASSERT_TRUE(EstablishLink());
  now_ += kSilenceBeforeProbe;
  EXPECT_TRUE(ExchangeReply());
  ReleaseLocalNames();
  now_ += kSilenceBeforeProbe;
  EXPECT_FALSE(ExchangeReply());
}

TEST_F(SocketTest, NextOwnerOfAPortLosesNothingAndGetsItsOwnLink) {
  ASSERT_TRUE(EstablishLink());
  client_.reset();
  client_ = OpenSocket(Role::kClient, client_address_.port);
  EXPECT_FALSE(ExchangeReply());
  EXPECT_TRUE(EstablishLink());
}

TEST_F(SocketTest, FramesOutliveTheirSender) {
  ASSERT_TRUE(EstablishLink());
  SendReply(1);
  endpoint_.reset();
  now_ += kLinkIdleTimeout;
  EXPECT_THAT(ReceiveReplies(), ElementsAre(1));
  now_ += kLinkCheckInterval;
  ReceiveReplies();
  EXPECT_EQ(client_->link_count(), 0);
}

TEST_F(SocketTest, IdleLinkIsRemovedAndReturnsWithTraffic) {
  ASSERT_TRUE(EstablishLink());
  RunLinkChecks(kLinkIdleTimeout + 3 * kLinkCheckInterval);
  EXPECT_EQ(endpoint_->link_count(), 0);
  EXPECT_TRUE(EstablishLink());
}

TEST_F(SocketTest, EdgeTriggeredEventLoopDrainsMoreThanOneBuffer) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{EPOLLIN | EPOLLET, {}};
  ASSERT_EQ(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, client_->GetDescriptor(), &event), 0);
  ASSERT_TRUE(EstablishLink());
  constexpr size_t kReplyCount = 2400;
  for (size_t count = 0; count < kReplyCount; ++count) SendReply(count);
  for (size_t count = 0; count < kReplyCount; count += ReceiveReplies().size()) {
    ASSERT_EQ(epoll_wait(epoll.get(), &event, 1, kTimeout / std::chrono::milliseconds(1)), 1);
  }
  pollfd request{client_->GetDescriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&request, 1, 0), 0);
}

TEST_F(SocketTest, DescriptorShowsAFrameThatPrecedesItsFirstUse) {
  ASSERT_TRUE(EstablishLink());
  SendReply(1);
  ReceiveReplies();
  now_ += std::chrono::milliseconds(10);
  ReceiveReplies();
  SendReply(2);
  pollfd request{client_->GetDescriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&request, 1, 0), 1);
}

TEST_F(SocketTest, DescriptorIsReadableFromEachReplyUntilItsReceive) {
  ASSERT_TRUE(EstablishLink());
  ExpectDoorbellForEachReply();
}

TEST_F(SocketTest, DatagramsReplaceEventDoorbellsBeyondTheDescriptorBudget) {
  const ScopedDescriptorLimit limit(/*free_count=*/32);
  std::array<EventDoorbell, 16> doorbells;
  for (EventDoorbell& doorbell : doorbells) doorbell.Open();
  ASSERT_EQ(doorbells.back().descriptor(), -1);
  ASSERT_TRUE(EstablishLink());
  ExpectDoorbellForEachReply();
}

TEST_F(SocketTest, RejectsALinkWhoseDoorbellExceedsTheDescriptorLimit) {
  while (endpoint_->link_count() == 0) ExchangeReply();
  {
    const ScopedDescriptorLimit limit(/*free_count=*/1);
    client_->WaitUntilReadable({});
    client_->Receive(client_buffer_, now_);
  }
  EXPECT_EQ(client_->link_count(), 0);
  ASSERT_TRUE(EstablishLink());
  ExpectDoorbellForEachReply();
}

TEST_F(SocketTest, DoorbellOutlivesItsSender) {
  ASSERT_TRUE(EstablishLink());
  EXPECT_FALSE(IsClientReadable());
  SendReply(1);
  endpoint_.reset();
  EXPECT_TRUE(IsClientReadable());
}

TEST(EventDoorbellTest, PeerCannotBlockASignalByFillingTheCount) {
  EventDoorbell doorbell;
  doorbell.Open();
  ASSERT_EQ(fcntl(doorbell.descriptor(), F_SETFL, 0), 0);
  ASSERT_EQ(eventfd_write(doorbell.descriptor(), INT64_MAX - 1), 0);
  EXPECT_TRUE(doorbell.Signal());
}

TEST_F(SocketTest, SleepingReaderMissesNoWakeup) {
  ASSERT_TRUE(EstablishLink());
  constexpr uint64_t kReplyCount = 5000;
  std::atomic<uint64_t> received_count = 0;
  std::jthread reader([&] {
    while (received_count < kReplyCount) {
      EXPECT_TRUE(client_->WaitUntilReadable(kTimeout));
      for (const uint64_t request_id : ReceiveReplies()) EXPECT_EQ(request_id, received_count++);
      received_count.notify_one();
    }
  });
  for (uint64_t request_id = 0; request_id < kReplyCount; ++request_id) {
    SendReply(request_id);
    received_count.wait(request_id);
  }
}

TEST_F(SocketTest, PollingFindsAUdpDatagramAfterAChangeOfThread) {
  ASSERT_TRUE(EstablishLink());
  std::jthread([this] {
    now_ += std::chrono::seconds(1);
    EXPECT_TRUE(ReceiveReplies().empty());
  }).join();
  wire::SendBuffer buffer(client_address_, 1);
  buffer.AppendReply({}, {});
  wire::UdpSocket::Bind({GetReservedIp(0), 0}).value()->Send(buffer);
  EXPECT_TRUE(WaitUntil([&] { return client_->Receive(client_buffer_, now_).size() == 1; }));
  EXPECT_FALSE(client_buffer_.IsEmpty());
  EXPECT_FALSE(client_->has_remote_peer());
}

TEST_F(SocketTest, OverflowDoesNotOvertakeTheRing) {
  ASSERT_TRUE(EstablishLink());
  uint64_t sent_count = 0;
  while (endpoint_->udp_send_time() < now_) SendReply(sent_count++);
  now_ += kKernelCheckInterval;
  uint64_t received_count = 0;
  while (received_count < sent_count && client_->WaitUntilReadable(kTimeout)) {
    for (const uint64_t request_id : ReceiveReplies()) ASSERT_EQ(request_id, received_count++);
  }
  EXPECT_EQ(received_count, sent_count);
}

}  // namespace
}  // namespace capsule::port
