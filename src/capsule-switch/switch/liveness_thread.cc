#include "switch/liveness_thread.h"

#include <asio/post.hpp>
#include <utility>

#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

// Only makes a sleeping packet thread complete a turn. Nothing waits for it to finish, which can
// take long behind the tenants' jobs.
class WakeupJob final : public pipeline::Job {
 public:
  explicit WakeupJob(ProgressCheck& check) : check_(check) {}

  Progress RunSlice(pipeline::Pipeline& /*pipeline*/) override {
    check_.RecordWakeup();
    return Progress::kFinished;
  }

 private:
  ProgressCheck& check_;
};

}  // namespace

LivenessThread::LivenessThread(Liveness& liveness, dataplane::PacketThread& packet_thread,
                               asio::io_context& control_context, std::function<void()> poll_core)
    : liveness_(liveness),
      packet_thread_(packet_thread),
      control_context_(control_context),
      poll_core_(std::move(poll_core)) {}

void LivenessThread::Start(MessageBus& bus) {
  bus_ = &bus;
  loop_.Start();
}

void LivenessThread::Poll() {
  bus_->ReceiveDeferredMessages();
  const TimePoint now = Clock::now();
  const bool holds_lease = now < PublishLeaseDeadline();
  if (std::exchange(holds_lease_, holds_lease) != holds_lease) {
    asio::post(control_context_, poll_core_);
  }
  Liveness::Output output = liveness_.Poll(now, CheckControlThread(now) && CheckPacketThread());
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

bool LivenessThread::CheckPacketThread() {
  const auto verdict = progress_check_.CheckProgress(packet_thread_.HasRecentProgress());
  if (verdict == ProgressCheck::Verdict::kNeedsWakeup) {
    packet_thread_.SubmitJob(std::make_unique<WakeupJob>(progress_check_));
  }
  return verdict == ProgressCheck::Verdict::kAlive;
}

bool LivenessThread::CheckControlThread(TimePoint now) {
  if (is_ping_outstanding_) return now - ping_time_ < kControlThreadTimeout;
  if (now - ping_time_ < kControlThreadPingInterval) return true;
  ping_time_ = now;
  is_ping_outstanding_ = true;
  asio::post(control_context_, [this] {
    is_ping_outstanding_ = false;
    poll_core_();
  });
  return true;
}

}  // namespace capsule::control
