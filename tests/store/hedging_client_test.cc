// The hedging client against a server that stands for every member.
#include "store/hedging_client.h"

#include "rpc/rpc_fixture.h"
#include "rpc/server.h"
#include "store/store_client.h"

namespace capsule::store {
namespace {

class HedgingClientTest : public testing::Test {
 protected:
  // `handle_call` gets the last of `calls_`.
  EtcdChannels StartServer(const std::function<void(rpc::ServerCall&)>& handle_call) {
    const TlsIdentity identity = rpc::CreateServerIdentity();
    rpc::ServerOptions server_options;
    server_options.address = {rpc::GetServerIp(), 7400};
    server_options.tls_context = rpc::CreateServerTlsContext(identity).value();
    server_options.authenticate = [](const rpc::ServerCall&) {
      return rpc::ClientIdentity{"client"};
    };
    server_options.handle_call = [this, handle_call](std::shared_ptr<rpc::ServerCall> call) {
      handle_call(*calls_.emplace_back(std::move(call)));
    };
    rpc::ChannelOptions channel_options;
    channel_options.address = server_options.address;
    channel_options.tls_context = rpc::CreateClientTlsContext(identity).value();
    server_ = rpc::Server::Start(io_context_, std::move(server_options)).value();
    EtcdChannels channels(3);
    for (auto& channel : channels)
      channel = std::make_unique<rpc::Channel>(io_context_, channel_options);
    return channels;
  }

  absl::Status RunTransaction(const std::function<void(rpc::ServerCall&)>& handle_call) {
    std::optional<absl::Status> status;
    client_.emplace(io_context_, StartServer(handle_call), 0);
    client_->RunTxn({}, [&](const auto& response, bool) { status = response.status(); });
    while (!status) io_context_.run_one();
    return *status;
  }

  asio::io_context io_context_;
  std::unique_ptr<rpc::Server> server_;
  std::optional<HedgingClient> client_;
  std::vector<std::shared_ptr<rpc::ServerCall>> calls_;
};

TEST_F(HedgingClientTest, MakesAtMostTwentyAttemptsAndReportsTheRefusal) {
  const absl::Status status = RunTransaction([this](rpc::ServerCall& call) {
    call.Finish(calls_.size() == 1 ? absl::ResourceExhaustedError("no space")
                                   : absl::UnavailableError("no leader"));
  });
  EXPECT_EQ(status, absl::ResourceExhaustedError("no space"));
  EXPECT_GT(calls_.size(), 3);
  EXPECT_LE(calls_.size(), 20);
}

TEST_F(HedgingClientTest, CancelsTheOtherAttemptsWhenOneIsAnswered) {
  ASSERT_OK(RunTransaction([this](rpc::ServerCall& call) {
    if (calls_.size() == 3)
      call.Finish(absl::OkStatus(), rpc::EncodeMessage(etcdserverpb::TxnResponse()));
  }));
  // The server releases a call when its stream closes.
  while (calls_[0].use_count() > 1 || calls_[1].use_count() > 1) io_context_.run_one();
  EXPECT_LT(Clock::now() + std::chrono::milliseconds(100), calls_[0]->deadline());
}

TEST_F(HedgingClientTest, ReportsARefusedCompactionButNotARepeatedOne) {
  etcdserverpb::TxnResponse response;
  response.mutable_header()->set_revision(7);
  absl::Status server_status;
  ASSERT_OK(RunTransaction([&](rpc::ServerCall& call) {
    if (!server_status.ok()) return call.Finish(server_status);
    call.Finish(absl::OkStatus(), rpc::EncodeMessage(response));
  }));
  client_->CompactHistory([](const absl::Status&) { ADD_FAILURE() << "nothing is old enough"; });
  const auto compact_history = [&](absl::Status answer) {
    server_status = std::move(answer);
    std::optional<absl::Status> result;
    client_->CompactHistory([&](absl::Status status) { result = std::move(status); });
    while (!result) io_context_.run_one();
    return *result;
  };
  EXPECT_OK(compact_history(absl::OutOfRangeError("required revision has been compacted")));
  EXPECT_OK(compact_history(absl::UnknownError("raft proposal dropped")));
  EXPECT_EQ(compact_history(absl::PermissionDeniedError("permission denied")),
            absl::PermissionDeniedError("etcd refuses to compact its history: permission denied"));
}

TEST_F(HedgingClientTest, CompactsAfterTheStoreHasGoneBack) {
  etcdserverpb::TxnResponse response;
  response.mutable_header()->set_revision(1800);
  std::optional<int64_t> compacted_revision;
  ASSERT_OK(RunTransaction([&](rpc::ServerCall& call) {
    if (call.path() == kCompactMethod.path) {
      compacted_revision =
          rpc::DecodeMessage<etcdserverpb::CompactionRequest>(*call.LockRequest())->revision();
    }
    call.Finish(absl::OkStatus(), rpc::EncodeMessage(response));
  }));
  response.mutable_header()->set_revision(64);
  bool is_answered = false;
  client_->RunTxn({}, [&](const auto&, bool) { is_answered = true; });
  while (!is_answered) io_context_.run_one();
  for (int count = 0; count < 2; ++count) client_->CompactHistory([](const absl::Status&) {});
  while (!compacted_revision) io_context_.run_one();
  EXPECT_EQ(compacted_revision, 64);
}

TEST_F(HedgingClientTest, ReadsLargeValuesInPagesThatTheLinksCanCarry) {
  static constexpr int kKeyCount = 3000;
  static constexpr int kFirstLargeKey = 2900;
  const auto read_page = [](rpc::ServerCall& call) {
    const auto request = *rpc::DecodeMessage<etcdserverpb::RangeRequest>(*call.LockRequest());
    const int first_key = request.key() == "1" ? 0 : std::stoi(request.key().substr(1)) + 1;
    const int end_key = std::min<int>(first_key + request.limit(), kKeyCount);
    if (end_key - std::max(first_key, kFirstLargeKey) > 40) {
      return call.Finish(absl::DeadlineExceededError("the page is too large for the link"));
    }
    etcdserverpb::RangeResponse page;
    page.mutable_header()->set_revision(7);
    page.set_more(end_key < kKeyCount);
    for (int key = first_key; key < end_key; ++key) {
      etcdserverpb::KeyValue& entry = *page.add_kvs();
      entry.set_key(fmt::format("1{:04}", key));
      entry.mutable_value()->resize(key < kFirstLargeKey ? 100 : 100'000);
    }
    call.Finish(absl::OkStatus(), rpc::EncodeMessage(page));
  };
  StoreClient store(io_context_, StartServer(read_page), 0, /*confirms_reads=*/false);
  std::optional<absl::StatusOr<KeyRange>> range;
  store.ReadPrefix("1", [&](absl::StatusOr<KeyRange> result) { range = std::move(result); });
  while (!range) io_context_.run_one();
  ASSERT_OK(*range);
  EXPECT_EQ((*range)->entries.size(), kKeyCount);
}

}  // namespace
}  // namespace capsule::store
