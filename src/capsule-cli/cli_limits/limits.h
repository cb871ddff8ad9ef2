// The limits and timeouts of the `capsule` command, by component.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/timing.h"

namespace capsule::cli {

// ---- Input ----

inline constexpr size_t kMaxProgramFileBytes = 1 << 20;
inline constexpr double kMaxSeconds = 86400;
// A whole switch, with indentation.
inline constexpr size_t kMaxSnapshotFileBytes = 64 << 20;
inline constexpr int kMaxSnapshotNestingDepth = 8;
// A /16.
inline constexpr uint32_t kMaxSourceHostMask = 0xffff;

// ---- Commands that wait ----

inline constexpr std::chrono::milliseconds kInterruptCheckInterval{100};
inline constexpr std::chrono::milliseconds kSwitchPollInterval{100};
inline constexpr std::chrono::seconds kJoinTimeout{10};
// A recovery commits up to 16,384 lost tenant changes. Each attempt continues the previous one.
inline constexpr std::chrono::seconds kRecoverFleetTimeout{300};

// ---- Supervising nodes ----

inline constexpr Duration kExitCheckInterval = std::chrono::milliseconds(50);
// Between two restarts of one node.
inline constexpr Duration kMinRestartInterval = std::chrono::milliseconds(500);
inline constexpr Duration kHostPlacementInterval = std::chrono::milliseconds(50);
inline constexpr Duration kRecoveryTimeout = std::chrono::seconds(20);
inline constexpr Duration kLauncherStopTimeout = std::chrono::seconds(30);
inline constexpr size_t kMaxLauncherMessageBytes = size_t{16} << 20;

}  // namespace capsule::cli

namespace capsule::udp_proxy {

// ---- The UDP balancer ----

inline constexpr size_t kMaxFlowCount = 1'000'000;
// Source addresses are drawn at random. With 95% of them in use, 2 flows in a million find none.
inline constexpr int kMaxDrawCount = 256;
// They are drawn from enough ports for this many addresses for each flow, and at least the minimum.
inline constexpr size_t kAddressesPerFlow = 4;
inline constexpr size_t kMinPortCount = 4096;
// Multiples of this are left to other programs, so that proxies cannot take every ephemeral port.
inline constexpr uint16_t kReservedPortStride = 8;
inline constexpr int kMaxBindAttemptCount = 10;
// Then the other sockets have their turn.
inline constexpr int kMaxMessagesPerTurn = 64;
// For a pool that stores none.
inline constexpr std::chrono::milliseconds kDefaultProxyIdleTimeout = std::chrono::seconds(60);
// Of one capsule. An open flow then carries on, and a new one repeats its lookup.
inline constexpr std::chrono::milliseconds kLookupTimeout{100};
// A flow without a server waits this long for one. Its queued datagrams are then dropped.
inline constexpr std::chrono::seconds kQueueTimeout{3};
// After a longer pause of a proxy, or time without its switch, its open flows ask the switch again.
inline constexpr std::chrono::seconds kMaxUnobservedTime{1};
// A proxy writes another process's pool to a switch that has lacked it for this long.
inline constexpr std::chrono::milliseconds kPoolWriteDelay{500};
// A proxy reports to the switch at this interval whether it reaches a server.
inline constexpr std::chrono::milliseconds kHealthReportInterval{400};
// After a report that the switch did not answer.
inline constexpr std::chrono::milliseconds kHealthReportRetryInterval{50};
// A server is down after this many intervals in which no proxy has reported that it reaches it.
inline constexpr uint32_t kSuspicionIntervalCount = 5;
// Before an update of the pool is repeated after a failure.
inline constexpr std::chrono::milliseconds kMinPoolUpdateDelay{10};
inline constexpr std::chrono::milliseconds kMaxPoolUpdateDelay{500};
inline constexpr std::chrono::milliseconds kLookupRetryInterval{25};
inline constexpr size_t kMaxQueuedBytes = 32 << 20;
inline constexpr std::chrono::milliseconds kPeriodicTaskInterval{10};
inline constexpr std::chrono::seconds kReportInterval{10};
// The pin of an active flow is renewed this often.
inline constexpr int kRenewalsPerIdleTimeout = 10;
// After a throttled renewal it is only twice, for this many idle timeouts.
inline constexpr int kThrottledIdleTimeoutCount = 10;
inline constexpr std::chrono::milliseconds kRenewalRetryInterval{500};
// Leaves the channel to the lookups of new flows.
inline constexpr size_t kMaxPendingRenewalCount = 256;
// Linux sends a peer one ICMP error in this time.
inline constexpr std::chrono::seconds kIcmpInterval{1};
// Longer than the 3 s after which a host that does not answer ARP is reported.
inline constexpr std::chrono::milliseconds kMinQuietTime{3500};
inline constexpr std::chrono::seconds kMaxQuietTime{60};

}  // namespace capsule::udp_proxy

