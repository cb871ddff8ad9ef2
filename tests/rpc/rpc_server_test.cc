// rpc::Server against a grpc++ client, and against rpc::Channel for malformed calls.
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>
#include <atomic>

#include "rpc/rpc_fixture.h"
#include "rpc/server.h"

namespace capsule::rpc {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRequestBytes = size_t{13} << 20;
constexpr int kListLength = 10'000;

class RpcServerTest : public testing::Test {
 protected:
  void SetUp() override {
    ServerOptions options;
    options.address = {GetServerIp(), 0};
    ASSERT_OK_AND_ASSIGN(options.tls_context, CreateServerTlsContext(identity_));
    options.limits = limits_;
    options.authenticate = [](const ServerCall& call) -> absl::StatusOr<ClientIdentity> {
      if (call.FindHeader("denied")) return absl::UnauthenticatedError("denied");
      return ClientIdentity{"client"};
    };
    options.handle_call = std::bind_front(&RpcServerTest::HandleCall, this);
    ASSERT_OK_AND_ASSIGN(server_, Server::Start(io_context_, options));
    address_ = server_->GetAddress();
    thread_ = std::jthread([this] { io_context_.run(); });
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(-1);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
    stub_ = proto::Control::NewStub(grpc::CreateCustomChannel(
        address_.ToString(), grpc::SslCredentials({identity_.ca_certificate, "", ""}), arguments));
  }

  void TearDown() override { io_context_.stop(); }

  void HandleCall(const std::shared_ptr<ServerCall>& call) {
    ++handled_count_;
    if (call->path() == kWatchMethod.path) return WriteLists(call);
    const std::string text =
        DecodeMessage<proto::PutTenantRequest>(*call->LockRequest())->tenant().name();
    call->AddTrailer("key", std::string(call->FindHeader("key").value_or("none")));
    if (text == "fail") return call->Finish(absl::NotFoundError(std::string(5000, '%')));
    proto::TenantCredential response;
    response.set_credential(
        text == "deadline" ? std::to_string((call->deadline() - Clock::now()) / 1min) : text);
    call->Finish(absl::OkStatus(), EncodeMessage(response));
  }

  // Until the stream ends, or `list_limit_` lists are written.
  void WriteLists(const std::shared_ptr<ServerCall>& call) {
    if (written_count_ == list_limit_) return call->Finish(absl::AbortedError("end"));
    call->Write(EncodeMessage(MakeList(written_count_, kListLength)),
                [this, call](bool is_written) {
                  ++written_count_;
                  if (is_written) return WriteLists(call);
                  call->Finish(absl::CancelledError("closed"));
                  has_write_failed_ = true;
                });
  }

  grpc::StatusCode CallEcho(grpc::ClientContext& context, const std::string& text) {
    return stub_->PutTenant(&context, MakeEchoRequest(text), &response_).error_code();
  }

  // Sends `body` as it is.
  absl::Status SendBody(std::string body, Metadata metadata = {}) {
    asio::io_context io_context;
    ChannelOptions options;
    options.address = address_;
    options.tls_context = CreateClientTlsContext({identity_.ca_certificate, "", ""}).value();
    Channel channel(io_context, options);
    std::optional<absl::Status> result;
    channel.StartEncodedCall(
        {kEchoMethod.path, std::move(body), kCallTimeout, std::move(metadata), nullptr,
         [&](const absl::Status& status, std::string_view, const Metadata&) { result = status; }});
    while (!result) io_context.run_one();
    return *result;
  }

