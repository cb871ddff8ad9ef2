// The states of release 0.2.1 that its stored fixtures lack.
#include "migration/cell_merge.h"

#include <gmock/gmock.h>

#include "capsule/legacy_cells.pb.h"
#include "ledger/ledger_format.h"
#include "ledger/records.h"

namespace capsule::migration {
namespace {

using absl::StatusCode;
using allocator::Record;
using Legacy = proto::legacy::AllocationRecord;
using testing::ElementsAre;
using testing::Pair;

// Cell N has the switch N + 1, in generation 1.
class CellMergeTest : public testing::Test {
 protected:
  CellMergeTest() {
    for (uint32_t cell = 0; cell < 3; ++cell) AddSwitch(cell, cell + 1);
  }

  // Concatenated messages are parsed as one.
  void Append(uint32_t cell, const std::string& name, const google::protobuf::Message& message) {
    message.AppendToString(&contents_[GetCellPrefix(cell) + name]);
  }

  void AddSwitch(uint32_t cell, SwitchId id) {
    proto::SwitchRecord record;
    record.mutable_spec()->set_id(id);
    record.set_state(proto::SWITCH_STATE_UP);
    record.set_generation(1);
    Append(cell, fmt::format("switches/{}", id), record);
    proto::FleetRecord counters;
    counters.set_last_generation(1);
    Append(cell, "cell", counters);
  }

  static proto::Residency MakeResidency(SwitchId id) {
    proto::Residency residency;
    residency.mutable_host()->set_switch_id(id);
    residency.set_generation(1);
    return residency;
  }

  static Record MakeRecord(std::optional<SwitchId> primary_id) {
    Record record;
    record.set_id(1);
    record.set_state(primary_id ? proto::ALLOCATION_STATE_SERVING : proto::ALLOCATION_STATE_LOST);
    if (primary_id) *record.mutable_primary() = MakeResidency(*primary_id);
    return record;
  }

  void AddRecord(uint32_t cell, const Record& record, const Legacy& legacy = {}) {
    Append(cell, "allocations/1", record);
    Append(cell, "allocations/1", legacy);
  }

  // From cell 0 to switch 2.
  void AddExport(Record record, bool has_peer, Legacy::Ownership ownership = {}) {
    record.mutable_move()->set_version(5);
    Legacy legacy;
    legacy.set_ownership(ownership);
    legacy.mutable_move()->set_peer_cell(1);
    if (has_peer) legacy.mutable_move()->mutable_peer()->set_switch_id(2);
    AddRecord(0, record, legacy);
  }

  void AddImport(uint32_t version = 5) {
    Record record = MakeRecord(std::nullopt);
    record.mutable_move()->set_version(version);
    *record.mutable_move()->mutable_destination() = MakeResidency(2);
    Legacy legacy;
    legacy.set_ownership(Legacy::OWNERSHIP_IMPORTING);
    AddRecord(1, record, legacy);
  }

  void AddResult(uint32_t cell, const std::string& key, StatusCode code, bool has_fallback = false,
                 int64_t time_ms = 100) {
    proto::LedgerResponse response;
    response.set_status_code(static_cast<int32_t>(code));
    proto::legacy::CellResponse legacy;
    legacy.set_has_fallback(has_fallback);
    proto::ResultPage page;
    proto::RequestResult& result = *page.add_results();
    result.set_request_key(key);
    result.set_request_digest(code == StatusCode::kCancelled ? 0 : 7);
    result.set_request_time_ms(time_ms);
    result.set_response(response.SerializeAsString() + legacy.SerializeAsString());
    Append(cell, "results/0", page);
  }

  allocator::LedgerSnapshot Merge() {
    const StoreContents merged = MergeCells(contents_, 3).value();
    std::vector<allocator::KeyValue> entries;
    for (const auto& [key, value] : merged) entries.push_back({key, value});
    allocator::LedgerSnapshot snapshot = allocator::ParseLedger(entries).value();
    for (const Record& record : snapshot.allocations) allocator::CheckRecord(record);
    return snapshot;
  }

