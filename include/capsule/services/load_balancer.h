// A load balancer: forwards each packet to a weighted backend and pins its flow to that backend.
// A backend keeps its index into AllocationSpec::endpoints until it is removed. The allocator
// stores the pool, and the switch holds a copy. See docs/services.md.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"

namespace capsule::services {

// Weights are rounded to this many equal shares.
inline constexpr uint32_t kPoolSlotCount = 1024;
// A payload of this size fits a datagram together with the program.
inline constexpr size_t kMaxPacketPayloadBytes = 800;

// After kPinned or kNew, the flow's next packet has kPinned and the same backend unless the flow
// was idle for the timeout, its backend was removed, a shrink evicted it or the epoch changed.
enum class PinState : uint8_t {
  // The flow already had this backend.
  kPinned,
  // This packet pinned the flow to a backend of the current pool.
  kNew,
  // The flow's rows are in use, or a new epoch has no pool yet. The backend depends only on the
  // flow and the current weights.
  kUnpinned,
};

// Returns "pinned", "new" or "unpinned".
std::string_view GetPinStateName(PinState state);

// `payload` is valid as long as the Forward or Completion that it was parsed from.
struct RoutedPacket {
  uint64_t flow = 0;
  uint32_t backend = 0;
  PinState state = PinState::kUnpinned;
  std::string_view payload{};
};

struct Pool {
  // By backend. A backend with weight 0, or past the end, gets no new flows and keeps its old ones.
  std::vector<uint32_t> weights{};
  // Backends without weight whose flows are unpinned. They cost one capsule for each row.
  std::vector<uint32_t> removed_backends{};
};

struct Backend {
  uint32_t index = 0;
  Address address{};
  // 0: draining.
  uint32_t weight = 0;
  // No UDP proxy reaches it, so it has no flows. SetBackend with a weight and SetPool reset this.
  bool is_down = false;

  bool operator==(const Backend&) const = default;
};

struct LoadBalancerOptions {
  // From 1 ms to 24 hours. Open stores it with the pool, and every process follows the stored
  // value. Until one is stored, it is 30 s.
  std::optional<std::chrono::milliseconds> idle_timeout{};
};

// Thread-safe and copyable. Submit and Parse methods do not allocate in the steady state.
class LoadBalancer {
 public:
  // The tables of the largest balancer within `word_count` words, with at least one row in each of
  // its two ways. The pool takes 1,089 words and a row takes 4.
  static absl::StatusOr<std::vector<TableSpec>> MakeTables(uint64_t word_count);
  // Fails unless the tables of `allocation` came from MakeTables. Makes one round trip to check
  // that the switch has the stored pool, and restores the pool if not. Changing the stored
  // idle_timeout needs the Client that opened the allocation.
  static absl::StatusOr<LoadBalancer> Open(const Allocation& allocation,
                                           const LoadBalancerOptions& options = {});
  // The entry for `flow` in AllocationChange::evicted_key_hashes has one of these, by way, as its
  // low 32 bits.
  static std::array<uint32_t, 2> GetFlowHashes(uint64_t flow);

  // Changes of the pool block until the allocator has stored them and the switch follows them. They
  // need the Client that opened the allocation. After a failure, repeat the call.
  //
  // Adds a backend or changes its weight. Weight 0 drains it. Concurrent calls all take effect.
  absl::Status SetBackend(Address address, uint32_t weight) const;
  // Unpins the flows of a backend and frees its index.
  absl::Status RemoveBackend(Address address) const;
  // Replaces every weight, by index. Packets fault until the first pool is set.
  absl::Status SetPool(const Pool& pool) const;
  // Stores `pool` for a PoolUpdate. `callback` runs as those of a Client do, or before the return.
  void StorePoolAsync(const Pool& pool, StatusCallback callback) const;
  // Writes the stored pool to the switch unless it is there. A new epoch does not need this call.
  absl::Status RestorePool() const;
  // RestorePool on a background thread. If one is running, it follows the later pool too. A failure
  // is not reported.
  void RestorePoolInBackground() const;
  // The stored pool, as far as this process knows it.
  std::vector<Backend> ListBackends() const;

