#include "ledger/records.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/check.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "ledger/validation.h"

namespace capsule::allocator {
namespace {

proto::Access MakeAccess(const Record& record) {
  proto::Access access;
  access.set_token(record.token());
  for (proto::ReplacedToken& replaced : ListReplacedTokens(record)) {
    *access.add_replaced_tokens() = std::move(replaced);
  }
  for (const std::string& endpoint : record.spec().endpoints()) {
    // The operator may have narrowed the tenant's networks since the endpoint was registered.
    access.add_endpoints(IsInAllowedNetworks(endpoint, record.tenant()) ? endpoint : "");
  }
  if (!record.tenant().suspended()) {
    *access.mutable_allowed_networks() = record.tenant().allowed_networks();
  }
  access.set_max_packets_per_s(record.tenant().max_packets_per_s());
  return access;
}

// The inverse of ListReplacedTokens.
void SetReplacedTokens(Record& record, const std::vector<proto::ReplacedToken>& tokens) {
  const proto::ReplacedToken newest = tokens.empty() ? proto::ReplacedToken() : tokens.front();
  record.set_previous_token(newest.token());
  record.set_previous_token_expiry_unix_ms(newest.expiry_unix_ms());
  record.mutable_earlier_tokens()->Assign(tokens.rbegin(), tokens.rend());
}

}  // namespace

bool IsVisible(const Record& record) { return record.state() != proto::ALLOCATION_STATE_DELETED; }

bool IsBusy(const Record& record) {
  if (record.has_operation() || record.has_move()) return true;
  return record.has_primary() ? record.state() != proto::ALLOCATION_STATE_SERVING
                              : record.state() != proto::ALLOCATION_STATE_LOST;
}

bool IsInRackGroup(const proto::AllocationSpec& spec) {
  return !spec.racks().affinity_group().empty() || !spec.racks().anti_affinity_group().empty();
}

const std::string& GetFormerLayout(const Record& record) {
  for (const proto::Residency& residency : record.revoked()) {
    if (residency.host().switch_id() == record.former_switch_id()) return residency.layout();
  }
  return record.former_layout();
}

std::optional<placement::BlockLayout> FindFormerBlocks(const Record& record) {
  if (record.has_primary() || !IsVisible(record) || GetFormerLayout(record).empty())
    return std::nullopt;
  const placement::BlockLayout former = DecodeBlocks(GetFormerLayout(record));
  placement::BlockLayout layout;
  for (const uint32_t block_count : CountArrayBlocks(record.spec().tables())) {
    const auto blocks = former[layout.size()];
    if (blocks.size() < block_count) return std::nullopt;
    for (const placement::BlockId block : blocks.first(block_count)) layout.AppendBlock(block);
    layout.EndArray();
  }
  return layout;
}

bool AwaitsPlacement(const Record& record) {
  return record.state() == proto::ALLOCATION_STATE_LOST && !record.has_primary() &&
         !record.has_move() && record.revoked().empty();
}

Residencies ListResidencies(const Record& record) {
  Residencies residencies;
  if (record.has_primary()) residencies.push_back(&record.primary());
  if (record.move().has_destination()) residencies.push_back(&record.move().destination());
  for (const proto::Residency& revoked : record.revoked()) residencies.push_back(&revoked);
  return residencies;
}

void CheckRecord(const Record& record) {
  const Residencies residencies = ListResidencies(record);
  const auto get_switch_id = [](const auto* residency) { return residency->host().switch_id(); };
  for (const proto::Residency* residency : residencies) {
    CAPSULE_CHECK(std::ranges::count(residencies, get_switch_id(residency), get_switch_id) == 1,
                  "allocation {:016x} is on switch {} twice", record.id(),
                  get_switch_id(residency));
  }
  const bool has_unfenced_epoch =
      std::ranges::any_of(record.revoked(), &proto::Residency::may_serve);
  CAPSULE_CHECK(!record.has_primary() || !has_unfenced_epoch,
                "epoch {} of allocation {:016x} has a switch before the last epoch is fenced",
                record.epoch(), record.id());
}

uint64_t CountWords(const Tables& tables) {
  uint64_t word_count = 0;
  for (const proto::Table& table : tables) {
    word_count += uint64_t{table.row_count()} * table.array_count();
  }
  return word_count;
}

uint64_t CountGrantedWords(const Tables& tables) {
  uint64_t word_count = 0;
  for (const proto::Table& table : tables) {
    word_count +=
        uint64_t{placement::CountBlocks(table.row_count())} * kBlockWords * table.array_count();
  }
  return word_count;
}

uint64_t CountChargedWords(const Record& record, uint64_t (*count_words)(const Tables&)) {
  if (!IsVisible(record)) return 0;
  if (IsElastic(record.spec())) return count_words(MakeLargestTables(record.spec()));
  const Tables& tables = record.spec().tables();
  const RowCounts& target = record.operation().row_counts();
  if (target.empty()) return count_words(tables);
  return count_words(TakeLargerRowCounts(ReplaceRowCounts(tables, target), tables));
}

uint64_t CountWordsBeyondTarget(const Record& record) {
  const RowCounts& row_counts = record.operation().row_counts();
  if (!IsVisible(record) || row_counts.empty()) return 0;
  const Tables target = ReplaceRowCounts(record.spec().tables(), row_counts);
  const Tables larger = TakeLargerRowCounts(target, record.spec().tables());
  return std::max(CountWords(larger) - CountWords(target),
                  CountGrantedWords(larger) - CountGrantedWords(target));
}

std::vector<uint32_t> CountArrayBlocks(const Tables& tables) {
  std::vector<uint32_t> block_counts;
  for (const proto::Table& table : tables) {
    block_counts.insert(block_counts.end(), table.array_count(),
                        placement::CountBlocks(table.row_count()));
  }
  return block_counts;
}

Tables ReplaceRowCounts(Tables tables, const RowCounts& row_counts) {
  for (int index = 0; index < tables.size(); ++index)
    tables[index].set_row_count(row_counts[index]);
  return tables;
}

Tables TakeSmallerRowCounts(Tables tables, const Tables& other) {
  for (int index = 0; index < tables.size(); ++index) {
    tables[index].set_row_count(std::min(tables[index].row_count(), other[index].row_count()));
  }
  return tables;
}

Tables TakeLargerRowCounts(Tables tables, const Tables& other) {
  for (int index = 0; index < tables.size(); ++index) {
    tables[index].set_row_count(std::max(tables[index].row_count(), other[index].row_count()));
  }
  return tables;
}

bool HasMoreRows(const Tables& tables, const Tables& other) {
  return !std::ranges::equal(tables, other, std::less_equal<>(), &proto::Table::row_count,
                             &proto::Table::row_count);
}

void BeginResizeInPlace(Record& record, const Tables& tables,
                        const placement::BlockLayout& blocks) {
  for (int index = 0; index < tables.size(); ++index) {
    if (tables[index].policy() == proto::RESIZE_POLICY_KEYED &&
        tables[index].row_count() < record.spec().tables(index).row_count()) {
      record.mutable_operation()->set_evicts(true);
    }
  }
  proto::Residency& primary = *record.mutable_primary();
  const auto retired = placement::ListRetiredBlocks(DecodeBlocks(primary.layout()), blocks);
  primary.mutable_retired_blocks()->Assign(retired.begin(), retired.end());
  primary.set_layout(EncodeLayout(tables, blocks));
  *record.mutable_spec()->mutable_tables() = tables;
  record.set_last_version(record.last_version() + 1);
  record.set_version(record.last_version());
  primary.set_version(record.version());
  record.set_state(proto::ALLOCATION_STATE_RESIZING);
}

void BeginDeletion(Record& record) {
  RevokePrimary(record, true);
  record.set_state(proto::ALLOCATION_STATE_DELETED);
}

std::vector<proto::ReplacedToken> ListReplacedTokens(const Record& record) {
  std::vector<proto::ReplacedToken> tokens;
  if (record.previous_token().empty()) return tokens;
  tokens.emplace_back().set_token(record.previous_token());
  tokens.back().set_expiry_unix_ms(record.previous_token_expiry_unix_ms());
  const auto& earlier_tokens = record.earlier_tokens();
  if (!earlier_tokens.empty() && earlier_tokens.rbegin()->token() == record.previous_token()) {
    tokens.insert(tokens.end(), earlier_tokens.rbegin() + 1, earlier_tokens.rend());
  }
  return tokens;
}

absl::Status RotateToken(Record& record, std::string token, uint32_t previous_token_ttl_ms) {
  std::vector<proto::ReplacedToken> tokens;
  if (previous_token_ttl_ms > 0) {
    tokens = ListReplacedTokens(record);
    tokens.emplace(tokens.begin())->set_token(record.token());
  }
  if (tokens.size() > kMaxReplacedTokens) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the allocation has {} replaced tokens in their grace periods, which is the "
                     "limit; wait for one to expire, or revoke all with previous_token_ttl_ms 0",
                     kMaxReplacedTokens);
  }
  SetReplacedTokens(record, tokens);
  record.mutable_operation()->set_replaced_token(record.token());
  record.mutable_operation()->set_previous_token_ttl_ms(previous_token_ttl_ms);
  record.set_token(std::move(token));
  return absl::OkStatus();
}

