#include "replica/switch_directory.h"

#include "allocator/context.h"
#include "allocator/ledger_format.h"
#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using Claim = proto::SwitchClaims::Claim;

// Outside the prefix of a backup, because no request outlasts a restore.
constexpr char kClaimsKey[] = "/capsule-switch-claims";
// How long a registration waits for a conflicting one before it cancels that.
constexpr Duration kClaimTimeout = std::chrono::seconds(1);

bool ConflictsAcrossCells(const proto::SwitchSpec& left, const proto::SwitchSpec& right) {
  return left.cell() != right.cell() &&
         (left.id() == right.id() || left.node_address() == right.node_address() ||
          left.data_address() == right.data_address());
}

// A record that does not exist is empty.
template <typename Record>
ResultTask<Record> ReadRecord(store::StoreClient& store, std::string key, TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadKeyUntil(store, key, deadline));
  co_return ParseRecord<Record>(key, value.value_or(""));
}

// Returns false if `current` is outdated, or the outcome is unknown.
Task<bool> WriteClaims(store::StoreClient& store, const proto::SwitchClaims& current,
                       proto::SwitchClaims next) {
  next.set_version(GenerateRandomUint64() | 1);
  store::Transaction transaction{
      kClaimsKey, std::nullopt, {{kClaimsKey, next.SerializeAsString()}}, {}};
  if (current.version() != 0) transaction.expected_value = current.SerializeAsString();
  const store::CommitResult result = co_await Commit(store, transaction);
  co_return result.outcome == store::CommitOutcome::kCommitted;
}

ResultTask<std::vector<proto::SwitchSpec>> ReadStoredSwitches(store::StoreClient& store,
                                                              uint32_t cell_count) {
  // First, because a claim ends only after its registration.
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto claims, co_await ReadRecord<proto::SwitchClaims>(
                                                     store, kClaimsKey, TimePoint::max()));
  std::vector<proto::SwitchSpec> switches;
  for (const Claim& claim : claims.claims()) switches.push_back(claim.spec());
  for (uint32_t cell = 0; cell < cell_count;) {
    const auto range = co_await ReadPrefixThroughLog(store, allocator::GetSwitchKeyPrefix(cell));
    if (!range.ok()) continue;
    for (const auto& [key, value] : range->entries) {
      CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::SwitchRecord>(key, value));
      switches.push_back(record.spec());
    }
    ++cell;
  }
  co_return switches;
}

}  // namespace

Task<absl::Status> CheckSwitchesOfNewCells(store::StoreClient& store, const Fleet& fleet) {
  if (fleet.cell_count == 1) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto format, co_await ReadRecord<proto::StoreFormat>(
                                                     store, kFormatKey, TimePoint::max()));
  // After a restore the recovery registers the switches.
  if (format.restoring()) co_return absl::OkStatus();
  std::optional<std::vector<proto::SwitchSpec>> registered;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto record,
                                co_await ReadRecord<proto::CellRecord>(
                                    store, allocator::GetCellRecordKey(cell), TimePoint::max()));
    if (record.bootstrapped()) continue;
    if (!registered) {
      CAPSULE_CO_ASSIGN_OR_RETURN(registered,
                                  co_await ReadStoredSwitches(store, format.cell_count()));
    }
    for (const SwitchConfig& config : fleet.switches) {
      if (config.cell != cell) continue;
      const proto::SwitchSpec spec = MakeSwitchSpec(config);
      for (const proto::SwitchSpec& other : *registered) {
        if (!ConflictsAcrossCells(spec, other)) continue;
        co_return MakeInvalidArgument(
            "the fleet file puts switch {} in the new cell {}, but switch {} of cell {} has that "
            "ID or address, or is being added with it; drain and remove that switch first, or "
            "change the fleet file",
            spec.id(), cell, other.id(), other.cell());
      }
    }
  }
  co_return absl::OkStatus();
}

SwitchDirectory::SwitchDirectory(const Fleet& fleet, CellRouter& router, store::StoreClient& store)
    : fleet_path_(fleet.path), router_(router), store_(store) {
  for (const SwitchConfig& config : fleet.switches) cells_[config.id] = config.cell;
}

absl::StatusOr<Fleet> SwitchDirectory::ReloadFleet() const {
  absl::StatusOr<Fleet> fleet = LoadFleet(fleet_path_);
  if (!fleet.ok()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the allocator cannot read its fleet file: {}", GetMessage(fleet.status()));
  }
  if (fleet->cell_count == router_.cell_count()) return fleet;
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "{} has cell_count {}, but the allocator has started with {}; restart every allocator",
      fleet_path_.string(), fleet->cell_count, router_.cell_count());
}

