// The lanes of one channel or endpoint: their set-up, their descriptors and their doorbells.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/hot_memory.h"
#include "base/timing.h"
#include "lane/tenant_lane.h"

namespace capsule::port {

// A socket has at most one lane for each key.
struct LaneKey {
  // Packed.
  Word switch_address = 0;
  // Of an endpoint's lane. 0 for a channel's.
  AllocationId allocation_id = 0;

  bool operator==(const LaneKey&) const = default;
};

struct LaneConnection {
  LaneKey key;
  std::unique_ptr<lane::TenantLane> tenant_lane;
};

// An attached lane. Its owner derives from it.
struct alignas(64) Lane : HotObject {
  explicit Lane(LaneConnection connection)
      : reader(connection.tenant_lane->to_tenant()),
        writer(connection.tenant_lane->to_switch()),
        key(connection.key),
        tenant_lane(std::move(connection.tenant_lane)) {}
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() { tenant_lane->Disconnect(); }

  // Loads the lines of a frame like the last one, after `earlier_count` more of those.
  void PrefetchOutput(uint32_t earlier_count = 0) const {
    const Word* line = writer.GetFrame() + earlier_count * frame_line_count * lane::kLineWords;
    for (uint32_t count = frame_line_count; count > 0; --count, line += lane::kLineWords) {
      PrefetchForWrite(line);
    }
    // The writer reads the line after its frame.
    Prefetch(line);
  }
  // A frame of this size has been written.
  void RecordFrameSize(size_t word_count, size_t payload_size) {
    frame_line_count = lane::CountLines(word_count + lane::CountWords(payload_size));
  }

  lane::RingReader reader;
  lane::RingWriter writer;
  // The switch has closed the connection or has ended. The ring may still hold its last frames.
  bool is_disconnected = false;
  uint8_t frame_line_count = 1;
  const LaneKey key;
  const std::unique_ptr<lane::TenantLane> tenant_lane;
};

// No method blocks. Not thread-safe.
class LaneSet {
 public:
  static constexpr size_t kMaxLaneCount = 250;

  // Registers descriptors with `epoll`, as their own event data. Without one it takes no lane.
  // With `requires_agent`, even the lanes to a switch on this host pass through the agent.
  LaneSet(const FileDescriptor& epoll, bool requires_agent)
      : requires_agent_(requires_agent), epoll_(epoll) {}

  bool is_enabled() const { return epoll_.is_open(); }
  // Whether the switch is on this host, or this host has an agent. It takes several system calls.
  static bool CanReachSwitch(Address switch_address);
  // Starts the set-up, unless `key` has a lane or a recent set-up, or a limit is reached.
  void Connect(const LaneKey& key, const lane::VerifiedOffer& offer, TimePoint now);
  // Takes an event of the epoll instance. Ignores a descriptor that is no lane's connection.
  void HandleEvent(int descriptor);
  // Asks the kernel now whether `lane` is disconnected, or is changing its relay.
  bool IsInterrupted(Lane& lane);
  // Such a lane stalls if its relay fails, until HandleEvent is called.
  bool has_relayed_lanes() const { return relayed_count_ > 0; }

  // Whether a set-up has ended or a lane has been disconnected since the last TakeConnections.
  bool has_changes() const { return has_changes_; }
  // The owner makes a Lane of each, and adds it.
  std::vector<LaneConnection> TakeConnections();
  // `lane` must stay alive until Remove, or until this object is no longer used.
  void Add(Lane& lane);
  void Remove(Lane& lane);

  std::span<Lane* const> lanes() const { return lanes_; }
  bool is_connecting() const { return !set_ups_.empty(); }

  bool HasFrame() const {
    return std::ranges::any_of(lanes_, [](const Lane* lane) { return lane->reader.HasFrame(); });
  }
  void PrefetchHeaders() const {
    for (const Lane* lane : lanes_) Prefetch(lane->reader.frame());
  }
  // Asks for a doorbell with the next frame of each lane. Returns false if one has arrived.
  bool RequestDoorbells() const;
  // Makes the epoll instance readable, as a doorbell does. Requires a lane.
  void SignalSelf() const;

  // Rings the doorbell if the switch awaits a frame that has been written since the last call.
  // Requires lane::FenceRings after the last write.
  static void WakeSwitch(Lane& lane) {
    if (lane.writer.TakeDoorbellRequest()) lane.tenant_lane->WakeSwitch();
  }

 private:
  struct SetUp {
    LaneConnection connection;
    TimePoint start_time;
    // After this time another offer for its key replaces it.
    Duration timeout;
    bool is_attached = false;
  };

  bool Control(int operation, int descriptor, uint32_t events) const;
  void HandleAgentStall();
  void MarkDisconnected(Lane& lane);

  absl::InlinedVector<Lane*, 2> lanes_;
  bool has_changes_ = false;
  const bool requires_agent_;
  uint32_t relayed_count_ = 0;
  const FileDescriptor& epoll_;
  std::vector<SetUp> set_ups_;
};

}  // namespace capsule::port
