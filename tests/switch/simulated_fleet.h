// Switches with the production control core and pipeline, on one thread and a simulated clock. The
// test plays the allocator and the clients.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "capsule/program.h"
#include "pipeline/datagram_recorder.h"
#include "switch/placement_builder.h"
#include "switch/switch_core.h"

namespace capsule::control {

inline constexpr Address kAllocatorAddress = {0x0a000001, 1};

// A handover datagram crosses the simulated network as a kind of message that switches never send.
inline bool IsHandover(const proto::NodeMessage& message) { return message.has_replica_message(); }

struct TestReply {
  // Also stands for no answer, because the switch limits the rate of this one.
  ReplyStatus status = ReplyStatus::kUnknownAllocation;
  uint32_t version = 0;
  std::vector<Word> results = {};
};

class SimulatedSwitch {
 public:
  // `now` must outlive the switch. Jobs run in slices of `slice_words`.
  SimulatedSwitch(SwitchId switch_id, const TimePoint& now, int64_t slice_words,
                  uint64_t restart_count = 0);

  const proto::Peer& peer() const { return peer_; }
  Address node_address() const { return {0x0a000100 + peer_.switch_id(), 2}; }
  Address data_address() const { return {node_address().ip, 1}; }
  pipeline::Pipeline& pipeline() { return pipeline_; }

  // A complete Configure for term 1 at the next sequence, with no grantors.
  proto::Configure MakeConfigure(std::span<const proto::Placement> placements);
  void Configure(const proto::Configure& configure);
  void Configure(std::span<const proto::Placement> placements) {
    Configure(MakeConfigure(placements));
  }
  void Deliver(Address sender, proto::NodeMessage message);
  void Poll();

  // Runs one slice of one job. Returns false if there is none, or if the packet thread hangs.
  bool RunSlice();
  void set_packet_thread_hangs(bool hangs) { packet_thread_hangs_ = hangs; }
  // What each capsule counts as in the tenant's used time.
  void set_capsule_cost(Duration cost) { capsule_cost_ = cost; }
  void SignalLoad() {
    core_.HandleLoad();
    Poll();
  }
  void SetClockId(uint64_t clock_id) { core_.SetClockId(clock_id); }
  void StepWallClock(int64_t step_us) { wall_offset_us_ += step_us; }

  TestReply Execute(const wire::Target& target, const Program& program,
                    std::span<const Word> arguments);

  // The latest Report.
  const proto::Report& report() const { return report_; }
  // From the latest Report. Absent if that does not list the allocation.
  std::optional<proto::PlacementStatus> FindStatus(AllocationId allocation_id) const;
  // Returns the other messages sent to the allocator, or to switches, since the last call.
  std::vector<proto::NodeMessage> TakeAllocatorMessages();
  std::vector<OutgoingMessage> TakePeerMessages();

  // The words that are not zero although they are in no row of `layouts`.
  size_t CountStrayWords(std::span<const proto::Layout> layouts);

 private:
  void GrantLease();

  const TimePoint& now_;
  const int64_t slice_words_;
  proto::Peer peer_;
  pipeline::DatagramRecorder recorder_;
  pipeline::Pipeline pipeline_;
  const uint64_t sender_id_ = pipeline_.OpenSender(/*tenant_id=*/0);
  uint64_t datagram_sequence_ = 0;
  int64_t wall_offset_us_ = 0;
  Duration capsule_cost_{0};
  std::map<uint32_t, Duration> used_times_;
  SwitchCore core_;
  std::deque<std::unique_ptr<pipeline::Job>> jobs_;
  bool packet_thread_hangs_ = false;
  // Set by a Configure without a quorum. The test then grants the lease at every poll.
  bool is_led_by_test_ = false;
  TimePoint lease_deadline_ = TimePoint::min();
  TimePoint next_poll_time_ = TimePoint::max();
  uint64_t sequence_ = 0;
  proto::Report report_;
  std::vector<proto::NodeMessage> allocator_messages_;
  std::vector<OutgoingMessage> peer_messages_;
  // They wait for another message or for the timer.

  friend class SimulatedFleet;
};

class SimulatedFleet {
 public:
  // Returns false to drop a message.
  using Filter = std::function<bool(const OutgoingMessage&)>;

  // The switches have the IDs 1 to `switch_count`.
  explicit SimulatedFleet(uint32_t switch_count, int64_t slice_words = 512);

  SimulatedSwitch& GetSwitch(SwitchId switch_id) { return *switches_.at(switch_id - 1); }
  TimePoint now() const { return now_; }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // Runs every job and delivers every message in order, without advancing the clock.
  void RunUntilIdle();
  void RunFor(Duration duration);
  // Runs one slice, or loses, duplicates or delivers one message out of order, or advances the
  // clock.
  void RunRandomStep(std::mt19937_64& random);

 private:
  struct Packet {
    Address sender;
    OutgoingMessage outgoing;
  };

  void CollectPackets();
  void Deliver(const Packet& packet);
  void AdvanceClock(Duration duration);

  TimePoint now_{std::chrono::hours(1)};
  std::vector<std::unique_ptr<SimulatedSwitch>> switches_;
  std::deque<Packet> packets_;
  // Copies of earlier packets, also of earlier moves, which can arrive again.
  std::array<Packet, 16> delayed_packets_ = {};
  Filter filter_;
};

}  // namespace capsule::control
