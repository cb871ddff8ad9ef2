// Pure functions of allocation records.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/status.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/release.h"
#include "capsule/ledger.pb.h"
#include "ledger/encoded_layout.h"
#include "placement/block_layout.h"

namespace capsule::allocator {

using Record = proto::AllocationRecord;
using RecordPointer = std::shared_ptr<const Record>;
using Residencies = absl::InlinedVector<const proto::Residency*, 4>;
using RowCounts = google::protobuf::RepeatedField<uint32_t>;

// The recorded incarnation runs an earlier release. It gets no allocation, and only its exit or a
// forced removal fences it.
inline bool IsDrainOnly(const proto::SwitchRecord& record) {
  return record.incarnation() != 0 && record.protocol_version() < kProtocolVersion;
}

// Not being deleted.
bool IsVisible(const Record& record);

// True while a change of the allocation is in progress, so that another must wait.
bool IsBusy(const Record& record);

// Nothing about the record waits for a switch .
inline bool IsSettled(const Record& record) { return !IsBusy(record) && record.revoked().empty(); }

inline bool IsCreate(const proto::Operation& operation) {
  return operation.creates() || operation.creating_term() != 0;
}

// The epoch before that of `record` has been cleared, but may still answer capsules.
inline bool IsClearPending(const Record& record) {
  return record.operation().has_cleared_epoch() && record.has_primary() &&
         record.state() == proto::ALLOCATION_STATE_LOST;
}

// The ID of shard 0 of the set of `record`. 0 unless it is a stored shard.
inline AllocationId GetShardSetId(const Record& record) {
  return record.spec().shard_count() == 0 ? 0 : record.id() - record.spec().shard_index();
}

bool IsInRackGroup(const proto::AllocationSpec& spec);

// The layout that the lost `record` had on its former switch. Empty if that is unknown.
const std::string& GetFormerLayout(const Record& record);
// The part of that layout which `record` needs now. Absent unless it is lost and has not grown.
std::optional<placement::BlockLayout> FindFormerBlocks(const Record& record);

// Lost, with every earlier epoch fenced, and without a switch.
bool AwaitsPlacement(const Record& record);

// The primary, the destination of a move and the revoked residencies. No two share a switch.
Residencies ListResidencies(const Record& record);

// Aborts unless the record is consistent in itself. DecodeBlocks checks its layouts.
void CheckRecord(const Record& record);

uint64_t CountWords(const Tables& tables);
// With each array rounded up to whole blocks.
uint64_t CountGrantedWords(const Tables& tables);
// Applies one of those two. Each table of a resize in progress counts at the larger of its two
// sizes.
uint64_t CountChargedWords(const Record& record, uint64_t (*count_words)(const Tables&));
// At most this many of those words are freed by the shrink that follows the move of a resize.
uint64_t CountWordsBeyondTarget(const Record& record);
// One count for each array.
std::vector<uint32_t> CountArrayBlocks(const Tables& tables);

// `row_counts` has one entry for each table.
Tables ReplaceRowCounts(Tables tables, const RowCounts& row_counts);

Tables TakeSmallerRowCounts(Tables tables, const Tables& other);
Tables TakeLargerRowCounts(Tables tables, const Tables& other);

// Some table of `tables` has more rows than the same table of `other`.
bool HasMoreRows(const Tables& tables, const Tables& other);

// The tokens in their grace periods. The newest is first.
std::vector<proto::ReplacedToken> ListReplacedTokens(const Record& record);
// Earlier grace periods continue, unless `previous_token_ttl_ms` is 0.
absl::Status RotateToken(Record& record, std::string token, uint32_t previous_token_ttl_ms);
void DropExpiredTokens(Record& record, int64_t unix_time_ms);

// Starts a resize of the primary on its own switch.
void BeginResizeInPlace(Record& record, const Tables& tables, const placement::BlockLayout& blocks);
// Starts the deletion. The record is erased once its revocations are complete.
void BeginDeletion(Record& record);
// If the operation rotates the token: shows clients the new one, and starts the old one's grace
// period. Returns false for any other operation.
bool AnnounceToken(Record& record, int64_t unix_time_ms);
// See Operation.has_pending_growth. Does nothing without one.
void ClearPendingGrowth(Record& record);

// The operation will end with `status` once the record is idle again.
void FailOperation(Record& record, const absl::Status& status);

// Moves the primary to the revoked residencies.
void RevokePrimary(Record& record, bool may_serve);
// Moves the destination of the move, if any, to the revoked residencies.
void RevokeDestination(Record& record, bool may_serve);

// See Allocation.skipped_epoch_count. A recovery by release 0.2.0 stored no count, so it and the
// losses that that release declared count as one.
uint32_t CountSkippedEpochs(const Record& record);

// What clients see, without the layout and traffic.
proto::Allocation DescribeAllocation(const Record& record);

// The answer to `operation`, which has left the allocation as `record`.
proto::LedgerResponse DescribeResult(const proto::Operation& operation, const Record& record);

// What the switch of `residency`, the primary or the destination of `record`, must do. A serialized
// proto::Placement.
std::string EncodePlacement(const Record& record, const proto::Residency& residency);

}  // namespace capsule::allocator
