// The host agent: takes the requests for lanes on its Unix socket, and passes each to the relay
// thread of its switch. It has no privilege, and no state that matters after a crash. docs/agent.md
// describes it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <filesystem>
#include <stop_token>

#include "agent/link_log.h"
#include "agent/link_quota.h"
#include "lane/path_listener.h"
#include "lane/socket_directory.h"
#include "relay/reach_proof.h"
#include "relay/relay_thread.h"

namespace capsule::agent {

class Agent {
 public:
  struct Options {
    std::filesystem::path socket_path = lane::GetAgentSocketPath();
    // The agent connects to no other address. The default is the private networks of RFC 1918.
    std::vector<Network> switch_networks = {
        {0x0a000000, 0xff000000}, {0xac100000, 0xfff00000}, {0xc0a80000, 0xffff0000}};
    uint32_t thread_count = 1;
    Duration busy_poll_duration = std::chrono::milliseconds(1);
  };

  // Creates the directory of the socket if it is missing. Fails if another agent listens there.
  static absl::StatusOr<std::unique_ptr<Agent>> Open(const Options& options);

  void Run(const std::stop_token& stop_token);

 private:
  // A network namespace and a user ID. So containers that share a user ID differ.
  using Owner = std::pair<uint64_t, uint32_t>;

  struct PendingClient {
    relay::LaneClient client;
    Owner owner;
  };

  explicit Agent(const Options& options);

  void CheckSocketPath();
  void AcceptClient();
  void HandleRequest(PendingClient pending);
  // Whether the connections of `owner` and of its user are within their shares.
  bool IsWithinQuota(const Owner& owner) const;
  void Discard(relay::LaneClient client);

  const Options options_;
  lane::PathListener listener_;
  const size_t max_lane_count_;
  const relay::ReachSecretSource secret_source_;
  // Each connection holds a reference to the entry of its owner, until its files are closed.
  absl::flat_hash_map<Owner, std::weak_ptr<void>> reservations_;
  // Those that have sent nothing yet, oldest first.
  std::vector<PendingClient> pending_clients_;
  LinkQuota link_quota_;
  // By packed address. The switches are dealt to the threads in turn.
  absl::flat_hash_map<Word, uint32_t> thread_indexes_;
  LinkLog link_log_;
  std::vector<std::unique_ptr<relay::RelayThread>> threads_;
  relay::ReleaseQueue release_queue_;
};

}  // namespace capsule::agent
