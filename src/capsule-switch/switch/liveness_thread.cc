#include "switch/liveness_thread.h"

#include <sys/resource.h>

#include <asio/post.hpp>
#include <utility>

#include "base/scheduling.h"

namespace capsule::control {
namespace {

// Only makes a sleeping packet thread complete a turn. Nothing waits for it to finish, which can
// take long behind the tenants' jobs.
class WakeupJob final : public pipeline::Job {
 public:
  WakeupJob(ThreadObserver& observer, std::atomic<bool>& is_outstanding)
      : observer_(observer), is_outstanding_(is_outstanding) {}

  Progress RunSlice(pipeline::Pipeline& /*pipeline*/) override {
    observer_.ObserveCallingThread();
    is_outstanding_ = false;
    return Progress::kFinished;
  }

 private:
  ThreadObserver& observer_;
  std::atomic<bool>& is_outstanding_;
};

}  // namespace

LivenessThread::LivenessThread(Liveness& liveness, dataplane::PacketThread& packet_thread,
                               asio::io_context& control_context, std::function<void()> poll_core)
    : liveness_(liveness),
      packet_thread_(packet_thread),
      control_context_(control_context),
      poll_core_(std::move(poll_core)) {}

void LivenessThread::Start(MessageBus& bus, LivenessRecord* record) {
  bus_ = &bus;
  record_ = record;
  WakePacketThread();
  asio::post(loop_.io_context(), [this] {
    // Refused unless RLIMIT_NICE allows it, as under the systemd unit.
    setpriority(PRIO_PROCESS, 0, PRIO_MIN);
    // The starvation monitor warms up after this, without waiting for the first probe.
    if (record_ != nullptr) record_->poll_time = Clock::now();
  });
  loop_.Start();
}

void LivenessThread::Poll() {
  const TimePoint now = Clock::now();
  const bool holds_lease = now < PublishLeaseDeadline();
  if (std::exchange(holds_lease_, holds_lease) != holds_lease) {
    asio::post(control_context_, poll_core_);
  }
  const bool is_control_thread_alive = CheckControlThread(now);
  const bool needs_packet_check = is_control_thread_alive && liveness_.IsMessageDue(now);
  if (!needs_packet_check) packet_check_.EndWait();
  const bool has_progress = needs_packet_check && CheckPacketThread();
  if (record_ != nullptr) {
    const bool has_failed = !has_progress && (needs_packet_check || !is_control_thread_alive);
    record_->failed_check_count = has_failed ? record_->failed_check_count + 1 : 0;
    record_->poll_time = now;
  }
  Liveness::Output output = liveness_.Poll(now, has_progress);
  // A heartbeat after a SIGSTOP would delay the loss notice.
  if (!output.messages.empty()) TakePendingSignals();
  for (auto& [recipient, message] : output.messages) bus_->Send(recipient, std::move(message));
  timer_.Schedule(output.next_poll_time);
}

TimePoint LivenessThread::PublishLeaseDeadline() {
  const std::lock_guard lock(publication_mutex_);
  const TimePoint deadline = liveness_.GetLeaseDeadline();
  packet_thread_.SetLeaseDeadline(deadline);
  return deadline;
}

bool LivenessThread::IsOwnJob(const pipeline::Job& job) {
  return dynamic_cast<const WakeupJob*>(&job) != nullptr;
}

void LivenessThread::WakePacketThread() {
  if (is_wakeup_outstanding_.exchange(true)) return;
  packet_thread_.SubmitJob(std::make_unique<WakeupJob>(packet_observer_, is_wakeup_outstanding_));
}

bool LivenessThread::CheckPacketThread() {
  if (packet_thread_.HasRecentProgress()) {
    packet_check_.EndWait();
    return true;
  }
  // Read first, so that the turn which the wake-up causes changes it.
  const TimePoint turn_time = packet_thread_.GetTurnTime();
  WakePacketThread();
  return packet_check_.CheckProgress(turn_time, packet_observer_.ReadState());
}

bool LivenessThread::CheckControlThread(TimePoint now) {
  if (is_ping_outstanding_) {
    return control_check_.CheckProgress(ping_time_, control_observer_.ReadState()) ||
           now - ping_time_ < kControlThreadTimeout;
  }
  if (now - ping_time_ < kControlThreadPingInterval) return true;
  ping_time_ = now;
  is_ping_outstanding_ = true;
  asio::post(control_context_, [this] {
    control_observer_.ObserveCallingThread();
    is_ping_outstanding_ = false;
    poll_core_();
  });
  return true;
}

}  // namespace capsule::control
