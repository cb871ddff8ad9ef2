// Sets up and releases the lanes of a switch, on threads of its own. The packet thread only passes
// offers and finished lanes in, and takes new lanes out, and none of that can block.
//
// The thread `lane-setup` sends offers and challenges, and grants lanes. The thread `lane-release`
// closes files, which can wait for a tenant. If that happens, the limits are reached and new peers
// use UDP.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "dataplane/lane.h"
#include "dataplane/notifier.h"
#include "dataplane/spsc_queue.h"
#include "lane/path_listener.h"
#include "relay/release_queue.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

class LaneServer {
 public:
  static constexpr uint32_t kMaxLanesPerTenant = 256;

  // The arguments must outlive the server. `packet_thread` is notified of each new lane.
  LaneServer(wire::UdpSocket& socket, Address public_address, Notifier& packet_thread);
  ~LaneServer();

  uint64_t socket_name() const { return socket_name_; }
  bool is_behind_nat() const { return public_address_ != socket_.local_address(); }

  // Whether this server has made a ticket with that secret for that tenant, at any time.
  bool HasIssued(const lane::Ticket& ticket) const {
    return ticket.secret[1] == SignTicket(ticket);
  }

  // These are for the packet thread.

  // These two drop the message if the thread is behind.
  void SendOffer(lane::OfferRequest request);
  void SendChallenge(Address peer, const lane::AddressChallenge& challenge);
  // Returns null if there is none.
  std::unique_ptr<Lane> TakeNewLane() { return new_lanes_.TryPop().value_or(nullptr); }
  // Requires State::kClosed.
  void ReleaseLane(std::unique_ptr<Lane> lane);

 private:
  struct IssuedOffer {
    // With the secret of its ticket.
    lane::OfferRequest request;
    lane::Key key;
  };
  // A lane, or the connection of a peer that got none.
  struct Garbage {
    std::unique_ptr<Lane> lane{};
    FileDescriptor connection{};
  };

  uint64_t SignTicket(const lane::Ticket& ticket) const;
  void RunSetup();
  void LogMountableListener() const;
  void IssueOffer(lane::OfferRequest request);
  void AcceptConnections(const FileDescriptor& listener);
  void HandleClaim(FileDescriptor connection);
  // Returns the offer of an authentic claim, once.
  std::optional<IssuedOffer> RedeemClaim(const FileDescriptor& connection);
  // Leaves `connection` alone on failure.
  std::unique_ptr<Lane> GrantLane(const IssuedOffer& offer, FileDescriptor& connection);
  bool HasRoom(uint32_t tenant_id);
  void Discard(Garbage garbage);
  // On the release thread.
  void Release(Garbage garbage);

  wire::UdpSocket& socket_;
  const Address public_address_;
  Notifier& packet_thread_;
  // Each lane has two descriptors, which may take half of the process's limit.
  const uint32_t max_lane_count_;
  const uint64_t socket_name_;
  const lane::Key ticket_key_;
  const FileDescriptor listener_;
  // For containers, once the socket directory exists and is writable. The set-up thread's.
  lane::PathListener mountable_listener_;
  SpscQueue<lane::OfferRequest> offers_;
  SpscQueue<std::pair<Address, lane::AddressChallenge>> challenges_;
  SpscQueue<std::unique_ptr<Lane>> new_lanes_;
  SpscQueue<std::unique_ptr<Lane>> closed_lanes_;
  Notifier wakeup_;
  std::atomic<bool> is_stopping_ = false;

  // The set-up thread's.
  // By the ticket's secret.
  absl::flat_hash_map<std::array<uint64_t, 2>, IssuedOffer> issued_offers_;
  // Their expiry times and secrets, oldest first.
  std::deque<std::pair<TimePoint, std::array<uint64_t, 2>>> offer_expiries_;
  // Those that have sent nothing yet, oldest first.
  std::vector<FileDescriptor> pending_connections_;
  // Closed, but with many pages and a tenant that is still connected.
  std::vector<std::unique_ptr<Lane>> lingering_lanes_;
  uint64_t grant_count_ = 0;

  std::mutex mutex_;
  // `mutex_` guards these. A lane counts from its grant until its files are closed.
  absl::flat_hash_map<uint32_t, uint32_t> lane_counts_;
  uint32_t lane_count_ = 0;

  std::atomic<size_t> garbage_count_ = 0;
  relay::ReleaseQueue release_queue_;
  std::thread setup_thread_;
};

}  // namespace capsule::dataplane
