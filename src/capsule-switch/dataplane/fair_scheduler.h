// Divides the packet thread's time among tenants, by what their capsules cost. It does no I/O and
// reads no clock. See journal/fair-scheduling.md.
//
// A turn of the thread executes one shared batch, and then slices of single tenants:
// - The shared batch takes from each tenant as much input as costs about kQuantum. Capsules with
//   the same program run together there, whatever their tenants.
// - A tenant that has more input, or that cost more, is backlogged: it leaves the shared batch and
//   gets slices in deficit round robin, until it has no input and no debt.
// - A tenant with fan-out, whose output takes many turns to send, always waits for a slice. The
//   caller starts one only after the output of the last such slice has left.
// So a tenant without a backlog waits for one slice, however many others have one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/timing.h"
#include "dataplane/datagram_queue.h"
#include "switch_limits/limits.h"
#include "wire/receive_buffer.h"

namespace capsule::dataplane {

// Allocates only when more tenants are active than ever before, and more than
// kReservedTenantCount. Not thread-safe.
class FairScheduler {
 public:
  // A tenant's quantum in bytes of input follows the measured cost of its last slice.
  static constexpr uint32_t kInitialQuantumBytes = 8 << 10;
  static constexpr uint32_t kMaxQuantumBytes = 32 << 10;
  // These cost about kQuantum. A tenant with more has fan-out.
  static constexpr uint32_t kMaxPendingSendCount = 8;
  static constexpr uint32_t kMaxQueueSizeForLoneRequest = 512;
  static constexpr uint32_t kReservedTenantCount = 96;

  struct Slice {
    uint32_t tenant_id;
    // The last datagram may exceed it.
    uint32_t max_bytes;
    bool has_fanout;
  };

  // Only the scheduler uses the fields.
  struct Account {
    uint32_t tenant_id = 0;
    // See AcquireAccount.
    uint32_t reference_count = 0;
    // The time that the tenant has used beyond its quanta.
    Duration debt{0};
    Duration used_time{0};
    uint32_t quantum_bytes = kInitialQuantumBytes;
    uint32_t shared_bytes = 0;
    uint32_t pending_send_count = 0;
    DatagramPool::Queue queue;
    // The lone requests queued since the last other datagram, up to the size of `queue` at the
    // time.
    uint32_t lone_tail_count = 0;
    // In `backlogged_ids_` and in `turn_accounts_`.
    bool is_backlogged = false;
    bool is_in_turn = false;
    bool is_idle = false;
    bool has_fanout = false;
    // Since the last RemoveIdleAccounts.
    bool has_recent_fanout = false;
  };

  FairScheduler();

  // The account stays valid, and saves its holder a lookup, until ReleaseAccount.
  Account& AcquireAccount(uint32_t tenant_id) {
    Account& account = GetAccount(tenant_id);
    ++account.reference_count;
    return account;
  }
  static void ReleaseAccount(Account& account) { --account.reference_count; }

  // Returns whether a datagram may join the shared batch. If not, the tenant is backlogged.
  bool AdmitToSharedBatch(uint32_t tenant_id, size_t byte_count) {
    return AdmitToSharedBatch(GetAccount(tenant_id), byte_count);
  }
  bool AdmitToSharedBatch(Account& account, size_t byte_count) {
    AddToTurn(account);
    if (account.is_backlogged || account.has_fanout ||
        account.shared_bytes >= account.quantum_bytes) {
      MarkBacklogged(account);
      return false;
    }
    account.shared_bytes += GetChargedBytes(byte_count);
    shared_bytes_ += GetChargedBytes(byte_count);
    return true;
  }
  // Keeps a datagram that was not admitted. A full pool drops the oldest of the longest queue.
  void EnqueueDatagram(uint32_t tenant_id, const wire::Datagram& datagram,
                       bool is_lone_request = true);

