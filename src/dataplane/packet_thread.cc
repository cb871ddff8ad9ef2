#include "dataplane/packet_thread.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "dataplane/job_queue.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {
namespace {

// A round starts no further slice after this long, which bounds the delay that jobs add to traffic.
constexpr Duration kJobTimePerRound = std::chrono::microseconds(30);

class EventDescriptor {
 public:
  EventDescriptor() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    CAPSULE_CHECK(descriptor_ >= 0, "cannot create an eventfd: errno {}", errno);
  }
  EventDescriptor(const EventDescriptor&) = delete;
  EventDescriptor& operator=(const EventDescriptor&) = delete;
  ~EventDescriptor() { close(descriptor_); }

  void Signal() const { eventfd_write(descriptor_, 1); }
  void Reset() const {
    eventfd_t value = 0;
    eventfd_read(descriptor_, &value);
  }
  int descriptor() const { return descriptor_; }

 private:
  const int descriptor_;
};

uint64_t GetWallTimeUs() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(since_epoch).count();
}

uint64_t GenerateNonceSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

class PacketThread::Loop final : public wire::DatagramSink {
 public:
  explicit Loop(std::unique_ptr<wire::UdpSocket> socket)
      : socket_(std::move(socket)), pipeline_(*this, {.nonce_seed = GenerateNonceSeed()}) {
    pipeline_.memory().MakeResident();
    thread_ = std::thread([this] { Run(); });
  }

  ~Loop() override {
    is_stopping_ = true;
    wakeup_.Signal();
    thread_.join();
  }

 private:
  friend class PacketThread;

  void Run() {
    pthread_setname_np(pthread_self(), "packet");
    while (!is_stopping_.load(std::memory_order_relaxed)) {
      ProcessBatch();
      RunJobs();
      if (!receive_buffer_.IsFull() && running_jobs_.empty()) WaitForWork();
    }
  }

  void ProcessBatch() {
    const std::span<const wire::Datagram> datagrams = socket_->Receive(receive_buffer_);
    const TimePoint now = Clock::now();
    last_progress_time_.store(now, std::memory_order_relaxed);
    if (datagrams.empty()) return;
    batch_holds_lease_ = now < lease_deadline_.load();
    pipeline_.set_holds_lease(batch_holds_lease_);
    pipeline_.SetTime(now, GetWallTimeUs());
    pipeline_.Process(datagrams);
  }

  // The pipeline's output. If the lease ended during the batch, a successor may already serve.
  void Send(std::span<const wire::SendBuffer> buffers) override {
    if (batch_holds_lease_ && Clock::now() >= lease_deadline_.load()) return;
    socket_->Send(buffers);
  }

  void RunJobs() {
    submitted_jobs_.MoveAllTo(running_jobs_);
    if (running_jobs_.empty()) return;
    pipeline_.SetTime(Clock::now(), 0);
    const TimePoint deadline = pipeline_.now() + kJobTimePerRound;
    bool has_finished_job = false;
    do {
      std::unique_ptr<JobNode> node = running_jobs_.PopFront();
      if (node->job->RunSlice(pipeline_) == pipeline::Job::Progress::kFinished) {
        finished_jobs_.Push(std::move(node));
        has_finished_job = true;
      } else {
        running_jobs_.PushBack(std::move(node));
      }
    } while (!running_jobs_.empty() && Clock::now() < deadline);
    if (has_finished_job) job_finished_.Signal();
  }

  void WaitForWork() {
    constexpr auto kTimeoutMs = kHeartbeatInterval / std::chrono::milliseconds(1);
    pollfd requests[] = {{socket_->descriptor(), POLLIN, 0}, {wakeup_.descriptor(), POLLIN, 0}};
    poll(requests, std::size(requests), kTimeoutMs);
    if (requests[1].revents != 0) wakeup_.Reset();
  }

  // Shared by both threads.
  const std::unique_ptr<wire::UdpSocket> socket_;
  const EventDescriptor wakeup_;
  const EventDescriptor job_finished_;
  JobQueue submitted_jobs_;
  JobQueue finished_jobs_;
  std::atomic<TimePoint> lease_deadline_ = TimePoint::min();
  std::atomic<TimePoint> last_progress_time_ = Clock::now();
  std::atomic<bool> is_stopping_ = false;

  // The packet thread's.
  pipeline::Pipeline pipeline_;
  wire::ReceiveBuffer receive_buffer_;
  JobList running_jobs_;
  bool batch_holds_lease_ = false;

  // The control thread's.
  JobList returned_jobs_;
  std::thread thread_;
};

absl::StatusOr<std::unique_ptr<PacketThread>> PacketThread::Start(const Options& options) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, wire::UdpSocket::Bind(options.address));
  return std::unique_ptr<PacketThread>(new PacketThread(std::make_unique<Loop>(std::move(socket))));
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

void PacketThread::SetLeaseDeadline(TimePoint deadline) { loop_->lease_deadline_ = deadline; }

TimePoint PacketThread::GetLastProgressTime() const { return loop_->last_progress_time_; }

pipeline::Memory& PacketThread::memory() { return loop_->pipeline_.memory(); }

Address PacketThread::local_address() const { return loop_->socket_->local_address(); }

uint64_t PacketThread::GetReceiveDropCount() const { return loop_->socket_->GetReceiveDropCount(); }

}  // namespace capsule::dataplane
