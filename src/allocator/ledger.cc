#include "allocator/ledger.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "allocator/ledger_format.h"

namespace capsule::allocator {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(100);
// etcd allows 128 operations and 1.5 MiB. The head is one of them.
constexpr size_t kMaxTransactionKeys = 120;
constexpr size_t kMaxTransactionBytes = size_t{768} * 1024;
constexpr size_t kMaxDeferredMutations = 32;
constexpr size_t kMaxPutsBeforePipelining = 8;
// etcd often swaps two calls that arrive together, and the later one must then be repeated.
constexpr Duration kMinPipeliningGap = std::chrono::microseconds(500);
constexpr size_t kMaxTransactionsInFlight = 2;

}  // namespace

Ledger::Ledger(Context& context, proto::LedgerHead head)
    : context_(context),
      head_(std::move(head)),
      first_sequence_(head_.sequence()),
      renewal_time_(context.now + kRenewalInterval),
      last_commit_time_(context.now) {}

void Ledger::Append(Mutation mutation) {
  if (!mutation.is_deferrable) ++urgent_count_;
  mutations_.push_back(std::move(mutation));
}

void Ledger::RunAfterCommit(std::function<void()> callback) {
  Mutation mutation;
  mutation.commit_callbacks.push_back(std::move(callback));
  Append(std::move(mutation));
}

void Ledger::RespondAfterCommit(RequestHandle handle, proto::CellResponse response) {
  RunAfterCommit([this, handle, response = std::move(response)]() mutable {
    context_.Respond(handle, std::move(response));
  });
}

bool Ledger::IsTransactionDue() const {
  if (transactions_.empty()) {
    return urgent_count_ > 0 || mutations_.size() >= kMaxDeferredMutations || successor_id_ ||
           context_.now >= renewal_time_;
  }
  // Several cells, or one with many changes, gain more from sharing calls of the store. See
  // journal/change-latency.md.
  return context_.options.cell_count == 1 && urgent_count_ > 0 && !successor_id_ &&
         transactions_.size() < kMaxTransactionsInFlight &&
         transactions_.back().write.puts.size() <= kMaxPutsBeforePipelining &&
         context_.now - attempt_time_ >= kMinPipeliningGap;
}

void Ledger::Flush() {
  if (!IsTransactionDue()) return;
  renewal_time_ = context_.now + kRenewalInterval;
  // Idle cells renew at the same instants, so that the store client can merge the transactions.
  if (mutations_.empty()) renewal_time_ -= context_.now.time_since_epoch() % kRenewalInterval;
  transactions_.push_back(BuildTransaction());
  StartAttempt(transactions_.back());
}

void Ledger::StartAttempt(Transaction& transaction) {
  attempt_time_ = context_.now;
  transaction.write.is_pipelined = &transaction != &transactions_.front();
  transaction.call_id = context_.StartWrite(transaction.write);
}

void Ledger::Tick() {
  if (!transactions_.empty() && transactions_.front().call_id == 0)
    StartAttempt(transactions_.front());
}

Ledger::Progress Ledger::HandleStoreResult(const StoreResult& result) {
  auto applied = std::ranges::find(transactions_, result.call_id, &Transaction::call_id);
  if (applied == transactions_.end()) return Progress::kNone;
  applied->call_id = 0;
  if (result.outcome == StoreResult::Outcome::kUnknown) return Progress::kNone;
  if (result.outcome == StoreResult::Outcome::kConflict) {
    const bool may_have_arrived_early = applied->write.is_pipelined;
    // A conflict with the head of a transaction in flight means that an attempt of it was applied.
    applied = std::ranges::find_if(transactions_, [&](const Transaction& transaction) {
      return !result.entries.empty() &&
             result.entries.front().value == transaction.head.SerializeAsString();
    });
    if (applied == transactions_.end()) {
      if (!may_have_arrived_early) return Progress::kDeposed;
      Tick();
      return Progress::kNone;
    }
  }
  for (auto count = applied - transactions_.begin() + 1; count > 0; --count)
    ConfirmOldestTransaction();
  Tick();
  return head_.has_successor_id() ? Progress::kDeposed : Progress::kCommitted;
}

void Ledger::ConfirmOldestTransaction() {
  Transaction committed = std::move(transactions_.front());
  transactions_.pop_front();
  if (committed.head.term() != head_.term()) first_sequence_ = committed.head.sequence();
  head_ = std::move(committed.head);
  last_commit_time_ = context_.now;
  for (const auto& callback : committed.commit_callbacks) callback();
}

Ledger::Transaction Ledger::BuildTransaction() {
  Transaction transaction;
  std::map<std::string, std::optional<std::string>> values;
  size_t byte_count = 0;
  while (!mutations_.empty() && byte_count < kMaxTransactionBytes &&
         values.size() + mutations_.front().writes.size() <= kMaxTransactionKeys) {
    Mutation& mutation = mutations_.front();
    for (auto& [key, value] : mutation.writes) {
      byte_count += value ? value->size() : 0;
      values[std::move(key)] = std::move(value);
    }
    std::ranges::move(mutation.commit_callbacks, std::back_inserter(transaction.commit_callbacks));
    if (!mutation.is_deferrable) --urgent_count_;
    mutations_.pop_front();
  }

  const proto::LedgerHead& previous_head =
      transactions_.empty() ? head_ : transactions_.back().head;
  proto::LedgerHead& head = transaction.head = previous_head;
  head.set_term(std::max(head.term(), min_position_.term));
  head.set_sequence(std::max(head.sequence() + (values.empty() ? 0 : 1), min_position_.sequence));
  head.set_renewal(std::max(head.renewal() + 1, min_position_.renewal));
  head.set_confirmation(confirmation_);
  if (confirmation_ == proto::LedgerHead::CONFIRMATION_GIVEN) head.clear_cold_start_renewal();
  if (is_loaded_) head.clear_loading_term_count();
  if (successor_id_) head.set_successor_id(*successor_id_);

  StoreWrite& write = transaction.write;
  write.compare_key = GetHeadKey(context_.options.cell);
  write.expected_value = previous_head.SerializeAsString();
  write.puts.push_back({write.compare_key, head.SerializeAsString()});
  for (auto& [key, value] : values) {
    if (value) {
      write.puts.push_back({key, *std::move(value)});
    } else {
      write.deletes.push_back(key);
    }
  }
  return transaction;
}

}  // namespace capsule::allocator
