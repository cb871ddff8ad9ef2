#include "history/recording.h"

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "capsule/program.h"

namespace capsule::history {

Recording::Recording(ClientOptions operator_options, const Workload& workload, uint64_t seed)
    : operator_options_(std::move(operator_options)),
      workload_(workload),
      tenant_prefix_("history-" + std::to_string(std::random_device()()) + "-"),
      seeds_(seed) {
  // A reallocation would block every client. It took 1.8 s for 131,072 capsules on busy cores.
  constexpr size_t kReservedCapsuleCount = 1 << 21;
  history_.capsules.reserve(kReservedCapsuleCount);
}

Micros Recording::GetTime() const {
  return (std::chrono::steady_clock::now() - start_time_) / std::chrono::microseconds(1);
}

void Recording::SleepUntil(Micros time) const {
  std::this_thread::sleep_until(start_time_ + std::chrono::microseconds(time));
}

std::mt19937_64 Recording::MakeRandom() {
  const std::lock_guard lock(mutex_);
  return std::mt19937_64(seeds_());
}

void Recording::AddProblem(std::string problem) {
  const std::lock_guard lock(mutex_);
  history_.summary.problems.push_back(std::move(problem));
}

void Recording::AddAllocation(const LiveAllocation& allocation) {
  const std::lock_guard lock(mutex_);
  allocations_[allocation.info.id] = allocation;
}

void Recording::RemoveAllocation(AllocationId id) {
  const std::lock_guard lock(mutex_);
  allocations_.erase(id);
}

std::map<AllocationId, LiveAllocation> Recording::GetAllocations() const {
  const std::lock_guard lock(mutex_);
  return allocations_;
}

Record Recording::MakeRecord(const AllocationInfo& info) const {
  Record record = {.time = GetTime(),
                   .allocation = info.id,
                   .name = info.spec.name,
                   .revision = info.revision,
                   .epoch = info.epoch,
                   .version = info.version,
                   .state = std::string(GetStateName(info.state)),
                   .switch_id = info.switch_id,
                   .destination_id = info.move_destination_switch_id};
  for (const TableSpec& table : info.spec.tables) record.row_counts.push_back(table.row_count);
  for (const std::vector<uint32_t>& blocks : info.array_blocks) {
    record.blocks.insert(record.blocks.end(), blocks.begin(), blocks.end());
  }
  return record;
}

uint32_t Pacer::TakeDueCount(Micros now) {
  constexpr Micros kMaxBacklog = 10 * kMillisecond;
  credit_ += events_per_us_ * std::min(now - last_time_, kMaxBacklog);
  last_time_ = now;
  const auto due_count = static_cast<uint32_t>(credit_);
  credit_ -= due_count;
  return due_count;
}

std::unique_ptr<Client> ConnectClient(ClientOptions options) {
  absl::StatusOr<std::unique_ptr<Client>> client = Client::Connect(std::move(options));
  CAPSULE_CHECK(client.ok(), "cannot connect: {}", GetMessage(client.status()));
  return *std::move(client);
}

uint64_t HashToken(const AllocationInfo& info) {
  Word halves[2];
  std::memcpy(halves, info.token.data(), sizeof(halves));
  return HashWords(halves[0], halves[1]);
}

}  // namespace capsule::history
