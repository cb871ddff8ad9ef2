// The pending operations of a C channel: capsules, and the requests of the services.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "base/fork.h"
#include "c_api/handles.h"
#include "capsule/channel.h"
#include "capsule/services/cache.h"
#include "client/epoch_limit.h"
#include "client/job_driver.h"
#include "services/cache_job.h"

namespace capsule::c_api {

// What an operation's completion reports.
struct OperationResult {
  void SetWords(Word first, Word second) {
    words = {first, second};
    results = words;
  }

  std::span<const Word> results{};
  std::string_view payload{};
  std::array<Word, 2> words{};
};

// Sets `result` from the completion of an operation's only capsule.
using ResultParser = absl::Status (*)(const Completion& completion, OperationResult& result);

class OperationTable {
 public:
  explicit OperationTable(std::unique_ptr<Channel> channel)
      : channel_(std::move(channel)), driver_(std::make_unique<client::JobDriver>(*channel_)) {}

  // Calls `submit(channel, capsule_tag)`, which returns a status. Keeps `owner` until completion.
  template <typename Submit>
  capsule_error* Start(uint64_t tag, std::shared_ptr<const void> owner, ResultParser parse_result,
                       Submit submit) {
    DropInheritedOperations();
    const uint32_t index = TakeIndex();
    const client::EpochLimit limit(*channel_, epoch_limit_);
    if (const absl::Status status = submit(*channel_, index); !status.ok()) {
      free_indexes_.push_back(index);
      return ToError(status);
    }
    operations_[index].tag = tag;
    operations_[index].owner = std::move(owner);
    operations_[index].parse_result = parse_result;
    return nullptr;
  }
  // The same for a read or write of a cache, which the driver runs.
  capsule_error* Start(uint64_t tag, AllocationId allocation_id, services::CacheOperation steps);

  // As capsule_channel_set_epoch_limit.
  void set_epoch_limit(uint32_t epoch) { epoch_limit_ = epoch; }
  // As capsule_channel_poll.
  std::span<const capsule_completion> Poll(std::chrono::nanoseconds timeout);
  std::optional<Channel::TimePoint> GetNextDeadline() const {
    return owner_.IsInherited() ? std::nullopt : driver_->GetNextDeadline();
  }
  int GetFileDescriptor() const { return channel_->GetFileDescriptor(); }

 private:
  struct Operation {
    uint64_t tag = 0;
    std::shared_ptr<const void> owner;
    ResultParser parse_result = nullptr;
    std::unique_ptr<services::CacheJob> job;
    // The job holds it while it is in progress.
    std::optional<services::CacheOperation> steps;
    Outcome outcome = Outcome::kTimeout;
    OperationResult result;
    capsule_error error{};
  };

  // In a forked child, forgets the pending operations of the parent.
  void DropInheritedOperations() {
    if (owner_.IsInherited()) [[unlikely]] {
      DropPendingOperations();
    }
  }
  void DropPendingOperations();
  uint32_t TakeIndex();
  // Also reports the jobs that have ended.
  void AdvanceJobs(TimePoint now);
  void AddCompletion(uint32_t index, Outcome outcome, const absl::Status& status);

  // The process of the operations.
  ProcessOwner owner_;
  uint32_t epoch_limit_ = client::kNoEpochLimit;
  // Indexed by the tags of their capsules. Completions point into them.
  std::deque<Operation> operations_;
  std::vector<uint32_t> free_indexes_;
  // Those of `completions_`.
  std::vector<uint32_t> completed_indexes_;
  std::vector<capsule_completion> completions_;
  // Destroyed before the operations, because it points to their programs.
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<client::JobDriver> driver_;
};

// For the result of Channel::Submit.
absl::Status ToSubmitStatus(bool is_submitted);

}  // namespace capsule::c_api

// NOLINTNEXTLINE(readability-identifier-naming)
struct capsule_channel {
  capsule::c_api::OperationTable table;
};
