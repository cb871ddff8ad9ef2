#include "support/cluster_fixture.h"

#include <iostream>

#include "fleet/profile.h"

namespace capsule {
namespace {

constexpr size_t kLogTailLineCount = 25;
constexpr size_t kMaxPrintedLogCount = 12;

// Runs before the first test, while the process has one thread.
class PrivateNetworkEnvironment : public testing::Environment {
 public:
  void SetUp() override { status = EnterPrivateNetwork(); }

  absl::Status status;
};

const auto* const kEnvironment = static_cast<PrivateNetworkEnvironment*>(
    testing::AddGlobalTestEnvironment(new PrivateNetworkEnvironment));

}  // namespace

void ClusterTest::SetUp() {
  LocalClusterOptions options = GetClusterOptions();
  if (options.partitionable && !kEnvironment->status.ok()) GTEST_SKIP() << kEnvironment->status;
  if (options.binary_directory.empty()) options.binary_directory = CAPSULE_BINARY_DIRECTORY;
  ASSERT_OK_AND_ASSIGN(cluster_, LocalCluster::Start(options));
  ASSERT_OK_AND_ASSIGN(client_, Client::Connect(cluster_->GetClientOptions()));
}

void ClusterTest::TearDown() {
  if (!cluster_) return;
  const std::vector<NodeStatus> statuses = cluster_->ListNodes();
  for (const NodeStatus& status : statuses) {
    EXPECT_EQ(status.unexpected_exit_code, std::nullopt) << status.node.ToString();
  }
  if (!HasFailure()) return;
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (index >= kMaxPrintedLogCount && !statuses[index].unexpected_exit_code) continue;
    const NodeId node = statuses[index].node;
    std::cerr << "--- " << node.ToString() << "\n"
              << ReadLogTail(cluster_->GetLogPath(node), kLogTailLineCount) << "\n";
  }
}

std::vector<NodeId> ClusterTest::InjectFault(FaultKind kind, std::string_view target) {
  const absl::StatusOr<std::vector<NodeId>> nodes = cluster_->ResolveTarget(target);
  EXPECT_OK(nodes);
  if (!nodes.ok()) return {};
  EXPECT_OK(cluster_->InjectFault(kind, *nodes));
  return *nodes;
}

CommandResult ClusterTest::RunCli(const std::vector<std::string>& arguments) {
  return RunCliWithProfile(cluster_->state_directory() / kProfileFileName, arguments);
}

CommandResult RunCliWithProfile(const std::filesystem::path& profile_path,
                                const std::vector<std::string>& arguments) {
  ProcessOptions options;
  options.arguments = arguments;
  options.arguments.insert(options.arguments.begin(), CAPSULE_BINARY_DIRECTORY "/capsule");
  options.environment = {"CAPSULE_PROFILE=" + profile_path.string()};
  const absl::StatusOr<CommandResult> result = RunCommand(options, std::chrono::minutes(3));
  EXPECT_OK(result);
  return result.value_or(CommandResult{-1, ""});
}

}  // namespace capsule
