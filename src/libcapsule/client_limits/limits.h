// The internal limits and timeouts of libcapsule. Those that callers see are in include/capsule.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/timing.h"

namespace capsule::client {

// ---- Control calls ----

// A longer timeout or probe_interval counts as this, so that no deadline overflows.
inline constexpr std::chrono::milliseconds kMaxClientDuration = std::chrono::days(100);
// A paused or partitioned replica never answers. After this long the next one gets the call too.
inline constexpr Duration kHedgeDelay = std::chrono::milliseconds(400);
// A replica that answers other calls is only busy, and hedging would multiply its load.
inline constexpr Duration kBusyHedgeDelay = std::chrono::milliseconds(4000);
// With this many attempts outstanding on the current replica, calls go to the least busy one.
inline constexpr uint32_t kMinSpreadAttemptCount = 16;
// For the call that tells a switch that its snapshot has arrived. Covers a failover.
inline constexpr Duration kSnapshotReleaseTimeout = std::chrono::seconds(2);
inline constexpr Duration kSlowCallThreshold = std::chrono::milliseconds(1000);
inline constexpr Duration kCallRetryDelayStep = std::chrono::milliseconds(10);
inline constexpr Duration kMaxCallRetryDelay = std::chrono::milliseconds(100);
inline constexpr Duration kDiscoveryInterval = std::chrono::milliseconds(2000);
// A heartbeat whose time differs more from the client's estimate causes a discovery.
inline constexpr Duration kMaxFleetClockError = std::chrono::milliseconds(200);
// A leader that this client cannot reach delays one burst of calls in this time.
inline constexpr Duration kLeaderAvoidanceTime = std::chrono::seconds(30);
// At exit, for RPC threads that are in a callback.
inline constexpr Duration kExitStopTimeout = std::chrono::seconds(5);

// ---- Watches and probes ----

// A replica sends a heartbeat every 2 s. No notice waits for this timeout while another replica's
// stream is open.
inline constexpr Duration kStreamSilenceTimeout = std::chrono::milliseconds(3500);
inline constexpr Duration kMaxWatchRetryDelay = std::chrono::seconds(1);
// When a whole fleet is unreachable, thousands of allocations ask for a refresh at once.
inline constexpr uint32_t kMaxRefreshCallCount = 16;
// The limit of ListAllocationsRequest.tokens.
inline constexpr size_t kMaxTokenCount = 4000;
// Bounds the replies that can be queued in the socket.
inline constexpr size_t kMaxProbesPerSend = 512;
// How long the thread reads replies before it checks for a stop request.
inline constexpr Duration kMaxProbeReceiveWait = std::chrono::milliseconds(5);

// ---- Slow paths ----

// The most that a timeout grows to with the round trip. Below the time of an unreachable notice.
inline constexpr Duration kMaxPathTimeout = std::chrono::milliseconds(500);
// Up to this excess over its shortest round trip, a path counts as having no queue.
inline constexpr Duration kIgnoredQueueDelay = std::chrono::milliseconds(10);
inline constexpr Duration kMaxSendInterval = std::chrono::milliseconds(100);

// ---- Congestion window ----

inline constexpr Duration kMaxDelayForGrowth = std::chrono::milliseconds(2);
// In datagrams, while lanes to another host are set up.
inline constexpr uint32_t kSetUpWindow = 2;
inline constexpr Duration kQueueDetectionDuration = std::chrono::milliseconds(400);
inline constexpr Duration kMaxSetUpDuration = std::chrono::seconds(5);
// Meanwhile, each send is followed by a pause of this many times the excess over
// kIgnoredQueueDelay.
inline constexpr int kSetUpPauseFactor = 16;

// ---- Credits ----

inline constexpr Duration kCreditInterval = std::chrono::milliseconds(10);
// While the pending capsules have reached the limit.
inline constexpr Duration kMinCreditInterval = std::chrono::milliseconds(1);
inline constexpr Duration kTargetQueueDelay = std::chrono::microseconds(500);
// A queue may hold a capsule for this fraction of ChannelOptions::timeout: that of an endpoint, of
// a slow path, or of the capsules that wait for a credit.
inline constexpr int kQueueTimeoutDivisor = 8;
// An endpoint that serves 64 forwards within the timeout survives a burst.
inline constexpr uint32_t kInitialCredits = 64;
inline constexpr uint32_t kMinCredits = 32;
// A sender that never has more capsules pending for an allocation is never refused.
inline constexpr uint32_t kMaxUncongestedCount = 256;

// ---- Lanes ----

inline constexpr Duration kLaneCheckInterval = std::chrono::milliseconds(10);
// Between the first requests for a lane to another host. It doubles twice.
inline constexpr Duration kRemoteLaneRequestInterval = std::chrono::milliseconds(100);
// A switch does not signal that a full ring has room again.
inline constexpr Duration kLaneBacklogInterval = std::chrono::microseconds(100);
// After ReplyStatus::kNeedsUdp. The duration doubles while the answer stays the same.
inline constexpr Duration kMinUdpFallbackDuration = std::chrono::milliseconds(10);
inline constexpr Duration kMaxUdpFallbackDuration = std::chrono::milliseconds(320);
// For an endpoint's replies that found a full ring.
inline constexpr Duration kMinReplyRetryDelay = std::chrono::microseconds(200);
inline constexpr Duration kMaxReplyRetryDelay = std::chrono::milliseconds(20);

// ---- Parked capsules ----

inline constexpr Duration kMinProbeDelay = std::chrono::microseconds(50);
inline constexpr Duration kMaxProbeDelay = std::chrono::milliseconds(20);

// ---- Retransmission timer ----

inline constexpr Duration kInitialRetransmissionTimeout = std::chrono::milliseconds(10);
inline constexpr Duration kMaxRetransmissionFloor = std::chrono::milliseconds(50);
// About the time that a sleeping peer takes to wake.
inline constexpr Duration kMinRetransmissionMargin = std::chrono::microseconds(50);

}  // namespace capsule::client

