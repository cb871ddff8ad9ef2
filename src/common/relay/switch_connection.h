// A relay's connection to one switch, by TCP or through a tunnel. It performs what LinkConnector
// and LinkMonitor decide.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "relay/link.h"
#include "relay/link_connector.h"
#include "relay/link_monitor.h"
#include "relay/switch_prober.h"
#include "relay/tunnel.h"

namespace capsule::relay {

// No method but Linger blocks. Not thread-safe.
class SwitchConnection {
 public:
  struct Options {
    // A result of wire::PackAddress.
    Word switch_address = 0;
    // As for ConnectFrom.
    uint32_t source_ip = 0;
    LinkConnector::TunnelUse tunnel_use = LinkConnector::TunnelUse::kNever;
    SegmentSize segment_size = SegmentSize::kInterface;
  };
  // Returns those of the link's lanes.
  using SecretSource = absl::FunctionRef<std::vector<TicketSecret>()>;

  // `epoll` and `prober` must outlive the connection. It keeps its sockets registered, with their
  // descriptors as the event data. The first Check connects.
  SwitchConnection(Options options, const FileDescriptor& epoll, const SwitchProber& prober,
                   TimePoint now);
  ~SwitchConnection() { UnwatchSockets(); }

  // As Link::Receive, except that it takes the greeting.
  size_t Receive(Link::ReceiveBuffer& buffer, Link::RecordHandler handle_record);
  // The peer gets no byte before it has proved to be a switch.
  size_t Send(TimePoint now) { return is_open() ? link_.Send(now) : 0; }
  void ServeTunnel(TimePoint now);
  TimePoint GetSendTime() const;
  // Waits until the switch has all output of a tunnel, or until `deadline`.
  void Linger(TimePoint deadline);

  void RecordProbeAnswer(Duration round_trip_time);
  // Returns the reason if the connection has ended. An open one that is not `monitored` sends no
  // heartbeats. The call may replace the descriptor of the link.
  std::optional<EndReason> Check(bool is_monitored, SecretSource get_secrets, TimePoint now);
  // When Check must be called next, unless the link fails or a probe is answered.
  TimePoint check_time() const { return check_time_; }

  bool is_open() const { return state_ == State::kOpen; }
  bool is_overdue() const { return monitor_.is_overdue(); }
  Word switch_address() const { return options_.switch_address; }
  uint32_t source_ip() const { return options_.source_ip; }
  Link& link() { return link_; }

 private:
  enum class State : uint8_t { kConnecting, kOpen, kOtherVersion };

  bool HandleGreeting(RecordHeader header, std::span<const Word> body);
  LinkConnector::SocketState GetSocketState() const;
  std::optional<EndReason> ContinueConnecting(SecretSource get_secrets, TimePoint now);
  std::optional<EndReason> MonitorLink(TimePoint now);
  // For a tunnel. Returns true once a switch has greeted a new TCP connection.
  bool HasTcpReturned(TimePoint now);
  // Without `tunnel_secrets` it uses TCP. Returns false if descriptors are lacking.
  bool ReplaceSockets(std::optional<std::vector<TicketSecret>> tunnel_secrets, TimePoint now);
  void UnwatchSockets() const;

  const Options options_;
  const FileDescriptor& epoll_;
  const SwitchProber& prober_;
  State state_ = State::kConnecting;
  LinkConnector connector_;
  LinkMonitor monitor_;
  TimePoint check_time_;
  Link link_{Side::kTenant, FileDescriptor()};
  // Null while the link uses TCP.
  std::unique_ptr<TunnelClient> tunnel_;
  FileDescriptor trial_socket_;
  TimePoint trial_time_;
};

}  // namespace capsule::relay
