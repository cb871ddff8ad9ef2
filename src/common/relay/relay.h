// Connects the lanes of tenants on this host to switches on other hosts, with one link for each
// switch and source IP. It holds nothing that matters after its crash: see MirroredLane.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "relay/link.h"
#include "relay/release_queue.h"
#include "relay/switch_connection.h"
#include "relay/watchdog.h"

namespace capsule::relay {

// A tenant's connection with its request.
struct LaneClient {
  FileDescriptor connection;
  LaneRequest request;
  // Released after the lane's files, so that the caller can count them.
  std::shared_ptr<void> reservation = nullptr;
  // Set if the tenant has yet to prove that it can reach the switch. The switch then gets this
  // instead of the request, and the tenant gets its challenge.
  std::optional<ReachSecret> required_secret = std::nullopt;
  // For a new link. Only a tenant's own relay takes these from the tenant.
  SegmentSize segment_size = SegmentSize::kInterface;
  LinkConnector::TunnelUse tunnel_use = LinkConnector::TunnelUse::kAfterTcp;
};

// No method blocks. Not thread-safe.
class Relay {
 public:
  // The agent keeps each lane's watchdog timer from expiring.
  enum class Kind : uint8_t { kAgent, kInProcess };

  // Called on the relay's thread. `lane_count` includes the requests for lanes.
  using LinkEndHandler = std::function<void(Word switch_address, EndReason, size_t lane_count)>;

  explicit Relay(Kind kind, LinkEndHandler handle_link_end = nullptr);
  // Sends the frames that the rings hold, as far as the sockets take them.
  ~Relay();

  void AddClient(LaneClient client, TimePoint now);
  // Does a bounded amount of work. Returns the number of frames, or of records, that it has copied.
  size_t ServeTurn(TimePoint now);

  // Asks for doorbells. The caller may sleep until the result, and until the descriptor is
  // readable.
  TimePoint PrepareToSleep();
  int descriptor() const { return epoll_.get(); }
  // False if the process lacked them.
  bool has_descriptors() const { return epoll_.is_open() && prober_.descriptor() >= 0; }

 private:
  struct SwitchLink;
  struct Stream;

  struct BreakHistory {
    TimePoint last_time;
    int count = 0;
  };

  SwitchLink& GetLink(const LaneClient& client, TimePoint now);
  bool Watch(int descriptor, uint32_t events) const;
  void ChallengeTenant(Stream& stream, TimePoint now);
  size_t ReadEvents(TimePoint now);
  bool HandleRecord(SwitchLink& link, RecordHeader header, std::span<const Word> body);
  void GrantLane(Stream& stream, const Acceptance& acceptance);
  // Starts the stream if its tenant has attached.
  void CheckStart(Stream& stream);
  void HandleHangup(Stream& stream);
  // Takes the stream off its link, and tells the tenant.
  void EndStream(Stream& stream, EndReason reason = EndReason::kStreamEnded);
  void RemoveStream(Stream& stream);
  void RemoveClosingStreams();
  // A tenant's own relay shares its files with nobody else, and needs no thread to close them.
  void ReleaseFiles(std::shared_ptr<void> owner, const FileDescriptor* grant_connection = nullptr);
  void ReadProbeAnswers(TimePoint now);
  void CheckLinks(TimePoint now);
  // Returns the reason if the link must end.
  std::optional<EndReason> CheckLink(SwitchLink& link, TimePoint now);
  void EndLink(SwitchLink& link, EndReason reason, TimePoint now);
  // Shows the tenants that the agent runs.
  void CountHeartbeat(TimePoint now);

  const Kind kind_;
  const LinkEndHandler handle_link_end_;
  const FileDescriptor epoll_;
  const SwitchProber prober_;
  std::vector<std::unique_ptr<SwitchLink>> links_;
  // By the descriptor of the socket.
  absl::flat_hash_map<int, SwitchLink*> links_by_descriptor_;
  // By the descriptor of the tenant's connection.
  absl::flat_hash_map<int, std::shared_ptr<Stream>> streams_;
  // By the descriptor of the doorbell: those whose tenant has yet to attach.
  absl::flat_hash_map<int, Stream*> granted_streams_;
  // Their tenants have left, but their rings still hold frames.
  std::vector<Stream*> closing_streams_;
  // By reservation and tenant ID. Each removed stream with unread output holds a reference.
  absl::flat_hash_map<std::pair<const void*, uint32_t>, std::weak_ptr<void>> unread_grants_;
  size_t next_link_index_ = 0;
  TimePoint next_check_time_;
  TimePoint next_heartbeat_time_;
  // By the address of the switch: its links that broke within kBrokenLinkMemory of each other.
  absl::flat_hash_map<Word, BreakHistory> break_histories_;
  Link::ReceiveBuffer receive_buffer_;
  ReleaseQueue release_queue_;
  WatchdogSet watchdogs_{release_queue_};
};

}  // namespace capsule::relay
