// A channel's or an endpoint's side of one lane: its descriptors, memory and program segments. The
// owner keeps the RingWriter and the RingReader wherever its poller needs them.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "lane/doorbell.h"
#include "lane/mapping.h"
#include "lane/proof.h"

namespace capsule::lane {

// No method blocks. Not thread-safe.
class TenantLane {
 public:
  // Returns null if the switch is not on this host.
  static std::unique_ptr<TenantLane> Connect(const VerifiedOffer& offer);
  virtual ~TenantLane() = default;

  enum class AttachResult : uint8_t { kPending, kAttached, kFailed };
  // Call it when the connection is readable, until the result is not kPending.
  virtual AttachResult Attach();
  // Ends the lane even if a forked process holds its descriptors. The switch still reads the
  // published frames, and may then zero the memory.
  void Disconnect();

  uint64_t lane_id() const { return lane_id_; }
  // Watch it for EPOLLIN. After kAttached that means that the switch has closed the lane or ended.
  int connection_descriptor() const { return connection_.get(); }

  // The rest requires kAttached.

  // Whether an event of `descriptor` is one for HandleControlEvent.
  virtual bool HasControlDescriptor(int descriptor) const {
    return descriptor == connection_.get();
  }
  // Returns false if the lane has ended. No frame from `read_position` on may be in use.
  virtual bool HandleControlEvent(RingPosition /*read_position*/) { return false; }
  // A watchdog of the agent has expired. Returns false if the lane has ended.
  virtual bool HandleAgentStall() { return true; }
  // Asks the kernel whether the lane has ended, or may have.
  virtual bool IsInterrupted() const;
  // Returns the position from which the switch never gets a frame, if that is known. A stalled
  // relay obeys it when it resumes. Only the destructor may follow.
  virtual std::optional<RingPosition> RevokeUnsentFrames() { return std::nullopt; }
  // Whether its link is silent, so that the switch may have ended without the lane's knowledge.
  bool IsLinkOverdue() const { return mapping_.memory().to_switch_control.is_link_overdue != 0; }
  // Whether an event has started, continued or ended a change of relay since the last call.
  virtual bool TakeRelayEvent() { return false; }
  // Whether the switch is on another host. The lane then needs its events even to send.
  virtual bool is_relayed() const { return false; }

  // Watch it for kTenantDoorbellEvents.
  int doorbell_descriptor() const { return doorbell_.get(); }
  void WakeSwitch() const { lane::WakeSwitch(doorbell_); }

  // Construct one RingWriter from the first, and one RingReader from the second. A RingReader of
  // the first, at the position in a CloseFrame, yields the frames that the switch has not read.
  RingMemory to_switch() const { return mapping_.to_switch(); }
  RingMemory to_tenant() const { return mapping_.to_tenant(); }

  // Copies `program` into the lane, and returns its segment index. The segment never changes.
  // Returns kInlineProgram if there is no room.
  uint8_t AddProgram(std::span<const std::byte> program);
  // For ParseCapsule.
  const Word* programs() const { return mapping_.memory().programs.data(); }

 protected:
  TenantLane(FileDescriptor connection, const VerifiedOffer& offer)
      : connection_(std::move(connection)), key_(offer.key), lane_id_(offer.ticket.GetLaneId()) {}

  bool has_disconnected() const { return has_disconnected_; }

  FileDescriptor connection_;
  FileDescriptor doorbell_;
  Mapping mapping_;
  const Key key_;

 private:
  const uint64_t lane_id_;
  uint32_t next_segment_index_ = 0;
  bool has_disconnected_ = false;
};

}  // namespace capsule::lane
