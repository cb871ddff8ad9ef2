#include "dataplane/packet_thread.h"

#include <poll.h>
#include <pthread.h>

#include <atomic>

#include "base/status.h"
#include "dataplane/event_descriptor.h"
#include "dataplane/job_queue.h"
#include "dataplane/overflow_threads.h"
#include "dataplane/shared_pipeline.h"

namespace capsule::dataplane {
namespace {

// A round starts no further slice after this long, which bounds the delay that jobs add to traffic.
constexpr Duration kJobTimePerRound = std::chrono::microseconds(30);

}  // namespace

class PacketThread::Loop {
 public:
  Loop(std::unique_ptr<wire::UdpSocket> socket, const Options& options)
      : shared_(std::move(socket)),
        overflow_threads_(shared_, options.overflow_thread_count),
        busy_poll_duration_(options.busy_poll_duration),
        thread_([this] { Run(); }) {}

  ~Loop() {
    is_stopping_ = true;
    wakeup_.Signal();
    thread_.join();
  }

 private:
  friend class PacketThread;

  void Run() {
    pthread_setname_np(pthread_self(), "packet");
    while (!is_stopping_.load(std::memory_order_relaxed)) {
      processor_.ProcessBatch();
      const wire::ReceiveBuffer& batch = processor_.receive_buffer();
      overflow_threads_.WakeOneIfBacklogged(batch);
      RunJobs();
      if (busy_poll_duration_ > Duration::zero() && !batch.IsEmpty()) {
        busy_poll_deadline_ = Clock::now() + busy_poll_duration_;
      }
      if (!batch.IsFull() && running_jobs_.empty()) WaitForWork();
    }
  }

  void RunJobs() {
    submitted_jobs_.MoveAllTo(running_jobs_);
    if (running_jobs_.empty()) return;
    const std::scoped_lock lock(shared_.mutex);
    shared_.pipeline.SetTime(Clock::now(), 0);
    const TimePoint deadline = shared_.pipeline.now() + kJobTimePerRound;
    bool has_finished_job = false;
    do {
      std::unique_ptr<JobNode> node = running_jobs_.PopFront();
      if (node->job->RunSlice(shared_.pipeline) == pipeline::Job::Progress::kFinished) {
        if (const auto datagram = node->job->GetDatagram()) shared_.socket->SendDatagram(*datagram);
        finished_jobs_.Push(std::move(node));
        has_finished_job = true;
      } else {
        running_jobs_.PushBack(std::move(node));
      }
    } while (!running_jobs_.empty() && Clock::now() < deadline);
    if (has_finished_job) job_finished_.Signal();
  }

  void WaitForWork() {
    if (Clock::now() < busy_poll_deadline_) {
      std::this_thread::yield();
      return;
    }
    pollfd requests[] = {{shared_.socket->descriptor(), POLLIN, 0},
                         {wakeup_.descriptor(), POLLIN, 0}};
    poll(requests, std::size(requests), /*timeout=*/-1);
    if (requests[1].revents != 0) wakeup_.Reset();
  }

  // Shared by both threads.
  SharedPipeline shared_;
  const EventDescriptor wakeup_;
  const EventDescriptor job_finished_;
  JobQueue submitted_jobs_;
  JobQueue finished_jobs_;
  std::atomic<bool> is_stopping_ = false;

  // The packet thread's.
  BatchProcessor processor_{shared_};
  OverflowThreads overflow_threads_;
  JobList running_jobs_;
  Duration busy_poll_duration_;
  TimePoint busy_poll_deadline_;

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
  loop_->wakeup_.Signal();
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

int PacketThread::finished_job_descriptor() const { return loop_->job_finished_.descriptor(); }

void PacketThread::SetLeaseDeadline(TimePoint deadline) {
  loop_->shared_.lease_deadline = deadline;
}

pipeline::Memory& PacketThread::memory() { return loop_->shared_.pipeline.memory(); }

Address PacketThread::local_address() const { return loop_->shared_.socket->local_address(); }

uint64_t PacketThread::GetReceiveDropCount() const {
  return loop_->shared_.socket->GetReceiveDropCount();
}

}  // namespace capsule::dataplane