  // Whether the switch is available and has the pool. If only the pool is missing, a background
  // thread restores it.
  bool IsSwitchReady() const;

  // Only the switch chooses a backend, so a packet waits for it, up to the channel's timeout. So it
  // does for the pool of a new epoch, while the handle lacks the record of that epoch.
  //
  // Returns the backend's reply, which is valid until the next Poll or Call on `channel`.
  absl::StatusOr<RoutedPacket> Route(Channel& channel, uint64_t flow,
                                     std::string_view payload = {}) const;
  // Returns false when the channel is full. The packet is never resent after a timeout.
  [[nodiscard]] bool SubmitPacket(Channel& channel, uint64_t flow, std::string_view payload,
                                  uint64_t tag, bool expect_reply = true) const;
  static absl::StatusOr<RoutedPacket> ParseReply(const Completion& completion);

  // For a proxy that delivers packets itself: pins `flow` as a packet does, but the switch replies
  // instead of forwarding. Parse the reply with ParseReply. Requires IsSwitchReady().
  [[nodiscard]] bool SubmitLookup(Channel& channel, uint64_t flow, uint64_t tag) const;

  // For a backend. Returns nothing for a forward of another program.
  static std::optional<RoutedPacket> ParseForward(const Forward& forward);
  // Returns the flow, backend and state of `packet` to the client, with `payload`.
  static bool Reply(Endpoint& endpoint, const ReplyTarget& target, const RoutedPacket& packet,
                    std::string_view payload = {});

  const Allocation& GetAllocation() const { return allocation_; }

 private:
  friend class PoolUpdate;
  struct PoolState;

  LoadBalancer(Allocation allocation, const LoadBalancerOptions& options);

  // RestorePool for a call that has just stored `removed_backends`, with retries after conflicts.
  absl::Status ApplyStoredPool(std::span<const uint32_t> removed_backends) const;
  // RestorePool, if the record is of the adopted epoch and has a pool.
  absl::Status PrepareEpoch() const;
  // Starts the background thread unless the adopted epoch is restored or lost.
  void RestorePoolIfMissing() const;
  // Starts the background thread unless it is running.
  void StartRestoreThread() const;
  const Program& ChoosePacketProgram(uint64_t flow) const;

  Allocation allocation_;
  std::shared_ptr<PoolState> state_;
};

// Writes the stored pool to the switch asynchronously, in about kPoolSlotCount capsules. Meanwhile
// a new flow gets a backend of the old pool or of the new one. The pool that was stored last wins.
// The update also unpins the backends that this balancer or a copy of it stored as removed, unless
// a later pool gives them a weight. After a failure, repeat the update.
class PoolUpdate {
 public:
  // Submits the first capsule. Every capsule of the update has `tag`.
  static absl::StatusOr<std::unique_ptr<PoolUpdate>> Start(const LoadBalancer& balancer,
                                                           Channel& channel, uint64_t tag);
  // Stores `pool` first, which blocks for one control call.
  static absl::StatusOr<std::unique_ptr<PoolUpdate>> Start(const LoadBalancer& balancer,
                                                           const Pool& pool, Channel& channel,
                                                           uint64_t tag);
  ~PoolUpdate();

  // Must receive every completion with the tag. Returns the result with the last of them.
  std::optional<absl::Status> HandleCompletion(const Completion& completion, Channel& channel);

 private:
  friend class LoadBalancer;
  class Impl;
  explicit PoolUpdate(std::unique_ptr<Impl> impl);

  // Whether new flows follow the pool of GetGeneration(), or a later one.
  bool HasWrittenSlots() const;
  Word GetGeneration() const;

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule::services
