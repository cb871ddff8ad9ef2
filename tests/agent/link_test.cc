// Two links on a socket pair, driven by one thread.
#include "relay/link.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <deque>
#include <random>

#include "lane/doorbell.h"
#include "lane/frames.h"

namespace {

// The next calls of send on this thread. A positive entry limits the size, and a negative one is an
// error.
thread_local std::deque<int> injected_send_results;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" ssize_t __real_send(int descriptor, const void* bytes, size_t size, int flags);
extern "C" ssize_t __wrap_send(int descriptor, const void* bytes, size_t size, int flags) {
  if (injected_send_results.empty()) return __real_send(descriptor, bytes, size, flags);
  const int result = injected_send_results.front();
  injected_send_results.pop_front();
  if (result > 0) return __real_send(descriptor, bytes, std::min<size_t>(size, result), flags);
  errno = -result;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace capsule::relay {
namespace {

// The memories of one lane on both hosts, with the tenant's writer and the switch's reader.
struct TestLane {
  TestLane(uint32_t stream_id, uint32_t tenant_id)
      : tenant_end(Side::kTenant, stream_id), switch_end(Side::kSwitch, stream_id) {
    for (MirroredLane* end : {&tenant_end, &switch_end})
      end->SetMemory(lane::Mapping(lane::CreateLaneFile(), 0), lane::CreateDoorbell(), tenant_id);
    writer = lane::RingWriter(tenant_end.mapping().to_switch());
    reader = lane::RingReader(switch_end.mapping().to_switch());
  }

  // The request ID counts the frames, and decides the payload.
  static std::vector<std::byte> MakePayload(uint64_t id, size_t max_size) {
    return std::vector(id * 37 % (max_size + 1), static_cast<std::byte>(id));
  }

  size_t Write(size_t max_count) {
    size_t count = 0;
    for (; count < max_count && writer.HasRoom(); ++count) {
      const uint64_t id = writer.write_count();
      lane::WriteCapsule(writer, 0, id, {}, 0, {}, MakePayload(id, max_payload_size));
    }
    return count;
  }

  size_t Read(size_t max_count = SIZE_MAX) {
    size_t count = 0;
    for (; count < max_count && reader.HasFrame(); ++count) {
      const lane::FrameHeader header = reader.LoadHeader();
      const auto view =
          lane::ParseCapsule(header, reader.frame(), switch_end.mapping().memory().programs.data());
      EXPECT_TRUE(
          view && view->frame->request_id == reader.read_count() &&
          std::ranges::equal(view->payload, MakePayload(reader.read_count(), max_payload_size)));
      reader.Consume(header);
    }
    reader.ReleaseAll();
    return count;
  }

  MirroredLane tenant_end;
  MirroredLane switch_end;
  lane::RingWriter writer;
  lane::RingReader reader{{}};
  size_t max_payload_size = kMaxPayloadBytes;
};

class LinkTest : public testing::Test {
 protected:
  LinkTest() { Reconnect(); }

  // Loses whatever the old connection holds.
  void Reconnect() {
    std::array<int, 2> pair = {};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    // Sends then end in the middle of a record.
    const int buffer_bytes = 20'001;
    setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof(buffer_bytes));
    const auto read_clock = [this] { return now_; };
    tenant_link_ = std::make_unique<Link>(Side::kTenant, FileDescriptor(pair[0]), read_clock);
    switch_link_ = std::make_unique<Link>(Side::kSwitch, FileDescriptor(pair[1]), read_clock);
    for (TestLane& lane : lanes_) StartLane(lane);
  }

  void StartLane(TestLane& lane) {
    lane.tenant_end.StartOutput(lane.switch_end.input_position());
    lane.switch_end.StartOutput(lane.tenant_end.input_position());
    tenant_link_->AddLane(lane.tenant_end);
    switch_link_->AddLane(lane.switch_end);
  }

  TestLane& AddLane(uint32_t tenant_id) {
    StartLane(lanes_.emplace_back(lanes_.size() + 1, tenant_id));
    return lanes_.back();
  }

  void Receive(Link& link) {
    link.Receive(*buffer_, [](RecordHeader, std::span<const Word>) { return false; });
  }

  void Exchange(Duration delay = std::chrono::milliseconds(5)) {
    now_ += delay;
    tenant_link_->Send(now_);
    Receive(*switch_link_);
    switch_link_->Send(now_);
    Receive(*tenant_link_);
  }

  TimePoint now_;
  const std::unique_ptr<Link::ReceiveBuffer> buffer_ = std::make_unique<Link::ReceiveBuffer>();
  std::deque<TestLane> lanes_;
  std::unique_ptr<Link> tenant_link_;
  std::unique_ptr<Link> switch_link_;
};

TEST_F(LinkTest, DeliversEachFrameOnceAndInOrderAcrossLostConnections) {
  std::mt19937 random(1);
  for (const uint32_t tenant_id : {1, 1, 2}) AddLane(tenant_id);
  lanes_[0].max_payload_size = 16;
  for (int step = 0; step < 20'000; ++step) {
    TestLane& lane = lanes_[random() % lanes_.size()];
    const uint32_t choice = random() % 100;
    if (choice < 30) lane.Write(random() % 100);
    if (choice >= 30 && choice < 50) lane.Read(random() % 200);
    if (choice >= 50 && choice < 60) tenant_link_->Send(now_ += std::chrono::milliseconds(1));
    if (choice >= 60 && choice < 99) Exchange();
    if (choice == 99) Reconnect();
  }
  for (TestLane& lane : lanes_) {
    for (int round = 0; round < 1000; ++round, lane.Read()) Exchange();
    EXPECT_EQ(lane.reader.read_count(), lane.writer.write_count());
    EXPECT_GT(lane.reader.read_count(), 10'000);
  }
}

TEST_F(LinkTest, OneSendTakesMoreThanATenantsQuantumWhileTheLinkHasRoom) {
  const int buffer_bytes = 200'000;
  setsockopt(tenant_link_->descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes,
             sizeof(buffer_bytes));
  TestLane& lane = AddLane(1);
  lane.max_payload_size = 0;
  // About 110 KB: more than three quanta, and more than one full send.
  ASSERT_EQ(lane.Write(2000), 2000);
  EXPECT_EQ(tenant_link_->SendNow(), 2000);
}

TEST_F(LinkTest, KeepsItsBytesWhenTheKernelLacksMemory) {
  TestLane& lane = AddLane(1);
  for (const int error : {ENOBUFS, ENOMEM, EINTR}) {
    injected_send_results = {101, -error};
    for (int round = 0; round < 5; ++round, Exchange()) lane.Write(3);
    Exchange();
    ASSERT_TRUE(injected_send_results.empty());
    EXPECT_EQ(lane.Read(), 15);
  }
}

TEST_F(LinkTest, SendsNothingAfterTheBytesThatAnErrorHasDropped) {
  TestLane& lane = AddLane(1);
  injected_send_results = {101, -EPERM};
  for (int round = 0; round < 5; ++round, Exchange()) lane.Write(10);
  EXPECT_LT(lane.Read(), 10);
  EXPECT_TRUE(tenant_link_->has_failed());
  EXPECT_TRUE(switch_link_->has_failed());
}

TEST_F(LinkTest, SendsABoundedAmountToAPeerThatEchoesNothing) {
  const int buffer_bytes = 200'000;
  setsockopt(tenant_link_->descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes,
             sizeof(buffer_bytes));
  AddLane(1).Write(SIZE_MAX);
  for (int round = 0; round < 100; ++round) tenant_link_->Send(now_ += std::chrono::seconds(1));
  int queued_byte_count = 0;
  ASSERT_EQ(ioctl(switch_link_->descriptor(), FIONREAD, &queued_byte_count), 0);
  EXPECT_LT(queued_byte_count, 2 * kInitialWindowBytes);
  EXPECT_EQ(tenant_link_->GetSendTime(), TimePoint::max());
}

TEST_F(LinkTest, StalledReaderFillsOnlyItsOwnLane) {
  TestLane& stalled = AddLane(1);
  TestLane& neighbor = AddLane(2);
  for (int round = 0; round < 100; ++round, stalled.Write(SIZE_MAX)) Exchange();
  ASSERT_FALSE(stalled.writer.HasRoom());
  neighbor.Write(1);
  Exchange();
  EXPECT_EQ(neighbor.Read(), 1);
  EXPECT_EQ(stalled.Read(), stalled.writer.write_count());
  Exchange();
  EXPECT_TRUE(stalled.writer.HasRoom());
}

// The expected failure of the known issue B1225.
TEST_F(LinkTest, WriterOfAFullRingGetsRoomSoonAfterItsReaderHasEmptiedIt) {
  TestLane& lane = AddLane(1);
  for (int round = 0; round < 100; ++round, lane.Write(SIZE_MAX)) Exchange();
  ASSERT_FALSE(lane.writer.HasRoom());
  ASSERT_EQ(lane.Read(), lane.writer.write_count());
  Exchange(std::chrono::milliseconds(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lane.writer.HasRoom()), "HasRoom");
  // The link could have sent the released count: it joins other output at the same time.
  switch_link_->RequestEcho();
  Exchange(Duration::zero());
  EXPECT_TRUE(lane.writer.HasRoom());
}

TEST_F(LinkTest, TenantsShareACongestedLinkEquallyWhateverTheirLaneCounts) {
  for (int count = 0; count < 32; ++count) AddLane(1);
  AddLane(2);
  std::map<uint32_t, double> frame_counts;
  for (int round = 0; round < 500; ++round) {
    for (TestLane& lane : lanes_) lane.Write(SIZE_MAX);
    Exchange();
    for (TestLane& lane : lanes_) frame_counts[lane.tenant_end.tenant_id()] += lane.Read();
  }
  EXPECT_NEAR(frame_counts[2] / frame_counts[1], 1, 0.1);
}

TEST_F(LinkTest, CopiesAProgramBeforeItsFirstFrame) {
  TestLane& lane = AddLane(1);
  const std::array<Word, 3> program = {
      std::bit_cast<Word>(isa::ProgramHeader{.instruction_count = 2}), 11, 12};
  std::ranges::copy(program, lane.tenant_end.mapping().memory().programs.data());
  lane.Write(1);
  Exchange();
  EXPECT_TRUE(
      std::ranges::equal(std::span(lane.switch_end.mapping().memory().programs).first(3), program));
}

TEST_F(LinkTest, LaneContinuesInACopyOfItsMemory) {
  const FileDescriptor file = lane::CreateLaneFile();
  lane::Mapping tenant(file, 0);
  const lane::Mapping stalled_relay(file, 0);
  lane::RingWriter writer(tenant.to_switch());
  for (uint64_t id = 0; writer.HasRoom(); ++id) lane::WriteCapsule(writer, 0, id, {}, 0, {}, {});
  ASSERT_TRUE(tenant.MoveContents(lane::Mapping(lane::CreateLaneFile(), 0)));
  stalled_relay.DiscardPages();
  lane::RingReader reader(tenant.to_switch());
  for (; reader.HasFrame(); reader.Consume(reader.LoadHeader()))
    ASSERT_EQ(reader.frame()[1], reader.read_count());
  EXPECT_EQ(reader.read_count(), writer.write_count());
  EXPECT_LT(tenant.CountResidentBytes(), sizeof(lane::LaneMemory) * 2 / 3);
}

TEST_F(LinkTest, SendsNoFrameThatItsTenantHasRevoked) {
  TestLane& lane = AddLane(1);
  TestLane& neighbor = AddLane(2);
  lane.Write(3);
  Exchange();
  lane.Write(2);
  auto& position = lane.tenant_end.mapping().memory().to_switch_control.unsent_position;
  EXPECT_EQ(position.exchange(lane::kRevokedPosition).frame_number, 3);
  for (int round = 0; round < 3; ++round) {
    lane.Write(1);
    neighbor.Write(1);
    Exchange();
  }
  EXPECT_EQ(lane.Read(), 3);
  EXPECT_EQ(neighbor.Read(), 3);
}

TEST_F(LinkTest, InputShowsNoProgressWhileTheSendsOfThisEndDoNotArrive) {
  TestLane& lane = AddLane(1);
  const auto receive_from_switch = [&] {
    switch_link_->RequestEcho();
    switch_link_->SendNow();
    Receive(*tenant_link_);
    return tenant_link_->has_shown_progress();
  };
  EXPECT_TRUE(receive_from_switch());
  lane.Write(1);
  tenant_link_->SendNow();
  EXPECT_FALSE(receive_from_switch());
  Receive(*switch_link_);
  EXPECT_TRUE(receive_from_switch());
}

TEST_F(LinkTest, SleepsWithoutFramesOnceTheReaderHasReleasedThem) {
  TestLane& lane = AddLane(1);
  lane.Write(1);
  EXPECT_LE(tenant_link_->GetSendTime(), now_);
  Exchange();
  EXPECT_NE(switch_link_->GetSendTime(), TimePoint::max());
  lane.Read();
  Exchange();
  EXPECT_EQ(lane.writer.GetReleasedCount(), 1);
  EXPECT_EQ(tenant_link_->GetSendTime(), TimePoint::max());
  EXPECT_EQ(switch_link_->GetSendTime(), TimePoint::max());
}

TEST_F(LinkTest, CorruptRingHarmsNeitherTheLinkNorAnotherLane) {
  std::mt19937_64 random(2);
  TestLane& faulty = AddLane(1);
  TestLane& neighbor = AddLane(2);
  for (int round = 0; round < 2000; ++round) {
    Word* const frame = const_cast<Word*>(faulty.tenant_end.output_frame());
    std::generate_n(frame, 64, std::ref(random));
    // Half of them are capsules, whose programs are random too.
    *frame = (*frame & ~Word{0xffff}) | random() % 12 << 8 | faulty.tenant_end.output_stamp();
    faulty.tenant_end.mapping().memory().programs[random() % 255 * lane::kSegmentWords] = random();
    neighbor.Write(1);
    Exchange();
    ASSERT_EQ(neighbor.Read(), 1);
  }
  EXPECT_FALSE(switch_link_->has_failed());
}

TEST_F(LinkTest, FailsOnARecordThatIsTooLargeOrUnknown) {
  for (const RecordHeader header : {RecordHeader{RecordType::kFrame, 0, kMaxRecordWords, 1},
                                    RecordHeader{RecordType{77}, 0, 0, 1}}) {
    Reconnect();
    ASSERT_EQ(send(tenant_link_->descriptor(), &header, sizeof(header), 0), sizeof(header));
    Receive(*switch_link_);
    EXPECT_TRUE(switch_link_->has_failed());
  }
}

// Two links whose bytes take half of a round trip in each direction, on a simulated clock.
class DelayedPath {
 public:
  DelayedPath(Duration round_trip_time, uint32_t endpoint_count)
      : one_way_delay_(round_trip_time / 2) {
    for (uint32_t index = 0; index < endpoint_count; ++index) {
      TestLane& lane = lanes_.emplace_back(index + 1, 1);
      lane.writer = lane::RingWriter(lane.switch_end.mapping().to_tenant());
      lane.reader = lane::RingReader(lane.tenant_end.mapping().to_tenant());
      lane.tenant_end.StartOutput(lane.switch_end.input_position());
      lane.switch_end.StartOutput(lane.tenant_end.input_position());
      ends_[0].link->AddLane(lane.tenant_end);
      ends_[1].link->AddLane(lane.switch_end);
    }
  }

  // Offers 6,000 forwards/s of 1,000 bytes to the endpoints in turn, which read them at once.
  // Returns the number of those that have found their ring full.
  int CountRefusedForwards(Duration duration) {
    const std::vector payload(1000, std::byte{1});
    int refused_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; Step()) {
      for (int count = 0; count < 6; ++count) {
        lane::RingWriter& writer = lanes_[forward_count_++ % lanes_.size()].writer;
        if (writer.HasRoom()) {
          lane::WriteEndpointReply(writer, lane::FrameType::kForward, 0, {}, {}, payload);
        } else {
          ++refused_count;
        }
      }
    }
    return refused_count;
  }

 private:
  struct End {
    std::unique_ptr<Link> link;
    // The peer of the link's socket.
    FileDescriptor path_socket;
    // The bytes for the link, each with its arrival time.
    std::deque<std::pair<TimePoint, std::string>> segments = {};
  };

  End MakeEnd(Side side) {
    std::array<int, 2> pair = {};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    return {std::make_unique<Link>(side, FileDescriptor(pair[0]), [this] { return now_; }),
            FileDescriptor(pair[1])};
  }

  void Step() {
    now_ += std::chrono::milliseconds(1);
    for (const size_t index : {0, 1}) {
      auto& [link, path_socket, segments] = ends_[index];
      for (; !segments.empty() && segments.front().first <= now_; segments.pop_front()) {
        const std::string& bytes = segments.front().second;
        ASSERT_EQ(send(path_socket.get(), bytes.data(), bytes.size(), 0), bytes.size());
        link->Receive(*buffer_, [](RecordHeader, std::span<const Word>) { return false; });
      }
      link->Send(now_);
      ASSERT_FALSE(link->has_failed());
      std::array<char, 16'384> bytes = {};
      for (ssize_t size = 0; (size = recv(path_socket.get(), bytes.data(), bytes.size(), 0)) > 0;)
        ends_[1 - index].segments.emplace_back(now_ + one_way_delay_,
                                               std::string(bytes.data(), size));
    }
    for (TestLane& lane : lanes_) {
      while (lane.reader.HasFrame()) lane.reader.Consume(lane.reader.LoadHeader());
      lane.reader.ReleaseAll();
    }
  }

  const Duration one_way_delay_;
  TimePoint now_{std::chrono::hours(1)};
  const std::unique_ptr<Link::ReceiveBuffer> buffer_ = std::make_unique<Link::ReceiveBuffer>();
  std::deque<TestLane> lanes_;
  std::array<End, 2> ends_ = {MakeEnd(Side::kTenant), MakeEnd(Side::kSwitch)};
  size_t forward_count_ = 0;
};

// The expected failure of the known issue B902.
TEST(LinkDelayTest, OneEndpointGetsAsManyForwardsAsSeveralAtALongRoundTrip) {
  const auto count_refusals = [](uint32_t endpoint_count) {
    DelayedPath path(std::chrono::milliseconds(40), endpoint_count);
    // The window of the link opens.
    path.CountRefusedForwards(std::chrono::seconds(2));
    return path.CountRefusedForwards(std::chrono::seconds(1));
  };
  EXPECT_EQ(count_refusals(4), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_refusals(1), 0), "count_refusals");
}

}  // namespace
}  // namespace capsule::relay
