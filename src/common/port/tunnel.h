// The bundles of an agent or a switch: merges messages for each peer, and splits those that arrive.
// A peer is an agent's port or a switch's data port. See journal/host-agent.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "pipeline/rate_limiter.h"
#include "port/bundle_codec.h"
#include "port/limits.h"
#include "port/program_dictionary.h"
#include "wire/udp_socket.h"

namespace capsule::port {

// Allocates only for a new peer. Not thread-safe.
class Tunnel {
 public:
  static constexpr int kMaxSendBurst = 16;
  // With kTunnelSendInterval, this bounds the wait.
  static constexpr size_t kMaxPendingPeerCount = 64;
  static constexpr uint32_t kMaxPeersPerOwner = 2048;

  // For all peers that are not trusted, together. Of their bundles only the first query counts.
  static constexpr uint32_t kMaxUntrustedQueriesPerS = 1000;

  enum class Side : uint8_t { kAgent, kSwitch };

  // `socket` must outlive the tunnel.
  Tunnel(wire::UdpSocket& socket, Side side) : socket_(socket), side_(side) {}

  // Does nothing if the peer exists or `owner_id` has its limit.
  void AddPeer(Address address, uint32_t owner_id);
  // Lifts the limit on the peer's queries, until it is removed as idle.
  void TrustPeer(Address address);
  // Drops the message if the peer is unknown or is reached from another IP than the source's. A
  // peer that has never sent a bundle gets no kDatagram. A body that fails FitsBundle may be
  // dropped.
  void AddMessage(Address peer_address, const TunnelMessage& message);

  // Requires IsBundle(bundle.bytes). Its source must be an agent or a known peer. A
  // message is valid during the call of `handle`, which may add messages.
  void SplitBundle(const wire::Datagram& bundle,
                   absl::FunctionRef<void(const TunnelMessage&)> handle);

  // Also removes idle peers, and expires the definitions of programs.
  void SendDueOutput(TimePoint now);
  void SendAllOutput();
  void DiscardOutput();

  bool HasPeers() const { return !peers_.empty(); }
  bool HasOutput() const { return !pending_peers_.empty(); }
  TimePoint next_send_time() const { return next_send_time_; }

 private:
  struct Peer {
    Address address;
    uint32_t local_ip = 0;
    uint32_t owner_id = 0;
    // Since its last turn.
    uint32_t message_count = 0;
    bool has_sent_bundle = false;
    bool is_trusted = false;
    // In `pending_peers_`.
    bool is_pending = false;
    bool is_idle = false;
    // Not yet compressed. Each follows a word with its TunnelMessage::tenant_id.
    std::unique_ptr<Word[]> entries;
    uint32_t entry_word_count = 0;
    // Of an agent.
    DefinedPrograms defined_programs = {};
    // They are valid while this equals `definition_expiry_time_`.
    TimePoint definition_expiry_time = {};
    // Of a switch. Null before the first reference.
    std::unique_ptr<ProgramDecoder> decoder = nullptr;
  };

  Peer* FindPeer(Address address) const;
  void SendEntries(Peer& peer);
  // Moves the encoder's bundle to `bundles_`.
  void FinishBundle(const Peer& peer);
  void SendOldestOutput();
  void RemoveIdlePeers();

  wire::UdpSocket& socket_;
  const Side side_;
  // By wire::PackAddress.
  absl::flat_hash_map<Word, std::unique_ptr<Peer>> peers_;
  // By owner ID.
  absl::flat_hash_map<uint32_t, uint32_t> peer_counts_;
  // The peers that have output, oldest first.
  std::vector<Peer*> pending_peers_;
  TimePoint next_send_time_;
  TimePoint next_removal_time_;
  TimePoint definition_expiry_time_;
  pipeline::RateLimiter untrusted_query_limiter_;
  ProgramEncoder program_encoder_;
  BundleEncoder bundle_encoder_;
  wire::SendBuffer bundles_;
};

}  // namespace capsule::port
