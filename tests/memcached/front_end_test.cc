// `capsule memcached` between real clients and a real memcached. The clients are in check_*.py.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>

#include "capsule/services/sizing.h"
#include "memcached/front_end.h"
#include "memcached/tcp_stream.h"
#include "services/simulated_switch.h"
#include "support/cluster_fixture.h"
#include "support/server_process.h"

namespace capsule::memcached {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

// Returns the first line of the reply.
std::string Exchange(TcpStream& stream, const std::string& request) {
  return std::string(stream.Exchange(request).value_or("closed"));
}

TEST(PartitionedSwitchTest, ReplacedItemIsNotServedWhileTheSwitchStillHoldsIt) {
  const std::unique_ptr<ServerProcess> origin = ServerProcess::StartMemcached();
  services::SimulatedSwitch simulated(
      services::Cache::MakeTables(20, {.value_bytes = 128}).value());
  ASSERT_OK_AND_ASSIGN(const auto front_end,
                       FrontEnd::Start({Address::Parse("127.0.0.1:0").value(),
                                        Address::Parse(origin->GetAddress()).value(),
                                        simulated.allocation().GetInfo().spec.tables}));
  front_end->SetAllocation(simulated.allocation());
  ASSERT_OK_AND_ASSIGN(const auto stream, TcpStream::Connect(front_end->address()));
  // Waits for the switch to hold the item: its state word is then its tag plus a length.
  const auto read_until_cached = [&](const std::string& expected) {
    ASSERT_TRUE(WaitUntil([&] {
      EXPECT_EQ(Exchange(*stream, "get k\r\n"), "VALUE k 0 3");
      EXPECT_EQ(stream->ReadBytes(10).value(), expected + "\r\nEND\r\n");
      const Word state = simulated.TakeSnapshot().arrays[3][0];
      return state != 0 && !services::IsLease(state);
    }));
  };
  ASSERT_EQ(Exchange(*stream, "set k 0 0 3\r\nold\r\n"), "STORED");
  read_until_cached("old");
  simulated.SetFaults({.loss = 1});
  ASSERT_EQ(Exchange(*stream, "set k 0 0 3\r\nnew\r\n"), "STORED");
  simulated.SetFaults({});
  read_until_cached("new");

  // The fills of the next value are lost, so lookups find the previous one in the switch.
  simulated.SetFaults({.loss = 1});
  ASSERT_EQ(Exchange(*stream, "set k 0 0 3\r\nend\r\n"), "STORED");
  read_until_cached("end");
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  simulated.SetFaults({});
  read_until_cached("end");
}

class FrontEndTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    front_end_ = StartFrontEnd();
    ASSERT_FALSE(HasFailure());
  }

  std::unique_ptr<ServerProcess> StartFrontEnd(const std::string& tenant = "default") {
    return std::make_unique<ServerProcess>(
        std::vector<std::string>{(CAPSULE_BINARY_DIRECTORY "/capsule"), "memcached", "--profile",
                                 cluster().state_directory() / "profile.toml", "--listen",
                                 "127.0.0.1:0", "--origin", origin_->GetAddress(),
                                 "--max-connections", "16", "--tenant", tenant},
        std::vector<std::string>{});
  }

  static std::vector<std::string> MakePythonCommand(const std::string& script,
                                                    const std::vector<std::string>& arguments) {
    std::vector<std::string> command = {"/usr/bin/python3",
                                        CAPSULE_SOURCE_DIRECTORY "/tests/memcached/" + script};
    command.insert(command.end(), arguments.begin(), arguments.end());
    return command;
  }

  static void ExpectSuccess(const std::vector<std::string>& command) {
    ASSERT_OK_AND_ASSIGN(const CommandResult result, RunCommand({command, {}, {}}));
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }

  void RunMemccapable() {
    ExpectSuccess({"memccapable", "-a", "-t", "10", "-h", "127.0.0.1", "-p", front_end_->port()});
  }

  std::unique_ptr<TcpStream> Connect() {
    return TcpStream::Connect(Address::Parse(front_end_->GetAddress()).value()).value();
  }

  uint64_t GetHitCount() {
    const std::unique_ptr<TcpStream> stream = Connect();
    std::string line = Exchange(*stream, "stats capsule\r\n");
    while (!line.starts_with("STAT switch_hits ")) line = stream->ReadLine().value();
    return std::stoull(line.substr(line.rfind(' ')));
  }

  // Returns early if `checker` has exited.
  void WaitForHits(ServerProcess& checker) {
    const uint64_t target = GetHitCount() + 500;
    ASSERT_TRUE(WaitUntil([&] {
      return GetHitCount() >= target || checker.process().WaitForExit({}).has_value();
    })) << front_end_->ReadLog();
  }

  // Reads an item of the largest key and size until the switch has served it.
  void WaitForWideHit() {
    const std::string key(kMaxKeyBytes, 'k');
    const std::string data = std::string(kMaxCachedDataBytes - 1, 'v') + "!\r\n";
    const std::unique_ptr<TcpStream> stream = Connect();
    ASSERT_EQ(Exchange(*stream, fmt::format("set {} 7 0 1024\r\n{}", key, data)), "STORED");
    const uint64_t hit_count = GetHitCount();
    ASSERT_TRUE(WaitUntil([&] {
      EXPECT_EQ(Exchange(*stream, "get " + key + "\r\n"), "VALUE " + key + " 7 1024");
      EXPECT_EQ(stream->ReadBytes(data.size() + 5).value(), data + "END\r\n");
      return GetHitCount() > hit_count;
    })) << front_end_->ReadLog();
    EXPECT_EQ(GetHitCount(), hit_count + 1);
  }

  AllocationInfo GetCache() { return client().ListAllocations().value().at(0); }

  void Resize(uint64_t word_count) {
    const AllocationInfo cache = GetCache();
    ASSERT_OK(client().ResizeAllocation(
        cache.id, services::GetRowCounts(cache.spec.tables, word_count).value()));
  }

  std::vector<NodeId> InjectSwitchFault(FaultKind kind) {
    return InjectFault(kind, fmt::format("switch:{}", GetCache().switch_id));
  }

  void WaitForEpoch(uint32_t epoch) {
    ASSERT_TRUE(WaitUntil([&] {
      const AllocationInfo cache = GetCache();
      return cache.epoch == epoch && cache.state == AllocationState::kServing;
    }));
  }

  std::unique_ptr<ServerProcess> origin_ = ServerProcess::StartMemcached();
  std::unique_ptr<ServerProcess> front_end_;
};

