// Has a second etcd member confirm a page of keys.
//
// etcd's database has no checksums, so a member with a damaged disk answers with wrong records. A
// leader that loaded those would remove live allocations, and a backup would keep them.
#pragma once

#include <functional>

#include "store/etcd_transport.h"

namespace capsule::store {

bool HaveSameEntries(const etcdserverpb::RangeResponse& left,
                     const etcdserverpb::RangeResponse& right);

// Asks `channels` for the page that another member has answered with `response`, and calls back
// with the first that two members agree on. If no further member answers, that is `response`
// itself. DATA_LOSS if several answer and all differ, or lack the revision.
void ConfirmPage(asio::io_context& io_context, const std::vector<rpc::Channel*>& channels,
                 etcdserverpb::RangeRequest request, etcdserverpb::RangeResponse response,
                 std::function<void(absl::StatusOr<etcdserverpb::RangeResponse>)> callback);

}  // namespace capsule::store
