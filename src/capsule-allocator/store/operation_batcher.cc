#include "store/operation_batcher.h"

#include <algorithm>
#include <asio/steady_timer.hpp>

#include "allocator_limits/limits.h"

namespace capsule::store {
namespace {

using etcdserverpb::RequestOp;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

const std::string& GetWrittenKey(const RequestOp& write) {
  return write.has_request_put() ? write.request_put().key() : write.request_delete_range().key();
}

}  // namespace

void OperationBatcher::Add(RequestOp operation, Callback callback) {
  const auto& writes = operation.request_txn().success();
  const size_t write_count = writes.size();
  const size_t byte_count = operation.ByteSizeLong();
  // etcd subtracts the outer operations from the limit of each nested transaction.
  const size_t operation_count =
      batch_.callbacks.size() + 1 + std::max(batch_.nested_operation_count, write_count);
  if (operation_count > kMaxTransactionOperations ||
      batch_.byte_count + byte_count > kMaxBatchBytes ||
      std::ranges::any_of(writes, [this](const RequestOp& write) {
        return batch_.written_keys.contains(GetWrittenKey(write));
      })) {
    SendBatch();
  }
  const bool must_wait = call_count_ > 0;
  if (must_wait) {
    for (const RequestOp& write : writes) batch_.written_keys.insert(GetWrittenKey(write));
  }
  batch_.nested_operation_count = std::max(batch_.nested_operation_count, write_count);
  batch_.byte_count += byte_count;
  batch_.callbacks.push_back(std::move(callback));
  *batch_.request.add_success() = std::move(operation);
  if (!must_wait) SendBatch();
}

void OperationBatcher::SendBatch() {
  if (batch_.callbacks.empty()) return;
  Batch batch = std::exchange(batch_, {});
  // Nested, a transaction at etcd's limits would exceed them.
  const bool is_unwrapped =
      batch.callbacks.size() == 1 && batch.request.success(0).has_request_txn();
  TxnRequest& request =
      is_unwrapped ? *batch.request.mutable_success(0)->mutable_request_txn() : batch.request;
  ++call_count_;
  send_(std::move(request), [this, start_time = Clock::now(), is_unwrapped,
                             callbacks = std::move(batch.callbacks)](
                                absl::StatusOr<TxnResponse> response, bool was_repeated) {
    ReleaseCall(callbacks.size() > 1 ? std::min((Clock::now() - start_time) / 2, kMaxMergeDelay)
                                     : Duration::zero());
    if (response.ok() && is_unwrapped) {
      etcdserverpb::ResponseOp result;
      *result.mutable_response_txn() = *std::move(response);
      return callbacks.front()(std::move(result), was_repeated);
    }
    if (response.ok() && response->responses_size() != std::ssize(callbacks)) {
      response = MakeError(absl::StatusCode::kInternal, "etcd answered {} of {} operations",
                           response->responses_size(), callbacks.size());
    }
    for (int index = 0; const Callback& callback : callbacks) {
      if (response.ok()) {
        callback(std::move(*response->mutable_responses(index++)), was_repeated);
      } else {
        callback(response.status(), was_repeated);
      }
    }
  });
}

void OperationBatcher::ReleaseCall(Duration delay) {
  if (delay > Duration::zero()) {
    auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
    timer->async_wait([this, timer](const asio::error_code&) { ReleaseCall(Duration::zero()); });
  } else if (--call_count_ == 0) {
    SendBatch();
  }
}

}  // namespace capsule::store
