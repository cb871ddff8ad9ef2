#include "relay/relayed_lane.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <bit>

#include "base/fork.h"
#include "base/thread_instance.h"
#include "lane/socket_directory.h"
#include "lane/unix_socket.h"
#include "relay/limits.h"
#include "relay/reach_proof.h"
#include "relay/watchdog.h"

namespace capsule::relay {
namespace {

bool IsReadable(const FileDescriptor& descriptor) {
  pollfd request{descriptor.get(), POLLIN, 0};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

FileDescriptor SendAgentRequest(const AgentRequest& request) {
  return lane::ConnectAndSend(lane::GetAgentSocketPath(), request);
}

// Leaves any other message in the socket.
std::optional<Challenge> PeekChallenge(const FileDescriptor& connection) {
  Challenge challenge{};
  const ssize_t size = recv(connection.get(), &challenge, sizeof(challenge), MSG_PEEK | MSG_TRUNC);
  return size == sizeof(challenge) ? std::optional(challenge) : std::nullopt;
}

// One for each thread, whose network namespace it inherits.
std::shared_ptr<RelayThread> GetRelayThread() {
  struct SharedThread {
    std::weak_ptr<RelayThread> thread;
    ProcessOwner owner;
  };
  SharedThread& shared = ThreadInstance<SharedThread>::GetObject();
  auto thread = shared.owner.IsInherited() ? nullptr : shared.thread.lock();
  if (thread == nullptr) {
    thread = std::make_shared<RelayThread>(Relay::Kind::kInProcess, Duration::zero());
    shared = {thread, {}};
  }
  return thread;
}

}  // namespace

std::unique_ptr<RelayedLane> RelayedLane::Connect(const lane::VerifiedOffer& offer,
                                                  const FileDescriptor& epoll) {
  std::unique_ptr<RelayedLane> lane(new RelayedLane(offer, epoll));
  lane->StartNextRequest();
  lane->connection_ = SendAgentRequest({lane->request_});
  return lane->connection_.is_open() ? std::move(lane) : nullptr;
}

void RelayedLane::StartNextRequest() {
  request_.signature = SignStatement(key_, lane::Statement::kClaim, ++request_.generation);
  challenge_.reset();
}

RelayedLane::~RelayedLane() {
  ReplaceDescriptor(watchdog_, FileDescriptor(), 0);
  ReplaceDescriptor(pending_connection_, FileDescriptor(), 0);
  // Before the relay thread may end, so that it tells the switch.
  Disconnect();
}

void RelayedLane::Unwatch(const FileDescriptor& descriptor) const {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor.get(), nullptr);
}

void RelayedLane::ReplaceDescriptor(FileDescriptor& descriptor, FileDescriptor replacement,
                                    uint32_t events) {
  // A forked process may hold the descriptor open, so closing it would end neither its events nor
  // its connection.
  Unwatch(descriptor);
  shutdown(descriptor.get(), SHUT_RDWR);
  std::swap(descriptor, replacement);
  epoll_event event{events, {.fd = descriptor.get()}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event);
}

RelayedLane::AttachResult RelayedLane::Attach() { return ContinueRequest(connection_, {}); }

RelayedLane::AttachResult RelayedLane::ContinueRequest(FileDescriptor& connection,
                                                       lane::RingPosition read_position) {
  // A message that arrived between the two reads below would be taken for a grant.
  if (!IsReadable(connection)) return AttachResult::kPending;
  if (!challenge_) {
    challenge_ = PeekChallenge(connection);
    if (!challenge_) return AdoptGrant(connection, read_position);
    ReplaceDescriptor(connection, ConnectLinkSocket(request_.switch_address), EPOLLIN);
  } else if (const std::optional<ReachSecret> secret = FetchReachSecret(connection, *challenge_)) {
    challenge_.reset();
    ReplaceDescriptor(connection, SendAgentRequest({request_, *secret}), EPOLLIN);
  } else if (errno != EAGAIN) {
    return AttachResult::kFailed;
  }
  return connection.is_open() ? AttachResult::kPending : AttachResult::kFailed;
}

RelayedLane::AttachResult RelayedLane::AdoptGrant(const FileDescriptor& connection,
                                                  lane::RingPosition read_position) {
  LaneGrant grant;
  std::array<FileDescriptor, LaneGrant::kDescriptorCount> descriptors;
  if (!lane::ReceiveMessage(connection, grant, descriptors))
    return errno == EAGAIN ? AttachResult::kPending : AttachResult::kFailed;
  if (grant.signature != SignStatement(key_, lane::Statement::kGrant, request_.generation))
    return AttachResult::kFailed;
  auto& [file, doorbell, watchdog] = descriptors;
  lane::Mapping mapping(file, GetOffsetIndex(request_.ticket));
  if (!mapping.is_mapped() || grant.generation != request_.generation) return AttachResult::kFailed;
  if (!mapping_.is_mapped()) {
    mapping_ = std::move(mapping);
    doorbell_ = std::move(doorbell);
  } else if (mapping_.MoveContents(std::move(mapping))) {
    // The earlier relay may have been writing the unread frames. The switch sends them again.
    lane::StoreHeader(mapping_.to_tenant().words + read_position.line * lane::kLineWords, 0);
    ReplaceDescriptor(doorbell_, std::move(doorbell), lane::kTenantDoorbellEvents);
  } else {
    return AttachResult::kFailed;
  }
  AdoptWatchdog(std::move(watchdog));
  mapping_.memory().to_tenant_control.relay_start =
      std::bit_cast<uint64_t>(RelayStart{read_position.frame_number, read_position.line,
                                         request_.generation & RelayStart::kGenerationMask});
  WakeSwitch();
  return AttachResult::kAttached;
}

void RelayedLane::AdoptWatchdog(FileDescriptor watchdog) {
  if (state_ == State::kAwaitingThread)
    return ReplaceDescriptor(watchdog_, std::move(watchdog), EPOLLIN);
  ReplaceDescriptor(watchdog_, FileDescriptor(), 0);
  // The registration outlives the descriptor, so an earlier lane may have left the same one.
  epoll_event event{EPOLLIN | EPOLLONESHOT, {.fd = kAgentStallEvent}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, watchdog.get(), &event) != 0)
    epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, watchdog.get(), &event);
}