namespace capsule::services {

// ---- The cache ----

// The longest that the destructor waits for an idle thread.
inline constexpr std::chrono::milliseconds kStopCheckInterval{50};
// The longest that the destructor waits for a silent switch, and for one that throttles.
inline constexpr std::chrono::milliseconds kCloseTimeout{100};
inline constexpr std::chrono::seconds kMaxCloseDuration{2};
// The answer to a store read that took this long is kept for the client's further attempts.
inline constexpr std::chrono::microseconds kSlowReadDuration{100};
inline constexpr std::chrono::seconds kKeptAnswerLifetime{60};
inline constexpr size_t kMaxKeptAnswerCount = 8192;
// Of one origin.
inline constexpr size_t kMaxQueuedReadCount = 65'536;
// Each store of CacheServer::ServeConcurrently has a thread.
inline constexpr size_t kMaxStoreCount = 1024;
// The large values that one origin holds for their transfers, and how many of a client's timeouts
// an idle transfer lasts.
inline constexpr size_t kMaxTransferBytes = 256 << 20;
inline constexpr int kTransferTimeoutCount = 2;
// The transfers that wait for room at one origin.
inline constexpr size_t kMaxQueuedTransferCount = 65'536;
// While transfers wait for room, a client that is silent for this long counts as gone.
inline constexpr Duration kTransferIdleTimeout = std::chrono::milliseconds(500);
// The longest time for which room is reserved for a client that reads the store again.
inline constexpr Duration kMaxRefetchDuration = std::chrono::seconds(5);
// A step's datagrams fit the default receive buffer of a socket.
inline constexpr size_t kMaxPartsPerStep = 64;
// In a new epoch, the requests to an origin without a lease wait this long for the allocator.
inline constexpr std::chrono::milliseconds kConfirmationTimeout{500};
// Below the default timeout of a client, which thus learns that its write was not applied.
inline constexpr std::chrono::milliseconds kInvalidationTimeout{800};

// ---- The load balancer ----

inline constexpr std::chrono::milliseconds kDefaultIdleTimeout = std::chrono::seconds(30);
inline constexpr std::chrono::milliseconds kMaxIdleTimeout = std::chrono::hours(24);
// After a failure to restore the pool.
inline constexpr std::chrono::milliseconds kRestoreRetryInterval{50};
// For a change that conflicts with those of other processes.
inline constexpr std::chrono::seconds kConflictTimeout{10};
inline constexpr std::chrono::milliseconds kConflictRetryInterval{10};
// A scan that a later pool has interrupted waits this long for the record of that pool.
inline constexpr std::chrono::seconds kLaterPoolTimeout{2};
inline constexpr uint32_t kMaxPendingCapsules = 128;
inline constexpr uint32_t kMaxScanRestarts = 50;
// An update fails when only throttled capsules have completed for both of these.
inline constexpr uint32_t kMaxConsecutiveThrottledCount = 10'000;
inline constexpr std::chrono::seconds kThrottledUpdateTimeout{10};
// An update whose background capsules are throttled for this long sends ordinary ones for as long.
inline constexpr std::chrono::milliseconds kUpdateStarvationTimeout{500};
// Leaves some of the tenant's packet rate to its traffic.
inline constexpr std::chrono::milliseconds kThrottledUpdateDelay{1};

// ---- Cache control ----

// For this long after a proof that it is the owner, an origin may answer without the switch.
inline constexpr Duration kOriginLeaseDuration = std::chrono::seconds(5);

// For each step. Covers the start of a new epoch.
inline constexpr std::chrono::seconds kCacheControlTimeout{5};
inline constexpr std::chrono::milliseconds kCacheControlRetryDelay{10};
// Clock rates may be 5% off.
inline constexpr Duration kLeaseExpiryDelay = kOriginLeaseDuration * 112 / 100;

// ---- Cache sizing ----

// A read sends the samples before it once they are this old, although they do not fill a capsule.
inline constexpr std::chrono::milliseconds kSampleSendInterval{250};
// An origin drops samples beyond this many each second, after a burst of this duration's worth.
inline constexpr int64_t kMaxSampleRate = 50'000;
inline constexpr Duration kSampleBurstDuration = std::chrono::seconds(10);

}  // namespace capsule::services

