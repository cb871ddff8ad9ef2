#include "history/memory_driver.h"

#include <future>

#include "base/status.h"
#include "capsule/channel.h"

namespace capsule::history {
namespace {

// A command can hide a late copy that precedes it, so phases of commands alternate with idle
// times between two swaps.
constexpr uint32_t kRoundsPerPhase = 30;
constexpr Micros kIdleTime = 400 * kMillisecond;
// About 1,200 commands, however slow the machine is.
constexpr uint32_t kMinRoundCount = 90;
// Keeps the rate of commands high when each takes long.
constexpr size_t kConcurrentClearCount = 12;
constexpr uint32_t kRoundsPerMove = 50;
constexpr uint32_t kRoundsPerRepeat = 3;

class MemoryDriver {
 public:
  MemoryDriver(Recording& recording, Client& client, Allocation allocation, std::mt19937_64 random)
      : recording_(recording),
        client_(client),
        allocation_(std::move(allocation)),
        random_(random) {}

  void Run(const std::stop_token& stop) {
    for (uint32_t round = 1; round <= kMinRoundCount || !stop.stop_requested(); ++round) {
      allocation_.AdoptEpoch(allocation_.GetInfo().epoch);
      SendConcurrentClears();
      SwapWord();
      const MemoryOperation command = SendCommand(DrawCommand());
      if (command.status == "OK" && command.writes) acknowledged_.push_back(command);
      SwapWord();
      if (recording_.workload().repeats_memory_commands) MaybeRepeatCommand();
      if (DrawIndex(random_, kRoundsPerMove) == 0) {
        client_.MoveAllocationAsync(allocation_.GetId(), {}, {}, [](const auto&) {});
      }
      if (round % kRoundsPerPhase == 0) recording_.SleepUntil(recording_.GetTime() + kIdleTime);
      SwapWord();
    }
  }

 private:
  MemoryOperation MakeSwap() {
    return {.allocation = allocation_.GetId(),
            .epoch = allocation_.GetEpoch(),
            .written = recording_.TakeUniqueValue()};
  }

  // A clear or a load, each with or without a snapshot, or only a snapshot.
  MemoryOperation DrawCommand() {
    MemoryOperation command = MakeSwap();
    command.request_id = GenerateRequestId();
    command.writes = DrawIndex(random_, 10) != 0;
    command.reads = !command.writes || DrawIndex(random_, 2) == 0;
    if (!command.writes || DrawIndex(random_, 2) == 0) command.written = 0;
    return command;
  }

  std::future<MemoryOperation> StartCommand(MemoryOperation command) {
    MemoryAccess access = {.epoch = command.epoch,
                           .snapshot = command.reads,
                           .clear = command.writes && command.written == 0};
    if (command.written != 0) access.load = {{command.written}};
    command.invoked = recording_.GetTime();
    const auto promise = std::make_shared<std::promise<MemoryOperation>>();
    const auto complete = [this, command, promise](const absl::StatusOr<MemorySnapshot>& snapshot) {
      MemoryOperation result = command;
      result.completed = recording_.GetTime();
      result.status = absl::StatusCodeToString(snapshot.status().code());
      result.observed = snapshot.ok() && command.reads ? snapshot->arrays.at(0).at(0) : 0;
      promise->set_value(result);
    };
    client_.AccessMemoryAsync(command.allocation, access, {.request_id = command.request_id},
                              complete);
    return promise->get_future();
  }

  MemoryOperation SendCommand(const MemoryOperation& command) {
    const MemoryOperation result = StartCommand(command).get();
    recording_.Append(&History::memory_operations, result);
    return result;
  }

  // Nothing else is in progress, so the clears that succeed have the effect of one. Recording only
  // that one saves the checker a search over their orders.
  void SendConcurrentClears() {
    std::vector<std::future<MemoryOperation>> clears(kConcurrentClearCount);
    for (std::future<MemoryOperation>& clear : clears) {
      clear = StartCommand({.request_id = GenerateRequestId(),
                            .allocation = allocation_.GetId(),
                            .epoch = allocation_.GetEpoch(),
                            .reads = false});
    }
    bool has_succeeded = false;
    for (std::future<MemoryOperation>& clear : clears) {
      const MemoryOperation result = clear.get();
      if (result.status == "OK" && std::exchange(has_succeeded, true)) continue;
      recording_.Append(&History::memory_operations, result);
    }
  }

  void MaybeRepeatCommand() {
    if (acknowledged_.empty() || DrawIndex(random_, kRoundsPerRepeat) != 0) return;
    SendCommand(acknowledged_[DrawIndex(random_, acknowledged_.size())]);
  }

  void SwapWord() {
    MemoryOperation swap = MakeSwap();
    swap.invoked = recording_.GetTime();
    const Completion completion =
        channel_->Call(allocation_, program_, {.arguments = std::span(&swap.written, 1)});
    swap.completed = recording_.GetTime();
    swap.status = completion.IsOk()                           ? "OK"
                  : completion.outcome >= Outcome::kThrottled ? "CANCELLED"
                                                              : "UNKNOWN";
    swap.observed = completion.IsOk() ? completion.results[0] : 0;
    recording_.Append(&History::memory_operations, swap);
  }

  Recording& recording_;
  Client& client_;
  Allocation allocation_;
  std::mt19937_64 random_;
  const Program program_ =
      Program::Assemble(".array cell\n.argument word\n.result old\nswap old, cell[0], word")
          .value();
  const std::unique_ptr<Channel> channel_ = Channel::Open().value();
  // The commands that changed memory, oldest first.
  std::vector<MemoryOperation> acknowledged_;
};

}  // namespace

void RunMemoryDriver(const std::stop_token& stop, Recording& recording,
                     const ClientOptions& options, std::mt19937_64 random) {
  const std::unique_ptr<Client> client = ConnectClient(options);
  const auto allocation = client->CreateAllocation({.tables = {{.row_count = 1}}});
  if (!allocation.ok()) {
    return recording.AddProblem("a memory driver's create: " + GetMessage(allocation.status()));
  }
  MemoryDriver(recording, *client, *allocation, random).Run(stop);
}

}  // namespace capsule::history
