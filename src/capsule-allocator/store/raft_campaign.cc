#include "store/raft_campaign.h"

#include "allocator_limits/limits.h"
#include "store/peer_client.h"

namespace capsule::store {

absl::Status StartRaftCampaign(Address peer_address, const TlsFiles& tls,
                               const etcdserverpb::StatusResponse& status) {
  etcdserverpb::RaftMessage message;
  message.set_type(etcdserverpb::RaftMessage::TYPE_TIMEOUT_NOW);
  message.set_recipient_id(status.header().member_id());
  message.set_sender_id(status.header().member_id());
  message.set_term(status.raft_term());
  const httplib::Result result =
      MakePeerClient(peer_address, tls, kLeaderReplacementTimeout)
          ->Post("/raft",
                 {{"X-Etcd-Cluster-ID", fmt::format("{:x}", status.header().cluster_id())},
                  {"X-Server-Version", status.version()}},
                 message.SerializeAsString(), "application/protobuf");
  constexpr int kNoContentStatus = 204;
  if (result && result->status == kNoContentStatus) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "the etcd member at {} did not campaign: {}",
                   peer_address.ToString(), DescribeFailure(result));
}

}  // namespace capsule::store
