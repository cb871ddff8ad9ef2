// Three real etcd members under their supervisors, and a client of them.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <asio/executor_work_guard.hpp>

#include "fleet/profile.h"
#include "launcher/local_fleet.h"
#include "store/store_client.h"
#include "store/supervisor.h"
#include "support/test_helpers.h"

namespace capsule::store {

inline constexpr uint32_t kMemberCount = 3;

class StoreFixture : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(subnet_, ReserveRandomSubnet());
    ASSERT_OK_AND_ASSIGN(fleet_, MakeLocalFleet({1, 1, kMemberCount, 1}, subnet_.first_ip));
    fleet_.secrets_directory = directory_.path() / "secrets";
    ASSERT_OK(InitializeFleet(fleet_, directory_.path() / kProfileFileName));
    ASSERT_OK_AND_ASSIGN(secrets_, LoadAllocatorSecrets(fleet_.secrets_directory));
    for (const AllocatorConfig& config : fleet_.allocators) {
      endpoints_.push_back(config.etcd_client_address);
      StartSupervisor(config.id);
    }
    ASSERT_OK_AND_ASSIGN(auto channels, CreateEtcdChannels(io_context_, endpoints_, secrets_.etcd));
    client_.emplace(io_context_, std::move(channels), 0);
    ASSERT_TRUE(WaitUntil([&] { return Read("key").ok(); }));
  }

  std::filesystem::path GetDataDirectory(uint32_t id) const {
    return directory_.path() / std::to_string(id);
  }

  void StartSupervisor(uint32_t id) {
    SupervisorOptions options;
    options.own_id = id;
    options.allocators = fleet_.allocators;
    options.etcd.tls = secrets_.etcd;
    options.etcd.data_directory = GetDataDirectory(id);
    // Every member reports an empty directory, and the first that it runs once it has a token.
    options.collect_reports = [token_path = GetDataDirectory(1) / "etcd/cluster-token"](Duration) {
      const std::string token = ReadFile(token_path).value_or("");
      return MemberReports{
          {1, {.is_running = !token.empty(), .position = {}, .cluster_token = token}},
          {2, {}},
          {3, {}}};
    };
    ASSERT_OK(CreatePrivateDirectory(GetDataDirectory(id)));
    ASSERT_OK_AND_ASSIGN(supervisors_[id - 1], Supervisor::Start(options));
  }

  // Runs the event loop until `start` has called its callback.
  template <typename Result, typename Start>
  Result RunCall(Start start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    while (!result) io_context_.run_one();
    return *std::move(result);
  }

  ReadResult Read(const std::string& key) {
    return RunCall<ReadResult>([&](auto callback) { client_->Read(key, callback); });
  }

  CommitResult Commit(const Transaction& transaction) {
    return RunCall<CommitResult>([&](auto callback) { client_->Commit(transaction, callback); });
  }

  // Repeats the transaction while its outcome is unknown.
  void CommitOrFail(const Transaction& transaction) {
    CommitResult result;
    ASSERT_TRUE(WaitUntil(
        [&] { return (result = Commit(transaction)).outcome != CommitOutcome::kUnknown; }));
    if (result.outcome == CommitOutcome::kConflict) {
      ASSERT_EQ(result.guard_value, transaction.puts.front().value);
    }
  }

  TemporaryDirectory directory_;
  SubnetReservation subnet_;
  Fleet fleet_;
  AllocatorSecrets secrets_;
  std::vector<Address> endpoints_;
  std::array<std::unique_ptr<Supervisor>, kMemberCount> supervisors_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  std::optional<StoreClient> client_;
};

}  // namespace capsule::store
