// What an allocator has observed of its own etcd member.
#pragma once

#include <cstdint>
#include <set>

#include "base/timing.h"

namespace capsule::store {

struct MemberHealth {
  // The member answers that it has no Raft leader.
  bool is_leaderless = false;
  // It serves, answers and has one. Otherwise the rest is unset, except for `unreachable_ids`.
  bool has_leader = false;
  bool is_leader = false;
  uint64_t leader_member_id = 0;
  // Its commit index has just risen.
  bool is_current = false;
  // Its leader is another member, which sends heartbeats and commits nothing. Under a leader
  // that is new, a member that only receives no entry reports the same.
  bool is_leader_stalled = false;
  // The lower and the higher mean time of its disk syncs in the last two measurements. 0: unknown.
  Duration min_sync_time{};
  Duration max_sync_time{};
  // While the member has had no leader for long: the allocators whose members do not answer.
  std::set<uint32_t> unreachable_ids;
};

}  // namespace capsule::store
