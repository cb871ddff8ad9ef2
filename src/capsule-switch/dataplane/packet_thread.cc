#include "dataplane/packet_thread.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <thread>

#include "base/scheduling.h"
#include "base/status.h"
#include "dataplane/event_descriptor.h"
#include "dataplane/flood_detector.h"
#include "dataplane/flood_queues.h"
#include "dataplane/io_threads.h"
#include "dataplane/job_queue.h"
#include "dataplane/job_time_budget.h"
#include "dataplane/polling_policy.h"
#include "dataplane/traffic_server.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

uint64_t GenerateNonceSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// A shallower backlog is usually a brief stall, and the shared queue serves a heavy sender better.
bool IsReceiveQueueDeep(const wire::UdpSocket& socket) {
  constexpr uint32_t kDeepQueueBytes = 1 << 20;
  const auto [used_bytes, capacity_bytes] = socket.GetReceiveQueueUsage();
  return used_bytes >= std::min(capacity_bytes / 4, kDeepQueueBytes);
}

// The overflow threads' view of the data socket. The packet thread watches it and wakes them.
class SharedQueue final : public DatagramSource {
 public:
  explicit SharedQueue(wire::UdpSocket& socket) : socket_(socket) {}

  void Receive(wire::ReceiveBuffer& buffer) override { socket_.Receive(buffer); }
  void Wait(Notifier& notifier) override {
    pollfd requests[1];
    notifier.Wait(requests);
  }

 private:
  wire::UdpSocket& socket_;
};

}  // namespace

class PacketThread::Loop {
 public:
  Loop(std::unique_ptr<wire::UdpSocket> socket, const Options& options)
      : socket_(std::move(socket)),
        device_(options.device),
        overflow_threads_({"overflow", options.overflow_thread_count, /*has_low_priority=*/false,
                           shared_queue_, *socket_, lease_deadline_, wakeup_}),
        flood_threads_({"flood", options.flood_thread_count, /*has_low_priority=*/true,
                        flood_queues_, *socket_, lease_deadline_, wakeup_}),
        lane_server_(*socket_, options.public_address.value_or(socket_->local_address()), wakeup_),
        can_isolate_floods_(options.flood_thread_count > 0),
        polling_policy_(options.busy_poll_duration, ReadCoreConditions) {
    // No earlier process has the address from now on. The refusals of its sender IDs state that
    // time, which must precede the first capsule's send.
    pipeline_.SetTime(Clock::now(), 0);
    pipeline_.memory().MakeResident();
    socket_->EnableArrivalTimes();
    thread_ = std::thread([this] { Run(); });
    pthread_setname_np(thread_.native_handle(), "packet");
  }

  ~Loop() {
    overflow_threads_.Stop();
    flood_threads_.Stop();
    is_stopping_ = true;
    wakeup_.Notify();
    thread_.join();
  }

 private:
  friend class PacketThread;

  void Run() {
    if (device_ != nullptr) device_->AttachThread();
    TimePoint yield_time;
    while (!is_stopping_.load(std::memory_order_relaxed)) {
      const wire::ReceiveBuffer& input = traffic_.ReceiveFromSocket();
      if (IsUnbatchedBacklog(input)) overflow_threads_.WakeThread();
      ExecuteOverflowBatches();
      DetectFlood(input);
      const TimePoint now = traffic_.ServeTurn([this] { ExecuteOverflowBatches(); });
      ExecuteOverflowBatches();
      flood_threads_.ExecuteSubmitted([this](Batch& batch) { traffic_.ExecuteBatch(batch); });
      flood_queues_.ReleaseQuietQueues(now);
      RunJobs();
      SignalLoad();
      turn_time_.store(now, std::memory_order_relaxed);
      if (device_ != nullptr) {
        // A device cannot wake the thread.
        if (input.datagrams().empty() && !traffic_.HasWork()) std::this_thread::yield();
        continue;
      }
      UpdatePollingPolicy(now);
      if (traffic_.HasWork() && now < yield_time + kMaxTimeBetweenYields) continue;
      if (polling_policy_.ShouldPoll(now)) {
        // Polling switches share cores, so neither a backlog nor a job keeps this one.
        std::this_thread::yield();
        yield_time = Clock::now();
        polling_policy_.RecordYield(now, yield_time);
      } else if (!input.IsFull() && !traffic_.HasWork() && running_jobs_.empty()) {
        WaitForWork(now);
      }
    }
  }

