#include "servers.h"

#include <google/protobuf/wrappers.pb.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "rpc/server.h"

namespace capsule::bench {
namespace {

constexpr rpc::ServerLimits kLimits = {.max_request_bytes = size_t{15} << 20};

class Reactor final : public grpc::ServerGenericBidiReactor {
 public:
  // Without `io_context` it answers on the thread that read the request.
  Reactor(asio::io_context* io_context, size_t response_bytes)
      : io_context_(io_context), response_bytes_(response_bytes) {
    StartRead(&buffer_);
  }

  void OnReadDone(bool has_request) override {
    if (!has_request) return Finish(grpc::Status::CANCELLED);
    if (io_context_ == nullptr) return SendResponse();
    asio::post(*io_context_, [this] { SendResponse(); });
  }
  void OnDone() override { delete this; }

 private:
  void SendResponse() {
    const grpc::Slice slice(std::string(response_bytes_, 'x'));
    buffer_ = grpc::ByteBuffer(&slice, 1);
    StartWriteAndFinish(&buffer_, {}, grpc::Status::OK);
  }

  asio::io_context* io_context_;
  size_t response_bytes_;
  grpc::ByteBuffer buffer_;
};

class Service final : public grpc::CallbackGenericService {
 public:
  explicit Service(asio::io_context* io_context) : io_context_(io_context) {}

  grpc::ServerGenericBidiReactor* CreateReactor(
      grpc::GenericCallbackServerContext* context) override {
    const grpc::string_ref size = context->client_metadata().find(kResponseBytesKey)->second;
    return new Reactor(io_context_, std::stoul(std::string(size.begin(), size.end())));
  }

 private:
  asio::io_context* io_context_;
};

// With each of kLimits that the library has a setting for.
void RunGrpcServer(asio::io_context& io_context, bool uses_event_loop, const TlsIdentity& identity,
                   const std::function<void(uint16_t)>& on_listening) {
  grpc::SslServerCredentialsOptions tls;
  tls.pem_key_cert_pairs.push_back({identity.private_key, identity.certificate});
  Service service(uses_event_loop ? &io_context : nullptr);
  grpc::ResourceQuota quota;
  int port = 0;
  grpc::ServerBuilder builder;
  builder.AddListeningPort(Address{kServerIp, 0}.ToString(), grpc::SslServerCredentials(tls), &port)
      .SetResourceQuota(quota.Resize(kLimits.max_bytes))
      .SetMaxReceiveMessageSize(kLimits.max_request_bytes)
      .AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, int{kLimits.max_stream_count})
      .RegisterCallbackGenericService(&service);
  const std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  on_listening(port);
  io_context.run();
}

void RunNghttp2Server(asio::io_context& io_context, const TlsIdentity& identity,
                      const std::function<void(uint16_t)>& on_listening) {
  rpc::ServerOptions options;
  options.address = {kServerIp, 0};
  options.tls_context = rpc::CreateServerTlsContext(identity).value();
  options.limits = kLimits;
  options.authenticate = [](const rpc::ServerCall& call) {
    return rpc::ClientIdentity{std::string(call.FindHeader(kClientKey).value())};
  };
  options.handle_call = [](const std::shared_ptr<rpc::ServerCall>& call) {
    const std::string size(call->FindHeader(kResponseBytesKey).value());
    call->Finish(absl::OkStatus(), EncodePayload(std::stoul(size)));
  };
  const auto server = rpc::Server::Start(io_context, std::move(options)).value();
  on_listening(server->GetAddress().port);
  io_context.run();
}

}  // namespace

void RunServer(ServerKind kind, const TlsIdentity& identity,
               const std::function<void(uint16_t)>& on_listening) {
  asio::io_context io_context(1);
  const auto work_guard = asio::make_work_guard(io_context);
  if (kind == ServerKind::kNghttp2) return RunNghttp2Server(io_context, identity, on_listening);
  RunGrpcServer(io_context, kind == ServerKind::kGrpcWithEventLoop, identity, on_listening);
}

std::string EncodePayload(size_t byte_count) {
  google::protobuf::BytesValue message;
  message.mutable_value()->assign(byte_count, 'x');
  return rpc::EncodeMessage(message);
}

}  // namespace capsule::bench
