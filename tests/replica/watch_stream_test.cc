// Watch streams on several front-end threads, while another thread changes their table.
#include "replica/watch_stream.h"

#include <gmock/gmock.h>

#include <deque>

#include "net/event_loop.h"
#include "rpc/control_methods.h"
#include "security/certificates.h"
#include "support/test_helpers.h"

namespace capsule::replica {
namespace {

constexpr char kWatchServerName[] = "watch.test";
constexpr size_t kLoopCount = 3;

struct GrantState {
  std::atomic<bool> is_revoked = false;
  std::atomic<int> confirmation_count = 0;
};

class FakeGrant final : public WatchGrant {
 public:
  FakeGrant(uint32_t tenant_id, GrantState& state) : tenant_id_(tenant_id), state_(state) {}

  std::optional<uint32_t> GetTenantId() const override { return tenant_id_; }
  bool IsTableComplete() const override { return true; }
  bool NeedsConfirmation(bool /*has_tokens*/) const override { return state_.is_revoked; }
  Task<absl::Status> Confirm(bool /*has_tokens*/) override {
    ++state_.confirmation_count;
    co_return absl::UnauthenticatedError("revoked");
  }

 private:
  const uint32_t tenant_id_;
  GrantState& state_;
};

class WatchStreamTest : public testing::Test {
 protected:
  struct Watcher {
    Watcher(asio::io_context& io_context, const rpc::ChannelOptions& options)
        : channel(io_context, options) {}

    rpc::Channel channel;
    std::map<AllocationId, uint64_t> revisions;
    bool is_complete = false;
    int heartbeat_count = 0;
    std::optional<absl::Status> end_status;
  };

  void StartServer(const rpc::ServerLimits& limits = {}) {
    CertificateAuthority authority{{}, GeneratePrivateKey().value()};
    authority.certificate = CreateCaCertificate("test CA", authority.private_key).value();
    const std::string key = GeneratePrivateKey().value();
    const CertificateSubject subject{kWatchServerName, {kWatchServerName}, {}};
    const TlsIdentity identity{authority.certificate,
                               IssueCertificate(authority, subject, key).value(), key};
    rpc::ServerOptions options;
    options.address = {GetReservedIp(0), 0};
    options.tls_context = rpc::CreateServerTlsContext(identity).value();
    options.limits = limits;
    for (size_t index = 0; index < kLoopCount; ++index) {
      options.connection_contexts.push_back(&loops_.emplace_back("front").io_context());
    }
    options.authenticate = [](const rpc::ServerCall&) { return rpc::ClientIdentity{"client"}; };
    options.handle_call = [this](const std::shared_ptr<rpc::ServerCall>& call) {
      SpawnTask(call->executor(), Serve(call));
    };
    server_ = rpc::Server::Start(io_context_, options).value();
    for (EventLoop& loop : loops_) loop.Start();
    channel_options_.address = server_->GetAddress();
    channel_options_.server_name = kWatchServerName;
    channel_options_.tls_context = rpc::CreateClientTlsContext(identity).value();
  }

  // Ends every stream, so that no coroutine outlives its event loop.
  void TearDown() override {
    grant_state_.is_revoked = true;
    watchers_.clear();
    RunUntil([this] { return stream_count_ == 0; });
    for (EventLoop& loop : loops_) loop.Stop();
  }

  Task<void> Serve(std::shared_ptr<rpc::ServerCall> call) {
    ++stream_count_;
    const auto request = *rpc::DecodeMessage<proto::ListAllocationsRequest>(*call->LockRequest());
    FakeGrant grant(std::stoi(request.tenant()), grant_state_);
    CallSlots slots;
    const WatchStreamParts parts{*call, grant, table_, slots, 1, pool_, list_allocators_};
    const absl::Status status = co_await RunWatchStream(parts, request);
    call->Finish(status);
    --stream_count_;
  }

