// The HTTP API at an etcd member's peer URL. Unlike the client API, it answers without a quorum.
#pragma once

#include <httplib.h>

#include <memory>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/etcd.pb.h"
#include "security/secrets.h"

namespace capsule::store {

// `timeout` applies to the connection, and to each read and write.
std::unique_ptr<httplib::SSLClient> MakePeerClient(Address peer_address, const TlsFiles& tls,
                                                   Duration timeout);

std::string DescribeFailure(const httplib::Result& result);

// The members as far as the one at `peer_url` has applied its log, with only their IDs, peer URLs
// and `is_learner`.
absl::StatusOr<etcdserverpb::MemberListResponse> FetchMembers(const std::string& peer_url,
                                                              const TlsFiles& tls);

// Of the records of all revisions that a member has, up to a given one.
struct DatabaseHash {
  uint32_t value = 0;
  // The history before it is gone.
  int64_t compacted_revision = 0;

  bool operator==(const DatabaseHash&) const = default;
};

// Fails if the member at `peer_url` has not applied `revision`. It reads its whole database.
absl::StatusOr<DatabaseHash> FetchDatabaseHash(const std::string& peer_url, const TlsFiles& tls,
                                               int64_t revision);

}  // namespace capsule::store
