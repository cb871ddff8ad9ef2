#include "agent/agent.h"

#include <net/if_arp.h>

#include <thread>

#include "agent/limits.h"
#include "base/status.h"
#include "port/agent_link.h"

namespace capsule::agent {

using port::MessageType;

absl::StatusOr<std::unique_ptr<Agent>> Agent::Open(const Options& options) {
  CAPSULE_RETURN_IF_ERROR(port::CheckAgentPortIsPrivileged());
  CAPSULE_ASSIGN_OR_RETURN(auto socket, wire::UdpSocket::Bind({0, port::kAgentPort}));
  std::unique_ptr<Agent> agent(new Agent(std::move(socket), options));
  if (!agent->OpenLocalSocket())
    return MakeErrnoError("cannot open a second socket on port {}", port::kAgentPort);
  if (agent->sockets_.QueryOwner({INADDR_LOOPBACK, port::kAgentPort})) return agent;
  return absl::FailedPreconditionError(
      "the kernel does not report the owners of UDP sockets; load the module udp_diag");
}

bool Agent::OpenLocalSocket() {
  constexpr std::array<sock_filter, 4> kSelectByInterface = {{
      {BPF_LD | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)},
      {BPF_JMP | BPF_JEQ, 0, 1, ARPHRD_LOOPBACK},
      {BPF_RET, 0, 0, 1},
      {BPF_RET, 0, 0, 0},
  }};
  return local_socket_.JoinPort(*socket_) && socket_->SetPortFilter(kSelectByInterface);
}

void Agent::Run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const TimePoint now = ServeTurn();
    overflow_queues_.WriteQueuedFrames(now);
    tunnel_.SendDueOutput(now);
    rings_.links().CheckLinks(now);
    polling_policy_.RecordTurn(now, std::exchange(message_count_, 0), /*ring_count=*/0);
    if (input_.IsFull() || scheduler_.HasBacklog()) continue;
    if (polling_policy_.ShouldPoll(now)) {
      const TimePoint start = Clock::now();
      std::this_thread::yield();
      polling_policy_.RecordYield(start, Clock::now());
    } else if (rings_.links().RequestDoorbells()) {
      WaitForWork(now);
    }
  }
}

void Agent::ReceiveLinkMessages() {
  const TimePoint now = Clock::now();
  for (const wire::Datagram& datagram : local_socket_.Receive(local_input_)) {
    if (const auto message = port::ParseLinkMessage(datagram.bytes)) {
      sockets_.HandleMessage(datagram.peer, *message, now);
    }
  }
  sockets_.CheckOwners(now);
}

TimePoint Agent::ServeTurn() {
  ReceiveLinkMessages();
  socket_->Receive(input_);
  const TimePoint start = Clock::now();
  for (const wire::Datagram& datagram : input_.datagrams()) {
    if (!port::IsBundle(datagram.bytes)) continue;
    tunnel_.SplitBundle(datagram, [&](const port::TunnelMessage& message) {
      HandleIncomingMessage(datagram.peer, message, start);
    });
  }
  frames_.Clear();
  rings_.ReceiveSharedBatch(frames_);
  SendFrames(start);
  TimePoint now = Clock::now();
  scheduler_.EndTurn(now - start);
  // Slices get as much time as the shared batch took, and at least one runs.
  for (const TimePoint end = now + (now - start); scheduler_.HasBacklog() && now <= end;) {
    now = ServeSlice(now);
  }
  return now;
}

TimePoint Agent::ServeSlice(TimePoint start) {
  const dataplane::FairScheduler::Slice slice = scheduler_.StartSlice();
  frames_.Clear();
  size_t byte_count = scheduler_.DequeueDatagrams(slice, frames_);
  for (const wire::Datagram& frame : frames_.datagrams()) {
    port::Link* link = sockets_.FindLink(frame.peer);
    if (link != nullptr && link->tenant_id == slice.tenant_id) {
      overflow_queues_.WriteOrEnqueueFrame(*link, frame.bytes, start);
    }
  }
  frames_.Clear();
  byte_count += rings_.ReceiveSlice(slice, frames_);
  SendFrames(start);
  const TimePoint end = Clock::now();
  scheduler_.ChargeTenant(slice.tenant_id, end - start);
  scheduler_.EndSlice(slice, byte_count, end - start);
  return end;
}

void Agent::HandleIncomingMessage(Address peer, const port::TunnelMessage& message, TimePoint now) {
  port::Link* link = sockets_.FindLink(message.destination);
  if (link == nullptr) return;
  ++message_count_;
  if (message.type == MessageType::kQuery) {
    const MessageType type =
        AdmitQuery(message.body, now) ? MessageType::kConfirm : MessageType::kAccept;
    return tunnel_.AddMessage(peer, {type, message.destination, message.source, message.body});
  }
  port::MessageBuffer buffer;
  const std::span<const std::byte> frame =
      buffer.MakeFrame({message.source.ip, message.source.port, message.type}, message.body);
  if (scheduler_.AdmitToSharedBatch(link->tenant_id, frame.size())) {
    overflow_queues_.WriteOrEnqueueFrame(*link, frame, now);
  } else {
    scheduler_.EnqueueDatagram(link->tenant_id, {link->peer, frame});
  }
}

bool Agent::AdmitQuery(std::span<const std::byte> body, TimePoint now) {
  const port::Cookie cookie = port::ConsumeValue<port::Cookie>(body).value_or(port::Cookie());
  return merge_policy_.RecordDatagrams(cookie.datagram_count, now);
}

void Agent::SendFrames(TimePoint now) {
  for (const wire::Datagram& frame : frames_.datagrams()) {
    std::span<const std::byte> body = frame.bytes;
    const std::optional<port::Envelope> envelope = port::ConsumeEnvelope(body);
    if (!envelope) continue;
    const Address peer{envelope->ip, envelope->is_switch != 0 ? envelope->port : port::kAgentPort};
    if (envelope->type != MessageType::kDatagram) {
      port::Link* link = sockets_.FindLink(frame.peer);
      if (link == nullptr) continue;
      if (envelope->type == MessageType::kQuery && !AdmitQuery(body, now)) {
        port::MessageBuffer answer;
        rings_.links().WriteFrame(
            *link, answer.MakeFrame({envelope->ip, envelope->port, MessageType::kAccept}, body),
            now);
        continue;
      }
      tunnel_.AddPeer(peer, link->tenant_id);
      tunnel_.TrustPeer(peer);
    }
    tunnel_.AddMessage(peer, {envelope->type, frame.peer, envelope->address(), body});
  }
  message_count_ += frames_.datagrams().size();
}

void Agent::WaitForWork(TimePoint now) {
  TimePoint deadline = std::min(now + port::kLinkCheckInterval, sockets_.GetNextCheckTime());
  if (!overflow_queues_.empty()) deadline = std::min(deadline, now + kOverflowRetryInterval);
  if (tunnel_.HasOutput()) deadline = std::min(deadline, tunnel_.next_send_time());
  std::array<pollfd, 2> requests = {
      {{socket_->descriptor(), POLLIN, 0}, {local_socket_.descriptor(), POLLIN, 0}}};
  wire::WaitForEvents(requests, deadline - now);
}

}  // namespace capsule::agent
