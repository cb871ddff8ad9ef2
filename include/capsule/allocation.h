// An allocation: what a tenant requests, what the allocator reports, and the handle that capsules
// are addressed with.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/address.h"
#include "capsule/capsule_counts.h"
#include "capsule/limits.h"

namespace capsule {

// What happens to the rows of a table when its row count changes.
enum class TablePolicy : uint8_t {
  // Indexed by the program. The common prefix is kept and new rows are zero.
  kDirect,
  // Linear hashing. A split copies the row and a merge takes the maximum of each word.
  kSketch,
  // Linear hashing. The first array holds the key hash of the row (0: empty) and rows follow it.
  kKeyed,
  // Linear hashing. A split copies the row and a merge takes the bitwise OR of each word.
  kOr,
  // Linear hashing. The first half of the arrays are counters, and the switch keeps their values at
  // the row's split in the second half. A merge adds what the row has counted since.
  kSum,
};

// Arrays of equal row count. An allocation numbers its arrays from 0, across tables, in order.
struct TableSpec {
  std::string name{};
  TablePolicy policy = TablePolicy::kDirect;
  uint32_t row_count = 0;
  uint32_t array_count = 1;
  // For a create call: implies AllocationSpec::is_managed. It is neither stored nor compared.
  bool is_managed = false;

  bool operator==(const TableSpec& other) const {
    return name == other.name && policy == other.policy && row_count == other.row_count &&
           array_count == other.array_count;
  }
};

struct AllocationSpec {
  // Optional label.
  std::string name{};
  std::vector<TableSpec> tables{};
  // Targets of the forward instruction, by index, as "IPv4:port". Empty string: unused index.
  std::vector<std::string> endpoints{};
  // Empty: any rack.
  std::vector<uint32_t> allowed_racks{};
  // A tenant's allocations with the same affinity group share a rack.
  std::string affinity_group{};
  // A tenant's allocations with the same anti-affinity group are in different racks.
  std::string anti_affinity_group{};
  // Placement hint, used until the rate has been measured.
  uint32_t expected_packets_per_s = 0;
  // It is deleted after this long without a capsule, a memory command or a change. 0: never.
  uint32_t ttl_s = 0;
  // Up to kMaxMetadataBytes of the tenant's own configuration. The allocator stores them, so they
  // survive the loss of a switch and reach every handle. A load balancer keeps its pool here.
  std::string metadata{};
  // Rises by 1 with each update that sets `metadata` or changes `endpoints`.
  uint64_t metadata_version = 0;
  // A service relies on being the only writer of the memory, as caches and load balancers do. A
  // load is refused, and a clear starts a new epoch. Final.
  bool is_managed = false;
  // Names the process that may serve a cache. A create call ignores both.
  uint64_t origin_generation = 0;
  std::string origin_socket_id{};
  // From 1 to kMaxShardCount: a create call makes this many allocations with this spec, on distinct
  // switches, and returns the first. See capsule/services/shards.h. 0: not sharded. Final.
  uint32_t shard_count = 0;
  // A create call ignores it.
  uint32_t shard_index = 0;
  // Not 0: the allocation is elastic. The allocator resizes its tables that are not direct, in
  // proportion, between their size at creation and this total. Final.
  uint64_t max_word_count = 0;
  // The row counts at the creation of an elastic allocation. A create call ignores both.
  std::vector<uint32_t> min_row_counts{};
  uint64_t desired_word_count = 0;
};

enum class AllocationState : uint8_t {
  kInstalling,
  kServing,
  kResizing,
  kMoving,
  // The contents of every earlier epoch are gone, and the current epoch does not serve yet.
  kLost,
  kDeleted,
};

// The allocator's record of an allocation at one revision.
struct AllocationInfo {
  AllocationId id = 0;
  std::string tenant{};
  uint32_t tenant_id = 0;
  AllocationSpec spec{};
  AllocationState state = AllocationState::kServing;
  // Starts at 1 and rises only when the contents are lost.
  uint32_t epoch = 1;
  // Rises with each resize and move.
  uint32_t version = 0;
  // Rises with every change to this record.
  uint64_t revision = 0;
  std::array<uint8_t, kTokenBytes> token{};
  SwitchId switch_id = 0;
  uint32_t rack = 0;
  // Port 0 while the allocation has no switch.
  Address switch_address{};
  // Why the epoch last rose.
  std::string loss_reason{};
  // The block numbers of each array. Filled only when the request asked for layouts.
  std::vector<std::vector<uint32_t>> array_blocks{};
  SwitchId move_destination_switch_id = 0;
  CapsuleCounts counters{};
  double packets_per_s = 0;
  // For about 2 s after an allocator failover or the switch's start, these two can be too low.
  bool is_rate_unknown = false;
};

enum class NoticeKind : uint8_t {
  // The contents of every epoch before Notice::epoch are gone. This is final.
  kLost,
  // The switch does not answer probes for the allocation. The contents may be intact. A kLost or a
  // kReachable notice follows when the outcome is known.
  kUnreachable,
  // The switch answers again, in the same epoch.
  kReachable,
  // The allocation was deleted, by any client or by its TTL.
  kDeleted,
};

struct Notice {
  NoticeKind kind = NoticeKind::kLost;
  AllocationId allocation_id = 0;
  // kLost: the new epoch. Otherwise the current one.
  uint32_t epoch = 0;
  std::string reason{};
};

// Lowercase names, such as "keyed", "serving" and "lost".
std::string_view GetPolicyName(TablePolicy policy);
std::string_view GetStateName(AllocationState state);
std::string_view GetNoticeKindName(NoticeKind kind);
// The inverse of GetPolicyName.
absl::StatusOr<TablePolicy> ParsePolicy(std::string_view name);
// 16 hexadecimal digits.
std::string FormatAllocationId(AllocationId id);

namespace client {
class AllocationTracker;
class HandleState;
class Route;
}  // namespace client

struct AllocationUpdate;
using StatusCallback = std::function<void(absl::Status)>;

// A shared handle. Copies refer to the same state, and every method is thread-safe.
//
// A handle from a Client follows resizes, moves and token rotations. It never follows a new epoch:
// after a loss every capsule completes with Outcome::kLost until AdoptEpoch is called on the handle
// or a copy. Handles that were opened separately adopt separately.
class Allocation {
 public:
  // A null handle. Only assignment and the conversion to bool are valid.
  Allocation() = default;
  // A handle without a Client. It follows redirects from switches and calls to Update only.
  explicit Allocation(const AllocationInfo& info);
  // A new handle in the latest epoch of `tracker`.
  explicit Allocation(const std::shared_ptr<client::AllocationTracker>& tracker);