  void UpdatePollingPolicy(TimePoint now) {
    const uint64_t executed_count = pipeline_.counters().executed;
    polling_policy_.RecordTurn(now, executed_count - std::exchange(executed_count_, executed_count),
                               traffic_.lanes().polled_count());
    if (has_polling_time_slice_ == polling_policy_.is_enabled()) return;
    has_polling_time_slice_ = polling_policy_.is_enabled();
    SetTimeSlice(has_polling_time_slice_ ? kPollingTimeSlice : kDefaultTimeSlice);
  }

  void ExecuteOverflowBatches() {
    overflow_threads_.ExecuteSubmitted([this](Batch& batch) {
      DetectFlood(batch.input());
      traffic_.ExecuteBatch(batch);
    });
  }

  // Takes each receive from the queue that all tenants share.
  void DetectFlood(const wire::ReceiveBuffer& input) {
    const bool is_unbatched = IsUnbatchedBacklog(input);
    if (!is_unbatched) flood_detector_.EndBacklog();
    if (!input.IsFull()) return;
    const auto flood_class = is_unbatched ? flood_detector_.AddBacklog(input.datagrams(), pipeline_)
                                          : FindMergedFlood(input.datagrams(), pipeline_);
    if (!flood_class || !can_isolate_floods_ || !IsReceiveQueueDeep(*socket_)) return;
    flood_queues_.SetKnownTokens(ListKnownTokens(pipeline_));
    if (flood_queues_.AssignQueue(*flood_class, pipeline_.now())) flood_threads_.WakeThread();
  }

  void RunJobs() {
    submitted_jobs_.MoveAllTo(running_jobs_);
    if (running_jobs_.empty()) return;
    // No answer may leave after the effect of a later job, such as the handover of a move.
    traffic_.SendAllOutput();
    pipeline_.SetTime(Clock::now(), 0);
    const TimePoint deadline = job_time_budget_.StartRound(pipeline_.now());
    bool has_finished_job = false;
    TimePoint now = pipeline_.now();
    do {
      std::unique_ptr<JobNode> node = running_jobs_.PopFront();
      const pipeline::Job::Progress progress = RunTurn(*node->job);
      const TimePoint start_time = std::exchange(now, Clock::now());
      if (const uint32_t tenant_id = node->job->tenant_id(); tenant_id != 0) {
        traffic_.scheduler().ChargeJob(tenant_id, now - start_time);
      }
      if (progress == pipeline::Job::Progress::kFinished) {
        if (const auto datagram = node->job->GetDatagram()) socket_->SendDatagram(*datagram);
        node->job->TakeUsedTimes(
            [this](uint32_t id) { return traffic_.scheduler().TakeUsedTime(id); });
        finished_jobs_.Push(std::move(node));
        has_finished_job = true;
      } else {
        running_jobs_.PushBack(std::move(node));
      }
    } while (!running_jobs_.empty() && now < deadline);
    job_time_budget_.EndRound(now, !running_jobs_.empty());
    if (flood_queues_.class_count() > 0) flood_queues_.SetKnownTokens(ListKnownTokens(pipeline_));
    if (has_finished_job) job_finished_.Signal();
  }

  void SignalLoad() {
    const bool is_loaded = traffic_.scheduler().recent_used_time() >= kSignaledUsedTime;
    if (is_loaded == has_unreported_load_.load(std::memory_order_relaxed)) return;
    has_unreported_load_ = is_loaded;
    if (is_loaded) job_finished_.Signal();
  }

  pipeline::Job::Progress RunTurn(pipeline::Job& job) {
    pipeline::Job::Progress progress = job.RunSlice(pipeline_);
    while (progress == pipeline::Job::Progress::kUrgent) progress = job.RunSlice(pipeline_);
    return progress;
  }

  void WaitForWork(TimePoint now) {
    using enum PollingPolicy::IdleAction;
    const PollingPolicy::IdleAction action = polling_policy_.SelectIdleAction(now);
    LanePort& lanes = traffic_.lanes();
    if (action == kSpin || (action == kSleepUntilWoken && !lanes.PrepareToSleep())) return;
    Gateway& gateway = traffic_.gateway();
    const TimePoint wake_time =
        std::min(gateway.GetWakeTime(), action == kTimedSleep
                                            ? now + kTimedSleepDuration
                                            : lanes.GetWakeTime().value_or(TimePoint::max()));
    std::optional<Duration> timeout;
    if (wake_time != TimePoint::max()) timeout = wake_time - now;
    pollfd requests[] = {{},
                         {socket_->descriptor(), POLLIN, 0},
                         {lanes.descriptor(), POLLIN, 0},
                         {gateway.descriptor(), POLLIN, 0}};
    is_sleeping_.store(action == kSleepUntilWoken, std::memory_order_relaxed);
    wakeup_.Wait(requests, timeout);
    is_sleeping_.store(false, std::memory_order_relaxed);
    lanes.RecordWakeup(/*is_readable=*/requests[2].revents != 0);
    gateway.RecordWakeup(/*is_readable=*/requests[3].revents != 0);
  }