  // For time that only this tenant caused, such as a send.
  void ChargeTenant(uint32_t tenant_id, Duration cost) {
    ChargeAccount(GetAccountOfTurn(tenant_id), cost);
  }
  // For a slice of a memory job. The tenant's capsules get that much less time.
  void ChargeJob(uint32_t tenant_id, Duration cost) { GetAccountOfTurn(tenant_id).debt += cost; }
  // For each send that this turn leaves to later ones.
  void RecordPendingSend(uint32_t tenant_id) {
    Account& account = GetAccountOfTurn(tenant_id);
    if (++account.pending_send_count > kMaxPendingSendCount) {
      account.has_fanout = account.has_recent_fanout = true;
    }
  }
  bool HasFanout(uint32_t tenant_id) const {
    const auto entry = accounts_.find(tenant_id);
    return entry != accounts_.end() && entry->second->has_fanout;
  }
  // A lone request is the only one in its datagram. With fan-out, such requests share their sends
  // in a slice, unless a long queue shows that they do not. One also must not overtake queued
  // batches, because its answer would make the client retransmit them all.
  bool ShouldQueueLoneRequest(uint32_t tenant_id) const {
    const auto entry = accounts_.find(tenant_id);
    if (entry == accounts_.end()) return false;
    const Account& account = *entry->second;
    return account.queue.size > account.lone_tail_count ||
           (account.has_fanout && account.queue.size < kMaxQueueSizeForLoneRequest);
  }
  // Divides `shared_cost` among the tenants of the shared batch by their bytes.
  void EndTurn(Duration shared_cost);

  bool HasBacklog(bool includes_fanout = true) const {
    return std::ranges::any_of(backlogged_ids_,
                               [&](uint32_t id) { return includes_fanout || !HasFanout(id); });
  }
  // Returns the next backlogged tenant without a debt. Requires HasBacklog(includes_fanout).
  Slice StartSlice(bool includes_fanout = true);
  // Moves the tenant's queued datagrams to `buffer`, and returns their charged bytes. They are
  // valid until the next EnqueueDatagram.
  size_t DequeueDatagrams(const Slice& slice, wire::ReceiveBuffer& buffer);
  // `cost` is that of `byte_count` bytes, sends included. It is not charged here.
  void EndSlice(const Slice& slice, size_t byte_count, Duration cost);

  // Forgets the tenants that have been idle, and the fan-out that has not recurred, since the last
  // call.
  void RemoveIdleAccounts();

  // Returns what the tenant's capsules have been charged since the last call for that tenant.
  Duration TakeUsedTime(uint32_t tenant_id);
  // What all capsules have been charged since the last call of TakeUsedTime.
  Duration recent_used_time() const { return recent_used_time_; }

  // A short datagram costs more than its bytes.
  static size_t GetChargedBytes(size_t byte_count) { return byte_count + 32; }
  uint64_t drop_count() const { return drop_count_; }

 private:
  Account& GetAccount(uint32_t tenant_id) {
    Account*& account = accounts_[tenant_id];
    if (account == nullptr) [[unlikely]] {
      account = CreateAccount(tenant_id);
    }
    return *account;
  }
  Account* CreateAccount(uint32_t tenant_id);
  void AddToTurn(Account& account) {
    if (!std::exchange(account.is_in_turn, true)) turn_accounts_.push_back(&account);
  }
  Account& GetAccountOfTurn(uint32_t tenant_id) {
    Account& account = GetAccount(tenant_id);
    AddToTurn(account);
    return account;
  }
  void ChargeAccount(Account& account, Duration cost) {
    account.debt += cost;
    account.used_time += cost;
    recent_used_time_ += cost;
  }
  void MarkBacklogged(Account& account) {
    if (!std::exchange(account.is_backlogged, true)) backlogged_ids_.push_back(account.tenant_id);
  }

  // Each element is either in `accounts_` or in `free_accounts_`.
  std::deque<Account> storage_;
  absl::flat_hash_map<uint32_t, Account*> accounts_;
  std::vector<Account*> free_accounts_;
  // Those that were admitted or charged in this turn.
  std::vector<Account*> turn_accounts_;
  uint64_t shared_bytes_ = 0;
  Duration recent_used_time_{0};
  // In round-robin order, which continues at `next_index_`.
  std::vector<uint32_t> backlogged_ids_;
  size_t next_index_ = 0;
  DatagramPool pool_;
  uint64_t drop_count_ = 0;
};

}  // namespace capsule::dataplane
