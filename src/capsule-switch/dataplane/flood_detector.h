// Finds the sender that causes a backlog of datagrams. It does no I/O.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "dataplane/flood_filter.h"
#include "pipeline/pipeline.h"

namespace capsule::dataplane {

// Returns nothing if there are more than kMaxKnownTokenCount.
std::optional<KnownTokens> ListKnownTokens(const pipeline::Pipeline& pipeline);

// Takes a full receive of merged messages. Returns the aggregate class that has a quarter of its
// datagrams, if any. The scheduler deals with the merged messages of tenants.
std::optional<FloodClass> FindMergedFlood(std::span<const wire::Datagram> datagrams,
                                          const pipeline::Pipeline& pipeline);

// It goes by shares of the queue, not by rate limits: a switch that is short of cores is overloaded
// before it has received enough to throttle. Allocates nothing. Not thread-safe.
class FloodDetector {
 public:
  // A class is reported if it has half of this many consecutive datagrams of one backlog.
  static constexpr uint32_t kWindowDatagramCount = 128;
  // From this window of one backlog on, an eighth is enough, because several senders may flood.
  static constexpr uint32_t kLongBacklogWindowCount = 512;

  // Takes the datagrams of a receive that left more in the queue. `pipeline` has the valid tokens.
  std::optional<FloodClass> AddBacklog(std::span<const wire::Datagram> datagrams,
                                       const pipeline::Pipeline& pipeline);
  void EndBacklog() { sample_count_ = window_count_ = 0; }

 private:
  struct Sample {
    uint64_t sender_id;
    uint32_t message_bytes;
    uint32_t token_prefix;
  };

  static Sample MakeSample(std::span<const std::byte> datagram, const pipeline::Pipeline& pipeline);
  // Reorders the samples.
  std::optional<FloodClass> FindHeavyClass();
  std::optional<FloodClass> EvaluateWindow();

  std::array<Sample, kWindowDatagramCount> samples_ = {};
  uint32_t sample_count_ = 0;
  uint64_t window_count_ = 0;
};

}  // namespace capsule::dataplane
