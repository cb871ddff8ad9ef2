// The switch's end of the lanes of other hosts. It accepts the links of their relays, and acts as
// the tenant of an ordinary lane for each stream. So the pipeline and the scheduler treat local and
// remote tenants alike. docs/agent.md has the protocol.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <memory>

#include "dataplane/challenge_matcher.h"
#include "dataplane/lane_server.h"
#include "dataplane/link_table.h"
#include "dataplane/tunnel_server.h"
#include "pipeline/pipeline.h"
#include "pipeline/rate_limiter.h"

namespace capsule::dataplane {

// For the packet thread. No method blocks. Not thread-safe.
class Gateway {
 public:
  // The reference arguments must outlive the gateway.
  Gateway(const pipeline::Pipeline& pipeline, wire::UdpSocket& data_socket,
          const LaneServer& lane_server, LinkListener listener);
  ~Gateway();

  // Copies the frames that have arrived into the lanes.
  void Receive() {
    if (!links_.empty() || send_time_ >= next_event_time_) ReadEvents(Clock::now());
  }
  // Takes a datagram of the data port. `may_refuse` limits the answers to unknown senders.
  void ReceiveTunnelDatagram(const relay::TunnelDatagram& datagram, Address source,
                             absl::FunctionRef<bool()> may_refuse);
  // Copies the lanes' output to the links.
  void Send(TimePoint now);

  // The caller sleeps at most until then, and until this descriptor is readable.
  TimePoint GetWakeTime() const;
  int descriptor() const { return epoll_.get(); }
  // Required after each sleep.
  void RecordWakeup(bool is_readable) {
    if (is_readable) next_event_time_ = {};
  }

 private:
  struct Tenant {
    // Those that the LaneServer has granted.
    uint32_t lane_count = 0;
    pipeline::RateLimiter tunnel_limiter;
    pipeline::RateLimiter request_limiter;
    TimePoint request_time;
  };

  bool Watch(const FileDescriptor& descriptor, uint32_t events = EPOLLIN) const;
  void ReadEvents(TimePoint now);
  // For LinkTable. It removes the lanes that have had more frames than their rings hold.
  int64_t CountInputFrames(GatewayLink& link, TimePoint now);
  // Returns the first granted lane among the TicketSecrets in `secrets`, or null.
  const RemoteLane* FindListedLane(std::span<const std::byte> secrets) const;
  bool HandleRecord(GatewayLink& link, relay::RecordHeader header, std::span<const Word> body,
                    TimePoint now);
  // Takes kSecret from an agent or kChallenge from a tenant.
  bool MatchChallenges(GatewayLink& link, relay::RecordType type, std::span<const Word> body,
                       TimePoint now);
  bool IsAllowedSource(const GatewayLink& link, const lane::Ticket& ticket, bool is_new) const;
  // Returns false if the tenant has exceeded its rate of requests.
  bool ChargeRequest(uint32_t tenant_id, TimePoint now);
  // Returns null to refuse the request.
  RemoteLane* FindOrAddLane(GatewayLink& link, const relay::LaneRequest& request, TimePoint now);
  void HandleLaneEvent(RemoteLane& lane, TimePoint now);
  void SendAcceptance(const RemoteLane& lane, TimePoint now);
  // Ends the lane's stream. The lane then waits for another.
  void DetachLane(RemoteLane& lane, TimePoint now);
  void RemoveLane(RemoteLane& lane, TimePoint now);
  void RemoveExpiredLanes(TimePoint now);

  const pipeline::Pipeline& pipeline_;
  const FileDescriptor epoll_;
  const LaneServer& lane_server_;
  // By the secret of the ticket.
  absl::flat_hash_map<std::array<uint64_t, 2>, std::unique_ptr<RemoteLane>> lanes_;
  absl::flat_hash_map<int, RemoteLane*> lanes_by_descriptor_;
  // By the descriptor of the doorbell.
  absl::flat_hash_map<int, RemoteLane*> granted_lanes_;
  // By ID: those with a lane or a recent request.
  absl::flat_hash_map<uint32_t, Tenant> tenants_;
  ChallengeMatcher challenges_;
  TunnelServer tunnels_;
  // Its last output needs the lanes and the tunnels.
  LinkTable links_;
  // Of the last Send.
  TimePoint send_time_;
  // While there is no link.
  TimePoint next_event_time_;
  TimePoint next_expiry_time_ = TimePoint::max();
};

}  // namespace capsule::dataplane