  Watcher& StartWatch(uint32_t tenant_id, bool is_redundant = false) {
    Watcher& watcher = watchers_.emplace_back(io_context_, channel_options_);
    proto::ListAllocationsRequest request;
    request.set_tenant(std::to_string(tenant_id));
    request.set_redundant(is_redundant);
    const auto on_list = [&watcher](const proto::AllocationList& list) {
      watcher.is_complete |= list.complete();
      watcher.heartbeat_count += list.allocators().time_ms() == 7 ? 1 : 0;
      for (const proto::Allocation& allocation : list.allocations()) {
        EXPECT_LT(std::exchange(watcher.revisions[allocation.id()], allocation.revision()),
                  allocation.revision());
      }
    };
    watcher.channel.StartStream(rpc::kWatchAllocations, request, on_list,
                                [&watcher](const absl::Status& end) { watcher.end_status = end; });
    return watcher;
  }

  // The allocation has the ID of its tenant.
  void Publish(uint32_t tenant_id, uint64_t revision) {
    proto::Allocation allocation;
    allocation.set_id(tenant_id);
    allocation.set_tenant_id(tenant_id);
    allocation.set_revision(revision);
    table_.Apply(std::make_shared<MirroredAllocation>(allocation.SerializeAsString()));
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
    while (!is_done() && Clock::now() < deadline) io_context_.run_for(std::chrono::milliseconds(1));
    EXPECT_TRUE(is_done());
  }

  WatchTable table_;
  GrantState grant_state_;
  std::atomic<int> stream_count_ = 0;
  const std::function<proto::AllocatorList()> list_allocators_ = [] {
    proto::AllocatorList list;
    list.set_time_ms(7);
    return list;
  };
  asio::thread_pool pool_{1};
  // Before the listener's, whose pending accept holds a socket of one of them.
  std::deque<EventLoop> loops_;
  asio::io_context io_context_;
  std::unique_ptr<rpc::Server> server_;
  rpc::ChannelOptions channel_options_;
  std::deque<Watcher> watchers_;
};

TEST_F(WatchStreamTest, EveryWatcherGetsTheLastRevisionOfItsTenantOnly) {
  constexpr uint32_t kTenantCount = 4;
  constexpr uint64_t kLastRevision = 2000;
  StartServer();
  for (uint32_t index = 0; index < 3 * kTenantCount; ++index) StartWatch(1 + index % kTenantCount);
  RunUntil([&] { return watchers_.front().is_complete; });
  const std::jthread publisher([this] {
    for (uint64_t revision = 1; revision <= kLastRevision; ++revision) {
      for (uint32_t tenant_id = 1; tenant_id <= kTenantCount; ++tenant_id) {
        Publish(tenant_id, revision);
      }
    }
  });
  for (uint32_t index = 0; index < watchers_.size(); ++index) {
    const std::map<AllocationId, uint64_t> expected = {{1 + index % kTenantCount, kLastRevision}};
    RunUntil([&] { return watchers_[index].revisions == expected; });
  }
  EXPECT_EQ(grant_state_.confirmation_count, 0);
}

TEST_F(WatchStreamTest, ARedundantStreamHasAHeartbeatEveryTwoSeconds) {
  StartServer();
  const TimePoint start_time = Clock::now();
  const Watcher& watcher = StartWatch(1, /*is_redundant=*/true);
  RunUntil([&] { return watcher.heartbeat_count >= 2; });
  EXPECT_GT(Clock::now() - start_time, std::chrono::milliseconds(1900));
}

TEST_F(WatchStreamTest, SendsNoRecordThatFollowsARevocation) {
  StartServer();
  const Watcher& watcher = StartWatch(1);
  RunUntil([&] { return watcher.is_complete; });
  grant_state_.is_revoked = true;
  Publish(1, 1);
  RunUntil([&] { return watcher.end_status.has_value(); });
  EXPECT_TRUE(absl::IsUnauthenticated(*watcher.end_status));
  EXPECT_THAT(watcher.revisions, testing::IsEmpty());
}

TEST_F(WatchStreamTest, TheLimitOnAClientsConnectionsCoversAllThreads) {
  constexpr int kMaxConnectionCount = 2;
  StartServer({.max_client_connection_count = kMaxConnectionCount});
  for (size_t index = 0; index < 3 * kLoopCount; ++index) {
    const Watcher& watcher = StartWatch(1);
    RunUntil([&] { return watcher.is_complete || watcher.end_status; });
  }
  const auto is_open = [](const Watcher& watcher) { return !watcher.end_status; };
  RunUntil([&] { return std::ranges::count_if(watchers_, is_open) == kMaxConnectionCount; });
}

}  // namespace
}  // namespace capsule::replica
