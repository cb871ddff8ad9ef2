#include "control_fixture.h"

#include <random>

#include "base/file.h"

namespace capsule {
namespace {

constexpr size_t kWorkerCount = 4;
constexpr size_t kMaxAllocationsPerWorker = 20;
constexpr auto kOutageTimeout = std::chrono::seconds(60);

std::vector<NodeId> MakeAllocatorIds(const std::vector<uint32_t>& ids) {
  std::vector<NodeId> nodes(ids.size());
  std::ranges::transform(ids, nodes.begin(), MakeAllocatorId);
  return nodes;
}

absl::Status MakeRandomChange(Client& client, std::map<AllocationId, uint32_t>& row_counts,
                              std::mt19937& random) {
  const uint32_t row_count = 1 + random() % 2000;
  if (random() % kMaxAllocationsPerWorker >= row_counts.size()) {
    CAPSULE_ASSIGN_OR_RETURN(const Allocation allocation,
                             client.CreateAllocation(MakeSpec(row_count)));
    row_counts[allocation.GetId()] = row_count;
    return absl::OkStatus();
  }
  const auto entry = std::next(row_counts.begin(), random() % row_counts.size());
  if (random() % 3 != 0) {
    entry->second = row_count;
    return client.ResizeAllocation(entry->first, {row_count}).status();
  }
  return client.DeleteAllocation(row_counts.extract(entry).key());
}

}  // namespace

AllocationSpec MakeSpec(uint32_t row_count, uint32_t array_count) {
  return {.tables = {{"table", TablePolicy::kDirect, row_count, array_count}}};
}

NodeId MakeAllocatorId(uint32_t id) { return {NodeRole::kAllocator, id}; }

ChurnWorkload::ChurnWorkload(ClientOptions options) : row_counts_(kWorkerCount) {
  options.timeout = kOutageTimeout;
  client_ = Client::Connect(options).value();
  for (size_t index = 0; index < kWorkerCount; ++index) {
    workers_.emplace_back([this, index] { RunWorker(index); });
  }
}

void ChurnWorkload::RunWorker(size_t worker_index) {
  std::mt19937 random(worker_index);
  while (!is_stopping_) {
    const TimePoint start_time = Clock::now();
    ASSERT_OK(MakeRandomChange(*client_, row_counts_[worker_index], random));
    const Duration latency = Clock::now() - start_time;
    Duration previous = max_latency_;
    while (previous < latency && !max_latency_.compare_exchange_weak(previous, latency)) {
    }
    ++change_count_;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

void ChurnWorkload::WaitForChanges(uint64_t change_count) {
  const uint64_t target = change_count_ + change_count;
  EXPECT_TRUE(WaitUntil([&] { return change_count_ >= target; }, kOutageTimeout));
}

void ChurnWorkload::Stop() {
  is_stopping_ = true;
  for (std::thread& worker : workers_) worker.join();
  workers_.clear();
}

void ChurnWorkload::StopAndVerify() {
  Stop();
  std::map<AllocationId, uint32_t> expected;
  for (const auto& row_counts : row_counts_) expected.insert(row_counts.begin(), row_counts.end());
  ASSERT_OK_AND_ASSIGN(const auto allocations, client_->ListAllocations());
  std::map<AllocationId, uint32_t> actual;
  for (const AllocationInfo& info : allocations) actual[info.id] = info.spec.tables[0].row_count;
  EXPECT_EQ(actual, expected);
  ASSERT_OK_AND_ASSIGN(const VerifyReport report, client_->VerifyFleet());
  EXPECT_THAT(report.problems, testing::IsEmpty());
}

std::unique_ptr<Client> ControlTest::Connect(const std::string& credential, uint32_t allocator_id,
                                             std::chrono::milliseconds timeout) {
  ClientOptions options = cluster().GetClientOptions();
  if (!credential.empty()) options.credential = credential;
  if (allocator_id != 0) {
    options.allocator_addresses = {options.allocator_addresses.at(allocator_id - 1)};
    options.discover_allocators = false;
  }
  options.timeout = timeout;
  return Client::Connect(options).value();
}

std::string ControlTest::CreateTenant(const TenantInfo& tenant) {
  return client().PutTenant(tenant).value().credential;
}

std::unique_ptr<proto::Control::Stub> ControlTest::MakeStub(uint32_t allocator_id) {
  const ClientOptions options = cluster().GetClientOptions();
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(kAllocatorServerName);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetMaxReceiveMessageSize(-1);
  // A stream that is not read stalls once its first window is full.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  return proto::Control::NewStub(grpc::CreateCustomChannel(
      options.allocator_addresses.at(allocator_id - 1),
      grpc::SslCredentials({options.ca_certificate_pem, "", ""}), arguments));
}

std::unique_ptr<grpc::ClientContext> ControlTest::MakeContext(const std::string& credential) {
  auto context = std::make_unique<grpc::ClientContext>();
  context->set_deadline(std::chrono::system_clock::now() + kOutageTimeout);
  context->AddMetadata(
      "authorization",
      "Bearer " + (credential.empty() ? cluster().GetClientOptions().credential : credential));
  return context;
}

std::filesystem::path ControlTest::GetDataDirectory(uint32_t allocator_id) {
  return cluster().state_directory() / "data" / MakeAllocatorId(allocator_id).ToString();
}

size_t ControlTest::CountLogMatches(uint32_t allocator_id, std::string_view text) {
  const std::string log = ReadFile(cluster().GetLogPath(MakeAllocatorId(allocator_id))).value();
  size_t count = 0;
  for (size_t offset = 0; (offset = log.find(text, offset)) != std::string::npos; ++offset) ++count;
  return count;
}

bool ControlTest::WaitForLog(uint32_t allocator_id, std::string_view text, size_t count) {
  return WaitUntil([&] { return CountLogMatches(allocator_id, text) >= count; }, kOutageTimeout);
}

bool ControlTest::WaitForStoreProblem(uint32_t allocator_id, std::string_view text) {
  const auto is_reported = [&] {
    const FleetInfo status = client().GetFleetStatus().value_or(FleetInfo());
    return std::ranges::any_of(status.store_problems, [&](const StoreProblemInfo& problem) {
      return problem.allocator_id == allocator_id &&
             problem.description.find(text) != std::string::npos;
    });
  };
  return WaitUntil(is_reported, kOutageTimeout);
}

void ControlTest::WaitForEveryMember() {
  for (const AllocatorConfig& config : cluster().GetFleet().allocators) {
    const auto serves_since_last_start = [&] {
      const std::string log = ReadFile(cluster().GetLogPath(MakeAllocatorId(config.id))).value();
      return log.find("the etcd member serves", log.rfind("allocator starting")) !=
             std::string::npos;
    };
    ASSERT_TRUE(WaitUntil(serves_since_last_start, kOutageTimeout)) << "allocator " << config.id;
  }
}

void ControlTest::InjectFaultInto(FaultKind kind, const std::vector<uint32_t>& allocator_ids) {
  ASSERT_OK(cluster().InjectFault(kind, MakeAllocatorIds(allocator_ids)));
}

void ControlTest::Restart(const std::vector<uint32_t>& allocator_ids) {
  std::map<uint32_t, size_t> start_counts;
  for (const uint32_t id : allocator_ids)
    start_counts[id] = CountLogMatches(id, "allocator starting");
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, MakeAllocatorIds(allocator_ids)));
  for (const auto& [id, count] : start_counts)
    ASSERT_TRUE(WaitForLog(id, "allocator starting", count + 1));
}

}  // namespace capsule