TEST_F(FrontEndTest, PassesMemccapableAcrossAResizeAMoveAndACrash) {
  RunMemccapable();
  Resize(5000);
  RunMemccapable();
  ASSERT_OK(client().MoveAllocation(GetCache().id));
  RunMemccapable();
  InjectSwitchFault(FaultKind::kKill);
  RunMemccapable();
  WaitForEpoch(2);
  RunMemccapable();
}

class ReplyComparisonTest : public FrontEndTest {
 protected:
  ReplyComparisonTest() { origin_ = StartDeterministicMemcached(); }

  // The references of the LRU maintainer thread to an item decide whether decr pads it with spaces.
  static std::unique_ptr<ServerProcess> StartDeterministicMemcached() {
    return ServerProcess::StartMemcached(/*use_udp=*/false, {"-o", "no_lru_maintainer"});
  }
};

TEST_F(ReplyComparisonTest, AnswersAsPlainMemcachedDoes) {
  const std::unique_ptr<ServerProcess> reference = StartDeterministicMemcached();
  ExpectSuccess(
      MakePythonCommand("check_commands.py", {front_end_->GetAddress(), reference->GetAddress()}));
}

TEST_F(FrontEndTest, ExpiresItemsAndHonorsADelayedFlush) {
  ExpectSuccess(
      MakePythonCommand("check_expiry.py", {front_end_->GetAddress(), origin_->GetAddress()}));
}

