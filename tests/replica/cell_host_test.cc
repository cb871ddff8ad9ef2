// The threads of three replicas in one process, with real message buses and a store in memory.
#include "replica/cell_host.h"

#include <spdlog/spdlog.h>

#include <asio/use_future.hpp>
#include <atomic>
#include <deque>

#include "allocator_limits/limits.h"
#include "net/event_loop.h"
#include "replica/cell_router.h"
#include "replica/leader_balancer.h"
#include "support/test_helpers.h"

namespace capsule::replica {
namespace {

using Outcome = allocator::StoreResult::Outcome;

constexpr uint32_t kReplicaCount = 3;
constexpr uint32_t kCellCount = 4;
constexpr uint32_t kCellThreadCount = 2;
constexpr Duration kCallTimeout = std::chrono::seconds(15);

struct Database {
  std::mutex mutex;
  std::map<std::string, std::string> values;
};

class MemoryCellStore final : public CellStore {
 public:
  MemoryCellStore(asio::io_context& io_context, Database& database)
      : io_context_(io_context), database_(database) {}

  void StartRead(const allocator::StoreRead& read, Callback callback) override {
    const std::lock_guard lock(database_.mutex);
    allocator::StoreResult result{read.call_id, Outcome::kOk, {}};
    for (const auto& [key, value] : database_.values) {
      if (read.is_prefix ? key.starts_with(read.key) : key == read.key) {
        result.entries.push_back({key, value});
      }
    }
    asio::post(io_context_, std::bind_front(std::move(callback), std::move(result)));
  }

  void StartWrite(allocator::StoreWrite write, Callback callback) override {
    const std::lock_guard lock(database_.mutex);
    allocator::StoreResult result{write.call_id, Outcome::kOk, {}};
    const auto guard = database_.values.find(write.compare_key);
    const bool exists = guard != database_.values.end();
    if (exists ? write.expected_value == guard->second : !write.expected_value) {
      for (const auto& [key, value] : write.puts) database_.values[key] = value;
      for (const std::string& key : write.deletes) database_.values.erase(key);
    } else {
      result.outcome = Outcome::kConflict;
      if (exists) result.entries.push_back({guard->first, guard->second});
    }
    asio::post(io_context_, std::bind_front(std::move(callback), std::move(result)));
  }

 private:
  asio::io_context& io_context_;
  Database& database_;
};

// Wired as Replica is, without the control API.
struct TestReplica {
  TestReplica(const Fleet& fleet, uint32_t id, Database& database, bool has_old_peers)
      : heartbeats(fleet), drops_switch_counts(has_old_peers) {
    message_bus =
        MessageBus::Create(bus_loop.io_context(), fleet.FindAllocator(id)->node_address,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kAllocator).value(),
                           std::bind_front(&TestReplica::HandleMessage, this))
            .value();
    bus.emplace(*message_bus, fleet, id);
    std::vector<CellThread> threads;
    for (uint32_t index = 0; index < kCellThreadCount; ++index) {
      asio::io_context& io_context = cell_loops.emplace_back("cells").io_context();
      threads.push_back({&io_context, &stores.emplace_back(io_context, database)});
    }
    host.emplace(fleet, bus_loop.io_context(), *bus, threads,
                 [](const proto::EncodedChangeBatch& /*batch*/) {});
    balancer.emplace(bus_loop.io_context(), fleet, *bus, *host, heartbeats, [this, id] {
      proto::ReplicaHeartbeat heartbeat;
      heartbeat.set_is_ready_to_lead(is_member_serving);
      heartbeats.RecordHeartbeat(id, heartbeat);
      return heartbeat;
    });
    router.emplace(front_loop.io_context(), fleet, *host, *bus);
    host->Start();
    front_loop.Start();
    bus_loop.Start();
    for (EventLoop& loop : cell_loops) loop.Start();
  }

  ~TestReplica() { Stop(); }

  void Stop() {
    front_loop.Stop();
    bus_loop.Stop();
    for (EventLoop& loop : cell_loops) loop.Stop();
  }

