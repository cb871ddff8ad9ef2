// Connects the lanes of tenants on this host to switches on other hosts, with one link for each
// switch. It holds nothing that matters after its crash: see MirroredLane.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "relay/link.h"
#include "relay/release_queue.h"
#include "relay/switch_prober.h"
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
};

// No method blocks. Not thread-safe.
class Relay {
 public:
  // The agent keeps each lane's watchdog timer from expiring.
  enum class Kind : uint8_t { kAgent, kInProcess };

  explicit Relay(Kind kind);
  // Sends the frames that the rings hold, as far as the sockets take them.
  ~Relay();

  void AddClient(LaneClient client, TimePoint now);
  // Does a bounded amount of work. Returns the number of frames, or of records, that it has copied.
  size_t ServeTurn(TimePoint now);

  // Asks for doorbells. The caller may sleep until the result, and until the descriptor is
  // readable.
  TimePoint PrepareToSleep();
  int descriptor() const { return epoll_.get(); }

 private:
  struct SwitchLink;
  struct Stream;

  SwitchLink& GetLink(Word switch_address, TimePoint now);
  void Connect(SwitchLink& link, TimePoint now);
  void OpenTunnel(SwitchLink& link, TimePoint now);
  void ServeTunnels(TimePoint now);
  void UnwatchLink(const SwitchLink& link);
  bool Watch(int descriptor, uint32_t events) const;
  void ChallengeTenant(Stream& stream, TimePoint now);
  size_t ReadEvents(TimePoint now);
  bool HandleRecord(SwitchLink& link, RecordHeader header, std::span<const Word> body);
  void GrantLane(Stream& stream, const Acceptance& acceptance);
  // Starts the stream if its tenant has attached.
  void CheckStart(Stream& stream);
  void HandleHangup(Stream& stream);
  // Takes the stream off its link, and tells the tenant.
  void EndStream(Stream& stream);
  void RemoveStream(Stream& stream);
  void RemoveClosingStreams();
  void ReadProbeAnswers(TimePoint now);
  void CheckLinks(TimePoint now);
  // These two return false if the link must end.
  bool CheckConnectingLink(SwitchLink& link, TimePoint now);
  bool CheckOpenLink(SwitchLink& link, TimePoint now);

  const Kind kind_;
  const FileDescriptor epoll_;
  std::vector<std::unique_ptr<SwitchLink>> links_;
  // By the descriptor of the socket.
  absl::flat_hash_map<int, SwitchLink*> links_by_descriptor_;
  // By the descriptor of the tenant's connection.
  absl::flat_hash_map<int, std::shared_ptr<Stream>> streams_;
  // By the descriptor of the doorbell: those whose tenant has yet to attach.
  absl::flat_hash_map<int, Stream*> granted_streams_;
  // Their tenants have left, but their rings still hold frames.
  std::vector<Stream*> closing_streams_;
  size_t next_link_index_ = 0;
  TimePoint next_check_time_;
  SwitchProber prober_;
  Link::ReceiveBuffer receive_buffer_;
  ReleaseQueue release_queue_;
  WatchdogSet watchdogs_{release_queue_};
};

}  // namespace capsule::relay
