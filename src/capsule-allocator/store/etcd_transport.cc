#include "store/etcd_transport.h"

namespace capsule::store {
namespace {

// etcd's answer, with the code UNKNOWN, while its leader changes.
constexpr char kDroppedProposalMessage[] = "raft proposal dropped";

}  // namespace

absl::StatusOr<EtcdChannels> CreateEtcdChannels(asio::io_context& io_context,
                                                const std::vector<Address>& endpoints,
                                                const TlsFiles& tls,
                                                const std::optional<LocalMember>& local_member,
                                                bool requires_leader) {
  if (endpoints.empty()) return MakeInvalidArgument("the list of etcd endpoints is empty");
  CAPSULE_ASSIGN_OR_RETURN(const TlsIdentity identity, LoadTlsIdentity(tls));
  CAPSULE_ASSIGN_OR_RETURN(const auto tls_context, rpc::CreateClientTlsContext(identity));
  EtcdChannels channels;
  for (const Address& endpoint : endpoints) {
    rpc::ChannelOptions options;
    options.address = endpoint;
    options.tls_context = tls_context;
    if (requires_leader) options.metadata = {{"hasleader", "true"}};
    if (local_member && local_member->endpoint_index == channels.size()) {
      options.socket_path = local_member->socket_path;
    }
    channels.push_back(std::make_unique<rpc::Channel>(io_context, std::move(options)));
    // Now, so that a failover does not wait for a TLS handshake.
    channels.back()->Connect();
  }
  return channels;
}

absl::StatusOr<std::unique_ptr<BlockingEtcdClient>> BlockingEtcdClient::Create(
    const std::vector<Address>& endpoints, const TlsFiles& tls) {
  std::unique_ptr<BlockingEtcdClient> client(new BlockingEtcdClient);
  CAPSULE_ASSIGN_OR_RETURN(client->channels_,
                           CreateEtcdChannels(client->io_context_, endpoints, tls));
  CAPSULE_ASSIGN_OR_RETURN(client->status_channels_,
                           CreateEtcdChannels(client->io_context_, endpoints, tls, std::nullopt,
                                              /*requires_leader=*/false));
  return client;
}

absl::Status CheckCompaction(const absl::Status& status) {
  if (status.ok() || absl::IsOutOfRange(status) || absl::IsUnavailable(status) ||
      absl::IsDeadlineExceeded(status) || status.message() == kDroppedProposalMessage) {
    return absl::OkStatus();
  }
  return MakeError(status.code(), "etcd refuses to compact its history: {}", GetMessage(status));
}

}  // namespace capsule::store
