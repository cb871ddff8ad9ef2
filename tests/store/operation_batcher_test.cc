#include "store/operation_batcher.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace capsule::store {
namespace {

using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

class OperationBatcherTest : public testing::Test {
 protected:
  struct Call {
    TxnRequest request;
    HedgingClient::Callback<TxnResponse> callback;
  };

  // A transaction that puts `name` and `extra_key_count` other keys, and deletes `deleted_key`.
  void AddTransaction(const std::string& name, int extra_key_count = 0, size_t value_bytes = 0,
                      const std::string& deleted_key = "") {
    etcdserverpb::RequestOp operation;
    TxnRequest& request = *operation.mutable_request_txn();
    for (int index = 0; index <= extra_key_count; ++index) {
      etcdserverpb::PutRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(index == 0 ? name : name + std::to_string(index));
      put.set_value(std::string(value_bytes, 'x'));
    }
    if (!deleted_key.empty()) {
      request.add_success()->mutable_request_delete_range()->set_key(deleted_key);
    }
    batcher_.Add(operation, [this, name](const auto& response, bool) {
      results_[name] = response.ok() ? absl::StatusOr<bool>(response->response_txn().succeeded())
                                     : response.status();
    });
  }

  asio::io_context io_context_;
  std::deque<Call> calls_;
  std::map<std::string, absl::StatusOr<bool>> results_;
  OperationBatcher batcher_{io_context_, [this](TxnRequest request, auto callback) {
                              calls_.push_back({std::move(request), std::move(callback)});
                            }};
};

TEST_F(OperationBatcherTest, SendsTheFirstAtOnceAndMergesThoseThatWait) {
  for (const char* name : {"a", "b", "c"}) AddTransaction(name);
  ASSERT_EQ(calls_.size(), 1);
  EXPECT_EQ(calls_[0].request.success(0).request_put().key(), "a");
  TxnResponse response;
  response.set_succeeded(true);
  calls_[0].callback(response, false);
  ASSERT_EQ(calls_.size(), 2);
  ASSERT_EQ(calls_[1].request.success_size(), 2);
  response.add_responses()->mutable_response_txn()->set_succeeded(false);
  response.add_responses()->mutable_response_txn()->set_succeeded(true);
  calls_[1].callback(response, false);
  EXPECT_EQ(results_, (decltype(results_){{"a", true}, {"b", false}, {"c", true}}));
}

TEST_F(OperationBatcherTest, FailsEveryOperationOfAFailedOrIncompleteCall) {
  for (const char* name : {"a", "b", "c"}) AddTransaction(name);
  calls_[0].callback(absl::UnavailableError("down"), true);
  calls_.at(1).callback(TxnResponse(), false);
  EXPECT_TRUE(absl::IsUnavailable(results_["a"].status()));
  EXPECT_TRUE(absl::IsInternal(results_["b"].status()));
  EXPECT_TRUE(absl::IsInternal(results_["c"].status()));
}

TEST_F(OperationBatcherTest, WaitsForTheNextOperationsAfterAMergedCall) {
  for (const char* name : {"a", "b", "c"}) AddTransaction(name);
  calls_[0].callback(TxnResponse(), false);
  AddTransaction("a");
  calls_.at(1).callback(absl::UnavailableError("down"), false);
  for (const char* name : {"b", "c"}) AddTransaction(name);
  EXPECT_EQ(calls_.size(), 2);
  io_context_.run();
  ASSERT_EQ(calls_.size(), 3);
  EXPECT_EQ(calls_[2].request.success_size(), 3);
}

TEST_F(OperationBatcherTest, NeverMergesTwoWritesOfOneKey) {
  for (const char* name : {"first", "a", "b", "a"}) AddTransaction(name);
  ASSERT_EQ(calls_.size(), 2);
  EXPECT_EQ(calls_[1].request.success_size(), 2);
  AddTransaction("c", 0, 0, "a");
  ASSERT_EQ(calls_.size(), 3);
  EXPECT_EQ(calls_[2].request.success_size(), 1);
}

TEST_F(OperationBatcherTest, StaysWithinTheLimitsOfEtcd) {
  AddTransaction("first");
  AddTransaction("a", kMaxTransactionOperations - 3);
  AddTransaction("b");
  EXPECT_EQ(calls_.size(), 1);
  AddTransaction("c");
  ASSERT_EQ(calls_.size(), 2);
  EXPECT_EQ(calls_[1].request.success_size(), 2);
  AddTransaction("d", kMaxTransactionOperations - 1);
  AddTransaction("e", 0, 1 << 20);
  AddTransaction("f", 0, 1 << 20);
  ASSERT_EQ(calls_.size(), 5);
  EXPECT_EQ(calls_[3].request.success_size(), kMaxTransactionOperations);
  EXPECT_EQ(calls_[4].request.success(0).request_put().key(), "e");
}

}  // namespace
}  // namespace capsule::store
