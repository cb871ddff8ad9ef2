#include "history/expensive_tenant.h"

#include <latch>
#include <thread>

#include "base/status.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"

namespace capsule::history {
namespace {

// Each entry takes 2 bytes, so a request stays under the size limit of 16 MiB.
constexpr size_t kEntryCount = 7'500'000;
constexpr uint32_t kForwardsPerSecond = 290'000;
constexpr uint32_t kForwardingAllocationCount = 2;
constexpr uint32_t kEndpointCount = 64;
constexpr uint32_t kResizedAllocationCount = 500;

// Every allocation is in one rack, so that one switch has all of the work.
AllocationSpec MakeTinySpec() {
  return {.tables = {{.policy = TablePolicy::kSketch, .row_count = 2}}, .allowed_racks = {0}};
}

// Sends requests with millions of entries in one repeated field. Each must be refused.
absl::Status SendOversizedCalls(const std::stop_token& stop, Client& client) {
  CAPSULE_ASSIGN_OR_RETURN(const Allocation allocation, client.CreateAllocation(MakeTinySpec()));
  const AllocationId id = allocation.GetId();
  MemoryAccess access = {.load = std::vector<std::vector<Word>>(kEntryCount)};
  const AllocationUpdate update = {.endpoints = std::vector<std::string>(kEntryCount)};
  const std::vector<uint32_t> row_counts(kEntryCount, 128);
  for (uint32_t index = 0; !stop.stop_requested(); ++index) {
    access.epoch = allocation.GetInfo().epoch;
    const absl::Status status = index % 2 == 0   ? client.AccessMemory(id, access).status()
                                : index % 4 == 1 ? client.ResizeAllocation(id, row_counts).status()
                                                 : client.UpdateAllocation(id, update).status();
    if (status.ok())
      return MakeInvalidArgument("call {} with {} entries succeeded", index, kEntryCount);
  }
  return absl::OkStatus();
}

// Makes `count` calls at once and returns the results of those that succeed. The allocator may
// refuse any of them.
std::vector<AllocationChange> CallConcurrently(
    size_t count, const std::function<void(size_t, Client::ChangeCallback)>& start_call) {
  std::vector<AllocationChange> changes;
  const auto completions = std::make_shared<std::latch>(count);
  for (size_t index = 0; index < count; ++index) {
    start_call(index, [&changes, completions](absl::StatusOr<AllocationChange> change) {
      if (change.ok()) changes.push_back(*std::move(change));
      completions->count_down();
    });
  }
  completions->wait();
  return changes;
}

// Forwards each capsule to another endpoint, while it resizes hundreds of allocations at once.
absl::Status SendFanout(const std::stop_token& stop, const Recording& recording, Client& client) {
  // Nothing reads these sockets.
  std::vector<std::unique_ptr<Endpoint>> endpoints;
  std::vector<Allocation> forwarding;
  while (forwarding.size() < kForwardingAllocationCount) {
    AllocationSpec spec = MakeTinySpec();
    while (spec.endpoints.size() < kEndpointCount) {
      CAPSULE_ASSIGN_OR_RETURN(endpoints.emplace_back(),
                               Endpoint::Open(Address::Parse("127.0.0.1:0").value()));
      spec.endpoints.push_back(endpoints.back()->GetAddress().ToString());
    }
    CAPSULE_ASSIGN_OR_RETURN(forwarding.emplace_back(), client.CreateAllocation(spec));
  }
  const auto resized = CallConcurrently(kResizedAllocationCount, [&](size_t, auto callback) {
    client.CreateAllocationAsync(MakeTinySpec(), {}, std::move(callback));
  });
  if (resized.empty()) return absl::InternalError("every create was refused");
  const std::jthread resizer([&] {
    for (uint32_t round = 0; !stop.stop_requested(); ++round) {
      CallConcurrently(resized.size(), [&](size_t index, auto callback) {
        client.ResizeAllocationAsync(resized[index].info.id, {1 + round % 2}, {},
                                     std::move(callback));
      });
    }
  });
  const Program program = Program::Assemble(".argument index\nforward index").value();
  const auto channel = Channel::Open({.max_fill_delay = std::chrono::microseconds(250)}).value();
  Pacer pacer(kForwardsPerSecond);
  for (uint64_t sent_count = 0; !stop.stop_requested();) {
    for (uint32_t count = pacer.TakeDueCount(recording.GetTime()); count > 0; --count) {
      const Word index = sent_count / forwarding.size() % kEndpointCount;
      sent_count += channel->Submit(forwarding[sent_count % forwarding.size()], program,
                                    {.arguments = std::span(&index, 1), .expect_reply = false});
    }
    channel->Poll();
    recording.SleepUntil(recording.GetTime() + 100);
  }
  return absl::OkStatus();
}

}  // namespace

void RunExpensiveTenant(const std::stop_token& stop, Recording& recording,
                        const ClientOptions& options) {
  const std::unique_ptr<Client> client = ConnectClient(options);
  const absl::Status status = recording.workload().expensive_requests == ExpensiveRequests::kFanout
                                  ? SendFanout(stop, recording, *client)
                                  : SendOversizedCalls(stop, *client);
  if (!status.ok()) recording.AddProblem("the expensive tenant: " + GetMessage(status));
}

}  // namespace capsule::history
