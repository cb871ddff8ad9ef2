// The client's streams on every replica, against scripted replicas.
#include <gmock/gmock.h>

#include <future>

#include "base/release.h"
#include "capsule/client.h"
#include "net/event_loop.h"
#include "rpc/control_methods.h"
#include "rpc/limits.h"
#include "rpc/rpc_fixture.h"
#include "rpc/server.h"
#include "security/secrets.h"

namespace capsule {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr size_t kWatchedReplicaCount = 3;

class WatcherTest : public testing::Test {
 protected:
  struct Replica {
    std::unique_ptr<rpc::Server> server;
    // The latest watch. The thread of the loop only.
    std::shared_ptr<rpc::ServerCall> watch;
    std::atomic<int> watch_count = 0;
  };

  WatcherTest() {
    for (Replica& replica : replicas_) {
      rpc::ServerOptions options;
      options.address = {rpc::GetServerIp(), 0};
      options.tls_context = rpc::CreateServerTlsContext(identity_).value();
      options.authenticate = [](const rpc::ServerCall&) { return rpc::ClientIdentity{"client"}; };
      options.limits.max_client_connection_count = 1;
      options.on_eviction = [this](const std::string& message) {
        const std::scoped_lock lock(mutex_);
        eviction_message_ = message;
      };
      options.handle_call = std::bind_front(&WatcherTest::HandleCall, this, std::ref(replica));
      replica.server = rpc::Server::Start(loop_.io_context(), options).value();
      allocators_.add_addresses(replica.server->GetAddress().ToString());
    }
    allocators_.set_protocol_version(kProtocolVersion);
    loop_.Start();
    // It discovers the others.
    client_ = Client::Connect({{allocators_.addresses(0)}, identity_.ca_certificate, "a"}).value();
    client_->WatchAllocations([this](const AllocationInfo& info) {
      const std::scoped_lock lock(mutex_);
      revisions_.emplace_back(info.id, info.state == AllocationState::kDeleted ? 0 : info.revision);
    });
    for (const Replica& replica : replicas_) {
      EXPECT_TRUE(WaitUntil([&] { return replica.watch_count > 0; }));
    }
  }

  ~WatcherTest() override {
    client_.reset();
    loop_.Stop();
  }

  void HandleCall(Replica& replica, const std::shared_ptr<rpc::ServerCall>& call) {
    if (call->path() != rpc::kWatchAllocations.path) {
      return call->Finish(absl::OkStatus(), rpc::EncodeMessage(allocators_));
    }
    EXPECT_TRUE(
        rpc::DecodeMessage<proto::ListAllocationsRequest>(*call->LockRequest())->redundant());
    replica.watch = call;
    ++replica.watch_count;
  }

  // Revision 0 stands for the deletion.
  void Send(size_t replica_index, AllocationId id, uint64_t revision) {
    proto::AllocationList list;
    proto::Allocation& allocation = *list.add_allocations();
    allocation.set_id(id);
    allocation.set_revision(revision);
    allocation.set_state(revision == 0 ? proto::ALLOCATION_STATE_DELETED
                                       : proto::ALLOCATION_STATE_SERVING);
    std::promise<bool> is_written;
    std::future<bool> result = is_written.get_future();
    asio::post(loop_.io_context(), [&] {
      replicas_[replica_index].watch->Write(
          rpc::EncodeMessage(list),
          [promise = std::make_shared<std::promise<bool>>(std::move(is_written))](bool value) {
            promise->set_value(value);
          });
    });
    EXPECT_TRUE(result.get());
  }

  std::vector<std::pair<AllocationId, uint64_t>> WaitForRevisions(size_t count) {
    EXPECT_TRUE(WaitUntil([&] {
      const std::scoped_lock lock(mutex_);
      return revisions_.size() >= count;
    }));
    const std::scoped_lock lock(mutex_);
    return revisions_;
  }

  const TlsIdentity identity_ = rpc::CreateServerIdentity(kAllocatorServerName);
  EventLoop loop_{"replicas"};
  proto::AllocatorList allocators_;
  std::array<Replica, kWatchedReplicaCount> replicas_;
  std::mutex mutex_;
  // What the subscriber has received. Guarded by mutex_.
  std::vector<std::pair<AllocationId, uint64_t>> revisions_;
  // Guarded by mutex_.
  std::string eviction_message_;
  std::unique_ptr<Client> client_;
};

TEST_F(WatcherTest, TakesEachRevisionFromWhicheverReplicaSendsItFirst) {
  Send(2, 1, 5);
  WaitForRevisions(1);
  Send(0, 1, 4);
  Send(0, 1, 5);
  Send(0, 1, 6);
  WaitForRevisions(2);
  Send(1, 1, 7);
  EXPECT_THAT(WaitForRevisions(3), ElementsAre(Pair(1, 5), Pair(1, 6), Pair(1, 7)));
}

TEST_F(WatcherTest, ALaggingReplicaDoesNotBringADeletedAllocationBack) {
  Send(0, 1, 5);
  Send(0, 1, 0);
  WaitForRevisions(2);
  Send(1, 1, 5);
  Send(1, 1, 0);
  Send(1, 2, 1);
  EXPECT_THAT(WaitForRevisions(3), ElementsAre(Pair(1, 5), Pair(1, 0), Pair(2, 1)));
}

TEST_F(WatcherTest, WatchesAgainAfterAnErrorAndAfterSilence) {
  asio::post(loop_.io_context(), [this] {
    if (replicas_[1].watch) replicas_[1].watch->Finish(absl::UnavailableError("scripted"));
  });
  EXPECT_TRUE(WaitUntil([this] { return replicas_[1].watch_count > 1; }));
  EXPECT_TRUE(WaitUntil([this] { return replicas_[2].watch_count > 1; }));
}

// B1237. An immediate return would close the connection of the next client, and so on.
TEST_F(WatcherTest, DelaysAWatchWhoseConnectionWasClosedForALimit) {
  Send(0, 1, 5);
  WaitForRevisions(1);
  const int watch_count = replicas_[0].watch_count;
  const TimePoint start_time = Clock::now();
  asio::io_context io_context;
  rpc::ChannelOptions options;
  options.address = replicas_[0].server->GetAddress();
  options.tls_context = rpc::CreateClientTlsContext({identity_.ca_certificate, "", ""}).value();
  rpc::Channel channel(io_context, std::move(options));
  channel.StartCall(rpc::kEchoMethod, {}, std::chrono::seconds(30),
                    [&](const absl::StatusOr<proto::TenantCredential>&) { io_context.stop(); });
  io_context.run();

  ASSERT_TRUE(WaitUntil([&] { return replicas_[0].watch_count > watch_count; }));
  EXPECT_GE(Clock::now() - start_time, rpc::kEvictedWatchRetryDelay / 2);
  const std::scoped_lock lock(mutex_);
  EXPECT_THAT(eviction_message_, testing::HasSubstr("limit of 1 connections"));
}

}  // namespace
}  // namespace capsule
