// The data channel: sends capsules to switches and matches their replies.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "capsule/address.h"
#include "capsule/allocation.h"
#include "capsule/limits.h"
#include "capsule/outcome.h"
#include "capsule/program.h"

namespace capsule {

enum class Outcome : uint8_t {
  // Executed. The switch replied.
  kReplied,
  // Executed and forwarded. The endpoint replied.
  kEndpointReplied,
  // Executed up to an instruction that faulted. Its earlier writes remain.
  kFaulted,
  // Unknown: the capsule had Request::expect_reply == false and was sent.
  kSent,
  // Unknown: no reply arrived within ChannelOptions::timeout.
  kTimeout,
  // Unknown: every handle of the allocation was destroyed before the capsule completed.
  kCancelled,
  // The epoch of the capsule is lost, with any effect of the capsule. See Allocation::AdoptEpoch.
  kLost,
  // Not executed: the tenant exceeded its rate limit.
  kThrottled,
  // Not executed: the allocation was moving, paused or without a switch until the timeout.
  kUnavailable,
  // Not executed: the allocation is deleted, or the token is wrong. A switch does not answer a
  // source outside the tenant's networks, so that gives kTimeout.
  kRejected,
  // Not executed: the capsule is too large, or the program does not fit the allocation.
  kInvalid,
  // Not executed: the process inherited the channel or the allocation handle through fork.
  kInherited,
};

// Returns a snake_case name, such as "endpoint_replied".
std::string_view GetOutcomeName(Outcome outcome);

// Whether the channel skips the switch, and itself sends an endpoint the forward.
enum class Bypass : uint8_t {
  kNever,
  // Unless Allocation::IsSwitchAvailable(), and after 100 ms without an answer of the switch.
  // On a slow network that time grows to at most 500 ms. Requires `idempotent`.
  kIfUnavailable,
  kAlways,
  // The capsule is not sent until Allocation::IsSwitchAvailable(), and bypasses the switch if its
  // epoch is lost first. Requires that it is not `idempotent`.
  kIfLost,
};

struct Request {
  // Copied by Submit.
  std::span<const Word> arguments{};
  // Opaque bytes that the switch passes to the endpoint of a forward, at most kMaxPayloadBytes.
  // Copied by Submit.
  std::string_view payload{};
  // Returned in Completion::tag.
  uint64_t tag = 0;
  // Executing the capsule twice is harmless. Every capsule survives packet loss. This one is also
  // executed anew after retry_interval if its reply cannot be recovered, as when its endpoint died.
  bool idempotent = false;
  // False for a capsule that ends in a drop, or in a forward that no endpoint answers. It is
  // sent once, so the network may lose it.
  bool expect_reply = true;
  // The switch answers with Completion::trace, also after a forward or a drop.
  bool trace = false;
  // For a service that carries on without its switch. A bypass works in a lost epoch too.
  Bypass bypass = Bypass::kNever;
  // Into AllocationSpec::endpoints.
  uint8_t bypass_endpoint_index = 0;
  // Becomes Forward::words. Copied by Submit.
  std::span<const Word> bypass_words{};
  // For kAlways and kIfLost, without `idempotent`: the AllocationInfo::revision from which the
  // endpoint was chosen. The bypass then waits for Allocation::ConfirmRecord. If the switch returns
  // first or the record has changed, the capsule is treated as kIfLost. After a loss it completes
  // with Outcome::kLost if metadata_version has changed.
  std::optional<uint64_t> bypass_revision{};
  // The switch throttles the capsule once the tenant has used 20% of its burst, which leaves the
  // packet rate to the tenant's other capsules.
  bool is_background = false;
  // The capsule finishes work that was admitted earlier, as a cache's fill does. It needs no
  // credit.
  bool is_follow_up = false;
  // For a program that replies, without any effect, only while it cannot forward yet. The channel
  // treats that reply as ReplyStatus::kBusy: it sends the capsule again until the timeout.
  bool retry_on_reply = false;
  // The channel treats ReplyStatus::kThrottled as kBusy, and the switch then admits the capsule
  // before the tenant's others. For the few capsules of an endpoint that finish a request which has
  // passed the rate limit.
  bool retry_on_throttle = false;
};

// The views are valid until the next Poll or Call on the channel. Submit does not invalidate them.
struct Completion {
  uint64_t tag = 0;
  Outcome outcome = Outcome::kTimeout;
  // How many times a switch was asked to execute the capsule, without retransmissions. At most 255.
  uint8_t attempt_count = 0;
  // The last answer of a switch, such as the kind of a fault. kOk if there was none.
  ReplyStatus status = ReplyStatus::kOk;
  // Where the program stopped.
  uint8_t instruction_index = 0;
  uint32_t epoch = 0;
  // The layout version that executed the capsule. 0 without a reply.
  uint32_t version = 0;
  std::span<const Word> results{};
  // From the endpoint.
  std::string_view payload{};
  std::span<const TraceStep> trace{};
  // The endpoint replied to a bypass, so no switch took part.
  bool bypassed = false;