  // Shared by the threads.
  const std::unique_ptr<wire::UdpSocket> socket_;
  DevicePort* const device_;
  std::atomic<TimePoint> lease_deadline_ = TimePoint::min();
  Notifier wakeup_;
  const EventDescriptor job_finished_;
  JobQueue submitted_jobs_;
  JobQueue finished_jobs_;
  std::atomic<bool> has_unreported_load_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_sleeping_ = false;
  std::atomic<TimePoint> turn_time_ = TimePoint();
  SharedQueue shared_queue_{*socket_};
  FloodQueues flood_queues_{*socket_};
  IoThreads overflow_threads_;
  IoThreads flood_threads_;
  LaneServer lane_server_;

  // The packet thread's.
  pipeline::Pipeline pipeline_{
      *socket_,
      {.nonce_seed = GenerateNonceSeed(),
       .offer_lane = std::bind_front(&LaneServer::SendOffer, &lane_server_),
       .send_challenge = std::bind_front(&LaneServer::SendChallenge, &lane_server_)}};
  TrafficServer traffic_{pipeline_, *socket_, lane_server_, lease_deadline_, device_};
  FloodDetector flood_detector_;
  const bool can_isolate_floods_;
  FairJobList running_jobs_{FairScheduler::kReservedTenantCount};
  JobTimeBudget job_time_budget_;
  PollingPolicy polling_policy_;
  // As of the previous turn.
  uint64_t executed_count_ = 0;
  bool has_polling_time_slice_ = false;

  // The control thread's.
  JobList returned_jobs_;
  std::thread thread_;
};

absl::StatusOr<std::unique_ptr<PacketThread>> PacketThread::Start(const Options& options) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, wire::UdpSocket::Bind(options.address));
  return std::unique_ptr<PacketThread>(
      new PacketThread(std::make_unique<Loop>(std::move(socket), options)));
}

PacketThread::PacketThread(std::unique_ptr<Loop> loop) : loop_(std::move(loop)) {}

PacketThread::~PacketThread() = default;

void PacketThread::SubmitJob(std::unique_ptr<pipeline::Job> job) {
  loop_->submitted_jobs_.Push(std::make_unique<JobNode>(JobNode{std::move(job)}));
  loop_->wakeup_.Notify();
}

std::unique_ptr<pipeline::Job> PacketThread::TakeFinishedJob() {
  JobList& returned_jobs = loop_->returned_jobs_;
  if (returned_jobs.empty()) {
    // Resetting first means that a job that finishes after the next line signals again.
    loop_->job_finished_.Reset();
    loop_->finished_jobs_.MoveAllTo(returned_jobs);
  }
  return returned_jobs.empty() ? nullptr : std::move(returned_jobs.PopFront()->job);
}

bool PacketThread::HasRecentProgress() const {
  const Duration age = Clock::now() - GetTurnTime();
  return age < kProgressLifetime || (age < kSleepingProgressLifetime && loop_->is_sleeping_ &&
                                     !loop_->socket_->WaitUntilReadable(Duration::zero()));
}

TimePoint PacketThread::GetTurnTime() const {
  return loop_->turn_time_.load(std::memory_order_relaxed);
}

int PacketThread::finished_job_descriptor() const { return loop_->job_finished_.descriptor(); }

bool PacketThread::HasUnreportedLoad() const { return loop_->has_unreported_load_; }

void PacketThread::SetLeaseDeadline(TimePoint deadline) { loop_->lease_deadline_ = deadline; }

pipeline::Memory& PacketThread::memory() { return loop_->pipeline_.memory(); }

Address PacketThread::local_address() const { return loop_->socket_->local_address(); }

uint32_t PacketThread::GetFloodClassCount() const { return loop_->flood_queues_.class_count(); }

uint64_t PacketThread::GetReceiveDropCount() const {
  return loop_->socket_->GetReceiveDropCount() + loop_->traffic_.drop_count() +
         (loop_->device_ == nullptr ? 0 : loop_->device_->GetDropCount());
}

uint32_t PacketThread::GetLaneCount() const { return loop_->traffic_.lane_count(); }

port::ResidenceHistogram::Counts PacketThread::GetResidenceHistogram() const {
  return loop_->traffic_.residence_histogram().GetCounts();
}

}  // namespace capsule::dataplane
