// The leader's write path: an ordered queue of mutations, committed in groups.
//
// Invariants:
// 1. One transaction is in flight at a time. It compares the committed head and replaces it.
// 2. A transaction holds whole mutations, in order. The store always holds a prefix of them.
// 3. A transaction with an unknown outcome is repeated unchanged until its outcome is known.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "ledger/context.h"
#include "ledger/grant_times.h"

namespace capsule::allocator {

// Changes that reach the store together or not at all. Its values must stay below 1,400 KiB. Above
// kMaxTransactionBytes they share their transaction with no others.
struct Mutation {
  struct Write {
    std::string key;
    // Absent: delete the key.
    std::optional<std::string> value;
  };
  std::vector<Write> writes;
  // Run in order after the commit. Never run if the leader is deposed first.
  std::vector<std::function<void()>> commit_callbacks;
  // Nobody waits for the commit, so it joins the next transaction and starts none.
  bool is_deferrable = false;
};

// The counters of a LedgerHead.
struct LedgerPosition {
  uint64_t term = 0;
  uint64_t sequence = 0;
  uint64_t renewal = 0;
};

class Ledger {
 public:
  enum class Progress { kNone, kCommitted, kDeposed };

  explicit Ledger(Context& context) : context_(context) {}

  // Precedes every other call but head(). `head` is what the winning campaign wrote.
  void BeginTerm(proto::LedgerHead head);

  void Append(Mutation mutation);

  // Runs `callback` once everything appended so far is committed and a transaction that started
  // after this call has proved that this replica still leads.
  void RunAfterCommit(std::function<void()> callback);
  void RespondAfterCommit(RequestHandle handle, proto::LedgerResponse response);

  // The mutations that wait fill a transaction.
  bool IsSaturated() const;
  // A mutation or a renewal is due, and no transaction is in flight.
  bool IsTransactionDue() const;
  // Starts a transaction if one is due.
  void Flush();
  // Repeats a transaction whose outcome is unknown.
  void Tick();
  Progress HandleStoreResult(const StoreResult& result);

  // The next transaction raises each counter to at least that of `minimum`.
  void RaiseHead(LedgerPosition minimum) { min_position_ = minimum; }
  bool IsRaisePending() const { return head_.term() < min_position_.term; }

  // For the transactions from now on.
  void SetConfirmation(proto::LedgerHead::Confirmation value);

  // See LedgerHead.billing_time_ns.
  Duration GetBillingTime() const;

  // The next transaction clears LedgerHead.unchecked_term.
  void SetChecked() { clears_unchecked_term_ = true; }

  // Transactions from now on tell the followers that the ledger is loaded.
  void SetLoaded() { is_loaded_ = true; }

  // The next transaction names a successor, and its result is kDeposed.
  void SetSuccessor(uint32_t replica_id) { successor_id_ = replica_id; }

  bool is_loaded() const { return is_loaded_; }
  // As committed.
  const proto::LedgerHead& head() const { return head_; }
  bool is_confirmed() const {
    return head_.confirmation() == proto::LedgerHead::CONFIRMATION_GIVEN;
  }
  // Only then may a switch learn a new sequence, which the next leader would otherwise take for a
  // lost write.
  bool is_checked() const { return is_confirmed() && head_.unchecked_term() != head_.term(); }
  // The first sequence of the current term.
  uint64_t first_sequence() const { return first_sequence_; }
  TimePoint last_commit_time() const { return last_commit_time_; }
  // When the last committed transaction was built. No other leader had taken over by then.
  TimePoint last_commit_start_time() const { return last_commit_start_time_; }
  // Every transaction stores them.
  GrantTimes& grant_times() { return grant_times_; }

 private:
  struct Transaction {
    TimePoint start_time;
    StoreWrite write;
    proto::LedgerHead head;
    std::vector<std::function<void()>> commit_callbacks;
    // Absent: the last attempt has ended with an unknown outcome.
    std::optional<uint64_t> call_id;
  };

  Transaction BuildTransaction();

  Context& context_;
  proto::LedgerHead head_;
  uint64_t first_sequence_ = 0;
  GrantTimes grant_times_{head_, context_.head_observation_time};
  LedgerPosition min_position_;
  proto::LedgerHead::Confirmation confirmation_ = proto::LedgerHead::CONFIRMATION_PENDING;
  // GetBillingTime() was `billing_time_` at `billing_update_time_`.
  Duration billing_time_{};
  TimePoint billing_update_time_;
  bool is_loaded_ = false;
  bool clears_unchecked_term_ = false;
  std::optional<uint32_t> successor_id_;
  std::deque<Mutation> mutations_;
  // Of `mutations_`, those that are not deferrable.
  size_t urgent_count_ = 0;
  // Of the writes of `mutations_`.
  size_t queued_key_count_ = 0;
  size_t queued_byte_count_ = 0;
  // In flight.
  std::optional<Transaction> transaction_;
  TimePoint renewal_time_;
  TimePoint last_commit_time_;
  TimePoint last_commit_start_time_;
};

}  // namespace capsule::allocator