ResultTask<uint32_t> SwitchDirectory::FindCell(SwitchId id, TimePoint deadline) {
  if (router_.cell_count() == 1) co_return 0;
  bool is_current = cells_.contains(id);
  if (is_current) {
    proto::CellRequest request = MakeStatusRequest();
    request.set_cell(cells_.at(id));
    const auto response =
        co_await router_.Call(request, std::min(deadline, Clock::now() + kStatusTimeout));
    is_current = response.ok() && !response->is_recovering() &&
                 std::ranges::any_of(response->cell_status().switches(),
                                     [id](const auto& entry) { return entry.spec().id() == id; });
  }
  if (!is_current) {
    const auto switches = co_await Refresh(deadline);
    if (!switches.ok()) co_return switches.status();
  }
  if (const auto found = cells_.find(id); found != cells_.end()) co_return found->second;
  co_return MakeError(absl::StatusCode::kNotFound, "switch {} is not registered in any cell", id);
}

ResultTask<std::vector<proto::SwitchSpec>> SwitchDirectory::Refresh(TimePoint deadline) {
  const proto::CellRequest request = MakeStatusRequest();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto responses,
                              co_await router_.CollectFromEveryCell(request, deadline));
  std::vector<proto::SwitchSpec> switches;
  for (const proto::CellResponse& response : responses) {
    for (const proto::SwitchStatus& status : response.cell_status().switches()) {
      cells_[status.spec().id()] = response.cell_status().cell();
      switches.push_back(status.spec());
    }
  }
  for (const proto::CellResponse& response : responses) {
    for (const proto::SwitchSpec& spec : response.retired_switches())
      cells_[spec.id()] = spec.cell();
  }
  co_return switches;
}

Task<absl::Status> SwitchDirectory::ClaimSwitch(Claim claim, TimePoint deadline) {
  const Semaphore::Permit permit = co_await claim_lock_.Acquire();
  const auto is_conflict = [&claim](const Claim& other) {
    return ConflictsAcrossCells(claim.spec(), other.spec());
  };
  for (const TimePoint cancellation_time = Clock::now() + kClaimTimeout;;) {
    CAPSULE_CO_ASSIGN_OR_RETURN(
        const auto current, co_await ReadRecord<proto::SwitchClaims>(store_, kClaimsKey, deadline));
    if (Clock::now() < cancellation_time && std::ranges::any_of(current.claims(), is_conflict)) {
      co_await SleepFor(allocator::kTickInterval);
      continue;
    }
    proto::SwitchClaims next;
    for (const Claim& other : current.claims()) {
      if (is_conflict(other)) {
        CAPSULE_CO_RETURN_IF_ERROR(co_await CancelClaimedRequest(other, deadline));
      } else if (other.SerializeAsString() != claim.SerializeAsString()) {
        *next.add_claims() = other;
      }
    }
    *next.add_claims() = claim;
    // After the read, so that it sees each registration whose claim was gone by then.
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto registered, co_await Refresh(deadline));
    for (const proto::SwitchSpec& other : registered) {
      if (!ConflictsAcrossCells(claim.spec(), other)) continue;
      co_return MakeError(absl::StatusCode::kAlreadyExists,
                          "switch {} of cell {} has that ID or address; remove it first",
                          other.id(), other.cell());
    }
    if (co_await WriteClaims(store_, current, std::move(next))) break;
  }
  // An allocator that adds a cell raises the count before it reads the claims, so one of the two
  // sees the other.
  CAPSULE_CO_ASSIGN_OR_RETURN(
      const auto format, co_await ReadRecord<proto::StoreFormat>(store_, kFormatKey, deadline));
  if (format.cell_count() <= router_.cell_count()) co_return absl::OkStatus();
  co_return MakeError(absl::StatusCode::kUnavailable,
                      "the store has {} cells, but this allocator's fleet file only {}",
                      format.cell_count(), router_.cell_count());
}

Task<absl::Status> SwitchDirectory::CancelClaimedRequest(Claim claim, TimePoint deadline) {
  if (claim.spec().cell() >= router_.cell_count()) {
    co_return MakeError(
        absl::StatusCode::kUnavailable,
        "the switch is being added to cell {}, which is not in this allocator's fleet file",
        claim.spec().cell());
  }
  proto::CellRequest request;
  request.set_is_operator(true);
  request.set_cell(claim.spec().cell());
  request.set_request_time_ms(claim.request_time_ms());
  request.mutable_cancel()->set_request_id(claim.request_id());
  *request.mutable_refusal() = allocator::MakeResponse(
      absl::AbortedError("another request adds a switch with that ID or address to another cell"));
  const auto response = co_await router_.Call(request, deadline);
  co_return absl::IsUnavailable(response.status()) ? response.status() : absl::OkStatus();
}

Task<absl::Status> SwitchDirectory::ReleaseClaim(Claim claim, TimePoint deadline) {
  deadline = std::min(deadline, Clock::now() + kClaimTimeout);
  while (true) {
    CAPSULE_CO_ASSIGN_OR_RETURN(
        const auto current, co_await ReadRecord<proto::SwitchClaims>(store_, kClaimsKey, deadline));
    proto::SwitchClaims next;
    for (const Claim& other : current.claims()) {
      if (other.SerializeAsString() != claim.SerializeAsString()) *next.add_claims() = other;
    }
    if (next.claims_size() == current.claims_size()) co_return absl::OkStatus();
    if (co_await WriteClaims(store_, current, std::move(next))) co_return absl::OkStatus();
  }
}

}  // namespace capsule::replica