bool RelayedLane::HasControlDescriptor(int descriptor) const {
  return descriptor == connection_.get() || descriptor == watchdog_.get() ||
         descriptor == pending_connection_.get();
}

bool RelayedLane::IsInterrupted() const {
  return state_ >= State::kAwaitingAgent || IsReadable(connection_);
}

bool RelayedLane::HandleControlEvent(lane::RingPosition read_position) {
  const AttachResult result = pending_connection_.is_open()
                                  ? ContinueRequest(pending_connection_, read_position)
                                  : AttachResult::kPending;
  if (result == AttachResult::kAttached) {
    Unwatch(pending_connection_);
    ReplaceDescriptor(connection_, std::exchange(pending_connection_, FileDescriptor()), EPOLLIN);
    state_ = state_ == State::kAwaitingThread ? State::kInProcess : State::kOnAgent;
    if (state_ == State::kOnAgent) relay_thread_.reset();
    failed_request_count_ = 0;
    return true;
  }
  if (result == AttachResult::kFailed) {
    if (state_ == State::kAwaitingThread)
      return ++failed_request_count_ < kMaxThreadRequestCount && AskThread();
    if (state_ == State::kAwaitingAgent) return AskThread();
    ReplaceDescriptor(pending_connection_, FileDescriptor(), 0);
    state_ = State::kInProcess;
  }
  const bool has_expired = IsReadable(watchdog_);
  switch (state_) {
    case State::kOnAgent:
      return !IsReadable(connection_) || AskThread();
    case State::kInProcess:
      if (IsReadable(connection_)) return AskThread();
      if (has_expired) AskAgent();
      return true;
    case State::kAskingAgent:
      // The switch cuts the thread off when it accepts the agent, whose grant then follows.
      if (IsReadable(connection_)) {
        state_ = State::kAwaitingAgent;
        Unwatch(connection_);
      } else if (has_expired && challenge_) {
        // The switch never answers if the agent's secret does not reach it.
        AskAgent();
      }
      RestartWatchdog(watchdog_,
                      state_ == State::kAwaitingAgent ? kWatchdogTimeout : kAgentSearchInterval);
      return true;
    case State::kAwaitingAgent:
      return !has_expired || AskThread();
    case State::kAwaitingThread:
      break;
  }
  return true;
}

void RelayedLane::AskAgent() {
  RestartWatchdog(watchdog_, kAgentSearchInterval);
  StartNextRequest();
  ReplaceDescriptor(pending_connection_, SendAgentRequest({request_}), EPOLLIN);
  state_ = pending_connection_.is_open() ? State::kAskingAgent : State::kInProcess;
}

bool RelayedLane::AskThread() {
  std::array<int, 2> pair = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0)
    return false;
  state_ = State::kAwaitingThread;
  Unwatch(connection_);
  Unwatch(watchdog_);
  StartNextRequest();
  ReplaceDescriptor(pending_connection_, FileDescriptor(pair[0]), EPOLLIN);
  if (relay_thread_ == nullptr) relay_thread_ = GetRelayThread();
  relay_thread_->AddClient({FileDescriptor(pair[1]), request_});
  return true;
}

}  // namespace capsule::relay
