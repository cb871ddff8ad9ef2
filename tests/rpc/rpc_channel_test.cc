// rpc::Channel against a grpc++ server.
#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <atomic>
#include <map>
#include <set>

#include "rpc/rpc_fixture.h"

namespace capsule::rpc {
namespace {

using namespace std::chrono_literals;
using EchoResult = absl::StatusOr<proto::TenantCredential>;
using testing::HasSubstr;

constexpr int kStreamMessageCount = 50;

class TestService : public proto::Control::Service {
 public:
  grpc::Status PutTenant(grpc::ServerContext* context, const proto::PutTenantRequest* request,
                         proto::TenantCredential* response) override {
    const std::string& text = request->tenant().name();
    if (text == "fail") return {grpc::StatusCode::NOT_FOUND, "100% absent\n"};
    if (text == "hang") return WaitForCancellation(*context);
    const auto key = context->client_metadata().find("key");
    if (key != context->client_metadata().end()) {
      context->AddTrailingMetadata("key", {key->second.data(), key->second.size()});
    }
    response->set_credential(text);
    return grpc::Status::OK;
  }

  grpc::Status WatchAllocations(grpc::ServerContext* context,
                                const proto::ListAllocationsRequest* request,
                                grpc::ServerWriter<proto::AllocationList>* writer) override {
    for (int index = 0; index < kStreamMessageCount; ++index) {
      writer->Write(MakeList(index, 1 + index % 3 * 5000));
    }
    if (request->tenant() == "hang") return WaitForCancellation(*context);
    return {grpc::StatusCode::ABORTED, "end"};
  }

  std::atomic<int> hanging_count = 0;
  std::atomic<int> cancelled_count = 0;

 private:
  grpc::Status WaitForCancellation(const grpc::ServerContext& context) {
    ++hanging_count;
    if (WaitUntil([&] { return context.IsCancelled(); })) ++cancelled_count;
    return grpc::Status::CANCELLED;
  }
};

class RpcChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    StartServer();
    channel_.emplace(io_context_, MakeOptions());
  }

  Address GetServerAddress() const { return {GetServerIp(), static_cast<uint16_t>(port_)}; }

  void StartServer() {
    grpc::SslServerCredentialsOptions tls;
    tls.pem_key_cert_pairs.push_back({identity_.private_key, identity_.certificate});
    grpc::ServerBuilder builder;
    builder.AddListeningPort(GetServerAddress().ToString(), grpc::SslServerCredentials(tls),
                             &port_);
    builder.AddListeningPort("unix:" + (directory_.path() / "socket").string(),
                             grpc::InsecureServerCredentials());
    builder.SetMaxReceiveMessageSize(-1);
    // The smallest window, so that a large request waits for many updates.
    builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
    builder.RegisterService(&service_.emplace());
    server_ = builder.BuildAndStart();
    ASSERT_NE(server_, nullptr);
  }

  ChannelOptions MakeOptions() const {
    ChannelOptions options;
    options.address = GetServerAddress();
    options.tls_context = CreateClientTlsContext({identity_.ca_certificate, "", ""}).value();
    return options;
  }

  template <typename Predicate>
  bool RunUntil(Predicate predicate) {
    const TimePoint deadline = Clock::now() + kCallTimeout;
    while (!predicate() && Clock::now() < deadline) io_context_.run_one_for(5ms);
    return predicate();
  }

  CallHandle StartEcho(std::string text, std::optional<EchoResult>& result,
                       Duration timeout = kCallTimeout) {
    return channel_->StartCall(kEchoMethod, MakeEchoRequest(std::move(text)), timeout,
                               [&result](EchoResult response) {
                                 EXPECT_FALSE(result) << "the callback ran twice";
                                 result = std::move(response);
                               });
  }

  EchoResult CallEcho(std::string text, Duration timeout = kCallTimeout) {
    std::optional<EchoResult> result;
    StartEcho(std::move(text), result, timeout);
    EXPECT_FALSE(result) << "the callback ran inside StartCall";
    while (!result) io_context_.run_one();
    return *std::move(result);
  }

  TemporaryDirectory directory_;
  const TlsIdentity identity_ = CreateServerIdentity();
  int port_ = 0;
  std::optional<TestService> service_;
  std::unique_ptr<grpc::Server> server_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  std::optional<Channel> channel_;
};