  void HandleMessage(Address /*sender*/, const proto::NodeMessage& message) {
    proto::ReplicaMessage body;
    ASSERT_TRUE(body.ParseFromString(message.replica_message()));
    if (body.has_heartbeat() && drops_switch_counts)
      body.mutable_heartbeat()->clear_reachable_switch_counts();
    proto::LedgerHead head;
    ASSERT_TRUE(head.ParseFromString(body.head_announcement().head()));
    if (head.has_successor_id()) ++transfer_count;
    if (body.has_request()) return host->HandleForwardedRequest(body);
    if (body.has_response()) router->HandleResponse(body.call_id(), body.response());
    if (body.has_heartbeat()) heartbeats.RecordHeartbeat(body.sender_id(), body.heartbeat());
    if (body.has_heartbeat()) balancer->HandleHeartbeat(body.sender_id(), body.heartbeat());
    if (body.has_head_announcement()) host->HandleHeadAnnouncement(body.head_announcement());
    if (body.has_changes()) ++received_batch_count;
    if (body.has_heartbeat() && !body.heartbeat().is_ready_to_lead()) ++unready_heartbeat_count;
  }

  // The replica that answers for `cell`.
  uint32_t CallLeader(uint32_t cell) {
    proto::CellRequest request;
    request.set_cell(cell);
    request.set_is_operator(true);
    request.mutable_status();
    const auto response =
        asio::co_spawn(front_loop.io_context(), router->Call(request, Clock::now() + kCallTimeout),
                       asio::use_future)
            .get();
    EXPECT_OK(response);
    if (!response.ok()) return 0;
    EXPECT_EQ(response->cell_status().cell(), cell);
    return response->cell_status().leader_id();
  }

  HeartbeatTable heartbeats;
  EventLoop front_loop{"front"};
  EventLoop bus_loop{"bus"};
  std::deque<EventLoop> cell_loops;
  std::deque<MemoryCellStore> stores;
  std::unique_ptr<MessageBus> message_bus;
  std::optional<ReplicaBus> bus;
  std::optional<CellHost> host;
  std::optional<LeaderBalancer> balancer;
  std::optional<CellRouter> router;
  std::atomic<bool> is_member_serving = true;
  // Makes the other replicas seem to run release 0.2.0.
  std::atomic<bool> drops_switch_counts;
  std::atomic<int> transfer_count = 0;
  std::atomic<uint32_t> received_batch_count = 0;
  std::atomic<int> unready_heartbeat_count = 0;
};

class CellHostTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::warn);
    ASSERT_OK(InitializeSecrets(secrets_.path(), {}));
    fleet_.secrets_directory = secrets_.path();
    fleet_.cell_count = kCellCount;
    for (uint32_t id = 1; id <= kReplicaCount; ++id) {
      fleet_.allocators.push_back(
          MakeAllocatorConfig(id, {GetReservedIp(id), kDefaultAllocatorPort}));
    }
    for (uint32_t id = 1; id <= kReplicaCount; ++id)
      replicas_.emplace_back(fleet_, id, database_, false);
  }

  TestReplica& GetReplica(uint32_t id) { return replicas_.at(id - 1); }

  TemporaryDirectory secrets_;
  Fleet fleet_;
  Database database_;
  std::deque<TestReplica> replicas_;
};

TEST_F(CellHostTest, AnswersConcurrentCallsWhileAReplicaHandsOverItsCells) {
  const uint32_t leader_id = GetReplica(1).CallLeader(0);
  TestReplica& leader = GetReplica(leader_id);
  std::vector<std::jthread> callers;
  callers.reserve(replicas_.size());
  for (TestReplica& replica : replicas_) {
    callers.emplace_back([&replica](const std::stop_token& stop) {
      for (uint32_t count = 0; !stop.stop_requested(); ++count) {
        ASSERT_NE(replica.CallLeader(count % kCellCount), 0);
      }
    });
  }
  ASSERT_TRUE(WaitUntil([&] {
    asio::co_spawn(leader.bus_loop.io_context(), leader.balancer->HandOverCells(), asio::use_future)
        .get();
    return leader.host->ListLedCells().empty() && leader.CallLeader(0) != leader_id;
  }));
  EXPECT_TRUE(WaitUntil([&] { return leader.received_batch_count > 0; }));
}

