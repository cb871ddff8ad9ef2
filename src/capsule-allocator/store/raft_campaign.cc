#include "store/raft_campaign.h"

#include <httplib.h>

#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::store {

absl::Status StartRaftCampaign(Address peer_address, const TlsFiles& tls,
                               const etcdserverpb::StatusResponse& status) {
  etcdserverpb::RaftMessage message;
  message.set_type(etcdserverpb::RaftMessage::TYPE_TIMEOUT_NOW);
  message.set_recipient_id(status.header().member_id());
  message.set_sender_id(status.header().member_id());
  message.set_term(status.raft_term());
  httplib::SSLClient client(peer_address.FormatIp(), peer_address.port, tls.certificate,
                            tls.private_key);
  client.set_ca_cert_path(tls.ca_certificate);
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(kLeaderReplacementTimeout);
  client.set_read_timeout(kLeaderReplacementTimeout);
  client.set_write_timeout(kLeaderReplacementTimeout);
  const httplib::Result result =
      client.Post("/raft",
                  {{"X-Etcd-Cluster-ID", fmt::format("{:x}", status.header().cluster_id())},
                   {"X-Server-Version", status.version()}},
                  message.SerializeAsString(), "application/protobuf");
  constexpr int kNoContentStatus = 204;
  if (result && result->status == kNoContentStatus) return absl::OkStatus();
  return MakeError(
      absl::StatusCode::kUnavailable, "the etcd member at {} did not campaign: {}",
      peer_address.ToString(),
      result ? fmt::format("HTTP status {}", result->status) : httplib::to_string(result.error()));
}

}  // namespace capsule::store