void DropExpiredTokens(Record& record, int64_t unix_time_ms) {
  std::vector<proto::ReplacedToken> tokens = ListReplacedTokens(record);
  std::erase_if(tokens, [&](const proto::ReplacedToken& replaced) {
    return replaced.expiry_unix_ms() != 0 && replaced.expiry_unix_ms() <= unix_time_ms;
  });
  SetReplacedTokens(record, tokens);
}

bool AnnounceToken(Record& record, int64_t unix_time_ms) {
  if (record.operation().replaced_token().empty()) return false;
  record.mutable_operation()->clear_replaced_token();
  record.set_previous_token_expiry_unix_ms(unix_time_ms +
                                           record.operation().previous_token_ttl_ms());
  return true;
}

void ClearPendingGrowth(Record& record) {
  if (!record.operation().has_pending_growth()) return;
  proto::Operation& operation = *record.mutable_operation();
  operation.clear_has_pending_growth();
  // Release 0.2.1 stores a status with a pending growth.
  operation.clear_status_code();
  operation.clear_status_message();
}

void FailOperation(Record& record, const absl::Status& status) {
  proto::Operation& operation = *record.mutable_operation();
  operation.set_status_code(status.raw_code());
  operation.set_status_message(GetMessage(status));
  operation.clear_row_counts();
}