TEST_F(CellHostTest, HandsNoCellToAReplicaWhoseStoreMemberLags) {
  const uint32_t leader_id = GetReplica(1).CallLeader(0);
  TestReplica& leader = GetReplica(leader_id);
  for (TestReplica& replica : replicas_) replica.is_member_serving = &replica == &leader;
  // A ready heartbeat expires after four intervals. This waits for ten from each other replica.
  leader.unready_heartbeat_count = 0;
  ASSERT_TRUE(WaitUntil([&] { return leader.unready_heartbeat_count >= 20; }));
  asio::co_spawn(leader.bus_loop.io_context(), leader.balancer->HandOverCells(), asio::use_future)
      .get();
  EXPECT_EQ(leader.CallLeader(0), leader_id);
}

TEST_F(CellHostTest, SpreadsNoCellToAReplicaThatMayLackIt) {
  replicas_.clear();
  for (const uint32_t id : {1, 2}) replicas_.emplace_back(fleet_, id, database_, true);
  for (uint32_t cell = 0; cell < kCellCount; ++cell) GetReplica(1).CallLeader(cell);
  const TestReplica& added = replicas_.emplace_back(fleet_, 3, database_, true);

  std::this_thread::sleep_for(kMinStableTime + 3 * kCellTransferInterval);

  EXPECT_EQ(added.transfer_count, 0);
}

TEST_F(CellHostTest, AnotherReplicaTakesOverFromAStalledCellThread) {
  const uint32_t leader_id = GetReplica(1).CallLeader(0);
  TestReplica& leader = GetReplica(leader_id);
  TestReplica& follower = GetReplica(leader_id % kReplicaCount + 1);
  // The leader's bus goes on sending heartbeats.
  leader.cell_loops[0].Stop();
  EXPECT_NE(follower.CallLeader(0), leader_id);
}

TEST_F(CellHostTest, AnswersABacklogInArrivalOrderWhateverItsStatedAges) {
  TestReplica& leader = GetReplica(GetReplica(1).CallLeader(0));
  std::vector<int64_t> answered_times;
  std::atomic<int> answer_count = 0;
  // On the cell's thread, so that it takes none of the requests before it has all.
  asio::post(leader.cell_loops[0].io_context(), [&] {
    for (const int64_t unix_ms : {2000, 3000, 1000}) {
      proto::CellRequest request;
      request.set_is_operator(true);
      request.set_request_time_ms(unix_ms);
      request.mutable_get();
      leader.host->GetCell(0).HandleRequest(request, [&, unix_ms](const proto::CellResponse&) {
        answered_times.push_back(unix_ms);
        ++answer_count;
      });
    }
  });
  EXPECT_TRUE(WaitUntil([&] { return answer_count == 3; }));
  leader.Stop();
  EXPECT_EQ(answered_times, (std::vector<int64_t>{2000, 3000, 1000}));
}

TEST_F(CellHostTest, RunsAForwardedRequestOnceHoweverOftenItIsSent) {
  CellRunner& cell = GetReplica(GetReplica(1).CallLeader(0)).host->GetCell(0);
  proto::CellRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  const auto answer_count = std::make_shared<std::atomic<int>>();
  const auto count_answer = [answer_count](const proto::CellResponse&) { ++*answer_count; };
  cell.HandleForwardedRequest({9, 1}, request, count_answer);
  cell.HandleForwardedRequest({9, 1}, request, count_answer);
  cell.HandleForwardedRequest({9, 2}, request, count_answer);
  ASSERT_TRUE(WaitUntil([&] { return *answer_count >= 2; }));
  // A later request is answered after any earlier one.
  GetReplica(1).CallLeader(0);
  EXPECT_EQ(*answer_count, 2);
}

}  // namespace
}  // namespace capsule::replica
