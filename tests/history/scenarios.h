// The fault scenarios, as data.
#pragma once

#include <string>
#include <vector>

#include "history/recording.h"

namespace capsule::history {

struct FaultStep {
  // A kind of the launcher; "save_disk"; "hang", which stops only a switch's packet thread;
  // "reject", a partition by a firewall that rejects packets; "reject_all", which also separates
  // the targets from each other; or "one_way_partition", after which the targets can only send.
  std::string kind;
  // Targets of the launcher, joined by "+" and resolved when the episode starts, or "move:source"
  // or "move:destination", with which the episode starts when a move does. A step leaves out the
  // nodes of the earlier steps of its episode.
  std::string target;
  // From the start of the episode.
  uint32_t start_ms = 0;
  uint32_t end_ms = 0;

  bool UsesFirewall() const { return kind.starts_with("reject") || kind == "one_way_partition"; }
};

// The faults of an episode may overlap. The fleet becomes ready between episodes.
using Episode = std::vector<FaultStep>;

struct Scenario {
  std::string name;
  std::vector<Episode> episodes;
  uint32_t switch_count = 8;
  uint32_t rack_count = 4;
  uint32_t cell_count = 1;
  Workload workload{};
  // The workload runs for at least this long.
  uint32_t min_duration_ms = 0;
  // Of every protocol, once the fleet has started.
  uint32_t packet_loss_percent = 0;
  // Statistics of the checker that must not be 0, besides those that ListRequiredStatistics
  // derives.
  std::vector<std::string> required_statistics{};

  // One for each check that the workload and the faults must give something to examine.
  std::vector<std::string> ListRequiredStatistics() const;
  bool HasPartition() const;
  bool HasDatagramFaults() const { return workload.datagram_faults != DatagramFaults::kNone; }
};

// `seed` selects the episodes of the random scenarios.
std::vector<Scenario> MakeScenarios(uint64_t seed);

}  // namespace capsule::history
