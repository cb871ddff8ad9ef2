// The threads of three replicas in one process, with real message buses and a store in memory.
#include "replica/ledger_host.h"

#include <spdlog/spdlog.h>

#include <asio/use_future.hpp>
#include <atomic>
#include <deque>

#include "allocator_limits/limits.h"
#include "net/event_loop.h"
#include "replica/leader_balancer.h"
#include "replica/ledger_router.h"
#include "support/test_helpers.h"

namespace capsule::replica {
namespace {

using Outcome = allocator::StoreResult::Outcome;

constexpr uint32_t kReplicaCount = 3;
constexpr Duration kCallTimeout = std::chrono::seconds(15);

struct Database {
  std::mutex mutex;
  std::map<std::string, std::string> values;
};

class MemoryCellStore final : public LedgerStore {
 public:
  MemoryCellStore(asio::io_context& io_context, Database& database)
      : io_context_(io_context), database_(database) {}

  // A follower whose watch is silent reads the ledger after its election.
  void StartWatch(const allocator::StoreWatch&, Callback) override {}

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
  TestReplica(const Fleet& fleet, uint32_t id, Database& database)
      : heartbeats(fleet), store(ledger_loop.io_context(), database) {
    message_bus =
        MessageBus::Create(bus_loop.io_context(), fleet.FindAllocator(id)->node_address,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kAllocator).value(),
                           std::bind_front(&TestReplica::HandleMessage, this))
            .value();
    bus.emplace(*message_bus, fleet, id);
    host.emplace(fleet, bus_loop.io_context(), *bus, ledger_loop.io_context(), store,
                 [](const proto::EncodedChangeBatch& /*batch*/) {});
    balancer.emplace(bus_loop.io_context(), fleet, *bus, *host, heartbeats, [this, id] {
      proto::ReplicaHeartbeat heartbeat;
      heartbeat.set_is_ready_to_lead(is_member_serving);
      heartbeats.RecordHeartbeat(id, heartbeat);
      return heartbeat;
    });
    router.emplace(front_loop.io_context(), fleet, *host, *bus);
    host->runner().Start();
    front_loop.Start();
    bus_loop.Start();
    ledger_loop.Start();
  }

  ~TestReplica() { Stop(); }

  void Stop() {
    front_loop.Stop();
    bus_loop.Stop();
    ledger_loop.Stop();
  }

  void HandleMessage(Address /*sender*/, const proto::NodeMessage& message) {
    if (message.has_probe()) return;
    proto::ReplicaMessage body;
    ASSERT_TRUE(body.ParseFromString(message.replica_message()));
    if (body.has_request()) return host->HandleForwardedRequest(body);
    if (body.has_response()) router->HandleResponse(body.call_id(), body.response());
    if (body.has_heartbeat()) heartbeats.RecordHeartbeat(body.sender_id(), body.heartbeat());
    if (body.has_heartbeat()) balancer->HandleHeartbeat(body.sender_id(), body.heartbeat());
    if (body.has_head_announcement())
      host->runner().HandleHeadAnnouncement(body.head_announcement());
    if (body.has_changes()) ++received_batch_count;
    if (body.has_heartbeat() && !body.heartbeat().is_ready_to_lead()) ++unready_heartbeat_count;
  }

  // The replica that answers .
  uint32_t CallLeader() {
    proto::LedgerRequest request;
    request.set_is_operator(true);
    request.mutable_status();
    const auto response =
        asio::co_spawn(front_loop.io_context(), router->Call(request, Clock::now() + kCallTimeout),
                       asio::use_future)
            .get();
    EXPECT_OK(response);
    if (!response.ok()) return 0;
    return response->cell_status().leader_id();
  }

  HeartbeatTable heartbeats;
  EventLoop front_loop{"front"};
  EventLoop bus_loop{"bus"};
  EventLoop ledger_loop{"ledger"};
  MemoryCellStore store;
  std::unique_ptr<MessageBus> message_bus;
  std::optional<ReplicaBus> bus;
  std::optional<LedgerHost> host;
  std::optional<LeaderBalancer> balancer;
  std::optional<LedgerRouter> router;
  std::atomic<bool> is_member_serving = true;
  std::atomic<uint32_t> received_batch_count = 0;
  std::atomic<int> unready_heartbeat_count = 0;
};

class LedgerHostTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::warn);
    ASSERT_OK(InitializeSecrets(secrets_.path(), {}));
    fleet_.secrets_directory = secrets_.path();
    for (uint32_t id = 1; id <= kReplicaCount; ++id) {
      fleet_.allocators.push_back(
          MakeAllocatorConfig(id, {GetReservedIp(id), kDefaultAllocatorPort}));
    }
    for (uint32_t id = 1; id <= kReplicaCount; ++id) replicas_.emplace_back(fleet_, id, database_);
  }

  TestReplica& GetReplica(uint32_t id) { return replicas_.at(id - 1); }

  TemporaryDirectory secrets_;
  Fleet fleet_;
  Database database_;
  std::deque<TestReplica> replicas_;
};

