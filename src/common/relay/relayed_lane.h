// A tenant's side of a lane to a switch on another host.
//
// The host agent relays it. If the agent ends, stalls or loses its link, the lane moves to a relay
// thread in this process, and back once an agent answers. Each move copies the memory and maps the
// copy at the same address. So the earlier relay can no longer write to it, and the owner of the
// lane notices nothing.
#pragma once

#include <memory>

#include "lane/tenant_lane.h"
#include "relay/relay_thread.h"

namespace capsule::relay {

// No method blocks, except that the destructor may join the relay thread. Not thread-safe.
class RelayedLane final : public lane::TenantLane {
 public:
  // In place of a descriptor, as the event data of the agent's watchdogs. The agent keeps those
  // open, so a lane needs no more descriptors than a local one.
  static constexpr int kAgentStallEvent = -2;

  // Returns null if this host has no agent, or if this process may create no memory file. The lane
  // keeps `epoll`, which must outlive it, up to date with its descriptors, except for the first
  // connection and the first doorbell.
  static std::unique_ptr<RelayedLane> Connect(const lane::VerifiedOffer& offer,
                                              const FileDescriptor& epoll);
  ~RelayedLane() override;

  AttachResult Attach() override;
  bool HasControlDescriptor(int descriptor) const override;
  bool HandleControlEvent(lane::RingPosition read_position) override;
  bool HandleAgentStall() override;
  bool IsInterrupted() const override;
  std::optional<lane::RingPosition> RevokeUnsentFrames() override;
  bool TakeRelayEvent() override { return std::exchange(has_relay_event_, false); }
  bool is_relayed() const override { return true; }

 private:
  enum class State : uint8_t {
    kOnAgent,
    // Its watchdog has expired. The lane stays if the agent runs before `watchdog_` expires too.
    kSuspectingAgent,
    kInProcess,
    // As kInProcess, and `pending_connection_` asks the agent.
    kAskingAgent,
    // The relay has failed, and `pending_connection_` asks the agent until the watchdog expires.
    kAwaitingAgent,
    // The relay has failed, and `pending_connection_` asks the thread.
    kAwaitingThread,
    // The relay has failed, and the process lacks resources for its own until `watchdog_` expires.
    kAwaitingResources,
  };

  RelayedLane(const lane::VerifiedOffer& offer, const FileDescriptor& epoll)
      : TenantLane(FileDescriptor(), offer),
        epoll_(epoll),
        request_{wire::PackAddress(offer.switch_address), offer.ticket, /*generation=*/0} {}

  // Whether its frames wait for a further event.
  bool IsChangingRelay() const {
    return state_ == State::kSuspectingAgent || state_ >= State::kAwaitingAgent;
  }
  // Raises the generation of `request_`, and signs it.
  void StartNextRequest();
  // Takes the next answer to the latest request. For the proof of reach it replaces `connection`
  // with one to the switch, and then with a new one to the agent.
  AttachResult ContinueRequest(FileDescriptor& connection, lane::RingPosition read_position);
  // Receives the grant from `connection`, and starts to use its memory.
  AttachResult AdoptGrant(const FileDescriptor& connection, lane::RingPosition read_position);
  void AdoptWatchdog(FileDescriptor watchdog);
  void AdoptPendingConnection();
  void AskAgent();
  // These return false if the lane has ended.
  bool AskThread();
  bool AwaitResources();
  bool AdvanceState(lane::RingPosition read_position);
  bool HandleFailedRequest(std::optional<EndReason> reason);
  // For the events of `connection_` and `watchdog_`.
  bool CheckRelay();
  // Replaces `watchdog_`. Returns false if the process lacks a descriptor.
  bool StartTimer(Duration timeout);
  // Requires that the agent has stalled, and has not ended the lane.
  bool StayIfAgentHasResumed();
  uint32_t GetAgentHeartbeatCount() const;
  // Also moves the registration with the epoll instance.
  void ReplaceDescriptor(FileDescriptor& descriptor, FileDescriptor replacement, uint32_t events);
  void Watch(const FileDescriptor& descriptor, uint32_t events) const;
  void Unwatch(const FileDescriptor& descriptor) const;

  const FileDescriptor& epoll_;
  // The latest.
  LaneRequest request_;
  // Set while the connection of `request_` leads to the switch.
  std::optional<Challenge> challenge_;
  State state_ = State::kOnAgent;
  // Those to the thread since the last grant.
  int failed_request_count_ = 0;
  // Since the last grant: when the lane ends if resources are still lacking.
  std::optional<TimePoint> resource_deadline_;
  // Small once a link has broken, until the agent has the lane again.
  SegmentSize segment_size_ = SegmentSize::kInterface;
  bool has_relay_event_ = false;
  // At the start of State::kSuspectingAgent.
  uint32_t agent_heartbeat_count_ = 0;
  // The timer of every state but State::kOnAgent.
  FileDescriptor watchdog_;
  FileDescriptor pending_connection_;
  // Shared with other lanes that have moved. Null in State::kOnAgent.
  std::shared_ptr<RelayThread> relay_thread_;
};

}  // namespace capsule::relay