  // By request key.
  std::map<std::string, StatusCode> MergeResultCodes() {
    std::map<std::string, StatusCode> codes;
    for (const std::string& bytes : Merge().result_pages) {
      proto::ResultPage page;
      EXPECT_TRUE(page.ParseFromString(bytes));
      if (page.number() == 0) max_dropped_time_ms_ = page.max_earlier_request_time_ms();
      for (const proto::RequestResult& result : page.results()) {
        proto::LedgerResponse response;
        EXPECT_TRUE(response.ParseFromString(result.response()));
        codes[result.request_key()] = static_cast<StatusCode>(response.status_code());
      }
    }
    return codes;
  }

  StoreContents contents_;
  int64_t max_dropped_time_ms_ = 0;
};

TEST_F(CellMergeTest, AMoveWithoutADestinationIsAborted) {
  AddExport(MakeRecord(1), /*has_peer=*/false);
  // Of an earlier move, whose abort the cell has not heard.
  AddImport(/*version=*/4);
  const Record record = Merge().allocations.at(0);
  EXPECT_FALSE(record.has_move());
  EXPECT_EQ(record.operation().status_code(), static_cast<int32_t>(StatusCode::kAborted));
  ASSERT_EQ(record.revoked_size(), 1);
  EXPECT_EQ(record.revoked(0).host().switch_id(), 2);
}

TEST_F(CellMergeTest, TheDestinationOfALostAllocationMayServeItsOldEpoch) {
  AddExport(MakeRecord(std::nullopt), /*has_peer=*/true);
  AddImport();
  const Record record = Merge().allocations.at(0);
  EXPECT_FALSE(record.has_move() || record.has_primary());
  ASSERT_EQ(record.revoked_size(), 1);
  EXPECT_TRUE(record.revoked(0).may_serve());
}

TEST_F(CellMergeTest, ASourceThatSendsToAnUnknownImportIsAskedToCancel) {
  AddExport(MakeRecord(1), /*has_peer=*/true);
  const proto::Residency destination = Merge().allocations.at(0).move().destination();
  EXPECT_EQ(destination.host().switch_id(), 2);
  EXPECT_NE(destination.generation(), 1);
}

TEST_F(CellMergeTest, AnExportThatItsDestinationHasDeletedKeepsOnlyItsRevokedBlocks) {
  Record exported = MakeRecord(std::nullopt);
  *exported.add_revoked() = MakeResidency(1);
  AddExport(exported, /*has_peer=*/true, Legacy::OWNERSHIP_EXPORTED);
  const Record record = Merge().allocations.at(0);
  EXPECT_EQ(record.state(), proto::ALLOCATION_STATE_DELETED);
  EXPECT_EQ(record.revoked_size(), 1);
}

TEST_F(CellMergeTest, ASwitchThatHasChangedCellsDoesNotReviveItsResidencies) {
  AddRecord(0, MakeRecord(2));
  const allocator::LedgerSnapshot merged = Merge();
  EXPECT_EQ(merged.allocations.at(0).primary().generation(), 2);
  EXPECT_EQ(merged.fleet.last_generation(), 2);
}

TEST_F(CellMergeTest, OfTwoSwitchesWithOneIdOnlyOneMayHaveAllocations) {
  AddSwitch(2, 1);
  AddRecord(2, MakeRecord(1));
  EXPECT_EQ(Merge().allocations.at(0).primary().generation(), 1);
  AddRecord(0, MakeRecord(1));
  EXPECT_TRUE(absl::IsFailedPrecondition(MergeCells(contents_, 3).status()));
}

TEST_F(CellMergeTest, EachSwitchIsCheckedAgainstItsOwnCellAndAHaltCarriesOver) {
  for (uint32_t cell = 0; cell < 3; ++cell) {
    proto::LedgerHead head;
    head.set_term(3 - cell);
    head.set_sequence(10 * (cell + 1));
    Append(cell, "head", head);
  }
  proto::FleetRecord halted;
  halted.set_halt_reason("lost writes");
  Append(2, "cell", halted);
  const allocator::LedgerSnapshot merged = Merge();
  EXPECT_EQ(merged.head.term(), 3);
  EXPECT_EQ(merged.head.sequence(), 31);
  EXPECT_EQ(merged.head.confirmation(), proto::LedgerHead::CONFIRMATION_DENIED);
  EXPECT_EQ(merged.fleet.halt_reason(), "lost writes");
  for (const proto::SwitchRecord& host : merged.switches) {
    EXPECT_EQ(host.cold_start_sequence(), 10 * host.spec().id());
  }
}

TEST_F(CellMergeTest, ARequestKeepsItsFinalResult) {
  for (const std::string id : {"granted", "cancelled", "refused", "unfinished", "running"}) {
    AddResult(0, "9/0/" + id, StatusCode::kResourceExhausted, /*has_fallback=*/true);
  }
  AddResult(1, "9/2/granted", StatusCode::kOk);
  AddResult(1, "9/1/refused", StatusCode::kResourceExhausted);
  for (const std::string id : {"granted", "cancelled", "refused", "running"}) {
    AddResult(2, "9/0/" + id, StatusCode::kCancelled);
  }
  Record record = MakeRecord(2);
  record.mutable_operation()->set_request_key("9/1/running");
  AddRecord(1, record);
  EXPECT_THAT(MergeResultCodes(), ElementsAre(Pair("9/0/cancelled", StatusCode::kCancelled),
                                              Pair("9/0/granted", StatusCode::kOk),
                                              Pair("9/0/refused", StatusCode::kResourceExhausted)));
  EXPECT_EQ(Merge().allocations.at(0).operation().request_key(), "9/0/running");
}

TEST_F(CellMergeTest, ARefusalIsNotFinalIfAnotherCellMayHaveDroppedASuccess) {
  AddResult(0, "9/0/old", StatusCode::kCancelled, /*has_fallback=*/false, /*time_ms=*/50);
  AddResult(0, "9/0/new", StatusCode::kCancelled, /*has_fallback=*/false, /*time_ms=*/51);
  proto::ResultPage page;
  page.set_max_earlier_request_time_ms(50);
  Append(1, "results/7", page);
  EXPECT_THAT(MergeResultCodes(), ElementsAre(Pair("9/0/new", StatusCode::kCancelled)));
  EXPECT_EQ(max_dropped_time_ms_, 50);
}

TEST_F(CellMergeTest, TheOldestResultsOverTheLimitCountAsDropped) {
  for (int64_t time_ms = 1; time_ms <= 100; ++time_ms) {
    AddResult(time_ms % 3, fmt::format("9/0/{:0100000}", time_ms), StatusCode::kOk, false, time_ms);
  }
  const size_t kept_count = MergeResultCodes().size();
  EXPECT_LT(kept_count, 100);
  EXPECT_EQ(max_dropped_time_ms_, 100 - kept_count);
}

TEST_F(CellMergeTest, UsageIsSummedWithTheCountsThatThePagesLacked) {
  for (uint32_t cell = 0; cell < 2; ++cell) {
    proto::UsagePage page;
    proto::UsagePage::Entry& entry = *page.add_entries();
    entry.mutable_usage()->set_tenant_id(17);
    entry.mutable_usage()->set_capsule_count(100);
    entry.mutable_usage()->set_word_hours(2);
    entry.add_switches()->set_switch_id(cell + 1);
    entry.mutable_switches(0)->set_executed_count(40);
    Append(cell, "usage/1", page);
    entry.mutable_switches(0)->set_executed_count(45);
    Append(cell, fmt::format("switch-usage/{}", cell + 1), page);
    entry.mutable_usage()->set_word_hours(3);
    Append(cell, "memory-usage/17", page);
  }
  const allocator::LedgerSnapshot merged = Merge();
  const proto::UsagePage::Entry& entry = merged.usage_pages.at(0).entries(0);
  EXPECT_EQ(entry.usage().capsule_count(), 210);
  EXPECT_EQ(entry.usage().word_hours(), 6);
  ASSERT_EQ(entry.switches_size(), 2);
  EXPECT_EQ(entry.switches(1).executed_count(), 45);
}

}  // namespace
}  // namespace capsule::migration