TEST_F(LedgerHostTest, AnswersConcurrentCallsWhileAReplicaHandsOverItsLeadership) {
  const uint32_t leader_id = GetReplica(1).CallLeader();
  TestReplica& leader = GetReplica(leader_id);
  std::vector<std::jthread> callers;
  callers.reserve(replicas_.size());
  for (TestReplica& replica : replicas_) {
    callers.emplace_back([&replica](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_NE(replica.CallLeader(), 0);
      }
    });
  }
  ASSERT_TRUE(WaitUntil([&] {
    asio::co_spawn(leader.bus_loop.io_context(), leader.balancer->HandOverLeadership(),
                   asio::use_future)
        .get();
    return !leader.host->runner().IsLeading() && leader.CallLeader() != leader_id;
  }));
  EXPECT_TRUE(WaitUntil([&] { return leader.received_batch_count > 0; }));
}

TEST_F(LedgerHostTest, HandsNoLeadershipToAReplicaWhoseStoreMemberLags) {
  const uint32_t leader_id = GetReplica(1).CallLeader();
  TestReplica& leader = GetReplica(leader_id);
  for (TestReplica& replica : replicas_) replica.is_member_serving = &replica == &leader;
  // A ready heartbeat expires after four intervals. This waits for ten from each other replica.
  leader.unready_heartbeat_count = 0;
  ASSERT_TRUE(WaitUntil([&] { return leader.unready_heartbeat_count >= 20; }));
  asio::co_spawn(leader.bus_loop.io_context(), leader.balancer->HandOverLeadership(),
                 asio::use_future)
      .get();
  EXPECT_EQ(leader.CallLeader(), leader_id);
}

TEST_F(LedgerHostTest, AnotherReplicaTakesOverFromAStalledLedgerThread) {
  const uint32_t leader_id = GetReplica(1).CallLeader();
  TestReplica& leader = GetReplica(leader_id);
  TestReplica& follower = GetReplica(leader_id % kReplicaCount + 1);
  // The leader's bus goes on sending heartbeats.
  leader.ledger_loop.Stop();
  EXPECT_NE(follower.CallLeader(), leader_id);
}

TEST_F(LedgerHostTest, AnswersABacklogInArrivalOrderWhateverItsStatedAges) {
  TestReplica& leader = GetReplica(GetReplica(1).CallLeader());
  std::vector<int64_t> answered_times;
  std::atomic<int> answer_count = 0;
  // On the ledger's thread, so that it takes none of the requests before it has all.
  asio::post(leader.ledger_loop.io_context(), [&] {
    for (const int64_t unix_ms : {2000, 3000, 1000}) {
      proto::LedgerRequest request;
      request.set_is_operator(true);
      request.set_request_time_ms(unix_ms);
      request.mutable_get();
      leader.host->runner().HandleRequest(request, [&, unix_ms](const proto::LedgerResponse&) {
        answered_times.push_back(unix_ms);
        ++answer_count;
      });
    }
  });
  EXPECT_TRUE(WaitUntil([&] { return answer_count == 3; }));
  leader.Stop();
  EXPECT_EQ(answered_times, (std::vector<int64_t>{2000, 3000, 1000}));
}

TEST_F(LedgerHostTest, RunsAForwardedRequestOnceHoweverOftenItIsSent) {
  LedgerRunner& cell = GetReplica(GetReplica(1).CallLeader()).host->runner();
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  const auto answer_count = std::make_shared<std::atomic<int>>();
  const auto count_answer = [answer_count](const proto::LedgerResponse&) { ++*answer_count; };
  cell.HandleForwardedRequest({9, 1}, request, count_answer);
  cell.HandleForwardedRequest({9, 1}, request, count_answer);
  cell.HandleForwardedRequest({9, 2}, request, count_answer);
  ASSERT_TRUE(WaitUntil([&] { return *answer_count >= 2; }));
  // A later request is answered after any earlier one.
  GetReplica(1).CallLeader();
  EXPECT_EQ(*answer_count, 2);
}

}  // namespace
}  // namespace capsule::replica
