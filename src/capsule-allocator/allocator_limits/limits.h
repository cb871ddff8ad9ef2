// The limits and timeouts of capsule-allocator, by component. base/timing.h has those that it
// shares with the switches, and rpc/server_limits.h those of its connections.
#pragma once

#include <absl/time/time.h>

#include <cstddef>
#include <cstdint>

#include "base/timing.h"

namespace capsule::allocator {

// ---- Elections ----

// The longest that the caller should leave between calls of Authority::Tick.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(10);
inline constexpr Duration kElectionPollInterval = std::chrono::milliseconds(60);
// Four renewal intervals.
inline constexpr Duration kElectionTimeout = std::chrono::milliseconds(400);
// When the store is back after an outage, a live leader renews, or postpones the election, within
// this time. Waiting a whole kElectionTimeout instead would add that to the store's own failover.
// See journal/store-failover.md.
inline constexpr Duration kRenewalGrace = std::chrono::milliseconds(60);
// Less than kElectionTimeout, so that it does not delay the takeover from a dead leader.
inline constexpr Duration kElectionPostponement = std::chrono::milliseconds(300);
// A little more than the interval of a leader's claims.
inline constexpr Duration kClaimDuration = kHeartbeatInterval + std::chrono::milliseconds(30);
// A replica that has not heard most replicas for this long claims no leadership, and ends its
// watches if it does not hear the leader either.
inline constexpr Duration kReplicaIsolationTimeout = std::chrono::milliseconds(250);
inline constexpr Duration kRankOneDelay = std::chrono::milliseconds(25);
// Longer than a campaign under load, so that two followers rarely collide.
inline constexpr Duration kDelayPerLaterRank = std::chrono::milliseconds(100);
// How long the preferred leader has to start before another replica takes a new ledger.
inline constexpr Duration kBootstrapTimeout = std::chrono::milliseconds(1000);
// After this long without a commit, waiting clients are better off trying another replica.
inline constexpr Duration kCommitTimeout = std::chrono::seconds(2);
inline constexpr Duration kDamagedLedgerBackoff = std::chrono::seconds(5);

// ---- The ledger ----

inline constexpr Duration kRenewalInterval = std::chrono::milliseconds(100);
// Below store::kMaxTransactionOperations, which includes the head, and etcd's 1.5 MiB.
inline constexpr size_t kMaxTransactionKeys = 1000;
inline constexpr size_t kMaxTransactionBytes = size_t{768} * 1024;
inline constexpr size_t kMaxDeferredMutations = 32;
// A total that changes is stored this much later.
inline constexpr Duration kUsageWriteDelay = std::chrono::seconds(5);

// ---- Switch quorums ----

// After this long, a change that waits for a quorum is answered with the reason, and is repeated.
inline constexpr Duration kQuorumTimeout = std::chrono::milliseconds(500);
// A switch stays out of the voters and grantors for this long after each attempt to remove it.
inline constexpr Duration kRemovalAttemptDuration = std::chrono::seconds(2);

// ---- Switch failures ----
// These share the 2 s within which tenants must hear of a loss with one allocator failover; see
// journal/crash-and-silence.md.

// A switch that has been silent this long gets no new allocations, and counts toward a majority of
// silent switches.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(375);
// The same, for a switch that has never answered this leader.
inline constexpr Duration kFirstAnswerTimeout = 2 * kHeartbeatInterval;
// A switch is excluded after this long without a heartbeat. The last heartbeat can precede a pause
// by one interval, and the next one can be delayed.
inline constexpr Duration kSilenceTimeout =
    kMaxPauseDuration + kHeartbeatInterval + std::chrono::milliseconds(50);
// The same while a quorum of its grantors hears it.
inline constexpr Duration kUnreachableTimeout = std::chrono::seconds(5);
// A leader that has suspected most of its switches for kIsolationTimeout steps down, and lets the
// other replicas try for kIsolationBackoff. The switches may really be down, so it does this at
// most once in kMinIsolationInterval.
inline constexpr Duration kIsolationTimeout = std::chrono::seconds(1);
inline constexpr Duration kIsolationBackoff = std::chrono::milliseconds(700);
inline constexpr Duration kMinIsolationInterval = std::chrono::seconds(30);
inline constexpr uint32_t kMaxLeaselessHeartbeats = 5;
// A new leader repeats its first probe this often until the switch answers or the round ends.
inline constexpr Duration kFirstProbeRetryInterval = std::chrono::milliseconds(25);
inline constexpr uint64_t kMaxCatchUpProbes = 3;
// A round's probes are spread over its ticks, because switches that share cores with the allocator
// would stall it if they all woke at once. The last leaves this long before the next round.
inline constexpr Duration kProbeRoundMargin = 2 * kTickInterval;
inline constexpr Duration kMinSwitchResendInterval = std::chrono::milliseconds(50);
inline constexpr uint32_t kMaxLaggingHeartbeats = 5;
// See CommandRoute. The first fits twice between an exclusion and the deadline of its loss notice.
inline constexpr uint32_t kFirstRouteTimeoutHeartbeats = 2;
inline constexpr uint32_t kLaterRouteTimeoutHeartbeats = 5;
// The leader then relies on its own connection again.
inline constexpr Duration kRelayDuration = std::chrono::seconds(30);
// A cell takes one grantor from each range of the fleet. There are fewer than twice this many, and
// fewer than this only in a smaller fleet. See journal/one-lease.md.
inline constexpr size_t kMinRangeCount = 64;
inline constexpr int kMaxGrantorSetCount = 8;
// Keeps a heartbeat within one datagram.
inline constexpr int kMaxSuspectedSwitchesPerProbe = 96;

// ---- Requests ----

inline constexpr size_t kMaxAdmissionQueueSize = 4096;
inline constexpr size_t kMaxTenantAdmissionQueueSize = 256;
inline constexpr size_t kMaxWaitersPerAllocation = 1024;
inline constexpr size_t kMaxQueueAttemptsPerTick = 32;
// How long a request waits for the memory that changes in progress free.
inline constexpr Duration kPendingReleaseTimeout = std::chrono::milliseconds(100);
// Bounds the planning for one merge.
inline constexpr size_t kMaxMergedChangeCount = 128;
// How far the blocks of a tenant may exceed its quota, which counts requested words.
inline constexpr uint64_t kQuotaPaddingWords = 65'536;
inline constexpr int kMaxAllowedRacks = 1024;
// Of one allocation, in their grace periods.
inline constexpr size_t kMaxReplacedTokens = 256;
// A page of a list ends at either limit, which keeps it to about 2 ms of the leader's time.
inline constexpr size_t kMaxPageRecordCount = 1024;
inline constexpr size_t kMaxPageBytes = size_t{256} << 10;
inline constexpr size_t kMaxUsageResponseTenantCount = 2048;
inline constexpr Duration kInspectionTimeout = std::chrono::seconds(1);
inline constexpr uint32_t kMaxInspectionRetries = 2;
inline constexpr size_t kMaxConcurrentInspections = 4;

// After this long, a tenant update learns which switch it waits for, and asks again.
inline constexpr Duration kPolicyConfirmationTimeout = std::chrono::milliseconds(500);

// ---- Stored results ----

// Exceeds the default timeout of a client's call with all of its retries.
inline constexpr std::chrono::milliseconds kRetryWindow{12'000};
// The first number bounds what a takeover loads and a compaction visits.
inline constexpr size_t kMinResultPageCount = 4096;
inline constexpr size_t kMaxResultPageCount = 16384;
inline constexpr size_t kMaxPagesDroppedPerTick = 32;
// A list of evicted keys that fits half a page is stored. This bounds the memory for longer ones.
inline constexpr int kMaxStoredEvictedKeys = 128;
inline constexpr size_t kMaxCachedEvictedKeys = size_t{4} << 20;

// ---- Moves ----

inline constexpr Duration kCopyTimeout = std::chrono::milliseconds(5000);
// Neither switch serves during this one.
inline constexpr Duration kSealTimeout = std::chrono::milliseconds(1000);
// The source's report adds only the length of the pause to the result.
inline constexpr Duration kSourceReportTimeout = std::chrono::milliseconds(20);
inline constexpr Duration kForwardingCheckInterval = std::chrono::milliseconds(1000);
// Between the starts of two consolidation moves, and after a check that has found none to start.
inline constexpr Duration kConsolidationInterval = std::chrono::milliseconds(20);
inline constexpr Duration kIdleConsolidationInterval = std::chrono::milliseconds(200);
// Each move costs its source a share of the packet thread's time.
inline constexpr size_t kMaxConcurrentRebalanceMoves = 4;
// A switch is saturated if its capsules take kSaturatedCoreShare of a core. On a shared core it is
// saturated from kMinSaturatedCoreShare on, if it delays kSaturatedDelayedFraction of its
// datagrams.
inline constexpr double kSaturatedCoreShare = 0.85;
inline constexpr double kMinSaturatedCoreShare = 0.2;
inline constexpr double kSaturatedDelayedFraction = 0.05;
// The consecutive reports of saturation that start rebalancing. One burst can span two.
inline constexpr uint32_t kSaturatedReportCount = 3;

// ---- Filling an added switch ----

inline constexpr Duration kFillCheckInterval = std::chrono::milliseconds(100);
// Lost allocations, queued requests and drains get the new memory first. A rolling upgrade starts
// its next drain within this time, so it moves no allocation twice.
inline constexpr Duration kFillDelay = std::chrono::seconds(1);

// ---- Drains and lost allocations ----

inline constexpr size_t kMaxPlacementsPerTick = 64;
// A step that fails ends the tick's steps, so a full fleet costs little.
inline constexpr size_t kMaxRelocationStepsPerTick = 4;
// Each move costs its source a share of the packet thread's time.
inline constexpr size_t kMaxConcurrentDrainMoves = 4;
// The records of a proto::MoveGroup must fit one transaction.
inline constexpr size_t kMaxMoveGroupSize = 64;
// A restarted switch offers its memory again within this time.
inline constexpr Duration kLostAllocationDelay = std::chrono::milliseconds(200);
inline constexpr Duration kMinRelocationRetryDelay = std::chrono::milliseconds(500);
inline constexpr Duration kMaxRelocationRetryDelay = std::chrono::seconds(8);
inline constexpr Duration kSearchCleanupInterval = std::chrono::seconds(1);
inline constexpr Duration kBlockageEventInterval = std::chrono::seconds(30);

}  // namespace capsule::allocator

namespace capsule::replica {

// ---- Control calls ----

// For a call whose client set no deadline or a later one. A queue timeout is added to it.
inline constexpr Duration kMaxCallDuration = std::chrono::seconds(30);
// The whole memory of a switch is 10 MiB, and a MemoryCommand must fit a bus message.
inline constexpr size_t kMaxRequestBytes = 15 << 20;
// For TLS, HTTP/2 and watches. See journal/front-end-threads.md.
inline constexpr size_t kFrontEndThreadCount = 4;
// The descriptors that the control API leaves to the bus, the store and files, within an eighth and
// a half of all.
inline constexpr size_t kReservedDescriptorCount = 1024;
// One connection in each direction, and one that the switch has abandoned in a partition.
inline constexpr size_t kReservedDescriptorsPerSwitch = 3;
// See LoadShedder. The first is 200 ms of work at 5,000 changes/s.
inline constexpr size_t kMaxBacklogCount = 1024;
inline constexpr uint32_t kMaxTenantBacklogCount = 8;
inline constexpr Duration kMaxBacklogAge = std::chrono::seconds(1);
// A batch that arrives within this time is admitted whole.
inline constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(250);
inline constexpr Duration kLimiterPruneInterval = std::chrono::seconds(10);
inline constexpr size_t kMaxSmallUpdateCount = 256;
// A change whose outcome is unknown is charged as one of the largest record.
inline constexpr size_t kUnansweredChangeChargeBytes = size_t{12} << 10;
// These three are for one tenant on one replica.
inline constexpr uint32_t kMaxCallsInProgress = 4096;
inline constexpr Duration kCallInterval = std::chrono::milliseconds(1);
inline constexpr uint32_t kCallBurstCount = 1000;
// These two include unknown fields, and later values of a field that replace earlier ones.
inline constexpr size_t kMaxFieldCount = 4096;
inline constexpr size_t kMaxBytesWithoutWords = size_t{64} << 10;
// Dropping the result of a request from the future would refuse every request until then.
inline constexpr int64_t kMaxClockLeadMs = 1000;
inline constexpr std::chrono::milliseconds kClockSynchronizationInterval{400};
inline constexpr Duration kMemoryCommandTimeout = std::chrono::seconds(1);
inline constexpr Duration kMemoryCommandRetryDelay = std::chrono::milliseconds(10);
inline constexpr uint64_t kOperatorCommandQueueCount = 1024;
// In each queue. As many as a tenant has.
inline constexpr size_t kOperatorCommandSlotCount = 4;
// Such a command takes no slot here, so that it does not wait for large ones.
inline constexpr size_t kMaxSmallCommandBytes = size_t{256} << 10;

// ---- Lists, watches and the mirror of allocations ----

inline constexpr Duration kWatchHeartbeatInterval = std::chrono::milliseconds(250);
inline constexpr Duration kWatchHeartbeatGranularity = std::chrono::milliseconds(5);
// Changes that follow an update within this time share the next one.
inline constexpr Duration kMinWatchUpdateInterval = std::chrono::milliseconds(10);
// A list of every tenant is shared, so it does not use the deadline of any one caller.
inline constexpr Duration kFleetListTimeout = std::chrono::seconds(10);
// Leaves the leader time for other work between two such lists, or two lists of all switches.
inline constexpr Duration kListPausePerRecord = std::chrono::microseconds(15);
inline constexpr Duration kMaxMirrorSilence = std::chrono::milliseconds(1200);
inline constexpr Duration kMaxMirrorGapTime = std::chrono::seconds(5);
inline constexpr Duration kMirrorSynchronizationTimeout = std::chrono::seconds(2);
// Long, because repeating a list adds to the load that made it slow.
inline constexpr Duration kMirrorListTimeout = std::chrono::seconds(30);
inline constexpr Duration kTombstoneLifetime = std::chrono::seconds(10);
inline constexpr size_t kMaxPendingChanges = 8192;
// Between two lookups of an allocation that a list lacks.
inline constexpr Duration kMirrorLookupInterval = std::chrono::milliseconds(250);
// The watchers of one tenant share this number equally.
inline constexpr size_t kMaxTenantPendingChanges = 128 * kMaxPendingChanges;
// An update that waits for the watcher does not count toward kMaxPendingChanges, so it is bounded.
inline constexpr size_t kMaxChangesPerUpdate = 1024;
inline constexpr size_t kMaxUpdateBytes = size_t{32} << 10;
inline constexpr size_t kMaxUnpagedListBytes = size_t{8} << 20;

// ---- Tenants ----

inline constexpr Duration kTenantPollInterval = std::chrono::milliseconds(150);
inline constexpr Duration kTenantCacheLease = std::chrono::milliseconds(250);
// kTenantCacheLease on any clock is less than this on any other.
inline constexpr Duration kTenantCacheLeaseWait = kTenantCacheLease * 112 / 100;
// An update of a tenant drops the cached records of one of these groups. Stored keys depend on it.
inline constexpr size_t kTenantGroupCount = 256;
// For reading those records again.
inline constexpr uint32_t kMaxTenantRefillTaskCount = 8;
// A list of tenants leaves the main thread to other work after so many records.
inline constexpr size_t kMaxTenantRecordsPerTurn = 128;
inline constexpr Duration kPolicyReconciliationInterval = std::chrono::seconds(1);
// The number of switches that get a copy of each changed tenant record.
inline constexpr size_t kTenantLogCopyCount = 12;
// Half of the TenantDirectory's read slots, so that calls keep the rest.
inline constexpr uint32_t kMaxOrphanTaskCount = 16;
inline constexpr Duration kOrphanCheckTimeout = std::chrono::seconds(1);
inline constexpr Duration kOrphanCheckRetryDelay = std::chrono::milliseconds(500);

// ---- Routing to the leader ----

// The bus loses messages only when a connection breaks.
inline constexpr Duration kMinForwardingResendInterval = std::chrono::milliseconds(300);
inline constexpr Duration kMaxForwardingResendInterval = std::chrono::milliseconds(2400);
// A change of leader ends the delay.
inline constexpr Duration kMaxRoutingRetryDelay = std::chrono::milliseconds(70);
inline constexpr Duration kAdmissionSlice = std::chrono::milliseconds(3);
inline constexpr Duration kMaxLoadingWait = std::chrono::milliseconds(1000);
// An answer to a forwarded request that was lost delays its call by this much.
inline constexpr Duration kDuplicateSuppressionTime = std::chrono::milliseconds(1000);
inline constexpr Duration kMaxStallTime = 2 * kHeartbeatInterval;
// Bounds the memory that a stalled event loop costs. Heartbeats are datagrams and may be lost.
inline constexpr size_t kMaxQueuedHeartbeats = 65536;

// ---- Replicas ----

// The store keeps between one and two intervals of history, or see store::kCompactionBytes.
inline constexpr Duration kCompactionInterval = std::chrono::seconds(10);
inline constexpr Duration kStoreLeaderInterval = std::chrono::seconds(1);
inline constexpr Duration kReplicaHeartbeatLifetime = 10 * kHeartbeatInterval;
inline constexpr Duration kMaxReadyGap = std::chrono::milliseconds(400);
inline constexpr Duration kHandOverTimeout = std::chrono::milliseconds(1000);
// The server closes a connection without a handshake after 10 s.
inline constexpr Duration kCrashProbeLifetime = std::chrono::seconds(5);
inline constexpr Duration kCrashProbeRetryDelay = std::chrono::milliseconds(200);
// Limits the rate of connections to a proxy that accepts and closes them.
inline constexpr Duration kCrashProbeReconnectDelay = std::chrono::milliseconds(2);
// The two handshakes with one switch take about a third of this.
inline constexpr Duration kStandbyConnectInterval = std::chrono::milliseconds(5);
inline constexpr Duration kStandbyRoundInterval = std::chrono::seconds(5);
// Every replica probes each switch once in this many heartbeat intervals.
inline constexpr uint32_t kReachabilityRoundTickCount = 5;
// A switch is unreachable after two unanswered probes.
inline constexpr Duration kReachabilityTimeout =
    (2 * kReachabilityRoundTickCount + 1) * kHeartbeatInterval;
// Two replicas see the same fault of a switch up to one round apart.
inline constexpr Duration kReachabilitySettleTime =
    (kReachabilityRoundTickCount + 3) * kHeartbeatInterval;

// ---- Status and events ----

// Longer than a client waits before it asks another replica too, which may have a full answer.
inline constexpr Duration kStatusTimeout = std::chrono::milliseconds(600);
// A list waits for an election. A view does not, and uses the previous list after this time.
inline constexpr Duration kListWaitTimeout = std::chrono::milliseconds(1500);
// The interval between background reads grows with their cost.
inline constexpr Duration kMinRefreshInterval = std::chrono::seconds(3);
inline constexpr Duration kRefreshIntervalPerRecord = std::chrono::milliseconds(2);
// These bound the load that any number of viewers put on the leader and on the store.
inline constexpr Duration kMonitorViewLifetime = std::chrono::milliseconds(500);
inline constexpr Duration kViewLifetimePerAllocation = std::chrono::microseconds(100);
inline constexpr Duration kTenantListIntervalPerTenant = std::chrono::milliseconds(10);
// By kind, so that events that tenants can cause do not displace those of an incident.
inline constexpr size_t kMaxEventsPerKind = 256;
// A crash of every replica loses the events of this long.
inline constexpr Duration kEventWriteInterval = std::chrono::milliseconds(500);
// Between two transfers of the whole event log to one replica.
inline constexpr Duration kMinEventLogInterval = std::chrono::seconds(2);

// ---- The audit log ----

inline constexpr size_t kMaxAuditFileBytes = size_t{64} << 20;
inline constexpr size_t kRotatedAuditFileCount = 4;
inline constexpr size_t kMaxQueuedAuditLines = 8192;
// A change waits this long for its line. New changes are refused while a write has taken longer.
inline constexpr Duration kAuditStallTimeout = std::chrono::seconds(2);
inline constexpr Duration kFirstAuditRetryDelay = std::chrono::milliseconds(10);
inline constexpr Duration kMaxAuditRetryDelay = std::chrono::milliseconds(500);
inline constexpr uint32_t kMaxDenialsPerSecond = 100;
inline constexpr size_t kMaxCopiedRequestBytes = 16384;
inline constexpr size_t kMaxAuditErrorBytes = 512;

// ---- Backups ----

// protobuf's limit on a message.
inline constexpr size_t kMaxBackupFileBytes = size_t{2} << 30;
// How long a backup waits for the switches to confirm the store.
inline constexpr Duration kBackupConfirmationTimeout = std::chrono::seconds(10);
// How often the switches that keep tenant changes are checked for a restart.
inline constexpr Duration kTenantLogRefillInterval = std::chrono::milliseconds(100);
inline constexpr Duration kRestorePollInterval = std::chrono::milliseconds(500);

// ---- Member report exchange ----

inline constexpr Duration kMemberReportResendInterval = std::chrono::milliseconds(100);

}  // namespace capsule::replica

namespace capsule::monitor {

// ---- Alarms and the dashboard ----

inline constexpr size_t kMaxTenantNameCount = 5;
inline constexpr size_t kMaxNodeNameCount = 16;
inline constexpr absl::Duration kCertificateWarningPeriod = absl::Hours(90 * 24);
inline constexpr absl::Duration kCertificateFaultPeriod = absl::Hours(7 * 24);
inline constexpr std::chrono::minutes kLossWarningPeriod{15};
inline constexpr size_t kMaxCompletedMoveCount = 10;
inline constexpr size_t kMaxShownMoveCount = 10;
inline constexpr size_t kMaxShownEventCount = 100;
inline constexpr Duration kRebindInterval = std::chrono::milliseconds(100);

// ---- HTTP ----

// The request line and the headers. No body is read.
inline constexpr size_t kMaxHttpRequestBytes = size_t{32} << 10;
inline constexpr size_t kMaxHttpConnectionCount = 128;
inline constexpr size_t kHttpThreadCount = 8;
inline constexpr Duration kHttpRequestTimeout = std::chrono::seconds(10);
inline constexpr Duration kHttpResponseTimeout = std::chrono::seconds(30);
inline constexpr Duration kHttpLingerTimeout = std::chrono::seconds(1);
inline constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

}  // namespace capsule::monitor

namespace capsule::store {

// ---- Calls to etcd ----

// etcd's --max-txn-ops, and its default limit on a request.
inline constexpr size_t kMaxTransactionOperations = 1024;
inline constexpr size_t kMaxTransactionBytes = size_t{3} << 19;
// The history has at most twice this size. A follower must read the ledger before that has passed.
inline constexpr size_t kCompactionBytes = size_t{128} << 20;
// Merging more would save little, and make small operations wait for large ones.
inline constexpr size_t kMaxBatchBytes = size_t{256} << 10;
// A batch waits for half the latency of the last call, which follows the load, up to this long.
inline constexpr Duration kMaxMergeDelay = std::chrono::milliseconds(3);
// From a failed attempt to the next, once every member has been tried.
inline constexpr Duration kAttemptRetryDelay = std::chrono::milliseconds(25);
// The first attempts of a call cover an etcd election. The late ones share the rest of its timeout.
inline constexpr size_t kMaxAttemptCount = 20;
// Longer than the timeout of a call, so that a lasting failure is reported without gaps.
inline constexpr Duration kErrorLifetime = std::chrono::seconds(4);
// A page of keys waits this long for a second member to confirm it.
inline constexpr Duration kPageConfirmationTimeout = std::chrono::seconds(1);
inline constexpr Duration kRevisionPollInterval = std::chrono::milliseconds(3);
// Each second, a supervisor compares so many keys of its member with another member's.
inline constexpr int64_t kDatabaseCheckKeyCount = 64;
inline constexpr Duration kDatabaseCheckTimeout = std::chrono::milliseconds(100);
inline constexpr Duration kAdminCallTimeout = std::chrono::seconds(2);
inline constexpr Duration kShrinkTimeout = std::chrono::seconds(30);

// ---- The supervisor of the etcd member ----

inline constexpr Duration kSupervisorPollInterval = std::chrono::milliseconds(50);
inline constexpr Duration kMinEvidenceTimeout = std::chrono::milliseconds(100);
inline constexpr Duration kMaxEvidenceTimeout = std::chrono::seconds(2);
inline constexpr Duration kRestartDelay = std::chrono::milliseconds(500);
inline constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
// After a crash of the Raft leader the members campaign in turn, because the first may lack the
// newest entry. An election takes one round trip and two disk syncs.
inline constexpr Duration kRaftCampaignInterval = std::chrono::milliseconds(25);
inline constexpr Duration kRaftLeaderPollInterval = std::chrono::milliseconds(1);
// By then etcd's own election timeout takes over.
inline constexpr Duration kLeaderReplacementTimeout = std::chrono::milliseconds(200);
inline constexpr Duration kSpaceCheckInterval = std::chrono::seconds(1);
// A normal start waits briefly, which is not worth a warning.
inline constexpr Duration kWaitWarningDelay = std::chrono::seconds(2);
inline constexpr Duration kWaitWarningInterval = std::chrono::seconds(10);
// Members that run and are a majority get this long to pass the barrier, the stronger evidence.
inline constexpr Duration kQuorumDelay = std::chrono::seconds(5);
// How often a running member checks whether its data is damaged, or superseded by another
// allocator's.
inline constexpr Duration kSupersessionCheckInterval = std::chrono::seconds(1);
// For the list of members at a peer URL.
inline constexpr Duration kPeerRequestTimeout = std::chrono::seconds(1);
// A scan of the Raft log reads earlier segments until it has this many entries.
inline constexpr size_t kMinScannedEntryCount = 50'000;
inline constexpr uintmax_t kMaxLogFileBytes = uintmax_t{16} << 20;
inline constexpr size_t kMaxExitMessageBytes = 300;

}  // namespace capsule::store