namespace capsule::memcached {

// ---- The memcached front end ----

// After a failed accept, such as at the limit of open files.
inline constexpr std::chrono::milliseconds kAcceptRetryDelay{10};
inline constexpr std::chrono::hours kMaxAgeLimit{24};
inline constexpr uint32_t kMaxThreadCount = 64;
inline constexpr std::chrono::milliseconds kLockPollInterval{10};
inline constexpr std::chrono::milliseconds kMaxYieldTime{1};
inline constexpr std::chrono::milliseconds kPollSuspensionTime{200};
// The keys or commands of one client that are in progress together.
inline constexpr size_t kMaxBatchSize = 128;
// Once a batch of reads holds this much data, its further large items are read again later.
inline constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// A batch with more meta gets of values takes a connection that can wait for its client.
inline constexpr size_t kMaxSharedValueCount = 2;
inline constexpr std::chrono::milliseconds kProgressCheckInterval{250};
// An origin connection with requests fails after this much silence, if the origin has answered the
// lock for kOriginRecoveryTime.
inline constexpr std::chrono::seconds kOriginSilenceTimeout{10};
inline constexpr std::chrono::seconds kOriginRecoveryTime{2};
// No batch starts while this much output is unsent.
inline constexpr size_t kMaxUnsentBytes = size_t{256} << 10;
// Covers the origin's coarse clock, and commands that it still executes after a connection failed.
inline constexpr std::chrono::seconds kSuspensionMargin{3};
// The origin sends once for each gets, so adjacent misses share one.
inline constexpr size_t kMaxKeysPerGets = 128;
inline constexpr size_t kMinReceiveBytes = 16384;
// A buffer that a large item grew past this size is released when it is empty.
inline constexpr size_t kMaxIdleBufferBytes = size_t{1} << 20;
inline constexpr size_t kMaxReplyLineBytes = 8192;
inline constexpr std::chrono::seconds kKeepAliveInterval{30};
// Longer than the start of a new epoch.
inline constexpr std::chrono::seconds kKeepAliveTimeout{3};
inline constexpr std::chrono::seconds kCreateRetryDelay{1};
inline constexpr std::chrono::milliseconds kMaxCallTimeout{3000};

// ---- Its lock on the origin ----

inline constexpr std::chrono::milliseconds kLockRenewalInterval{100};
inline constexpr std::chrono::seconds kLockLeaseDuration{1};
// The origin's clock advances in whole seconds, and by two at once when its timer is late.
inline constexpr std::chrono::seconds kOriginClockError{2};
// Others ignore a mark of this age on the origin's clock.
inline constexpr std::chrono::seconds kMarkLifetime{4};
inline constexpr std::chrono::seconds kMaxRenewalGap = kMarkLifetime - kOriginClockError;
inline constexpr std::chrono::seconds kConflictTimeout = kMarkLifetime + kOriginClockError;
inline constexpr std::chrono::seconds kLockReplyTimeout{3};
// Shorter than any idle_timeout of the origin.
inline constexpr std::chrono::milliseconds kSettingsReadInterval{500};
// Linux answers a SYN for an established connection at most twice a second.
inline constexpr std::chrono::milliseconds kSuspectResetInterval{600};
// A connection that outlasts this many resets is alive behind an address translation.
inline constexpr uint32_t kMaxSuspectResetCount = 10;

// ---- Item cache ----

// Longer than a scheduler stall. It bounds the delay that a dead switch adds to a request.
inline constexpr std::chrono::milliseconds kSwitchTimeout{150};
inline constexpr std::chrono::milliseconds kSwitchRetryInterval{20};
inline constexpr std::chrono::milliseconds kAllocationCheckInterval{10};

}  // namespace capsule::memcached

namespace capsule {

// ---- A local cluster ----

inline constexpr Duration kReadyPollInterval = std::chrono::milliseconds(25);
inline constexpr auto kReadyStatusTimeout = std::chrono::seconds(3);
inline constexpr Duration kEtcdReadTimeout = std::chrono::milliseconds(500);
inline constexpr Duration kLocalPlacementInterval = std::chrono::milliseconds(50);
inline constexpr Duration kNodeStopTimeout = std::chrono::seconds(5);
inline constexpr Duration kNodeStopPollInterval = std::chrono::microseconds(200);

// ---- Core balancer ----

// Of a turn without capsules. With the utilization u, a turn takes this time divided by 1 - u.
inline constexpr Duration kFixedTurnDuration = std::chrono::microseconds(8);

}  // namespace capsule

namespace capsule::loadgen {

// ---- Backend host ----

inline constexpr std::chrono::milliseconds kPollInterval{10};

// ---- Balancer driver ----

inline constexpr std::chrono::milliseconds kFlowIdleTimeout{4000};

// ---- Final checks ----

// Outlasts an allocator outage of ordinary length, so that few outcomes stay unknown.
inline constexpr std::chrono::seconds kControlTimeout{30};

// ---- Population workers ----

inline constexpr std::chrono::microseconds kWorkerPollInterval{200};

// ---- Process exchange ----

inline constexpr std::chrono::milliseconds kParentPollInterval{5};

inline constexpr std::chrono::milliseconds kExchangePollInterval{50};

// ---- Rebalancer ----

inline constexpr std::chrono::milliseconds kTenantTransferInterval{5};

// ---- Tenant session ----

inline constexpr std::chrono::milliseconds kExitCheckInterval{200};

}  // namespace capsule::loadgen
