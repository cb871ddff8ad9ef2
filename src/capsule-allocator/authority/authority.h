// The ledger on one allocator replica: follower or leader. It does no I/O, reads no clock and is
// deterministic. The caller feeds it events, then takes and performs the effects:
//
//   authority.HandleRequest(now, handle, request);  // Any number of events.
//   Perform(authority.TakeEffects(now));
//
// Changes made between two calls of TakeEffects share a store transaction. Not thread-safe. `now`
// never decreases.
#pragma once

#include <memory>
#include <optional>

#include "ledger/effects.h"
#include "ledger/ledger_options.h"

namespace capsule::allocator {

class Authority {
 public:
  Authority(LedgerOptions options, TimePoint now);
  ~Authority();
  Authority(const Authority&) = delete;
  Authority& operator=(const Authority&) = delete;

  void Tick(TimePoint now);

  // Each request gets exactly one Response: UNAVAILABLE if this replica is not the leader or stops
  // being it. A queued request may take its whole queue timeout. A request may be repeated while it
  // is in progress, and both copies get the same answer. Reads are linearizable.
  void HandleRequest(TimePoint now, RequestHandle handle, proto::LedgerRequest request);

  // Ignores the messages of a switch that is not registered.
  void HandleNodeMessage(TimePoint now, const proto::NodeMessage& message);

  void HandleStoreResult(TimePoint now, const StoreResult& result);

  // If this replica leads, it steps down within one transaction and `replica_id` takes over. If
  // that replica is not running, an ordinary election follows.
  void TransferLeadership(TimePoint now, uint32_t replica_id);

  // `leader_id` has just said that it leads, so a late renewal means a slow store, which a
  // takeover would only add to. That leader steps down by itself if it cannot commit.
  void PostponeElection(TimePoint now, uint32_t leader_id);

  // The process of `replica_id` is gone, or cannot work. If it led, the election starts
  // without a timeout. A false report costs one takeover.
  void HandleReplicaCrash(TimePoint now, uint32_t replica_id);

  // The store member of `replica_id`, one of `replica_count`, is about to start, perhaps on an old
  // disk. If a majority does so and this replica sees no commit in between, a cold start follows.
  void HandleMemberStart(TimePoint now, uint32_t replica_id, size_t replica_count);

  void HandleHeadAnnouncement(TimePoint now, const proto::HeadAnnouncement& announcement);

  Effects TakeEffects(TimePoint now);

  // The replica that led when this one last read or wrote the store. A hint.
  std::optional<uint32_t> GetLeaderId() const;
  uint64_t GetTerm() const;
  // Whether the store has every write, as far as this replica knows. See RollbackDetector.
  proto::LedgerHead::Confirmation GetConfirmation() const;
  // True when this replica accepts requests.
  bool IsLeader() const;
  // A full transaction waits for the store. The caller should hold new requests back, so that the
  // failure of a switch is committed after at most that one. The same holds while many lost
  // allocations are being placed.
  bool IsSaturated() const;
  // See WorkMeter.
  uint64_t GetWorkCount() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace capsule::allocator
