// Balances unmodified UDP clients over unmodified UDP servers. The switch pins each flow to a
// server, and the proxy relays the flow's datagrams. See docs/udp-balancer.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "capsule/services/load_balancer.h"
#include "services/pool_assignment.h"
#include "udp_proxy/flow_table.h"
#include "udp_proxy/health_checker.h"
#include "udp_proxy/override_marker.h"

namespace capsule::udp_proxy {

struct ProxyOptions {
  Address listen_address{};
  FlowTableOptions flows{};
  // 0: no health checks.
  std::chrono::milliseconds health_interval{1000};
  std::optional<std::string> health_request{};
  // Receives one line for each event that an operator needs to know.
  std::function<void(const std::string&)> log{};
};

// Runs on the one thread of its context, and must not be destroyed while that runs.
class Proxy {
 public:
  // The endpoints of `allocation`, a load balancer, are the servers.
  static absl::StatusOr<std::unique_ptr<Proxy>> Start(asio::io_context& context,
                                                      const Allocation& allocation,
                                                      const ProxyOptions& options);

  Address GetAddress() const { return {options_.listen_address.ip, socket_.GetPort()}; }

 private:
  // The fields of the AllocationSpec that this proxy had when it sent a capsule.
  struct RecordVersion {
    uint64_t metadata_version = 0;
    uint64_t memory_change_count = 0;
  };
  struct Lookup {
    Path client;
    TimePoint start_time;
    RecordVersion record{};
    // From the switch's reply.
    std::optional<uint32_t> backend{};
    TimePoint reply_time{};
    Word pool_word = 0;
    uint32_t epoch = 0;
    bool was_pinned = false;
    bool was_throttled = false;
    // Without `backend`, the one that the switch is expected to choose.
    std::optional<uint32_t> bypass_backend{};
  };
  struct Renewal {
    Path client;
    // Identifies the flow among those of `client`.
    TimePoint lookup_time;
    TimePoint last_datagram_time;
    RecordVersion record;
  };
  struct Server {
    uint32_t backend = 0;
    // Before this time it may have been down or removed.
    TimePoint usable_since;
  };

  Proxy(asio::io_context& context, services::LoadBalancer balancer,
        std::unique_ptr<Channel> channel, const ProxyOptions& options);

  static uint64_t GetFlowId(const Path& client) {
    return uint64_t{client.peer.ip} << 16 | client.peer.port;
  }

  void HandleClientDatagram(const Path& client, std::string_view payload);
  // Returns false when the switch cannot be asked.
  bool SubmitLookup(const Path& client, TimePoint start_time);
  // Opens the flow and sends its queued datagrams, or drops them if it has waited too long. Returns
  // false instead if a throttled lookup has time for a retry, or while the flow must wait.
  bool FinishLookup(Lookup lookup);
  // Whether AddFlow would have to guess the flow's pin, or override it without the knowledge of
  // other proxies. Sets `lookup.bypass_backend`, for an AddFlow that follows at once.
  bool MustWait(Lookup& lookup);
  // Keeps an open flow unless the switch has it pinned elsewhere. Otherwise uses the switch's
  // choice or the known pin if that server is usable, or else the flow's hash. Returns null on
  // failure.
  Flow* AddFlow(const Lookup& lookup);
  // Pins `flow` to its server, which must be usable, until `end_time`. With IsPinLost or without
  // HasStableServer, a pin that has been used since the client's last datagram through this proxy
  // keeps its server. The capsule has last_tag_. Returns false if the channel is full.
  bool SubmitPin(const Flow& flow, TimePoint end_time);
  // Whether a new epoch, a clear or a load may have erased the pin of `flow`.
  bool IsPinLost(const Flow& flow) const;
  // Whether no other proxy has moved `flow`, whose server must be usable, as far as is known.
  bool IsVerified(const Flow& flow) const;
  // For the reply, with `pool_word`, to a capsule of `flow` that was sent with `record`.
  static void RecordPinVersion(Flow& flow, RecordVersion record, Word pool_word);
  // Makes the switch's pin follow the server and the idle timeout of `flow`, if that is due.
  void RenewPin(Flow& flow, TimePoint now);
  void FinishRenewal(const Renewal& renewal, const Completion& completion);
  void PinUnpinnedFlows(TimePoint now);
  // After a pause or a partition of this proxy, a server may have been unusable without its notice.
  void CheckForPause(TimePoint now);
  void CheckForPartition(TimePoint now);
  // Makes HasStableServer false for the flows whose lookup precedes `time`.
  void InvalidateLookups(TimePoint time);
  // Whether the server of `flow` has been usable ever since the flow's lookup. If not, another
  // proxy may have moved the flow.
  bool HasStableServer(const Flow& flow) const;
  // Counts a drop if `flow` is null.
  void SendToServer(Flow* flow, std::string_view payload);

  void WaitForReplies();
  void PollChannel();
  void ScheduleChannelPoll();
  void RunPeriodicTasks();
  // Tells the other proxies, unless the new pin of `client` to `backend` follows the pool.
  void RecordNewPin(const Path& client, uint32_t backend);
  void ReadPool();
  void SelectUsableServers();

  const ProxyOptions options_;
  const services::LoadBalancer balancer_;
  const Program& pin_program_;
  const std::unique_ptr<Channel> channel_;
  PacketSocket socket_;
  HealthChecker health_;
  FlowTable flows_;
  asio::posix::stream_descriptor channel_descriptor_;
  asio::steady_timer channel_timer_;
  asio::steady_timer periodic_timer_;
  TimePoint next_check_time_;
  OverrideMarker override_marker_{balancer_.GetAllocation()};
  TimePoint next_report_time_;
  TimePoint last_run_time_ = Clock::now();
  TimePoint last_switch_ready_time_ = Clock::now();
  uint32_t last_ready_epoch_ = 0;

  // The pool at this revision of the allocation.
  uint64_t revision_ = 0;
  RecordVersion record_;
  // When record_.memory_change_count last changed.
  TimePoint memory_change_time_;
  std::vector<services::Backend> backends_;
  // As in the switch, regardless of health.
  services::PoolSlots pool_slots_{};
  absl::flat_hash_map<Address, Server> usable_servers_;
  // Of the usable servers. Absent if none has a weight.
  std::optional<services::PoolSlots> slots_;

  // The new flows whose lookup is pending, by tag, and their datagrams.
  absl::flat_hash_map<uint64_t, Lookup> lookups_;
  std::vector<Lookup> unfinished_lookups_;
  absl::flat_hash_map<Path, std::vector<std::string>> queued_payloads_;
  size_t queued_bytes_ = 0;
  // By tag.
  absl::flat_hash_map<uint64_t, Renewal> renewals_;
  // The flows that were opened without the switch.
  std::vector<Path> unpinned_clients_;
  // Until then pins are renewed only when they must be, because the switch has throttled one.
  TimePoint throttling_end_time_;
  // Until then lookups have the tenant's packet rate to themselves.
  TimePoint renewal_resume_time_;
  uint64_t last_tag_ = 0;

  uint64_t drop_count_ = 0;
  // Drops and evictions.
  uint64_t reported_loss_count_ = 0;
};

}  // namespace capsule::udp_proxy
