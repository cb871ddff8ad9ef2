// Two switches with real threads, sockets and TLS. The test is their allocator and their client.
#include "switch/switch_node.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "fleet/cores.h"
#include "support/test_helpers.h"
#include "switch/packet_thread_starvation.h"
#include "switch/placement_builder.h"
#include "wire/udp_socket.h"

namespace {
thread_local uint64_t yield_count = 0;
}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_sched_yield();
extern "C" int __wrap_sched_yield() {
  ++yield_count;
  return __real_sched_yield();
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace capsule::control {
namespace {

using Status = proto::PlacementStatus;

constexpr AllocationId kAllocationId = 1;
constexpr uint32_t kKeyCount = 64;
constexpr SwitchId kAllocatorIndex = 0;

// Index 0 is the allocator and the others are switch IDs.
Address GetNodeAddress(uint32_t index) {
  return {GetReservedIp(0), static_cast<uint16_t>(7500 + index)};
}

class SwitchNodeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(InitializeSecrets(secrets_.path(), {}));
    ASSERT_OK_AND_ASSIGN(
        bus_, MessageBus::Create(io_contexts_[kAllocatorIndex], GetNodeAddress(0),
                                 *LoadNodeSecrets(secrets_.path(), NodeRole::kAllocator),
                                 [this](Address, const proto::NodeMessage& message) {
                                   const std::lock_guard lock(mutex_);
                                   reports_[message.report().switch_id()] = message.report();
                                   if (message.has_heartbeat()) heartbeat_ = message.heartbeat();
                                 }));
    for (const SwitchId switch_id : {1, 2}) {
      ASSERT_OK_AND_ASSIGN(nodes_[switch_id], StartSwitch(switch_id));
    }
    for (asio::io_context& io_context : io_contexts_) {
      threads_.emplace_back([&io_context] {
        const auto work_guard = asio::make_work_guard(io_context);
        io_context.run();
      });
    }
  }

  void TearDown() override {
    for (asio::io_context& io_context : io_contexts_) io_context.stop();
    threads_.clear();
  }

  absl::StatusOr<std::unique_ptr<SwitchNode>> StartSwitch(SwitchId switch_id) {
    SwitchNode::Options options;
    options.switch_id = switch_id;
    options.node_address = GetNodeAddress(switch_id);
    options.packet_thread.address = {options.node_address.ip, 0};
    return SwitchNode::Start(io_contexts_[switch_id], options,
                             *LoadNodeSecrets(secrets_.path(), NodeRole::kSwitch));
  }

  proto::Peer GetPeer(SwitchId switch_id) {
    proto::Peer peer;
    peer.set_switch_id(switch_id);
    peer.set_incarnation(nodes_[switch_id]->incarnation());
    peer.set_node_address(GetNodeAddress(switch_id).ToString());
    peer.set_data_address(nodes_[switch_id]->data_address().ToString());
    return peer;
  }

  // Each switch is the other's grantor.
  void Configure(SwitchId switch_id, const std::vector<proto::Placement>& placements) {
    proto::NodeMessage message;
    proto::Configure& configure = *message.mutable_configure();
    configure.set_incarnation(nodes_[switch_id]->incarnation());
    configure.set_term(1);
    configure.set_sequence(++sequences_[switch_id]);
    configure.set_complete(true);
    configure.mutable_placements()->Add(placements.begin(), placements.end());
    *configure.mutable_membership()->add_grantors() = GetPeer(3 - switch_id);
    *configure.mutable_membership()->add_subjects() = GetPeer(3 - switch_id);
    configure.mutable_membership()->set_quorum(1);
    bus_->Send(GetNodeAddress(switch_id), message);
  }

  // Waits until the switch lists the allocation in `phase`, or without `phase` lists nothing.
  [[nodiscard]] bool WaitForReport(SwitchId switch_id, std::optional<Status::Phase> phase = {}) {
    return WaitUntil([&] {
      const std::lock_guard lock(mutex_);
      const proto::Report& report = reports_[switch_id];
      return report.sequence() == sequences_[switch_id] && report.holds_lease() &&
             phase == (report.statuses().empty() ? std::nullopt
                                                 : std::optional(report.statuses(0).phase()));
    });
  }

  // Probes switch 1, with the time as the counter, and returns the latest answer to any probe.
  proto::Heartbeat ProbeFirstSwitch() {
    proto::NodeMessage message;
    message.mutable_probe()->set_counter(Clock::now().time_since_epoch().count());
    bus_->Send(GetNodeAddress(1), message);
    const std::lock_guard lock(mutex_);
    return heartbeat_;
  }

  TimePoint GetAnsweredProbeTime() {
    return TimePoint(Duration(ProbeFirstSwitch().probe().counter()));
  }

  const TemporaryDirectory secrets_;
  asio::io_context io_contexts_[3];
  std::mutex mutex_;
  std::map<SwitchId, proto::Report> reports_;
  proto::Heartbeat heartbeat_;
  std::map<SwitchId, uint64_t> sequences_;
  std::unique_ptr<MessageBus> bus_;
  std::map<SwitchId, std::unique_ptr<SwitchNode>> nodes_;
  std::vector<std::jthread> threads_;
};

// Counts under each of kKeyCount keys of a keyed table, with one capsule outstanding, and checks
// that each answer is one more than the last. Keys below kKeyCount never share a row.
void RunClient(const std::stop_token& stop, Address address, const wire::Target& target,
               std::atomic<uint64_t>& answer_count) {
  const Program program = *Program::Assemble(R"(
      .array tag, counter
      .argument key
      .result total
      row index, tag, key
      write tag[index], key
      add_fetch total, counter[index], 1)");
  const std::unique_ptr<wire::UdpSocket> socket = *wire::UdpSocket::Bind({address.ip, 0});
  wire::ReceiveBuffer receive_buffer;
  std::vector<Word> counts(kKeyCount);
  std::map<Address, uint64_t> sender_ids;
  uint64_t sequence = 0;
  while (!stop.stop_requested()) {
    const uint32_t key_index = answer_count % kKeyCount;
    const Word key = HashWords(key_index, 0) / kKeyCount * kKeyCount + key_index;
    wire::SendBuffer request(address, 1);
    ++sequence;
    request.numbering() = {sender_ids[address], sequence, /*first_unacknowledged=*/sequence};
    request.AppendCapsule(target, answer_count, program, {{key}});
    socket->Send(request);
    // The switch also sends offers of a ring.
    wire::ReplyView reply{};
    while (reply.header == nullptr) {
      ASSERT_TRUE(socket->WaitUntilReadable(std::chrono::seconds(15)));
      for (const wire::Datagram& datagram : socket->Receive(receive_buffer)) {
        reply = wire::RecordReader(datagram.bytes).ReadReply().value_or(reply);
      }
    }
    if (reply.header->status == ReplyStatus::kMoved) {
      address = reply.GetMovedAddress();
    } else if (reply.header->status == ReplyStatus::kUnknownSender) {
      ASSERT_EQ(std::exchange(sender_ids[address], reply.results[0]), 0);
    } else if (reply.header->status != ReplyStatus::kBusy) {
      ASSERT_EQ(reply.header->status, ReplyStatus::kOk);
      ASSERT_EQ(reply.results[0], ++counts[key_index]);
      ++answer_count;
    }
  }
}

// A packet thread on the same core would otherwise wait for the end of a time slice.
TEST_F(SwitchNodeTest, ControlThreadYieldsWhileItZeroesALargeAllocation) {
  const auto get_control_yield_count = [&] {
    const auto count = std::make_shared<std::promise<uint64_t>>();
    std::future<uint64_t> result = count->get_future();
    asio::post(io_contexts_[1], [count] { count->set_value(yield_count); });
    return result.get();
  };
  const proto::Layout layout = MakeLayout({{{.row_count = kStageWords, .array_count = 20}}});
  Configure(2, {});
  Configure(1, {MakePlacement(kAllocationId, layout)});
  ASSERT_TRUE(WaitForReport(1));
  const uint64_t earlier_count = get_control_yield_count();

  Configure(1, {});

  EXPECT_TRUE(WaitUntil([&] { return get_control_yield_count() > earlier_count; }));
}

TEST_F(SwitchNodeTest, LosesNoWriteWhileAnAllocationIsResizedAndMoved) {
  std::mt19937_64 random(1);
  std::vector<TestTable> tables = {{proto::RESIZE_POLICY_KEYED, kKeyCount, 2}};
  proto::Placement placement = MakePlacement(kAllocationId, MakeLayout(tables));
  SwitchId home = 1;
  Configure(1, {placement});
  Configure(2, {});
  ASSERT_TRUE(WaitForReport(1) && WaitForReport(2));
  std::atomic<uint64_t> answer_count = 0;
  const std::jthread client(RunClient, nodes_[home]->data_address(), MakeTarget(placement),
                            std::ref(answer_count));

  for (int round = 0; round < 20; ++round) {
    tables[0].row_count = kKeyCount + random() % 20000;
    *placement.mutable_layout() = MakeRandomLayout(tables, placement.layout(), {}, random);
    placement.set_version(placement.version() + 1);
    Configure(home, {placement});
    ASSERT_TRUE(WaitForReport(home));

    tables[0].row_count += random() % 20000;
    const MovePlacements move =
        MakeMove(placement, GetPeer(home), GetPeer(3 - home),
                 MakeRandomLayout(tables, {}, {}, random), placement.version() + 1);
    Configure(home, {move.send});
    Configure(3 - home, {move.receive});
    ASSERT_TRUE(WaitForReport(home, Status::PHASE_HANDED_OVER));
    ASSERT_TRUE(WaitForReport(3 - home, Status::PHASE_SERVING));
    Configure(home, {});
    home = 3 - home;
    placement = move.serve;
    Configure(home, {placement});
    const uint64_t expected_count = answer_count + kKeyCount;
    ASSERT_TRUE(WaitUntil([&] { return answer_count > expected_count; }));
  }
}

TEST_F(SwitchNodeTest, KeepsItsLeaseWhileTheControlThreadsAreBusyAndFallsSilentIfTheyHang) {
  Configure(1, {});
  Configure(2, {});
  ASSERT_TRUE(WaitForReport(1) && WaitForReport(2));
  // Its destruction also releases the threads.
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future().share();
  for (const SwitchId id : {1, 2}) asio::post(io_contexts_[id], [released] { released.wait(); });

  const TimePoint first_lease_expiry = Clock::now() + kFenceDelay;
  ASSERT_TRUE(WaitUntil([&] { return GetAnsweredProbeTime() > first_lease_expiry; }));
  EXPECT_TRUE(WaitUntil([&] { return ProbeFirstSwitch().holds_lease(); }));
  EXPECT_TRUE(WaitUntil([&] { return Clock::now() - GetAnsweredProbeTime() > kMaxPauseDuration; }));

  const TimePoint release_time = Clock::now();
  release.set_value();
  EXPECT_TRUE(WaitUntil([&] { return GetAnsweredProbeTime() > release_time; }));
}

TEST_F(SwitchNodeTest, AnswersProbesAndKeepsItsLeaseWhileThePacketThreadWaitsForACore) {
  Configure(1, {});
  Configure(2, {});
  ASSERT_TRUE(WaitForReport(1) && WaitForReport(2));
  PacketThreadStarvation starvation;
  ASSERT_TRUE(WaitUntil([&] { return starvation.CountStoppedThreads() == 2; }));

  const TimePoint last_lease_expiry = Clock::now() + kFenceDelay;
  EXPECT_TRUE(WaitUntil([&] {
    const proto::Heartbeat heartbeat = ProbeFirstSwitch();
    return heartbeat.holds_lease() &&
           TimePoint(Duration(heartbeat.probe().counter())) > last_lease_expiry;
  }));

  starvation.ReportThreadsAsBlocked();
  EXPECT_TRUE(WaitUntil([&] { return Clock::now() - GetAnsweredProbeTime() > kMaxPauseDuration; }));
}

// The kernel reports a preempted thread as PacketThreadStarvation does.
TEST(ThreadObserverTest, APreemptedThreadIsRunnableAndUsesNoCpuTime) {
  ThreadObserver observer;
  const int core = ListAvailableCores().back();
  const std::jthread busy_thread([&](const std::stop_token& stop) {
    ConfineThread(0, {&core, 1});
    observer.ObserveCallingThread();
    while (!stop.stop_requested()) {
    }
  });
  const std::jthread reading_thread([&] {
    ConfineThread(0, {&core, 1});
    EXPECT_TRUE(WaitUntil([&] {
      const ThreadState state = observer.ReadState();
      return state.is_runnable && state == observer.ReadState();
    }));
  });
}

TEST_F(SwitchNodeTest, RefusesASecondIncarnationAtTheSameNodeAddress) {
  EXPECT_FALSE(StartSwitch(1).ok());
}

}  // namespace
}  // namespace capsule::control
