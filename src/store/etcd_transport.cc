#include "store/etcd_transport.h"

namespace capsule::store {
namespace {

grpc::ChannelArguments MakeChannelArguments() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  // gRPC's default backoff grows to two minutes, which would outlast the restart of a member.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  // Despite its name, this argument is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);
  // etcd closes a connection that pings more often than every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 6000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 3000);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  return arguments;
}

}  // namespace

absl::StatusOr<std::unique_ptr<EtcdTransport>> EtcdTransport::Create(
    const std::vector<Address>& endpoints, const TlsFiles& tls) {
  if (endpoints.empty()) return MakeInvalidArgument("the list of etcd endpoints is empty");
  CAPSULE_ASSIGN_OR_RETURN(const TlsIdentity identity, LoadTlsIdentity(tls));
  const auto credentials =
      grpc::SslCredentials({identity.ca_certificate, identity.private_key, identity.certificate});
  std::vector<Stubs> stubs;
  for (const Address& endpoint : endpoints) {
    const auto channel = grpc::CreateCustomChannel("ipv4:" + endpoint.ToString(), credentials,
                                                   MakeChannelArguments());
    // Connect now, so that a failover does not wait for a TLS handshake.
    channel->GetState(/*try_to_connect=*/true);
    stubs.emplace_back(etcdserverpb::KV::NewStub(channel), etcdserverpb::Cluster::NewStub(channel),
                       etcdserverpb::Maintenance::NewStub(channel));
  }
  return std::unique_ptr<EtcdTransport>(new EtcdTransport(std::move(stubs)));
}

EtcdTransport::EtcdTransport(std::vector<Stubs> endpoints)
    : endpoints_(std::move(endpoints)), thread_([this] { PollCompletions(); }) {}

EtcdTransport::~EtcdTransport() {
  {
    const std::lock_guard lock(mutex_);
    for (Call* call : outstanding_calls_) call->context.TryCancel();
  }
  queue_.Shutdown();
  thread_.join();
}

void EtcdTransport::RegisterCall(Call* call, Duration timeout) {
  call->context.set_deadline(std::chrono::system_clock::now() + timeout);
  call->context.AddMetadata("hasleader", "true");
  const std::lock_guard lock(mutex_);
  outstanding_calls_.insert(call);
}

void EtcdTransport::PollCompletions() {
  void* tag = nullptr;
  bool ok = false;
  while (queue_.Next(&tag, &ok)) {
    const std::unique_ptr<Call> call(static_cast<Call*>(tag));
    {
      const std::lock_guard lock(mutex_);
      outstanding_calls_.erase(call.get());
    }
    call->Complete();
  }
}

}  // namespace capsule::store
