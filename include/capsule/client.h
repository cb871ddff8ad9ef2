// The control client. docs/client.md describes retries and notices.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/fleet_info.h"

namespace capsule {

struct ClientOptions {
  // Reads the profile at `path`. Empty: $CAPSULE_PROFILE, else ./.capsule/profile.toml.
  static absl::StatusOr<ClientOptions> FromProfile(const std::string& path = "");

  // Each is "IPv4:port" or "host:port". Connect resolves the names.
  std::vector<std::string> allocator_addresses{};
  std::string ca_certificate_pem{};
  std::string credential{};
  // Limit for one call with all of its retries. A queue timeout is added to it.
  std::chrono::milliseconds timeout{10'000};
  // Probes of every open allocation detect a dead switch without an allocator. 0 disables them.
  std::chrono::milliseconds probe_interval{100};
  // Receives every notice, in order, on a library thread. It may call any method of the Client but
  // must not destroy it. When null, notices are queued for Client::WaitForNotice.
  std::function<void(const Notice&)> on_notice{};
  // For progress output: runs on the RPC thread, once for each call that a replica could not serve
  // and that is still being retried after one second.
  std::function<void(const std::string& cause)> on_slow_call{};
  // Follows the fleet's list of allocators as they are added and replaced. Turn it off if only
  // `allocator_addresses` are reachable, as behind a proxy.
  bool discover_allocators = true;
};

// Each lets a recovery go on without one kind of evidence. See docs/store.md#evidence.
struct RecoveryOverrides {
  // A deleted tenant may return, and a suspension may be lifted.
  bool accept_lost_tenant_changes = false;
  // A switch that the fleet file lacks may keep serving earlier epochs and tokens.
  bool accept_unlisted_switches = false;
  // If the allocators' clocks are slow, IDs and epochs may be reused.
  bool confirm_clock = false;
};

// A version 7 UUID for CallOptions::request_id, from this host's wall clock. The fleet can refuse
// it if that clock is off by more than a second; Client::FetchRequestId does not depend on it.
std::string GenerateRequestId();

struct CallOptions {
  // For an operator credential: the tenant of a create, list, watch or cancel call. A create call
  // without one uses the tenant "default", which is created on first use.
  std::string tenant{};
  // A version 7 UUID, as from Client::FetchRequestId. Empty: a new one. Repeating a call with the
  // same ID never runs it again: it returns the first result, or kUnknown once that is dropped.
  std::string request_id{};
  // How long a create or resize call may wait for memory. 0: refuse at once.
  std::chrono::milliseconds queue_timeout{0};
  // Fills AllocationInfo::array_blocks in get and list calls.
  bool include_layout = false;
  // Limits a list or watch call to the tenants whose name starts with it.
  std::string tenant_prefix{};
  // No earlier call of any process has had `request_id`. Without this, a change of an allocation
  // counts as a repeat: overload does not refuse it, and a denial or a halt gives it kUnknown.
  bool is_request_id_unused = false;
};

// The result of a change that is committed and that the switch serves.
struct AllocationChange {
  // The handle of the allocation, already updated. Always set by a create call; otherwise null
  // unless this client has the allocation open. If it was opened several times, a new handle in the
  // earliest of their epochs.
  Allocation allocation{};
  AllocationInfo info{};
  // Rows that a shrink of a keyed table dropped.
  uint64_t evicted_row_count = 0;
  // Of the first 65,536 of those rows. A retry gets the same list, or fails with kUnknown.
  std::vector<Word> evicted_key_hashes{};
  bool moved = false;
  uint32_t move_pause_us = 0;
  uint32_t moved_neighbor_count = 0;
};

// A compare-and-set of AllocationSpec::origin_generation, which a cache's origin sends itself.
struct OriginChange {
  // The call fails with kAborted, and changes nothing, if origin_generation has another value.
  uint64_t expected_generation = 0;
  uint64_t generation = 0;
  std::string socket_id{};
};

struct AllocationUpdate {
  // Replaces the endpoints when present. Switch memory may hold their indexes, so an address that
  // stays must keep one of its indexes: replace a removed address by an empty string.
  std::optional<std::vector<std::string>> endpoints{};
  bool rotate_token = false;
  // How long the token that rotation replaces stays valid.
  std::chrono::milliseconds previous_token_ttl{5000};
  // Replaces AllocationSpec::metadata when present.
  std::optional<std::string> metadata{};
  // The call fails with kAborted, and changes nothing, if metadata_version has another value.
  std::optional<uint64_t> expected_metadata_version{};
  // Sets AllocationSpec::is_managed. No load takes effect after the call has returned.
  bool marks_managed = false;
  std::optional<OriginChange> origin{};
  // For an elastic allocation: the size beyond which its owner gains nothing, up to max_word_count.
  // A cache's origin sends it itself.
  std::optional<uint64_t> desired_word_count{};
};

// Reads or replaces the contents of an allocation at one point of its capsule order.
struct MemoryAccess {
  // The call fails with kDataLoss when this is not the current epoch.
  uint32_t epoch = 0;
  bool snapshot = false;
  // Zeroes every word, after the snapshot and before the load. For a managed allocation it must be
  // the only operation, and starts the epoch that the result names.
  bool clear = false;
  // Empty, or one entry for each array with either no words (unchanged) or row_count words.
  std::vector<std::vector<Word>> load{};
  // Instead of the last three: returns the snapshot that the switch stores for the earlier clear or
  // load with CallOptions::request_id. Fails with kFailedPrecondition if there is none.
  bool stored_snapshot = false;
};

struct MemorySnapshot {
  uint32_t epoch = 0;
  uint32_t version = 0;
  std::vector<TableSpec> tables{};
  // Empty unless MemoryAccess::snapshot or stored_snapshot was set.
  std::vector<std::vector<Word>> arrays{};
};

namespace client {
class NoticeQueue;
}  // namespace client

// Thread-safe. Every call is retried across the allocator replicas with one request ID until it has
// a definite answer or ClientOptions::timeout expires. kUnavailable is then an unknown outcome.
// kResourceExhausted is a refusal: its message gives the reason and nothing changed.
class Client {
 public:
  // Runs exactly once, on the client's RPC thread. It must not block or make a synchronous call.
  template <typename Result>
  using Callback = std::function<void(absl::StatusOr<Result>)>;
  using ChangeCallback = Callback<AllocationChange>;