  bool IsOk() const { return outcome <= Outcome::kEndpointReplied; }
};

// OK for a reply or kSent. Otherwise an error that says what happened and what to do.
absl::Status ToStatus(const Completion& completion);

struct ChannelOptions {
  // A switch's batch is sent when it has this many capsules. 1: one datagram and send for each.
  uint32_t max_batch = 64;
  // Poll sends a partial batch once its first capsule has waited this long. While earlier ones are
  // unanswered, a congested network can delay it by up to 100 ms.
  std::chrono::microseconds max_fill_delay{0};
  // How long an attempt waits for its reply. None starts later than this after the first.
  std::chrono::milliseconds timeout{1000};
  // Before an idempotent capsule without a reply is executed anew. It doubles twice.
  std::chrono::milliseconds retry_interval{50};
  // Submit refuses capsules beyond this many incomplete ones. The last sixteenth is for follow-ups
  // and for switches with fewer capsules than that. Memory grows with actual use.
  uint32_t max_pending = 65536;
  // The default is any interface and any port.
  Address local_address{};
};

struct ChannelCounters {
  uint64_t submitted = 0;
  // Attempts, without retransmissions.
  uint64_t sent = 0;
  // Batches passed to the kernel. sent / batches is the mean batch size.
  uint64_t batches = 0;
  uint64_t redirects = 0;
  // Replies to a capsule that had already completed.
  uint64_t duplicate_replies = 0;
  uint64_t malformed_datagrams = 0;
  uint64_t retransmitted_datagrams = 0;
  // Datagrams that were answered only because of a retransmission.
  uint64_t recovered_datagrams = 0;
};

namespace client {
class EpochLimit;
}  // namespace client

// One UDP socket for any number of allocations and switches. Not thread-safe: use one channel for
// each thread. No method allocates or locks in the steady state.
//
// Every submitted capsule completes exactly once, and executes at most once unless it is marked
// idempotent. The channel retransmits what the network loses, follows moves, and sends no faster
// than the path to each switch carries. Capsules may execute and complete in any order.
class Channel {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  static absl::StatusOr<std::unique_ptr<Channel>> Open(const ChannelOptions& options = {});
  ~Channel();

  // Queues a capsule and sends its batch if that is full. `program` must stay alive and at the same
  // address until the capsule completes. Returns false, with no completion and no execution, if the
  // allocation has no credit because its switch or its endpoint is overloaded, near max_pending,
  // and beyond half of that while the switch does not answer: call Poll, and submit it again.
  [[nodiscard]] bool Submit(const Allocation& allocation, const Program& program,
                            const Request& request);
  // Sends every partial batch, as far as the congestion windows allow. Poll sends the rest. The
  // first capsules for a switch need a round trip before they leave, for which Flush waits up to 50
  // ms.
  void Flush();
  // Sends what is due, receives replies and expires timeouts. Waits up to `timeout` for the first
  // completion. The result is valid until the next Poll or Call.
  std::span<const Completion> Poll(std::chrono::nanoseconds timeout = {});

  // Sends one capsule, with every partial batch, and waits for it. Completions of other capsules
  // are kept for the next Poll.
  Completion Call(const Allocation& allocation, const Program& program, const Request& request);

  // For a thread that submits to many channels in turn: call it for up to about 64, and then their
  // Submit. Their cache misses then overlap.
  static void PrefetchSubmit(std::span<const Channel* const> channels);
  // The same for polling, which a Poller does faster: call PrefetchPoll for all channels, then
  // NeedsPoll for all, then Poll for those that need it.
  void PrefetchPoll() const;
  // Returns false if Poll would do nothing at `now`, a recent reading of the clock.
  bool NeedsPoll(TimePoint now);

  // For an event loop: call Poll when the descriptor is readable and at the deadline.
  // It is -1 in a process that inherited the channel through fork.
  int GetFileDescriptor() const;
  // When Poll may next have work without a reply. Absent when no capsule is pending. A loop that
  // uses it must do so before each wait: on a busy thread it can be due in place of a readable
  // descriptor.
  std::optional<TimePoint> GetNextDeadline() const;
  // Submitted capsules whose completion has not been returned.
  size_t GetPendingCount() const;
  // ChannelOptions::timeout.
  std::chrono::milliseconds GetTimeout() const;
  const ChannelCounters& GetCounters() const;
  Address GetLocalAddress() const;

 private:
  friend class Poller;
  friend class client::EpochLimit;
  class Impl;
  explicit Channel(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule
