#include "relay/relayed_lane.h"

#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <bit>
#include <map>

#include "base/fork.h"
#include "base/host_addresses.h"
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

// Identifies the network namespace of `socket`, which must be the caller's.
uint64_t GetNamespaceId(const FileDescriptor& socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  // Before Linux 5.14 a thread stands for its namespace.
  return getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie
                                                                                    : gettid();
}

// The last secret that this process has fetched from each switch. While the agent accepts it,
// further lanes need no connection to that switch, which takes a dozen packets.
class FetchedSecrets {
 public:
  static ReachSecret Find(const FileDescriptor& socket, Word switch_address) {
    const Key key(GetNamespaceId(socket), switch_address);
    const std::scoped_lock lock(mutex_);
    return secrets_ != nullptr && secrets_->contains(key) ? secrets_->at(key) : ReachSecret{};
  }

  static void Add(const FileDescriptor& socket, Word switch_address, const ReachSecret& secret) {
    const Key key(GetNamespaceId(socket), switch_address);
    const std::scoped_lock lock(mutex_);
    if (secrets_ == nullptr) secrets_ = new Map;
    if (secrets_->size() == kMaxCount) secrets_->clear();
    (*secrets_)[key] = secret;
  }

 private:
  using Key = std::pair<uint64_t, Word>;
  using Map = std::map<Key, ReachSecret>;
  static constexpr size_t kMaxCount = 4096;

  static constinit inline ForkSafeMutex mutex_;
  static constinit inline Map* secrets_ = nullptr;
};

FileDescriptor SendAgentRequest(const LaneRequest& request) {
  FileDescriptor connection = lane::ConnectTo(lane::GetAgentSocketPath());
  const AgentRequest message{request, FetchedSecrets::Find(connection, request.switch_address)};
  return lane::SendMessage(connection, message) ? std::move(connection) : FileDescriptor();
}

// Returns nothing unless the next message has the size of a `Value`. The message stays.
template <typename Value>
std::optional<Value> PeekValue(const FileDescriptor& connection) {
  Value value{};
  const ssize_t size = recv(connection.get(), &value, sizeof(value), MSG_PEEK | MSG_TRUNC);
  return size == sizeof(value) ? std::optional(value) : std::nullopt;
}

// A thread inherits the network namespace and the cores of its creator. So callers share one if
// they agree in both. `socket` must be the caller's. Returns null if resources are lacking.
std::shared_ptr<RelayThread> GetRelayThread(const FileDescriptor& socket) {
  struct SharedThread {
    uint64_t namespace_id = 0;
    cpu_set_t cores = {};
    std::weak_ptr<RelayThread> thread;
    ProcessOwner owner;
  };
  static constinit ForkSafeMutex mutex;
  static constinit std::vector<SharedThread>* threads = nullptr;

  SharedThread caller;
  caller.namespace_id = GetNamespaceId(socket);
  sched_getaffinity(0, sizeof(caller.cores), &caller.cores);

  const std::scoped_lock lock(mutex);
  if (threads == nullptr) threads = new std::vector<SharedThread>;
  std::erase_if(*threads, [](const SharedThread& shared) {
    return shared.owner.IsInherited() || shared.thread.expired();
  });
  for (const SharedThread& shared : *threads) {
    if (shared.namespace_id != caller.namespace_id || !CPU_EQUAL(&shared.cores, &caller.cores)) {
      continue;
    }
    if (auto thread = shared.thread.lock()) return thread;
  }
  const std::shared_ptr<RelayThread> thread =
      RelayThread::Start(Relay::Kind::kInProcess, Duration::zero()).value_or(nullptr);
  caller.thread = thread;
  threads->push_back(std::move(caller));
  return thread;
}

}  // namespace

std::unique_ptr<RelayedLane> RelayedLane::Connect(const lane::VerifiedOffer& offer,
                                                  const FileDescriptor& epoll) {
  // Its own relay could not continue the lane.
  if (!lane::CreateLaneFile().is_open()) return nullptr;
  std::unique_ptr<RelayedLane> lane(new RelayedLane(offer, epoll));
  lane->StartNextRequest();
  lane->connection_ = SendAgentRequest(lane->request_);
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

void RelayedLane::Watch(const FileDescriptor& descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor.get()}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event);
}

void RelayedLane::Unwatch(const FileDescriptor& descriptor) const {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor.get(), nullptr);
}

void RelayedLane::ReplaceDescriptor(FileDescriptor& descriptor, FileDescriptor replacement,
                                    uint32_t events) {
  // A forked process may hold the descriptor open, so closing it would end neither its events nor
  // its connection.
  Unwatch(descriptor);
  lane::ShutDownConnection(descriptor);
  std::swap(descriptor, replacement);
  Watch(descriptor, events);
}

RelayedLane::AttachResult RelayedLane::Attach() {
  // A message that arrived after the peek would be taken for a grant.
  if (!IsReadable(connection_)) return AttachResult::kPending;
  if (state_ == State::kOnAgent && !challenge_ &&
      PeekValue<EndReason>(connection_) == EndReason::kOtherSource &&
      IsLocalIp(wire::UnpackAddress(request_.ticket.peer).ip)) {
    // A container has an IP of its own. The switch has not redeemed the ticket.
    request_.generation = 0;
    if (!AskThread() || state_ != State::kAwaitingThread) return AttachResult::kFailed;
    AdoptPendingConnection();
    return AttachResult::kPending;
  }
  const AttachResult result = ContinueRequest(connection_, {});
  if (result == AttachResult::kAttached && state_ == State::kAwaitingThread)
    state_ = State::kInProcess;
  return result;
}

void RelayedLane::AdoptPendingConnection() {
  Unwatch(pending_connection_);
  ReplaceDescriptor(connection_, std::exchange(pending_connection_, FileDescriptor()), EPOLLIN);
}

RelayedLane::AttachResult RelayedLane::ContinueRequest(FileDescriptor& connection,
                                                       lane::RingPosition read_position) {
  // A message that arrived between the two reads below would be taken for a grant.
  if (!IsReadable(connection)) return AttachResult::kPending;
  if (!challenge_) {
    challenge_ = PeekValue<Challenge>(connection);
    if (!challenge_) return AdoptGrant(connection, read_position);
    ReplaceDescriptor(connection, ConnectLinkSocket(request_.switch_address), EPOLLIN);
  } else if (const std::optional<ReachSecret> secret = FetchReachSecret(connection, *challenge_)) {
    challenge_.reset();
    FetchedSecrets::Add(connection, request_.switch_address, *secret);
    ReplaceDescriptor(connection, SendAgentRequest(request_), EPOLLIN);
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
  epoll_event event{EPOLLIN | EPOLLET, {.fd = kAgentStallEvent}};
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

std::optional<lane::RingPosition> RelayedLane::RevokeUnsentFrames() {
  // The relay may have zeroed the memory since.
  if (has_disconnected()) return std::nullopt;
  return mapping_.memory().to_switch_control.unsent_position.exchange(lane::kRevokedPosition);
}

uint32_t RelayedLane::GetAgentHeartbeatCount() const {
  return mapping_.memory().to_switch_control.relay_heartbeat_count;
}

bool RelayedLane::StartTimer(Duration timeout) {
  ReplaceDescriptor(watchdog_, FileDescriptor(), 0);
  ReplaceDescriptor(watchdog_, std::move(*StartWatchdog(timeout)), EPOLLIN);
  return watchdog_.is_open();
}

bool RelayedLane::HandleAgentStall() {
  if (state_ != State::kOnAgent) return true;
  state_ = State::kSuspectingAgent;
  has_relay_event_ = true;
  agent_heartbeat_count_ = GetAgentHeartbeatCount();
  return StartTimer(kStallConfirmationTimeout) || AskThread();
}

bool RelayedLane::StayIfAgentHasResumed() {
  // Between two heartbeats the agent has restarted its watchdog, which can expire again.
  if (GetAgentHeartbeatCount() - agent_heartbeat_count_ < 2) return false;
  ReplaceDescriptor(watchdog_, FileDescriptor(), 0);
  Watch(connection_, EPOLLIN);
  state_ = State::kOnAgent;
  resource_deadline_.reset();
  return true;
}

bool RelayedLane::HandleControlEvent(lane::RingPosition read_position) {
  const bool was_changing = IsChangingRelay();
  const bool is_open = AdvanceState(read_position);
  has_relay_event_ |= was_changing || IsChangingRelay();
  return is_open;
}

bool RelayedLane::AdvanceState(lane::RingPosition read_position) {
  if (!IsReadable(pending_connection_)) return CheckRelay();
  const std::optional<EndReason> reason = PeekValue<EndReason>(pending_connection_);
  const AttachResult result = ContinueRequest(pending_connection_, read_position);
  if (result == AttachResult::kPending) return CheckRelay();
  if (result == AttachResult::kFailed) return HandleFailedRequest(reason);
  AdoptPendingConnection();
  state_ = state_ == State::kAwaitingThread ? State::kInProcess : State::kOnAgent;
  if (state_ == State::kOnAgent) {
    relay_thread_.reset();
    segment_size_ = SegmentSize::kInterface;
  }
  failed_request_count_ = 0;
  resource_deadline_.reset();
  return true;
}

bool RelayedLane::HandleFailedRequest(std::optional<EndReason> reason) {
  if (state_ == State::kAwaitingAgent) return AskThread();
  if (state_ == State::kAskingAgent) {
    ReplaceDescriptor(pending_connection_, FileDescriptor(), 0);
    state_ = State::kInProcess;
    return CheckRelay();
  }
  if (reason.value_or(EndReason::kNoResources) == EndReason::kNoResources) return AwaitResources();
  return ++failed_request_count_ < kMaxThreadRequestCount && AskThread();
}

bool RelayedLane::CheckRelay() {
  const bool has_expired = IsReadable(watchdog_);
  switch (state_) {
    case State::kOnAgent:
      return !IsReadable(connection_) || AskThread();
    case State::kSuspectingAgent:
      if (IsReadable(connection_)) return AskThread();
      return !has_expired || StayIfAgentHasResumed() || AskThread();
    case State::kInProcess:
      if (IsReadable(connection_)) return AskThread();
      if (has_expired) AskAgent();
      return true;
    case State::kAskingAgent:
      if (IsReadable(connection_)) {
        // The switch cuts the thread off when it accepts the agent, whose grant then follows.
        if (PeekValue<EndReason>(connection_) != EndReason::kStreamEnded) return AskThread();
        state_ = State::kAwaitingAgent;
        Unwatch(connection_);
        RestartWatchdog(watchdog_, kWatchdogTimeout);
      } else if (has_expired) {
        RestartWatchdog(watchdog_, kAgentSearchInterval);
        // The switch never answers if the agent's secret does not reach it.
        if (challenge_) AskAgent();
      }
      return true;
    case State::kAwaitingAgent:
      return !has_expired || AskThread();
    case State::kAwaitingThread:
      break;
    case State::kAwaitingResources:
      if (!has_expired) return true;
      if (!IsReadable(connection_)) return StayIfAgentHasResumed() || AskThread();
      AskAgent();
      if (!pending_connection_.is_open()) return AskThread();
      state_ = State::kAwaitingAgent;
      break;
  }
  return true;
}

void RelayedLane::AskAgent() {
  RestartWatchdog(watchdog_, kAgentSearchInterval);
  StartNextRequest();
  ReplaceDescriptor(pending_connection_, SendAgentRequest(request_), EPOLLIN);
  state_ = pending_connection_.is_open() ? State::kAskingAgent : State::kInProcess;
}

bool RelayedLane::AskThread() {
  auto tunnel_use = LinkConnector::TunnelUse::kAfterTcp;
  if (PeekValue<EndReason>(connection_) == EndReason::kLinkBroken) {
    segment_size_ = SegmentSize::kSmall;
    // A repeated request may follow a tunnel that has failed.
    if (state_ < State::kAwaitingThread) tunnel_use = LinkConnector::TunnelUse::kFirst;
  }
  Unwatch(connection_);
  ReplaceDescriptor(watchdog_, FileDescriptor(), 0);
  std::array<int, 2> pair = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0)
    return AwaitResources();
  StartNextRequest();
  ReplaceDescriptor(pending_connection_, FileDescriptor(pair[0]), EPOLLIN);
  LaneClient client{.connection = FileDescriptor(pair[1]),
                    .request = request_,
                    .segment_size = segment_size_,
                    .tunnel_use = tunnel_use};
  if (relay_thread_ == nullptr) relay_thread_ = GetRelayThread(pending_connection_);
  if (relay_thread_ == nullptr) return AwaitResources();
  state_ = State::kAwaitingThread;
  relay_thread_->AddClient(std::move(client));
  return true;
}

bool RelayedLane::AwaitResources() {
  state_ = State::kAwaitingResources;
  ReplaceDescriptor(pending_connection_, FileDescriptor(), 0);
  relay_thread_.reset();
  const TimePoint now = Clock::now();
  if (!resource_deadline_) resource_deadline_ = now + kResourceTimeout;
  return now < *resource_deadline_ && StartTimer(kResourceRetryInterval);
}

}  // namespace capsule::relay