  // Validates `options`. Connections are made on demand.
  static absl::StatusOr<std::unique_ptr<Client>> Connect(ClientOptions options);
  // Completes pending calls with kUnknown. Handles stay usable but receive no more updates.
  ~Client();

  absl::StatusOr<Allocation> CreateAllocation(const AllocationSpec& spec,
                                              const CallOptions& options = {});
  // Returns a new handle of an existing allocation. It adopts the current epoch, and no other
  // handle does so with it.
  absl::StatusOr<Allocation> OpenAllocation(AllocationId id);
  // The same without a call, for a record from ListAllocations.
  Allocation OpenAllocation(const AllocationInfo& info);
  // `row_counts` has one entry for each table.
  absl::StatusOr<AllocationChange> ResizeAllocation(AllocationId id,
                                                    const std::vector<uint32_t>& row_counts,
                                                    const CallOptions& options = {});
  // Without `switch_id` the allocator chooses the destination.
  absl::StatusOr<AllocationChange> MoveAllocation(AllocationId id,
                                                  std::optional<SwitchId> switch_id = {},
                                                  const CallOptions& options = {});
  absl::StatusOr<AllocationChange> UpdateAllocation(AllocationId id, const AllocationUpdate& update,
                                                    const CallOptions& options = {});
  absl::Status DeleteAllocation(AllocationId id, const CallOptions& options = {});
  absl::StatusOr<MemorySnapshot> AccessMemory(AllocationId id, const MemoryAccess& access,
                                              const CallOptions& options = {});

