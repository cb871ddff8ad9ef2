// The limits and timeouts of capsule-switch, by component. base/timing.h has those that it shares
// with the allocators.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/forwarding_lease.h"
#include "base/timing.h"

namespace capsule::control {

// ---- Liveness ----

// A switch asks grantors once its last probe or its last grant from a leader is older than these,
// which a working leader prevents. They bound how long a running switch is heard by nobody.
inline constexpr Duration kMaxProbeAge = kHeartbeatInterval * 3 / 2;
inline constexpr Duration kMaxLeaderGrantAge = std::chrono::milliseconds(330);
static_assert(kMaxLeaderGrantAge + kMaxPauseDuration < kFenceDelay);
// It then asks about kSampledGrantorCount of them this often.
inline constexpr Duration kLeaseRequestInterval = kHeartbeatInterval * 6 / 5;
inline constexpr size_t kSampledGrantorCount = 4;
// It asks all of them once its lease is this old, which outlasts most failovers.
inline constexpr Duration kLeaseRenewalAge = std::chrono::milliseconds(600);
static_assert(kLeaseRenewalAge + 4 * kLeaseRequestInterval < kLeaseDuration);
// While a message is due and a thread has shown no progress.
inline constexpr Duration kProgressPollInterval = std::chrono::milliseconds(2);
// A packet thread that has used this much CPU time in one turn counts as hung also while it waits
// for a core.
inline constexpr Duration kMaxTurnCpuTime = std::chrono::milliseconds(50);
// A control thread counts as hung when a ping has waited for kControlThreadTimeout, unless the
// thread waits for a core and has used less CPU time than that. The limits on requests keep its
// backlog far shorter.
inline constexpr Duration kControlThreadPingInterval = std::chrono::seconds(1);
inline constexpr Duration kControlThreadTimeout = std::chrono::seconds(5);
// The starvation monitor's first report follows two checks, well within kMaxPauseDuration.
inline constexpr Duration kStarvationCheckInterval = std::chrono::milliseconds(200);
// Until the switch has started. The monitor must warm up before the switch holds any state.
inline constexpr Duration kSwitchStartCheckInterval = std::chrono::milliseconds(5);
// The monitor repeats the report of its switch's end for this long, which covers a failover.
inline constexpr Duration kEndReportDuration = std::chrono::seconds(3);
// A short slice puts a thread that wakes ahead of busy ones.
inline constexpr Duration kStarvationMonitorTimeSlice = std::chrono::microseconds(100);
// After more than this, a thread hangs, and starvation no longer explains the switch's silence.
inline constexpr uint64_t kMaxFailedProgressChecks = 8;

// ---- The heap ----

// A larger buffer is mapped and unmapped by itself.
inline constexpr int kMaxHeapBufferBytes = 4 << 20;
inline constexpr int kMaxIdleHeapBytes = 16 << 20;

// ---- Traffic reports ----

inline constexpr Duration kTrafficInterval = std::chrono::seconds(1);
// A switch above kBusyPacketsPerS reports more often, so that a surge is rebalanced within a
// second.
inline constexpr Duration kBusyTrafficInterval = std::chrono::milliseconds(200);
inline constexpr double kBusyPacketsPerS = 20'000;
// Between readings of the tenants' capsule counts, which a crash loses until they are reported.
inline constexpr Duration kUsageInterval = kHeartbeatInterval;
// A datagram that stays longer in the switch counts toward Report.delayed_fraction.
inline constexpr std::chrono::nanoseconds kDelayedResidence = std::chrono::milliseconds(1);
// A poll this close to a traffic report starts it, which saves a wake-up.
inline constexpr Duration kTrafficAdvance = kHeartbeatInterval / 2;

// ---- Moves ----

// The source of a move, once removed, redirects clients until this long after its seal.
inline constexpr Duration kRedirectDuration = std::chrono::seconds(5);
// How long after the handover the source gets updates. One that is paused for the whole difference
// resumes without a lease.
inline constexpr Duration kRedirectUpdateDuration = kRedirectDuration + kFenceDelay;
inline constexpr Duration kRedirectUpdateInterval = std::chrono::milliseconds(100);
// Keeps a Heartbeat within one datagram.
inline constexpr int kMaxSealedMovesPerHeartbeat = 32;
// A move repeats its clock sample until that bounds the gain of `time` by a tolerance, which
// doubles with each sample from the first value to the second. See journal/allocation-clock.md.
inline constexpr Duration kInitialMoveTimeTolerance = std::chrono::milliseconds(10);
inline constexpr Duration kMaxMoveTimeGain = std::chrono::milliseconds(150);
// An allocation that has arrived by a move stays for this many times what its next move may gain.
// In any interval the moves after the first thus add at most 1% of that interval to `time`.
inline constexpr int kMinStayPerMoveTimeGain = 100;
// A smaller improvement of the time offset is not worth another publication.
inline constexpr Duration kMinMoveTimeCorrection = std::chrono::milliseconds(1);
inline constexpr Duration kMinQueryTimeout = std::chrono::milliseconds(20);
inline constexpr Duration kMaxQueryTimeout = std::chrono::milliseconds(320);

// ---- Memory commands and snapshots ----

inline constexpr size_t kMaxQueuedCommands = 16;
inline constexpr Duration kSnapshotPartInterval = std::chrono::milliseconds(1);
// Four for each allocator of the largest fleet. Beyond it one is dropped, and its call repeated.
inline constexpr size_t kMaxOutgoingSnapshotCount = 36;
// A snapshot is held until its caller releases it. It is then dropped at this age, or for its
// space.
inline constexpr std::chrono::milliseconds kStoredSnapshotLifetime = std::chrono::seconds(60);
// A command for which held snapshots leave no space waits while one of its tenant's is younger than
// this, and is then refused.
inline constexpr Duration kMaxSnapshotReleaseDelay = std::chrono::seconds(3);
// Beyond this an allocation's released snapshots are dropped. It exceeds the largest snapshot.
inline constexpr size_t kMaxAllocationSnapshotBytes = size_t{12} << 20;
// Holds two of the largest snapshots, and fits a bus message.
inline constexpr size_t kMaxAllocationHeldSnapshotBytes = size_t{21} << 20;
inline constexpr size_t kMaxAllocationSnapshotCount = 1024;
inline constexpr size_t kMaxTenantHeldSnapshotBytes = size_t{24} << 20;
// Half of it is reserved for tenants that have no held snapshot. Moves can take this limit and the
// previous one to twice their values.
inline constexpr size_t kMaxStoredSnapshotBytes = size_t{128} << 20;

// ---- Copies of changed tenant records ----

// An entry has at most 600 bytes, so all of them fit one bus message.
inline constexpr size_t kMaxTenantLogEntries = 16384;

}  // namespace capsule::control