  ServerLimits limits_{.max_request_bytes = kMaxRequestBytes};
  const TlsIdentity identity_ = CreateServerIdentity();
  asio::io_context io_context_;
  std::unique_ptr<Server> server_;
  Address address_;
  std::atomic<int> handled_count_ = 0;
  std::atomic<int> written_count_ = 0;
  std::atomic<int> list_limit_ = -1;
  std::atomic<bool> has_write_failed_ = false;
  std::jthread thread_;
  std::unique_ptr<proto::Control::Stub> stub_;
  proto::TenantCredential response_;
};

TEST_F(RpcServerTest, CarriesMessagesOfEverySize) {
  for (const size_t size : {0, 1, 16'379, 16'384, 65'536, 1 << 20, 12 << 20}) {
    grpc::ClientContext context;
    ASSERT_EQ(CallEcho(context, MakeText(size)), grpc::StatusCode::OK);
    EXPECT_TRUE(response_.credential() == MakeText(size)) << size;
  }
}

TEST_F(RpcServerTest, CarriesDeadlinesMetadataAndLongErrors) {
  grpc::ClientContext context;
  context.AddMetadata("key", "value");
  context.set_deadline(std::chrono::system_clock::now() + 630s);
  ASSERT_EQ(CallEcho(context, "deadline"), grpc::StatusCode::OK);
  EXPECT_EQ(response_.credential(), "10");
  EXPECT_EQ(context.GetServerTrailingMetadata().find("key")->second, "value");

  grpc::ClientContext failing_context;
  const grpc::Status status =
      stub_->PutTenant(&failing_context, MakeEchoRequest("fail"), &response_);
  EXPECT_EQ(status.error_code(), grpc::StatusCode::NOT_FOUND);
  EXPECT_EQ(status.error_message(), std::string(2048, '%'));
}

TEST_F(RpcServerTest, RefusesCallsPastItsLimitsWithoutTheHandler) {
  std::array<grpc::ClientContext, 4> contexts;
  EXPECT_EQ(CallEcho(contexts[0], MakeText(kMaxRequestBytes)),
            grpc::StatusCode::RESOURCE_EXHAUSTED);
  contexts[1].AddMetadata("denied", "true");
  EXPECT_EQ(CallEcho(contexts[1], MakeText(1 << 20)), grpc::StatusCode::UNAUTHENTICATED);
  contexts[2].set_compression_algorithm(GRPC_COMPRESS_GZIP);
  EXPECT_EQ(CallEcho(contexts[2], MakeText(10'000)), grpc::StatusCode::UNIMPLEMENTED);
  const std::string body = EncodeMessage(MakeEchoRequest("text"));
  EXPECT_TRUE(absl::IsResourceExhausted(SendBody(body, {{"key", MakeText(9000)}})));
  for (const std::string& malformed :
       {std::string(), body.substr(0, body.size() - 1), body + body}) {
    EXPECT_TRUE(absl::IsUnimplemented(SendBody(malformed)));
  }
  const std::string large_body = EncodeMessage(MakeEchoRequest(MakeText(12 << 20)));
  EXPECT_TRUE(absl::IsUnauthenticated(SendBody(large_body, {{"denied", "true"}})));
  EXPECT_EQ(handled_count_, 0);
  EXPECT_EQ(CallEcho(contexts[3], "next"), grpc::StatusCode::OK);
  EXPECT_OK(SendBody(large_body));
}

TEST_F(RpcServerTest, WritesAStreamInOrderAndThenItsStatus) {
  list_limit_ = 30;
  grpc::ClientContext context;
  const auto reader = stub_->WatchAllocations(&context, {});
  int count = 0;
  for (proto::AllocationList list; reader->Read(&list); ++count) {
    ASSERT_TRUE(list.SerializeAsString() == MakeList(count, kListLength).SerializeAsString());
  }
  EXPECT_EQ(count, list_limit_);
  EXPECT_EQ(reader->Finish().error_code(), grpc::StatusCode::ABORTED);
}

TEST_F(RpcServerTest, StopsWritingToAClientThatDoesNotReadAndNoticesItsCancellation) {
  grpc::ClientContext context;
  const auto reader = stub_->WatchAllocations(&context, {});
  proto::AllocationList list;
  ASSERT_TRUE(reader->Read(&list));
  for (int index = 0; index < 200; ++index) {
    grpc::ClientContext echo_context;
    ASSERT_EQ(CallEcho(echo_context, "other"), grpc::StatusCode::OK);
  }
  EXPECT_LT(written_count_, 50);
  context.TryCancel();
  EXPECT_EQ(reader->Finish().error_code(), grpc::StatusCode::CANCELLED);
  EXPECT_TRUE(WaitUntil([&] { return has_write_failed_.load(); }));
}

TEST_F(RpcServerTest, AtShutdownSendsGoawayAndLetsACallGoOn) {
  grpc::ClientContext context;
  const auto reader = stub_->WatchAllocations(&context, {});
  proto::AllocationList list;
  ASSERT_TRUE(reader->Read(&list));
  asio::post(io_context_, [this] { server_->StartShutdown(); });
  EXPECT_TRUE(WaitUntil([&] {
    grpc::ClientContext echo_context;
    return CallEcho(echo_context, "new") == grpc::StatusCode::UNAVAILABLE;
  }));
  for (const int count = written_count_; written_count_ < count + 3;) {
    ASSERT_TRUE(reader->Read(&list));
  }
  context.TryCancel();
}

class RpcServerLimitTest : public RpcServerTest {
 protected:
  RpcServerLimitTest() {
    limits_.max_client_connection_count = 4;
    limits_.max_client_request_bytes = 1 << 20;
    limits_.transfer_timeout = 1s;
  }
};

TEST_F(RpcServerLimitTest, EndsAStreamThatTheClientDoesNotRead) {
  grpc::ClientContext context;
  const auto reader = stub_->WatchAllocations(&context, {});
  EXPECT_TRUE(WaitUntil([&] { return has_write_failed_.load(); }));
}

TEST_F(RpcServerLimitTest, RefusesARequestByTheSizeInItsPrefix) {
  const auto make_prefix = [](size_t byte_count) {
    return EncodeMessage(MakeEchoRequest(MakeText(byte_count))).substr(0, kMessagePrefixBytes);
  };
  EXPECT_TRUE(absl::IsResourceExhausted(SendBody(make_prefix(kMaxRequestBytes))));
  const absl::Status status = SendBody(make_prefix(1 << 20));
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_NE(status.message().find("would exceed 1048576 bytes"), std::string::npos) << status;
}

TEST_F(RpcServerLimitTest, ClosesTheOldestIdleConnectionToServeANewOne) {
  asio::io_context io_context;
  std::vector<asio::ip::tcp::socket> sockets;
  for (size_t index = 0; index < limits_.max_client_connection_count; ++index) {
    sockets.emplace_back(io_context).connect({asio::ip::address_v4(address_.ip), address_.port});
  }
  EXPECT_OK(SendBody(EncodeMessage(MakeEchoRequest("text"))));
  char byte = 0;
  EXPECT_EQ(recv(sockets[0].native_handle(), &byte, 1, 0), 0);
  EXPECT_EQ(recv(sockets[1].native_handle(), &byte, 1, MSG_DONTWAIT), -1);
}

TEST_F(RpcServerTest, AnswersAWrongContentTypeWithStatus415) {
  using namespace std::string_literals;
  asio::io_context io_context;
  const TlsContext tls = CreateClientTlsContext({identity_.ca_certificate, "", ""}).value();
  asio::ssl::stream<asio::ip::tcp::socket> stream(io_context, *tls);
  stream.next_layer().connect({asio::ip::address_v4(address_.ip), address_.port});
  stream.handshake(asio::ssl::stream_base::client);
  // The preface, an empty SETTINGS frame, and a HEADERS frame with "GET https://a/".
  asio::write(stream, asio::buffer("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
                                   "\0\0\6\1\5\0\0\0\1\x82\x87\x84\1\1a"s));
  std::array<uint8_t, 9> header{};
  std::string payload;
  for (constexpr uint8_t kHeadersType = 1; header[3] != kHeadersType;) {
    asio::read(stream, asio::buffer(header));
    payload.resize(header[1] << 8 | header[2]);
    asio::read(stream, asio::buffer(payload));
  }
  // After the index of the name ":status".
  EXPECT_EQ(payload.substr(1, 4), "\003415");
}

TEST_F(RpcServerTest, ClosesAConnectionWithoutTlsAndRefusesAUsedAddress) {
  asio::io_context io_context;
  asio::ip::tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4(address_.ip), address_.port});
  socket.send(asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  std::array<char, 256> buffer{};
  asio::error_code error;
  while (!error) socket.read_some(asio::buffer(buffer), error);
  EXPECT_EQ(handled_count_, 0);
  ServerOptions options;
  options.address = address_;
  EXPECT_TRUE(absl::IsFailedPrecondition(Server::Start(io_context, options).status()));
}

}  // namespace
}  // namespace capsule::rpc