  void CreateAllocationAsync(const AllocationSpec& spec, const CallOptions& options,
                             ChangeCallback callback);
  void ResizeAllocationAsync(AllocationId id, const std::vector<uint32_t>& row_counts,
                             const CallOptions& options, ChangeCallback callback);
  void MoveAllocationAsync(AllocationId id, std::optional<SwitchId> switch_id,
                           const CallOptions& options, ChangeCallback callback);
  void UpdateAllocationAsync(AllocationId id, const AllocationUpdate& update,
                             const CallOptions& options, ChangeCallback callback);
  void DeleteAllocationAsync(AllocationId id, const CallOptions& options, ChangeCallback callback);
  void AccessMemoryAsync(AllocationId id, const MemoryAccess& access, const CallOptions& options,
                         Callback<MemorySnapshot> callback);

  // A new ID for CallOptions::request_id, from the fleet's clock.
  absl::StatusOr<std::string> FetchRequestId();
  // Removes the call `request_id` from the admission queue. That call fails with kCancelled.
  absl::Status CancelRequest(const std::string& request_id, const CallOptions& options = {});
  absl::StatusOr<AllocationInfo> GetAllocation(AllocationId id, const CallOptions& options = {});
  absl::StatusOr<std::vector<AllocationInfo>> ListAllocations(const CallOptions& options = {});
  // Calls `callback` on the RPC thread with the record of every visible allocation and then with
  // each later revision, until the client is destroyed. Revisions may be skipped.
  void WatchAllocations(std::function<void(const AllocationInfo&)> callback,
                        const CallOptions& options = {});
  // Takes the oldest queued notice, or returns nothing after `timeout`.
  std::optional<Notice> WaitForNotice(std::chrono::milliseconds timeout);

  // By the form of ClientOptions::credential, without a call.
  bool HasOperatorCredential() const;

  // These need an operator credential.
  // kAlreadyExists if a tenant has the name.
  absl::StatusOr<TenantCredential> CreateTenant(const std::string& name,
                                                const TenantLimits& limits = {},
                                                const CallOptions& options = {});
  // Changes only what `update` names, atomically. kNotFound unless the tenant exists.
  absl::StatusOr<TenantCredential> UpdateTenant(const std::string& name, const TenantUpdate& update,
                                                const CallOptions& options = {});
  // Creates the tenant, or replaces all of its limits.
  absl::StatusOr<TenantCredential> PutTenant(const TenantInfo& tenant,
                                             bool rotate_credential = false);
  void PutTenantAsync(const TenantInfo& tenant, bool rotate_credential,
                      Callback<TenantCredential> callback);
  absl::Status DeleteTenant(const std::string& name);
  void DeleteTenantAsync(const std::string& name, std::function<void(absl::Status)> callback);
  absl::StatusOr<TenantInfo> GetTenant(const std::string& name);
  absl::StatusOr<std::vector<TenantInfo>> ListTenants();
  // Only `spec.id` is needed for a registered switch.
  absl::StatusOr<SwitchInfo> ChangeSwitch(SwitchAction action, const SwitchRegistration& spec);
  absl::StatusOr<FleetInfo> GetFleetStatus(bool include_events = false);
  // The same with totals and alarms, for which the allocator reads every allocation. A cell without
  // a leader has its last known switches.
  absl::StatusOr<FleetInfo> GetFleetHealth(bool include_events = false);
  absl::StatusOr<VerifyReport> VerifyFleet();
  // Resumes the cells that halted because their store is older than their switches, as after a
  // restore from a backup. Their allocations get a new epoch. Returns those cells. If there are
  // any, it revokes every tenant's credential, unless `keep_credentials` asserts that no revocation
  // is lost. FAILED_PRECONDITION names the evidence that is missing and that `overrides` lacks.
  absl::StatusOr<std::vector<uint32_t>> RecoverFleet(bool keep_credentials = false,
                                                     const RecoveryOverrides& overrides = {});

 private:
  friend class client::NoticeQueue;
  struct Impl;
  explicit Client(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule
