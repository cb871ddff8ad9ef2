// Decides whether an etcd member may start while the other members have no quorum.
//
// Raft assumes that a disk forgets nothing. A member that starts on an empty or old directory can
// elect a lagging peer, which then overwrites acknowledged writes. A member cannot tell that its
// own directory is old, so every start needs evidence. This file does no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/raft_log.h"

namespace capsule::store {

// The term and the sequence of a ledger head.
struct LedgerPosition {
  uint64_t term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const LedgerPosition&) const = default;
};

// The newest head of each cell.
using CellSequences = std::map<uint32_t, LedgerPosition>;

struct MemberReport {
  bool is_running = false;
  // The last start failed, or the disk is too full for one.
  bool is_failing = false;
  LogPosition position;
  // Found in the member's log.
  CellSequences sequences;
};

struct Survey {
  // The members that answered, by allocator ID, including the one that asks.
  std::map<uint32_t, MemberReport> members;
  // What the switches have been sent. Absent when too few of them answered or remember.
  std::optional<CellSequences> switch_sequences;
};

struct StartDecision {
  enum class Action { kWait, kBootstrap, kJoin };
  Action action = Action::kWait;
  // For the log.
  std::string reason;
};

// The members with the newest log hold every acknowledged write if all `member_count` members
// answered, or if that log has every sequence that the switches have seen. They may start. So may
// others, but fewer than a majority, so that every election includes a member with the newest log.
StartDecision DecideStart(uint32_t own_id, size_t member_count, const Survey& survey);

}  // namespace capsule::store
