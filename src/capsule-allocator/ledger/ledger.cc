#include "ledger/ledger.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

size_t CountMutationBytes(const Mutation& mutation) {
  size_t byte_count = 0;
  for (const auto& [key, value] : mutation.writes) byte_count += value ? value->size() : 0;
  return byte_count;
}

}  // namespace

void Ledger::BeginTerm(proto::LedgerHead head) {
  head_ = std::move(head);
  first_sequence_ = head_.sequence();
  grant_times_ = GrantTimes(head_, context_.head_observation_time);
  confirmation_ = head_.confirmation();
  billing_time_ = std::chrono::nanoseconds(head_.billing_time_ns());
  renewal_time_ = context_.now + kRenewalInterval;
  last_commit_time_ = last_commit_start_time_ = billing_update_time_ = context_.now;
}

void Ledger::Append(Mutation mutation) {
  if (!mutation.is_deferrable) ++urgent_count_;
  queued_key_count_ += mutation.writes.size();
  queued_byte_count_ += CountMutationBytes(mutation);
  mutations_.push_back(std::move(mutation));
}

bool Ledger::IsSaturated() const {
  return queued_key_count_ >= kMaxTransactionKeys || queued_byte_count_ >= kMaxTransactionBytes;
}

void Ledger::RunAfterCommit(std::function<void()> callback) {
  Mutation mutation;
  mutation.commit_callbacks.push_back(std::move(callback));
  Append(std::move(mutation));
}

void Ledger::RespondAfterCommit(RequestHandle handle, proto::LedgerResponse response) {
  RunAfterCommit([this, handle, response = std::move(response)]() mutable {
    context_.Respond(handle, std::move(response));
  });
}

void Ledger::SetConfirmation(proto::LedgerHead::Confirmation value) {
  billing_time_ = GetBillingTime();
  billing_update_time_ = context_.now;
  confirmation_ = value;
}

Duration Ledger::GetBillingTime() const {
  if (confirmation_ != proto::LedgerHead::CONFIRMATION_GIVEN) return billing_time_;
  return billing_time_ + (context_.now - billing_update_time_);
}

bool Ledger::IsTransactionDue() const {
  return !transaction_ && (urgent_count_ > 0 || mutations_.size() >= kMaxDeferredMutations ||
                           IsSaturated() || successor_id_ || context_.now >= renewal_time_);
}

void Ledger::Flush() {
  if (!IsTransactionDue()) return;
  renewal_time_ = context_.now + kRenewalInterval;
  // At the ticks, which fall on multiples of kTickInterval.
  if (mutations_.empty()) renewal_time_ -= context_.now.time_since_epoch() % kRenewalInterval;
  transaction_ = BuildTransaction();
  transaction_->call_id = context_.StartWrite(transaction_->write);
}

void Ledger::Tick() {
  if (transaction_ && !transaction_->call_id) {
    transaction_->call_id = context_.StartWrite(transaction_->write);
  }
}

Ledger::Progress Ledger::HandleStoreResult(const StoreResult& result) {
  if (!transaction_ || transaction_->call_id != result.call_id) return Progress::kNone;
  transaction_->call_id.reset();
  if (result.outcome == StoreResult::Outcome::kUnknown) return Progress::kNone;
  // A conflict with the transaction's own head means that an earlier attempt was applied.
  if (result.outcome == StoreResult::Outcome::kConflict &&
      (result.entries.empty() ||
       result.entries.front().value != transaction_->head.SerializeAsString())) {
    return Progress::kDeposed;
  }
  Transaction committed = *std::exchange(transaction_, std::nullopt);
  if (committed.head.term() != head_.term()) first_sequence_ = committed.head.sequence();
  head_ = std::move(committed.head);
  last_commit_time_ = context_.now;
  last_commit_start_time_ = committed.start_time;
  for (const auto& callback : committed.commit_callbacks) callback();
  return head_.has_successor_id() ? Progress::kDeposed : Progress::kCommitted;
}

Ledger::Transaction Ledger::BuildTransaction() {
  Transaction transaction;
  transaction.start_time = context_.now;
  std::map<std::string, std::optional<std::string>> values;
  size_t byte_count = 0;
  while (!mutations_.empty() &&
         values.size() + mutations_.front().writes.size() <= kMaxTransactionKeys) {
    Mutation& mutation = mutations_.front();
    const size_t mutation_bytes = CountMutationBytes(mutation);
    if (byte_count > 0 && mutation_bytes > 0 && byte_count + mutation_bytes > kMaxTransactionBytes)
      break;
    byte_count += mutation_bytes;
    for (auto& [key, value] : mutation.writes) values[std::move(key)] = std::move(value);
    std::ranges::move(mutation.commit_callbacks, std::back_inserter(transaction.commit_callbacks));
    if (!mutation.is_deferrable) --urgent_count_;
    queued_key_count_ -= mutation.writes.size();
    mutations_.pop_front();
  }
  queued_byte_count_ -= byte_count;

  proto::LedgerHead& head = transaction.head = head_;
  head.set_term(std::max(head.term(), min_position_.term));
  head.set_sequence(std::max(head.sequence() + (values.empty() ? 0 : 1), min_position_.sequence));
  head.set_renewal(std::max(head.renewal() + 1, min_position_.renewal));
  head.set_billing_time_ns(GetBillingTime() / std::chrono::nanoseconds(1));
  head.set_confirmation(confirmation_);
  if (confirmation_ == proto::LedgerHead::CONFIRMATION_GIVEN) {
    head.clear_cold_start_renewal();
    head.clear_cold_start_sequence();
  }
  if (clears_unchecked_term_) {
    head.clear_unchecked_term();
    head.clear_unchecked_sequence();
  }
  if (is_loaded_) head.clear_loading_term_count();
  if (successor_id_) head.set_successor_id(*successor_id_);
  grant_times_.WriteAges(context_.now, head);

  StoreWrite& write = transaction.write;
  for (auto& [key, value] : values) {
    if (value) {
      write.puts.push_back({key, *std::move(value)});
    } else {
      write.deletes.push_back(key);
    }
  }
  AddHeadWrite(head_.SerializeAsString(), head, write);
  return transaction;
}

}  // namespace capsule::allocator
