// Has a second etcd member confirm the result of a read.
//
// etcd's database has no checksums, so a member with a damaged disk answers with wrong records. A
// leader that loaded those would remove live allocations, and a backup would keep them.
#pragma once

#include <functional>

#include "store/etcd_transport.h"

namespace capsule::store {

bool HaveSameEntries(const etcdserverpb::RangeResponse& left,
                     const etcdserverpb::RangeResponse& right);

struct VoteResult {
  // False: two other members agree on another result.
  bool is_confirmed = false;
  // Of the member whose answer decided the vote.
  size_t endpoint_index = 0;
};

// See HashConfirmer::ConfirmRevision.
using ConfirmRevision =
    std::function<void(uint64_t member_id, int64_t revision, std::function<void()> on_confirmed)>;

// Repeats `request`, which another member has answered with `response`, at the same revision on
// `endpoint_indexes`, until two members agree. The first of them is asked at once, and the rest if
// that has not decided it soon. DATA_LOSS if several answer and all differ, or lack the revision.
// UNAVAILABLE if no voter answers. `request` must only read. While no other member answers,
// `confirm_revision`, unless null, can confirm the read too.
void ConfirmRead(asio::io_context& io_context, const EtcdChannels& channels,
                 const std::vector<size_t>& endpoint_indexes, etcdserverpb::TxnRequest request,
                 etcdserverpb::TxnResponse response, const ConfirmRevision& confirm_revision,
                 std::function<void(absl::StatusOr<VoteResult>)> callback);
void ConfirmRead(asio::io_context& io_context, const EtcdChannels& channels,
                 const std::vector<size_t>& endpoint_indexes, etcdserverpb::RangeRequest request,
                 etcdserverpb::RangeResponse response, const ConfirmRevision& confirm_revision,
                 std::function<void(absl::StatusOr<VoteResult>)> callback);

}  // namespace capsule::store
