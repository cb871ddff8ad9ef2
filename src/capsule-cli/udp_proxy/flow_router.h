// Sends each client's datagrams to the server that the switch has named for its flow, and keeps the
// pins of open flows alive.
//
// It never chooses a server. A capsule for an open flow offers the flow's server, which the switch
// takes only if it has no pin, and the flow obeys every answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <deque>

#include "capsule/services/load_balancer.h"
#include "udp_proxy/flow_table.h"
#include "udp_proxy/pool_view.h"

namespace capsule::udp_proxy {

// Runs on the one thread of its context. `pool` and `flows` must outlive it.
class FlowRouter {
 public:
  FlowRouter(asio::io_context& context, services::LoadBalancer balancer,
             std::unique_ptr<Channel> channel, PoolView& pool, FlowTable& flows);

  void RouteDatagram(const Path& client, std::string_view payload);
  // Due every kPeriodicTaskInterval. Repeats lookups, renews pins and ends idle flows.
  void RunPeriodicTasks(TimePoint now);

  // Of the datagrams that got no server.
  uint64_t drop_count() const { return drop_count_; }

 private:
  // A capsule for one flow.
  struct Query {
    Path client;
    // The pin is to last for the idle timeout after this.
    TimePoint datagram_time;
    // Datagrams wait for the answer to a lookup, and not for that to a renewal.
    bool is_lookup = false;
    // From an earlier answer that named a removed server.
    std::optional<uint32_t> removed_backend{};
    TimePoint send_time{};
  };

  // Makes every answer so far outdated after a pause, a silence of the switch or a loss.
  void CheckForInterruption(TimePoint now);
  // Whether the switch has named the server of `flow`, and no known pool has removed it since.
  bool HasServer(const Flow* flow) const;
  // HasServer, unless a pool that the proxy has yet to receive may have moved the flow.
  bool MayRelay(const Flow* flow) const;
  bool IsAnswerOutdated(const Flow& flow) const;

  // Returns false if the switch cannot be asked.
  bool SubmitQuery(Query query, Duration extra_lifetime = {});
  Duration GetRenewalInterval(TimePoint now) const;
  bool IsRenewalDue(const Flow& flow, TimePoint now) const;
  // Queues the renewal if it cannot be sent now.
  void RenewPinIfDue(Flow& flow, TimePoint now);
  // Returns false if no renewal can be sent now.
  bool SubmitRenewal(Flow& flow, TimePoint now);
  void QueueRenewal(Flow& flow);
  void SubmitQueuedRenewals(TimePoint now);
  void HandleCompletion(Query query, const Completion& completion);
  void ApplyAnswer(Query& query, std::span<const Word> results);
  void RecordSwitchGeneration(Word generation);
  // Relays the queued datagrams, or drops them after kQueueTimeout. Returns false while they wait.
  bool FinishLookup(const Query& lookup, TimePoint now);
  // Returns the flow, which may have been replaced. Counts a drop if `flow` is null.
  Flow* SendToServer(Flow* flow, std::string_view payload);

  void WaitForReplies();
  void PollChannel();
  void ScheduleChannelPoll();

  const services::LoadBalancer balancer_;
  const Program& pin_program_;
  const std::unique_ptr<Channel> channel_;
  PoolView& pool_;
  FlowTable& flows_;
  asio::posix::stream_descriptor channel_descriptor_;
  asio::steady_timer channel_timer_;

  uint32_t epoch_ = 0;
  TimePoint last_ready_time_;
  TimePoint interruption_time_;
  // The periods that remain of the faster scan that follows an interruption.
  size_t fast_scan_period_count_ = 0;
  // The latest pool that an answer has shown in this epoch, and when it first did.
  Word switch_generation_ = 0;
  TimePoint switch_generation_time_;

  // By tag.
  absl::flat_hash_map<uint64_t, Query> pending_queries_;
  size_t pending_renewal_count_ = 0;
  // The clients whose renewals wait for the switch, or for the end of a pending one.
  std::deque<Path> queued_renewals_;
  uint64_t last_tag_ = 0;
  // Each client with queued payloads has one lookup, which is pending or in this list.
  std::vector<Query> waiting_lookups_;
  absl::flat_hash_map<Path, std::vector<std::string>> queued_payloads_;
  size_t queued_bytes_ = 0;
  // Until then pins are renewed only when they must be, because the switch has throttled one.
  TimePoint throttling_end_time_;
  // Until then flows without a server have the tenant's packet rate to themselves.
  TimePoint renewal_resume_time_;
  uint64_t drop_count_ = 0;
};

}  // namespace capsule::udp_proxy