namespace capsule::dpdk {

// ---- DPDK port ----

inline constexpr Duration kStatisticsInterval = std::chrono::seconds(1);

// ---- Next hop cache ----

inline constexpr Duration kNextHopRefreshInterval = std::chrono::seconds(1);
inline constexpr Duration kNextHopLifetime = 3 * kNextHopRefreshInterval;

}  // namespace capsule::dpdk

namespace capsule::dataplane {

// ---- Fair scheduler ----

inline constexpr Duration kQuantum = std::chrono::microseconds(40);
// A measurement includes any preemption of the thread, for which no tenant should wait long.
inline constexpr Duration kMaxDebt = 16 * kQuantum;

// ---- Flood queues ----

// A class returns to the shared queue after an interval in which such receives had a lower rate.
inline constexpr Duration kReleaseCheckInterval = std::chrono::seconds(1);

// ---- I/O threads ----

// The packet thread usually executes a batch within this time, and a wake-up costs it 12 us.
inline constexpr Duration kMaxSpinTime = std::chrono::microseconds(200);
// A yield forfeits the rest of the slice, so a long one would starve the thread too.
inline constexpr Duration kLowPriorityTimeSlice = std::chrono::microseconds(100);

// ---- Job time budget ----

inline constexpr Duration kMinRound = std::chrono::microseconds(30);
inline constexpr Duration kMaxJobRound = std::chrono::microseconds(100);

// ---- Lanes ----

inline constexpr Duration kLaneOfferLifetime = std::chrono::seconds(10);
inline constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(10);
// A polling switch notices the doorbell of an idle lane, and the end of a tenant, within this time.
inline constexpr Duration kLaneEventInterval = std::chrono::microseconds(50);
// A channel learns within this time that its frame was read.
inline constexpr Duration kLaneReleaseInterval = std::chrono::milliseconds(4);
// A lane without a frame from one check to the next is no longer polled.
inline constexpr Duration kLaneIdleCheckInterval = std::chrono::milliseconds(50);
// For a lane whose next frame waits for room.
inline constexpr Duration kMinLaneRetryInterval = std::chrono::microseconds(50);
inline constexpr Duration kMaxLaneRetryInterval = std::chrono::milliseconds(4);
// A sample of the queueing delay walks one ring. One whose lane is blocked is abandoned.
inline constexpr Duration kQueueSampleInterval = std::chrono::milliseconds(50);
inline constexpr Duration kQueueSampleTimeout = std::chrono::seconds(2);
// A closing lane has this long for its remaining frames.
inline constexpr Duration kLaneClosingTimeout = std::chrono::seconds(1);
inline constexpr Duration kLaneClosingCheckInterval = std::chrono::milliseconds(1);
// The closing lane of another host waits this long for the frames that are on their way.
inline constexpr Duration kRemoteLaneClosingDelay = std::chrono::milliseconds(100);

// ---- Gateway ----

// A polling switch without links notices the first within this time.
inline constexpr Duration kLinkAcceptInterval = std::chrono::milliseconds(1);
// A link without a lane ends after this time. An honest relay ends it sooner.
inline constexpr Duration kLanelessLinkTimeout = std::chrono::seconds(10);
inline constexpr Duration kLinkSourceCheckInterval = std::chrono::milliseconds(100);
// For the links that have overdrawn their budgets.
inline constexpr Duration kLinkResumeInterval = std::chrono::milliseconds(2);
// For a lane without a relay to get another, and for the tenant of a closed lane to read its end.
inline constexpr Duration kRemoteLaneTimeout = std::chrono::seconds(10);
inline constexpr Duration kDetachedEndpointTimeout = std::chrono::seconds(2);
inline constexpr Duration kRemoteLaneCheckInterval = std::chrono::milliseconds(20);

// ---- Packet thread ----

// Yielding forfeits the rest of a time slice, so with the default one any other thread on a polling
// switch's core would run for 3 ms in each turn. See journal/bystanders.md. With a slice that is
// not well above a turn, the kernel gives polling switches equal time instead of equal turns, which
// doubles p99. See journal/switch-turn-cost.md.
inline constexpr Duration kPollingTimeSlice = std::chrono::microseconds(500);
inline constexpr Duration kDefaultTimeSlice = Duration::zero();
// A polling switch with a backlog yields after this time.
inline constexpr Duration kMaxTimeBetweenYields = std::chrono::microseconds(150);
// A turn of the loop proves progress for this long, and for the second time if the thread has since
// slept with nothing to do.
inline constexpr Duration kProgressLifetime = std::chrono::milliseconds(10);
inline constexpr Duration kSleepingProgressLifetime = std::chrono::milliseconds(450);
// See HasUnreportedLoad.
inline constexpr Duration kSignaledUsedTime = std::chrono::milliseconds(30);

// ---- Polling policy ----

inline constexpr Duration kPollingRateInterval = std::chrono::milliseconds(10);
// A longer yield shows that the core is shared with a thread that does not yield in turn. A
// sleeping switch would preempt that thread, but a polling one waits for it.
inline constexpr Duration kSlowYieldDuration = std::chrono::microseconds(500);
// Polling is suspended once slow yields have taken this much more than three quarters of the
// time. Polling switches that share a core and a backlog must not reach that.
inline constexpr Duration kMaxSlowYieldExcess = std::chrono::milliseconds(50);
inline constexpr Duration kPollingSuspensionDuration = std::chrono::seconds(1);
inline constexpr Duration kTimedSleepDuration = std::chrono::microseconds(200);
inline constexpr Duration kConditionsInterval = std::chrono::milliseconds(100);
// Before it sleeps, a switch with rings spins for a synchronous caller's next request. Spins use
// a budget, which earns kWakeupCost for each one that succeeds, and a fraction of the elapsed
// time.
inline constexpr Duration kMaxSpinDuration = std::chrono::microseconds(50);
inline constexpr Duration kWakeupCost = std::chrono::microseconds(30);
inline constexpr Duration kMaxSpinBudget = std::chrono::microseconds(500);

// ---- Traffic server ----

inline constexpr Duration kAccountRemovalInterval = std::chrono::seconds(1);
// While the socket has a backlog.
inline constexpr Duration kMaxSliceDelay = std::chrono::microseconds(500);
// Slices with UDP output continue for this long, to share their sends.
inline constexpr Duration kSliceTimePerSend = std::chrono::microseconds(150);

}  // namespace capsule::dataplane
