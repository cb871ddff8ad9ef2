// The thread that answers a switch's probes, renews its lease and grants those of others.
//
// It handles only the bus's datagrams, whose number and size no tenant controls. A backlog on the
// control thread or the packet thread therefore cannot make the switch look dead. It stays silent
// while either of them hangs, but not while they wait for a core.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <functional>
#include <mutex>

#include "dataplane/packet_thread.h"
#include "net/event_loop.h"
#include "net/message_bus.h"
#include "switch/liveness.h"
#include "switch/liveness_record.h"
#include "switch/poll_timer.h"
#include "switch/progress_check.h"
#include "switch/thread_observer.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class LivenessThread {
 public:
  // `poll_core` is posted to `control_context` when the lease is gained or lost, and once a second.
  // Destroy the object only after the control and packet threads have stopped for good.
  LivenessThread(Liveness& liveness, dataplane::PacketThread& packet_thread,
                 asio::io_context& control_context, std::function<void()> poll_core);

  asio::io_context& io_context() { return loop_.io_context(); }

  // `bus` must have io_context() as its datagram context, and stay alive until Stop(). So must
  // `record`, unless it is null.
  void Start(MessageBus& bus, LivenessRecord* record);
  void Stop() { loop_.Stop(); }

  // Sends what is due. Only on this thread.
  void Poll();

  // Thread-safe. Gives the packet thread the current lease deadline, and returns it.
  TimePoint PublishLeaseDeadline();

  // Whether this class submitted `job`, so that the core must not get it.
  static bool IsOwnJob(const pipeline::Job& job);

 private:
  void WakePacketThread();
  // Each returns whether the thread is known not to hang, and prompts it to show progress.
  bool CheckPacketThread();
  bool CheckControlThread(TimePoint now);

  Liveness& liveness_;
  dataplane::PacketThread& packet_thread_;
  asio::io_context& control_context_;
  const std::function<void()> poll_core_;
  MessageBus* bus_ = nullptr;
  LivenessRecord* record_ = nullptr;

  // Keeps a deadline that one thread has read from overwriting the other's newer one.
  std::mutex publication_mutex_;
  ThreadObserver packet_observer_;
  ProgressCheck packet_check_{kMaxTurnCpuTime};
  std::atomic<bool> is_wakeup_outstanding_ = false;
  ThreadObserver control_observer_;
  ProgressCheck control_check_{kControlThreadTimeout};
  std::atomic<bool> is_ping_outstanding_ = false;
  TimePoint ping_time_;
  bool holds_lease_ = false;

  EventLoop loop_{"liveness"};
  PollTimer timer_{loop_.io_context(), [this] { Poll(); }};
};

}  // namespace capsule::control
