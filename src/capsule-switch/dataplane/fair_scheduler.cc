#include "dataplane/fair_scheduler.h"

#include <algorithm>

namespace capsule::dataplane {

FairScheduler::FairScheduler() : storage_(kReservedTenantCount) {
  for (Account& account : storage_) free_accounts_.push_back(&account);
  accounts_.reserve(kReservedTenantCount);
  turn_accounts_.reserve(kReservedTenantCount);
  backlogged_ids_.reserve(kReservedTenantCount);
}

FairScheduler::Account* FairScheduler::CreateAccount(uint32_t tenant_id) {
  if (free_accounts_.empty()) free_accounts_.push_back(&storage_.emplace_back());
  Account* const account = free_accounts_.back();
  free_accounts_.pop_back();
  *account = {};
  account->tenant_id = tenant_id;
  return account;
}

void FairScheduler::EnqueueDatagram(uint32_t tenant_id, const wire::Datagram& datagram,
                                    bool is_lone_request) {
  Account& account = GetAccount(tenant_id);
  while (!pool_.HasRoom(account.queue, datagram.bytes.size())) {
    const uint32_t longest_id = std::ranges::max(
        backlogged_ids_, {}, [&](uint32_t id) { return GetAccount(id).queue.block_count; });
    pool_.PopFront(GetAccount(longest_id).queue);
    ++drop_count_;
  }
  MarkBacklogged(account);
  pool_.PushBack(account.queue, datagram);
  account.lone_tail_count =
      is_lone_request ? std::min(account.lone_tail_count + 1, account.queue.size) : 0;
}

void FairScheduler::EndTurn(Duration shared_cost) {
  for (Account* const entry : turn_accounts_) {
    Account& account = *entry;
    if (account.shared_bytes > 0)
      ChargeAccount(account, shared_cost * account.shared_bytes / shared_bytes_);
    if (!account.is_backlogged) account.debt = std::max(account.debt - kQuantum, Duration::zero());
    account.debt = std::min(account.debt, kMaxDebt);
    if (account.debt > Duration::zero()) MarkBacklogged(account);
    account.shared_bytes = account.pending_send_count = 0;
    account.is_in_turn = account.is_idle = false;
  }
  turn_accounts_.clear();
  shared_bytes_ = 0;
}

FairScheduler::Slice FairScheduler::StartSlice(bool includes_fanout) {
  while (true) {
    if (next_index_ >= backlogged_ids_.size()) next_index_ = 0;
    const uint32_t tenant_id = backlogged_ids_[next_index_++];
    Account& account = GetAccount(tenant_id);
    if (account.has_fanout && !includes_fanout) continue;
    account.debt = std::clamp(account.debt, Duration::zero(), kMaxDebt) - kQuantum;
    if (account.debt < Duration::zero()) {
      return {tenant_id, account.quantum_bytes, account.has_fanout};
    }
  }
}

size_t FairScheduler::DequeueDatagrams(const Slice& slice, wire::ReceiveBuffer& buffer) {
  DatagramPool::Queue& queue = GetAccount(slice.tenant_id).queue;
  size_t byte_count = 0;
  while (queue.size > 0 && byte_count < slice.max_bytes) {
    const wire::Datagram datagram = pool_.PopFront(queue);
    buffer.AddReference(datagram);
    byte_count += GetChargedBytes(datagram.bytes.size());
  }
  return byte_count;
}

void FairScheduler::EndSlice(const Slice& slice, size_t byte_count, Duration cost) {
  Account& account = GetAccount(slice.tenant_id);
  if (byte_count > 0) {
    const int64_t quantum_bytes = kQuantum * byte_count / std::max(cost, Duration(1));
    account.quantum_bytes = std::clamp<int64_t>(quantum_bytes, 1, kMaxQuantumBytes);
  }
  if (byte_count >= slice.max_bytes || account.queue.size > 0 || account.debt > Duration::zero()) {
    return;
  }
  account.is_backlogged = false;
  account.debt = Duration::zero();
  backlogged_ids_.erase(backlogged_ids_.begin() + --next_index_);
}

Duration FairScheduler::TakeUsedTime(uint32_t tenant_id) {
  recent_used_time_ = {};
  const auto entry = accounts_.find(tenant_id);
  return entry == accounts_.end() ? Duration::zero() : std::exchange(entry->second->used_time, {});
}

void FairScheduler::RemoveIdleAccounts() {
  absl::erase_if(accounts_, [this](auto& entry) {
    Account& account = *entry.second;
    account.has_fanout = std::exchange(account.has_recent_fanout, false);
    if (account.is_backlogged || account.is_in_turn || !std::exchange(account.is_idle, true) ||
        account.reference_count > 0) {
      return false;
    }
    free_accounts_.push_back(&account);
    return true;
  });
}

}  // namespace capsule::dataplane
