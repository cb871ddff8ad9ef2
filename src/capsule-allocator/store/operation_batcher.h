// Merges concurrent store operations into one etcd transaction.
//
// A call costs etcd far more than an operation in it. An operation is sent at once if no call is
// in flight, and otherwise joins a batch. The batch is sent when the calls have ended, or when it
// cannot take the next operation. After a call that merged operations, the batch waits a little
// longer, for the next operations of that call's senders. journal/change-latency.md compares other
// policies.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>
#include <vector>

#include "allocator_limits/limits.h"
#include "capsule/etcd.pb.h"
#include "store/hedging_client.h"

namespace capsule::store {

// Use it on the thread of the io_context only. It must outlive the calls that it starts.
class OperationBatcher {
 public:
  using Sender = std::function<void(etcdserverpb::TxnRequest,
                                    HedgingClient::Callback<etcdserverpb::TxnResponse>)>;
  using Callback = HedgingClient::Callback<etcdserverpb::ResponseOp>;

  OperationBatcher(asio::io_context& io_context, Sender send)
      : io_context_(io_context), send_(std::move(send)) {}

  // `operation` is a read, or a transaction that nests no other and writes each key that it
  // compares. Each transaction succeeds or fails by its own comparisons.
  void Add(etcdserverpb::RequestOp operation, Callback callback);

 private:
  struct Batch {
    etcdserverpb::TxnRequest request;
    std::vector<Callback> callbacks;
    // etcd evaluates every comparison before any write, and refuses two writes of one key.
    absl::flat_hash_set<std::string> written_keys;
    // Of the transaction that has the most.
    size_t nested_operation_count = 0;
    size_t byte_count = 0;
  };

  void SendBatch();
  // Stops counting a call as in flight.
  void ReleaseCall(Duration delay);

  asio::io_context& io_context_;
  const Sender send_;
  size_t call_count_ = 0;
  // Empty while call_count_ is 0.
  Batch batch_;
};

}  // namespace capsule::store