namespace capsule {

// ---- Channel ----

// Keeps deadline arithmetic from overflowing.
inline constexpr std::chrono::hours kMaxChannelDuration{24};
inline constexpr std::chrono::milliseconds kOfferCheckInterval{1};

// ---- Channel bypass ----

// A capsule with Bypass::kIfUnavailable waits at least this long for its switch.
inline constexpr std::chrono::milliseconds kBypassDelay{100};
// Between the reads of one record that Allocation::ConfirmRecord starts.
inline constexpr std::chrono::milliseconds kMinRecordReadInterval{5};
// For the capsules that wait for such a read, or for the return or the loss of their switch.
inline constexpr std::chrono::milliseconds kBypassDecisionInterval{1};
// A check visits every entry.
inline constexpr std::chrono::milliseconds kBypassCheckInterval{10};

// ---- Channel refusal ----

// A denied capsule waits this long, in case the watch is bringing a rotated token.
inline constexpr std::chrono::milliseconds kDeniedTimeout{100};

// ---- Channel retransmit ----

// A backlog of one switch must not delay the capsules of the others. One Poll therefore completes
// or resends one overdue capsule for each interval since the last Poll, and at least the minimum.
inline constexpr std::chrono::microseconds kOverdueCapsuleInterval{4};
inline constexpr Duration kMinBackoffLimit = std::chrono::milliseconds(125);
inline constexpr Duration kMinSilenceDuration = std::chrono::milliseconds(50);

// ---- Channel send ----

// A channel asks for another sender ID after this long without a send. A switch may forget one
// after twice as long, and would then refuse capsules that are sent only once.
inline constexpr Duration kSenderIdIdleTimeout = std::chrono::seconds(30);
// A sampled capsule without a reply keeps its entry for this long.
inline constexpr Duration kOneWaySampleLifetime = std::chrono::milliseconds(250);
inline constexpr Duration kOneWayCheckInterval = std::chrono::milliseconds(1);
// For Channel::Flush.
inline constexpr Duration kMaxSenderIdWait = std::chrono::milliseconds(50);

// ---- Endpoint receive ----

// Forwards whose switch answers no query are dropped after at least this long.
inline constexpr Duration kForwardHoldTimeout = std::chrono::seconds(10);

}  // namespace capsule
