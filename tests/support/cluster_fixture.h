// A GoogleTest fixture with a cluster of real processes. Link capsule_test_support.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "fleet/child_process.h"
#include "launcher/local_cluster.h"
#include "support/test_helpers.h"

namespace capsule {

// Starts a cluster for each test. The test fails if a node ends unexpectedly, and a failed test
// prints the end of each node's log.
class ClusterTest : public testing::Test {
 protected:
  // Override to change the cluster. Four switches in four racks and three allocators by default.
  // With `partitionable`, the test is skipped where the kernel refuses a private network.
  virtual LocalClusterOptions GetClusterOptions() const { return {}; }

  void SetUp() override;
  void TearDown() override;

  LocalCluster& cluster() { return *cluster_; }
  // Has the operator's credential.
  Client& client() { return *client_; }

  // Resolves `target`, injects the fault and returns the nodes. A failure fails the test.
  std::vector<NodeId> InjectFault(FaultKind kind, std::string_view target);

  // Runs `capsule` with the operator's profile. The test must depend on the target `capsule`.
  CommandResult RunCli(const std::vector<std::string>& arguments);

 private:
  std::unique_ptr<LocalCluster> cluster_;
  std::unique_ptr<Client> client_;
};

// Runs `capsule` with CAPSULE_PROFILE set. A timeout fails the test.
CommandResult RunCliWithProfile(const std::filesystem::path& profile_path,
                                const std::vector<std::string>& arguments);

}  // namespace capsule