  explicit operator bool() const { return tracker_ != nullptr; }

  AllocationId GetId() const;
  // A copy of the latest record.
  AllocationInfo GetInfo() const;
  // GetInfo().revision without the copy.
  uint64_t GetRevision() const;
  // The adopted epoch, which capsules carry. Lock-free.
  uint32_t GetEpoch() const;
  // Whether the adopted epoch is known to be lost. Lock-free.
  bool IsLost() const;
  // True in a child process that got the handle through fork. It then sends no capsules and gets no
  // updates: open the allocation again, with a new Client.
  bool IsInherited() const;
  // False while the handle is lost, has no switch, or its switch has stopped answering probes.
  // A service that can work without its switch then need not wait for it. Lock-free.
  bool IsSwitchAvailable() const;
  // Where a switch has redirected the handle, unless GetInfo().switch_address is that already.
  std::optional<Address> GetRedirectAddress() const;
  // The kDeleted, kLost or kUnreachable notice that applies now, in that order of precedence.
  std::optional<Notice> GetNotice() const;

  // Accepts the empty contents of `epoch`, the value of Notice::epoch. If a later epoch is already
  // known, the handle stays lost.
  void AdoptEpoch(uint32_t epoch) const;
  // Applies `info` unless the handle has seen a higher revision.
  void Update(const AllocationInfo& info) const;
  // Whether the handle is known to have every change that the allocators had made by `time`. If
  // not, starts a read of the record, so that a later call can return true. Does not block. Always
  // true for a handle that has never had a Client.
  bool ConfirmRecord(std::chrono::steady_clock::time_point time) const;
  // Client::UpdateAllocationAsync on the client that opened the handle. Fails without that client.
  void RequestUpdate(const AllocationUpdate& update, StatusCallback callback) const;

 private:
  friend class Channel;
  friend class Endpoint;
  friend class client::HandleState;

  // Owns state_, which owns the tracker.
  std::shared_ptr<client::AllocationTracker> tracker_;
  client::HandleState* state_ = nullptr;
  // Owned by tracker_. Saves one dependent load for each capsule.
  client::Route* route_ = nullptr;
  // A lower bound of the adopted epoch. While the route has this epoch, state_ need not be read.
  uint32_t min_epoch_ = 0;
};

}  // namespace capsule