TEST_F(RpcChannelTest, CarriesConcurrentMessagesOfEverySize) {
  const std::vector<size_t> sizes = {0, 1, 16'379, 16'384, 65'536, 1 << 20, 12 << 20, 2};
  std::vector<std::optional<EchoResult>> results(sizes.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    StartEcho(MakeText(sizes[index]), results[index]);
  }
  for (size_t index = 0; index < sizes.size(); ++index) {
    ASSERT_TRUE(RunUntil([&] { return results[index].has_value(); }));
    ASSERT_OK(*results[index]);
    EXPECT_TRUE((*results[index])->credential() == MakeText(sizes[index])) << sizes[index];
  }
}

TEST_F(RpcChannelTest, ReportsTheProgressOfALargeRequestAndThenOfItsResponse) {
  // TCP would hide the request's progress whenever the server's window is closed.
  ChannelOptions options;
  options.socket_path = directory_.path() / "socket";
  channel_.emplace(io_context_, options);
  std::optional<EchoResult> result;
  const CallHandle call = StartEcho(MakeText(size_t{4} << 20), result);
  std::map<TimePoint, std::set<double>> fractions_by_start_time;
  while (!result) {
    io_context_.run_one();
    if (const std::optional<TransferProgress> progress = call.GetProgress()) {
      EXPECT_GE(progress->update_time, progress->start_time);
      fractions_by_start_time[progress->start_time].insert(progress->fraction);
    }
  }
  ASSERT_OK(*result);
  EXPECT_FALSE(call.GetProgress());
  EXPECT_EQ(fractions_by_start_time.size(), 2);
  for (const auto& [start_time, fractions] : fractions_by_start_time) {
    EXPECT_LT(*fractions.begin(), 0.25);
    EXPECT_GT(*fractions.rbegin(), 0.75);
  }
}

TEST_F(RpcChannelTest, ReportsNoProgressForASmallRequestWithoutAnswer) {
  std::optional<EchoResult> result;
  const CallHandle call = StartEcho("hang", result);
  ASSERT_TRUE(RunUntil([&] { return service_->hanging_count == 1; }));
  EXPECT_FALSE(call.GetProgress());
  call.Cancel();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
}

TEST_F(RpcChannelTest, CarriesStatusesAndMetadata) {
  EXPECT_FALSE(channel_->IsConnected());
  EXPECT_EQ(CallEcho("fail").status(), absl::NotFoundError("100% absent\n"));
  EXPECT_TRUE(channel_->IsConnected());
  std::optional<Metadata> trailers;
  channel_->StartCall(kEchoMethod, {}, kCallTimeout,
                      [&](const EchoResult&, const Metadata& received) { trailers = received; },
                      {{"key", "value"}});
  ASSERT_TRUE(RunUntil([&] { return trailers.has_value(); }));
  EXPECT_EQ(FindMetadata(*trailers, "key"), "value");
}

TEST_F(RpcChannelTest, EndsACallAtItsDeadlineOrOnCancellation) {
  std::optional<EchoResult> result;
  const CallHandle call = StartEcho("hang", result);
  ASSERT_TRUE(RunUntil([&] { return service_->hanging_count == 1; }));
  call.Cancel();
  call.Cancel();
  ASSERT_TRUE(RunUntil([&] { return result && service_->cancelled_count == 1; }));
  EXPECT_TRUE(absl::IsCancelled(result->status()));
  EXPECT_TRUE(absl::IsDeadlineExceeded(CallEcho("hang", 50ms).status()));
  // The deadline passes in the middle of the request.
  EXPECT_TRUE(absl::IsDeadlineExceeded(CallEcho(MakeText(12 << 20), 1ms).status()));
  EXPECT_OK(CallEcho("next"));
}

TEST_F(RpcChannelTest, DeliversAStreamInOrderAndThenItsStatus) {
  int count = 0;
  std::optional<absl::Status> status;
  channel_->StartStream(
      kWatchMethod, {},
      [&](const proto::AllocationList& list) {
        EXPECT_EQ(list.SerializeAsString(),
                  MakeList(count, 1 + count % 3 * 5000).SerializeAsString());
        ++count;
      },
      [&](const absl::Status& result) { status = result; });
  ASSERT_TRUE(RunUntil([&] { return status.has_value(); }));
  EXPECT_EQ(count, kStreamMessageCount);
  EXPECT_EQ(*status, absl::AbortedError("end"));
}

TEST_F(RpcChannelTest, RunsNoCallbackAfterACallbackDestroysTheChannel) {
  proto::ListAllocationsRequest request;
  request.set_tenant("hang");
  int callback_count = 0;
  channel_->StartStream(
      kWatchMethod, request,
      [&](const proto::AllocationList&) {
        ++callback_count;
        channel_.reset();
      },
      [&](const absl::Status&) { ++callback_count; });
  ASSERT_TRUE(RunUntil([&] { return service_->cancelled_count == 1; }));
  EXPECT_EQ(callback_count, 1);
}

TEST_F(RpcChannelTest, FailsItsCallsOnGoawayAndReconnects) {
  std::optional<EchoResult> result;
  StartEcho("hang", result);
  ASSERT_TRUE(RunUntil([&] { return service_->hanging_count == 1; }));
  std::jthread shutdown([&] { server_->Shutdown(std::chrono::system_clock::now() + 200ms); });
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_FALSE(result->ok());
  EXPECT_TRUE(absl::IsUnavailable(CallEcho("down").status()));
  shutdown.join();
  server_.reset();
  StartServer();
  EXPECT_TRUE(RunUntil([&] { return CallEcho("up").ok(); }));
}

TEST_F(RpcChannelTest, VerifiesTheAuthorityAndTheNameOfTheServer) {
  ChannelOptions options = MakeOptions();
  options.server_name = kServerName;
  channel_.emplace(io_context_, options);
  EXPECT_OK(CallEcho("trusted"));
  options.server_name = "other.test";
  channel_.emplace(io_context_, options);
  EXPECT_THAT(GetMessage(CallEcho("").status()), HasSubstr("certificate verify failed"));
  options.server_name = "127.0.0.2";
  channel_.emplace(io_context_, options);
  EXPECT_THAT(GetMessage(CallEcho("").status()), HasSubstr("certificate verify failed"));
  options = MakeOptions();
  options.tls_context = CreateClientTlsContext(CreateServerIdentity()).value();
  channel_.emplace(io_context_, options);
  EXPECT_THAT(GetMessage(CallEcho("").status()), HasSubstr("certificate verify failed"));
}

TEST_F(RpcChannelTest, ReachesAUnixSocketByALongPath) {
  ChannelOptions options;
  options.socket_path = directory_.path() / std::string(200, 'x');
  channel_.emplace(io_context_, options);
  EXPECT_TRUE(absl::IsUnavailable(CallEcho("absent").status()));
  std::filesystem::create_symlink(directory_.path() / "socket", options.socket_path);
  EXPECT_TRUE(RunUntil([&] { return CallEcho("present").ok(); }));
}

}  // namespace
}  // namespace capsule::rpc
