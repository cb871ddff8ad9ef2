#include "fleet/exit_report.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/host_addresses.h"
#include "base/status.h"
#include "capsule/node.pb.h"
#include "net/datagram_socket.h"
#include "security/secrets.h"

namespace capsule {
namespace {

using std::chrono::milliseconds;

// The interval between probe requests doubles. A leader also probes by itself.
constexpr milliseconds kMinRequestInterval{10};
constexpr milliseconds kMaxRequestInterval{1000};

// Returns true if a probe says that the exit is recorded.
bool AnswerProbes(const net::DatagramSocket& socket, SwitchId switch_id) {
  constexpr size_t kMaxDatagramCount = 64;
  bool is_recorded = false;
  socket.Receive(kMaxDatagramCount, [&](std::optional<std::string_view> payload) {
    proto::NodeMessage message;
    if (!payload || !message.ParseFromString(std::string(*payload))) return;
    const absl::StatusOr<Address> leader_address = Address::Parse(message.sender());
    if (!message.has_probe() || !leader_address.ok()) return;
    is_recorded |= message.probe().is_fenced();
    proto::NodeMessage answer;
    answer.set_sender(socket.address().ToString());
    answer.mutable_exit_report()->set_switch_id(switch_id);
    *answer.mutable_exit_report()->mutable_probe() = message.probe();
    socket.Send(*leader_address, answer.SerializeAsString());
  });
  return is_recorded;
}

}  // namespace

absl::StatusOr<ExitReportOptions> LoadExitReportOptions(const Fleet& fleet, SwitchId switch_id) {
  CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, fleet.FindSwitch(switch_id));
  CAPSULE_ASSIGN_OR_RETURN(const NodeSecrets secrets,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kSwitch));
  return ExitReportOptions{config, ListAllocatorAddresses(fleet), secrets.datagram_key};
}

absl::Status ReportSwitchExit(const ExitReportOptions& options, TimePoint deadline,
                              const std::stop_token& stop_token) {
  const SwitchConfig& config = options.config;
  const absl::StatusOr<net::DatagramSocket> socket =
      IsLocalIp(config.node_address.ip)
          ? net::DatagramSocket::Bind(config.node_address, options.datagram_key)
          : absl::NotFoundError("no interface has its IP");
  if (!socket.ok()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "switch {} is running, or {} is not an address of this host ({})", config.id,
                     config.node_address.ToString(), GetMessage(socket.status()));
  }
  const std::stop_callback end_poll(stop_token, [&] { shutdown(socket->descriptor(), SHUT_RD); });
  proto::NodeMessage request;
  request.set_sender(config.node_address.ToString());
  request.mutable_probe_request()->set_switch_id(config.id);
  TimePoint request_time = Clock::now();
  milliseconds interval = kMinRequestInterval;
  for (TimePoint now = request_time; now < deadline && !stop_token.stop_requested();
       now = Clock::now()) {
    if (now >= request_time) {
      for (const Address address : options.allocator_addresses) {
        socket->Send(address, request.SerializeAsString());
      }
      request_time = now + interval;
      interval = std::min(2 * interval, kMaxRequestInterval);
    }
    pollfd event{socket->descriptor(), POLLIN, 0};
    const auto timeout = std::chrono::ceil<milliseconds>(std::min(request_time, deadline) - now);
    poll(&event, 1, static_cast<int>(timeout.count()));
    if (AnswerProbes(*socket, config.id)) return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kDeadlineExceeded,
                   "no allocator has recorded the exit of switch {}", config.id);
}

std::vector<Address> ListAllocatorAddresses(const Fleet& fleet) {
  std::vector<Address> addresses(fleet.allocators.size());
  std::ranges::transform(fleet.allocators, addresses.begin(), &AllocatorConfig::node_address);
  return addresses;
}

}  // namespace capsule
