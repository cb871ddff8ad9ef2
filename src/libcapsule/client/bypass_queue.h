// The capsules that a channel sends straight to endpoints.
//
// The channel takes the switch's part: it numbers its forwards in streams of its own and answers
// clock queries, so an endpoint delivers each at most once. See journal/switch-bypass.md.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/timing.h"
#include "capsule/address.h"
#include "wire/id_generator.h"

namespace capsule::client {

struct BypassQueue {
  struct Entry {
    uint32_t slot_index;
    uint32_t slot_generation;
    Address endpoint;
    uint64_t sequence;
    TimePoint first_send_time;
    TimePoint deadline;
    // TimePoint() until the first send.
    TimePoint next_send_time{};
  };

  uint64_t GetStreamId(Address endpoint) {
    const auto [entry, is_new] = stream_ids.try_emplace(endpoint);
    if (is_new) entry->second = wire::IdGenerator().GenerateId();
    return entry->second;
  }

  // A clock query names its stream. Its source does not identify an endpoint that listens on every
  // interface or is behind a NAT.
  std::map<Address, uint64_t> stream_ids;
  uint64_t next_sequence = 1;
  // In order of sequence. The last `unsent_count` have not been sent. Some may have completed.
  std::deque<Entry> entries;
  size_t unsent_count = 0;
  // When the sent entries are next checked for retransmissions and timeouts.
  TimePoint check_time = TimePoint::max();
  // Those that have sent their clock query, or have had a capsule's timeout to do so.
  std::set<Address> known_endpoints;
  // Those whose clock query is outstanding, and until when Flush waits for them.
  std::set<Address> awaited_endpoints;
  TimePoint query_deadline;
};

}  // namespace capsule::client