TEST_F(FrontEndTest, NeverServesAStaleItemAcrossResizesMovesPausesAndACrash) {
  ServerProcess checker(MakePythonCommand("check_coherence.py", {front_end_->port()}), {},
                        R"(connected to port (\d+)\D)");
  for (const uint64_t word_count : {400, 100000, 2000, 30000}) {
    WaitForHits(checker);
    Resize(word_count);
    WaitForHits(checker);
    ASSERT_OK(client().MoveAllocation(GetCache().id));
  }
  // Long enough for invalidations to time out.
  const std::vector<NodeId> paused = InjectSwitchFault(FaultKind::kPause);
  std::this_thread::sleep_for(std::chrono::milliseconds(400));
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPause, paused));
  WaitForHits(checker);
  const uint32_t epoch = GetCache().epoch;
  InjectSwitchFault(FaultKind::kPowerOff);
  WaitForEpoch(epoch + 1);
  WaitForHits(checker);
  checker.process().SendSignal(SIGTERM);
  EXPECT_EQ(checker.process().WaitForExit(seconds(15)), 0) << checker.ReadLog();
}

TEST_F(FrontEndTest, ReportsAFailedOriginAndDeletesItsCacheOnExit) {
  const std::unique_ptr<TcpStream> stream = Connect();
  EXPECT_EQ(Exchange(*stream, "set k 0 0 1\r\nv\r\n"), "STORED");
  const std::unique_ptr<TcpStream> reader = Connect();
  EXPECT_EQ(Exchange(*reader, "get a\r\n"), "END");
  origin_->process().Kill();
  EXPECT_THAT(Exchange(*reader, "get b c\r\n"), HasSubstr("SERVER_ERROR"));
  EXPECT_THAT(Exchange(*stream, "delete k\r\n"), HasSubstr("SERVER_ERROR"));
  EXPECT_THAT(Exchange(*Connect(), ""), HasSubstr("SERVER_ERROR cannot connect"));
  const CommandResult result = RunCli({"memcached", "--origin", origin_->GetAddress()});
  EXPECT_THAT(result.output, HasSubstr("cannot connect to " + origin_->GetAddress()));
  front_end_->process().SendSignal(SIGTERM);
  EXPECT_EQ(front_end_->process().WaitForExit(seconds(15)), 0) << front_end_->ReadLog();
  EXPECT_THAT(client().ListAllocations().value(), testing::IsEmpty());
}

TEST_F(FrontEndTest, RefusesASecondFrontEndUntilTheFirstIsKilled) {
  EXPECT_EQ(Exchange(*Connect(), "flush_all\r\n"), "OK");
  const CommandResult result =
      RunCli({"memcached", "--listen", "127.0.0.1:0", "--origin", origin_->GetAddress()});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("already has a front end"));
  EXPECT_EQ(Exchange(*Connect(), "set k 0 0 1\r\nv\r\n"), "STORED");
  front_end_->process().Kill();
  front_end_ = StartFrontEnd();
  EXPECT_EQ(Exchange(*Connect(), "get k\r\n"), "VALUE k 0 1");
}

TEST_F(FrontEndTest, ReplacesADeletedCacheAndOneThatAKillLeftUnderAQuota) {
  front_end_->process().SendSignal(SIGTERM);
  ASSERT_EQ(front_end_->process().WaitForExit(seconds(15)), 0);
  // The tenant does not exist yet, so the fleet refuses the cache.
  front_end_ = StartFrontEnd("limited");
  EXPECT_EQ(Exchange(*Connect(), "set k 0 0 1\r\nv\r\n"), "STORED");
  EXPECT_EQ(Exchange(*Connect(), "stats capsule\r\n"), "STAT allocation none");
  ASSERT_EQ(RunCli({"tenant", "create", "limited", "--quota-words", "600000"}).exit_code, 0);
  WaitForWideHit();

  const AllocationId deleted_id = GetCache().id;
  ASSERT_OK(client().DeleteAllocation(deleted_id));
  WaitForWideHit();
  EXPECT_NE(GetCache().id, deleted_id);

  front_end_->process().Kill();
  front_end_ = StartFrontEnd("limited");
  WaitForWideHit();
  EXPECT_THAT(client().ListAllocations().value(), testing::SizeIs(1));
}

