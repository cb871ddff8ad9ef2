// The policy of every binding for a full channel, throttling, batches and large values.
// See journal/job-driver.md.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <vector>

#include "client/batch_window.h"
#include "client/job.h"
#include "client/throttle_backoff.h"
#include "client/upload_window.h"

namespace capsule::client {

// Runs jobs on a channel, with one queue for each allocation, so that none delays another.
//
// A capsule that the channel refuses or the switch throttles is sent again, until its job has had
// no reply for the channel's timeout. It then completes as kUnavailable or kThrottled. A job has a
// BatchWindow of operations in progress. Only a few large values are transferred at once in each
// direction, and the others wait for as long as those get replies. Uploads also outlast one timeout
// of the writes that precede them.
//
// The owner polls the channel, passes each completion to HandleCompletion, and calls Advance before
// and after that. Not thread-safe. The methods of a job may call only Start.
class JobDriver {
 public:
  // The owner's own capsules on the channel have tags without this bit.
  static constexpr uint64_t kTagBit = uint64_t{1} << 63;

  struct JobResult {
    uint64_t tag = 0;
    // The job's first error, or kCancelled.
    absl::Status status;
  };

  explicit JobDriver(Channel& channel) : channel_(channel) {}

  // The next Advance starts `job`, which must exist until TakeResult has returned `tag`. No capsule
  // is submitted once `is_cancelled` returns true.
  void Start(Job& job, uint64_t tag, std::function<bool()> is_cancelled = {});
  // Submits the capsules that are due.
  void Advance(TimePoint now);
  void HandleCompletion(const Completion& completion, TimePoint now);
  // Of a job that has no capsule left.
  std::optional<JobResult> TakeResult();
  // As of the last Advance: when another is due even without a completion.
  TimePoint next_advance_time() const { return next_advance_time_; }
  // When the channel needs a poll or the driver an Advance. Absent if neither has work.
  std::optional<TimePoint> GetNextDeadline() const;
  // Whether a caller that can wait should do so before it starts a job that may need `transfer`.
  bool HasBacklog(AllocationId allocation_id, Transfer transfer) const;

  // Runs `job` to its end, on a channel without other capsules. Calls `check_interrupt` about every
  // 50 ms. If that throws, the driver and the channel may only be destroyed.
  absl::Status Run(Job& job, absl::FunctionRef<void()> check_interrupt);

 private:
  struct CapsuleId {
    uint32_t operation_slot = 0;
    uint32_t capsule_index = 0;
  };
  // Of one direction. Uploads can wait for a silent switch or a slow store while downloads succeed.
  struct TransferQueue {
    // The slots of the operations whose transfer has not begun.
    std::deque<uint32_t> waiting_slots;
    // The sum for the operations whose transfer has begun, and for those of them that have left the
    // path: the uploads in their last step, which wait for the endpoint.
    uint32_t weight = 0;
    uint32_t uploaded_weight = 0;
    // The number of the former.
    uint32_t operation_count = 0;
    // On the running clock: of the last reply for which the waiting operations had to wait.
    Duration reply_time{};
  };
  struct Queue {
    TransferQueue& GetTransfers(Transfer transfer) {
      return transfers.at(static_cast<size_t>(transfer));
    }
    bool WasThrottledRecently(TimePoint now) const;

    // Sent first, from `resume_time` on. No capsule is sent before that.
    std::deque<CapsuleId> throttled;
    std::deque<CapsuleId> unsent;
    // Indexed by Transfer.
    std::array<TransferQueue, 2> transfers;
    // Of the operation that began its transfer last.
    Transfer last_transfer = Transfer::kNone;
    // Uploads that wait for the endpoint make room for others, up to this many in all.
    UploadWindow upload_window;
    // The highest TransferQueue::uploaded_weight since the queue was idle.
    uint32_t max_uploaded_weight = 0;
    ThrottleBackoff backoff;
    TimePoint resume_time;
    size_t job_count = 0;
    // The rate limit lets several transfers proceed before any expires.
    bool allows_parallel_transfers = false;
    bool is_channel_full = false;
    // The last step of an upload has timed out, and none has got a reply since.
    bool has_store_timeout = false;
  };
  struct JobState {
    Job* job = nullptr;
    uint64_t tag = 0;
    std::function<bool()> is_cancelled{};
    Queue* queue = nullptr;
    BatchWindow window;
    absl::Status status{};
    // On the running clock: of its last reply, or else of its start.
    Duration reply_time{};
    size_t started_count = 0;
    size_t active_count = 0;
  };
  struct Operation {
    bool IsUploaded() const { return transfer == Transfer::kUpload && step.transfer != transfer; }

    uint32_t job_slot = 0;
    size_t index = 0;
    Step step{};
    // The capsules of the step that have not completed.
    uint32_t remaining_count = 0;
    // The size of its first transfer step, from the beginning of that to the operation's end.
    uint32_t transfer_weight = 0;
    // Of that step, from the moment at which it is queued.
    Transfer transfer = Transfer::kNone;
    TimePoint submit_time{};
  };

  void UpdateClock(TimePoint now);
  void AddJob(JobState state);
  // Fills the job's window, or reports its result.
  void StartOperations(uint32_t job_slot);
  void QueueStep(uint32_t slot, Step step);
  void QueueCapsules(uint32_t slot);
  void StartTransfers(Queue& queue, TransferQueue& transfers, TimePoint now);
  static bool HasRoomForTransfer(Queue& queue, const Operation& operation, TimePoint now);
  void RecordReply(const Operation& operation, TimePoint now);
  // For the last step of an upload.
  void RecordStoreOutcome(const Operation& operation, Outcome outcome, TimePoint now);
  // Returns false if the channel is full.
  bool SubmitCapsules(std::deque<CapsuleId>& capsules, TimePoint now);
  // Without `completion`, drops the capsule of a job that has failed.
  void EndCapsule(uint32_t slot, const Completion* completion);
  void EndOperation(uint32_t slot);
  bool HasTimedOut(const Operation& operation) const;
  // Also records a cancellation.
  static bool HasFailed(JobState& state);

  Channel& channel_;
  std::vector<JobState> new_jobs_;
  std::vector<JobState> jobs_;
  std::vector<uint32_t> free_job_slots_;
  std::vector<Operation> operations_;
  std::vector<uint32_t> free_operation_slots_;
  absl::node_hash_map<AllocationId, Queue> queues_;
  std::deque<JobResult> results_;
  // A clock that does not count the pauses of the process.
  Duration running_time_{};
  TimePoint clock_update_time_;
  TimePoint next_advance_time_ = TimePoint::max();
};

}  // namespace capsule::client