void RevokePrimary(Record& record, bool may_serve) {
  if (!record.has_primary()) return;
  record.mutable_primary()->set_may_serve(may_serve);
  record.add_revoked()->Swap(record.mutable_primary());
  record.clear_primary();
}

void RevokeDestination(Record& record, bool may_serve) {
  if (!record.move().has_destination()) return;
  proto::MoveRecord& move = *record.mutable_move();
  move.mutable_destination()->set_may_serve(may_serve);
  record.add_revoked()->Swap(move.mutable_destination());
  move.clear_destination();
}

uint32_t CountSkippedEpochs(const Record& record) {
  // A recovery takes the epoch from the Unix time in seconds.
  constexpr uint32_t kMinRecoveryEpoch = 1'000'000'000;
  const bool is_count_missing = record.epoch() - record.skipped_epoch_count() >= kMinRecoveryEpoch;
  return is_count_missing ? record.epoch() - 2 : record.skipped_epoch_count();
}

proto::Allocation DescribeAllocation(const Record& record) {
  proto::Allocation allocation;
  allocation.set_id(record.id());
  allocation.set_tenant(record.tenant().name());
  allocation.set_is_tenant_suspended(record.tenant().suspended());
  allocation.set_tenant_id(record.tenant().id());
  *allocation.mutable_spec() = record.spec();
  if (record.operation().marks_managed()) allocation.mutable_spec()->clear_is_managed();
  allocation.set_state(record.state());
  allocation.set_epoch(record.epoch());
  allocation.set_version(record.version());
  allocation.set_revision(record.revision());
  const std::string& replaced_token = record.operation().replaced_token();
  allocation.set_token(replaced_token.empty() ? record.token() : replaced_token);
  allocation.set_loss_reason(record.loss_reason());
  allocation.set_loss_unix_ms(record.loss_unix_ms());
  allocation.set_skipped_epoch_count(CountSkippedEpochs(record));
  if (IsClearPending(record)) {
    allocation.set_state(proto::ALLOCATION_STATE_SERVING);
    allocation.set_epoch(record.epoch() - 1);
    allocation.set_loss_reason(record.operation().cleared_epoch().loss_reason());
    allocation.set_loss_unix_ms(record.operation().cleared_epoch().loss_unix_ms());
  }
  if (!record.has_primary()) return allocation;
  allocation.set_switch_id(record.primary().host().switch_id());
  allocation.set_rack(record.primary().rack());
  allocation.set_switch_address(record.primary().host().data_address());
  allocation.set_move_destination_switch_id(record.move().destination().host().switch_id());
  return allocation;
}

proto::LedgerResponse DescribeResult(const proto::Operation& operation, const Record& record) {
  proto::LedgerResponse response;
  response.set_status_code(operation.status_code());
  response.set_status_message(operation.status_message());
  if (operation.status_code() != 0) return response;
  *response.mutable_change() = operation.result();
  proto::Allocation& allocation = *response.mutable_change()->mutable_allocation();
  allocation = DescribeAllocation(record);
  allocation.mutable_spec()->set_is_managed(record.spec().is_managed());
  return response;
}

std::string EncodePlacement(const Record& record, const proto::Residency& residency) {
  proto::Placement placement;
  placement.set_allocation_id(record.id());
  placement.set_tenant_id(record.tenant().id());
  placement.set_tenant_revision(record.tenant_revision());
  placement.set_epoch(record.epoch());
  placement.set_is_managed(record.spec().is_managed());
  placement.set_version(residency.version());
  *placement.mutable_access() = MakeAccess(record);
  const proto::MoveRecord& move = record.move();
  if (move.has_destination()) {
    const bool is_source = &residency == &record.primary();
    const proto::Residency& counterpart = is_source ? move.destination() : record.primary();
    placement.set_role(is_source ? proto::Placement::ROLE_SEND : proto::Placement::ROLE_RECEIVE);
    *placement.mutable_peer() = counterpart.host();
    placement.set_move_version(move.version());
    if (move.has_group()) *placement.mutable_move_group() = move.group();
    placement.set_cancel_move(is_source ? move.cancel_at_source() : move.cancel_at_destination());
  } else {
    placement.set_report_result(record.operation().evicts());
  }
  // An unknown field is serialized as it is, so the receiver finds it as `layout`.
  placement.GetReflection()
      ->MutableUnknownFields(&placement)
      ->AddLengthDelimited(proto::Placement::kLayoutFieldNumber, residency.layout());
  return placement.SerializeAsString();
}

}  // namespace capsule::allocator