TEST_F(FrontEndTest, StartsWhileEveryAllocatorIsDown) {
  front_end_->process().Kill();
  InjectFault(FaultKind::kKill, "allocator:all");
  front_end_ = StartFrontEnd();
  EXPECT_EQ(Exchange(*Connect(), "set k 0 0 1\r\nv\r\n"), "STORED");
  EXPECT_EQ(Exchange(*Connect(), "get k\r\n"), "VALUE k 0 1");
}

TEST_F(FrontEndTest, PausedFrontEndServesNothingAfterAnotherTookItsOrigin) {
  const std::unique_ptr<TcpStream> stream = Connect();
  ASSERT_EQ(Exchange(*stream, "set k 0 0 3\r\nold\r\n"), "STORED");
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_EQ(Exchange(*stream, "get k\r\n"), "VALUE k 0 3");
    EXPECT_EQ(stream->ReadBytes(10).value(), "old\r\nEND\r\n");
    return GetHitCount() > 0;
  }));
  front_end_->process().SendSignal(SIGSTOP);
  const std::unique_ptr<ServerProcess> paused = std::exchange(front_end_, StartFrontEnd());
  ASSERT_EQ(Exchange(*Connect(), "set k 0 0 3\r\nnew\r\n"), "STORED");
  stream->output() = "get k\r\n";
  ASSERT_OK(stream->Flush());
  paused->process().SendSignal(SIGCONT);
  EXPECT_THAT(Exchange(*stream, ""), testing::AnyOf("closed", HasSubstr("SERVER_ERROR")));
  EXPECT_THAT(paused->process().WaitForExit(seconds(15)), testing::Optional(testing::Ne(0)));
  EXPECT_THAT(paused->ReadLog(), HasSubstr("already has a front end"));
}

TEST_F(FrontEndTest, ClientThatStopsReceivingOrDisconnectsDelaysNoOther) {
  const std::string value(500'000, 'v');
  ASSERT_EQ(Exchange(*Connect(), "set large 0 0 500000\r\n" + value + "\r\n"), "STORED");
  std::string requests;
  for (int count = 0; count < 30; ++count) requests += "get large\r\ndelete k\r\n";
  // Two for each worker.
  std::vector<std::unique_ptr<TcpStream>> streams;
  for (int count = 0; count < 8; ++count) {
    streams.emplace_back(Connect())->output() = requests;
    ASSERT_OK(streams.back()->Flush());
    shutdown(streams.back()->socket().get(), SHUT_WR);
  }
  EXPECT_EQ(Exchange(*Connect(), "get k\r\n"), "END");
  streams.resize(4);
  EXPECT_EQ(Exchange(*Connect(), "get k\r\n"), "END");
  const std::string reply = "VALUE large 0 500000\r\n" + value + "\r\nEND\r\nNOT_FOUND\r\n";
  for (const auto& stream : streams) {
    for (int count = 0; count < 30; ++count) {
      ASSERT_TRUE(stream->ReadBytes(reply.size()).value_or("") == reply);
    }
    EXPECT_EQ(Exchange(*stream, ""), "closed");
  }
}

TEST_F(FrontEndTest, LimitsConnectionsAndStopsWithOpenOnes) {
  std::vector<std::unique_ptr<TcpStream>> streams;
  for (int count = 0; count < 16; ++count) {
    EXPECT_EQ(Exchange(*streams.emplace_back(Connect()), "get k\r\n"), "END");
  }
  EXPECT_EQ(Exchange(*Connect(), ""), "ERROR Too many open connections");
  streams.pop_back();
  EXPECT_TRUE(WaitUntil([&] { return Exchange(*Connect(), "get k\r\n") == "END"; }));
  front_end_->process().SendSignal(SIGTERM);
  EXPECT_EQ(front_end_->process().WaitForExit(seconds(15)), 0) << front_end_->ReadLog();
}

}  // namespace
}  // namespace capsule::memcached
