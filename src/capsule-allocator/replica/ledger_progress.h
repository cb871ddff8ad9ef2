// Tells the etcd supervisor how far the ledger had got in a log or a store, from its head.
#pragma once

#include <algorithm>
#include <set>

#include "ledger/ledger_format.h"
#include "store/supervisor_options.h"

namespace capsule::replica {

// A fleet without switches confirms any store, so its head says nothing.
inline std::set<std::string> ListConfirmableHeadKeys(const Fleet& fleet) {
  std::set<std::string> keys;
  if (!fleet.switches.empty()) keys.insert(allocator::GetHeadKey());
  return keys;
}

// The progress is the highest renewal count of a confirmed head.
inline uint64_t ParseLedgerProgress(const std::set<std::string>& head_keys, const std::string& key,
                                    const std::string& value) {
  if (!head_keys.contains(key)) return 0;
  const proto::LedgerHead head = allocator::ParseHead(value).value_or(proto::LedgerHead());
  return head.confirmation() == proto::LedgerHead::CONFIRMATION_GIVEN ? head.renewal() : 0;
}

inline absl::StatusOr<store::LedgerState> ReadLedgerState(const std::set<std::string>& head_keys,
                                                          const store::ReadStoreKey& read_key) {
  using Kind = store::LedgerState::Kind;
  store::LedgerState state{head_keys.empty() ? Kind::kInUse : Kind::kUnconfirmed};
  for (const std::string& key : head_keys) {
    CAPSULE_ASSIGN_OR_RETURN(const std::optional<std::string> value, read_key(key));
    if (!value) continue;
    CAPSULE_ASSIGN_OR_RETURN(const proto::LedgerHead head, allocator::ParseHead(*value));
    state.progress = std::max(
        state.progress, head.has_cold_start_renewal() ? head.cold_start_renewal() : head.renewal());
    if (!head.has_cold_start_renewal()) state.kind = Kind::kInUse;
    if (state.kind != Kind::kInUse &&
        head.confirmation() == proto::LedgerHead::CONFIRMATION_DENIED) {
      state.kind = Kind::kOutdated;
    }
  }
  return state;
}

}  // namespace capsule::replica
