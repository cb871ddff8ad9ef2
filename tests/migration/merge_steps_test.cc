// The stores and backups of release 0.2.1, and merges that stop after any transaction.
#include "migration/merge_steps.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file.h"
#include "capsule/store.pb.h"
#include "ledger/ledger_format.h"
#include "ledger/records.h"
#include "migration/store_format.h"

namespace capsule::migration {
namespace {

constexpr uint32_t kFixtureCellCount = 3;

nlohmann::json ReadJson(const std::string& name) {
  return nlohmann::json::parse(std::ifstream(FIXTURE_DIRECTORY "/" + name));
}

void ApplyChanges(const nlohmann::json& changes, StoreContents& contents) {
  for (const auto& [key, value] : changes.items()) {
    if (value.is_null()) {
      contents.erase(key);
    } else {
      ASSERT_TRUE(absl::Base64Unescape(value.get<std::string>(), &contents[key]));
    }
  }
}

// By name.
std::map<std::string, StoreContents> ReadFixtures() {
  std::map<std::string, StoreContents> fixtures;
  StoreContents contents;
  ApplyChanges(ReadJson("store.json"), contents);
  fixtures["at_rest"] = contents;
  for (const nlohmann::json& step : ReadJson("steps.json")) {
    ApplyChanges(step["changes"], contents);
    fixtures[step["name"]] = contents;
  }
  for (const std::string name : {"at_rest", "moving_1", "moving_2", "moving_3"}) {
    constexpr size_t kHeaderBytes = sizeof("capsule-backup") + 32;
    proto::StoreBackup backup;
    EXPECT_TRUE(backup.ParseFromString(
        ReadFile(FIXTURE_DIRECTORY "/" + name + ".backup", 1 << 20).value().substr(kHeaderBytes)));
    StoreContents& entries = fixtures[name + ".backup"] = {{kFormatKey, contents[kFormatKey]}};
    for (const auto& entry : backup.entries()) entries[entry.key()] = entry.value();
  }
  return fixtures;
}

std::vector<allocator::Record> ListRecords(const StoreContents& contents) {
  std::vector<allocator::Record> records;
  for (const auto& [key, value] : contents) {
    if (key.find("/allocations/") == std::string::npos) continue;
    EXPECT_TRUE(records.emplace_back().ParseFromString(value));
  }
  return records;
}

// Returns each block of each residency, with its switch and allocation.
std::set<std::tuple<SwitchId, placement::BlockId, AllocationId>> ListGrants(
    const StoreContents& contents) {
  std::set<std::tuple<SwitchId, placement::BlockId, AllocationId>> grants;
  for (const allocator::Record& record : ListRecords(contents)) {
    for (const proto::Residency* residency : allocator::ListResidencies(record)) {
      const placement::BlockLayout layout = allocator::DecodeBlocks(residency->layout());
      for (const placement::BlockId block : layout.blocks()) {
        grants.emplace(residency->host().switch_id(), block, record.id());
      }
    }
  }
  return grants;
}

proto::StoreFormat GetFormat(const StoreContents& contents) {
  proto::StoreFormat format;
  EXPECT_TRUE(format.ParseFromString(contents.at(kFormatKey)));
  return format;
}

bool CommitTransaction(const store::Transaction& transaction, StoreContents& contents) {
  EXPECT_LT(transaction.puts.size() + transaction.deletes.size(), 128);
  if (contents.at(transaction.guard_key) != transaction.expected_value) return false;
  for (const auto& [key, value] : transaction.preconditions) {
    if (contents.at(key) != value) return false;
  }
  for (const auto& [key, value] : transaction.puts) contents[key] = value;
  for (const std::string& key : transaction.deletes) contents.erase(key);
  return true;
}

// Returns the store after each transaction.
std::vector<StoreContents> RunMerge(StoreContents contents) {
  std::vector<StoreContents> states;
  while (GetFormat(contents).cell_count() > 1) {
    const auto transactions = PlanMergeStep(contents).value();
    for (const store::Transaction& transaction : transactions) {
      EXPECT_TRUE(CommitTransaction(transaction, contents));
      states.push_back(contents);
    }
  }
  return states;
}

TEST(StoredCellsTest, EveryAllocationKeepsItsEpochTokenAndBlocks) {
  const nlohmann::json expected = ReadJson("expected.json")["allocations"];
  for (const auto& [name, contents] : ReadFixtures()) {
    SCOPED_TRACE(name);
    const StoreContents merged = MergeCells(contents, kFixtureCellCount).value();
    EXPECT_EQ(ListGrants(merged), ListGrants(contents));
    const std::vector<allocator::Record> records = ListRecords(merged);
    ASSERT_EQ(records.size(), expected.size());
    for (size_t index = 0; index < records.size(); ++index) {
      const allocator::Record& record = records[index];
      allocator::CheckRecord(record);
      EXPECT_EQ(std::to_string(record.id()), expected[index]["id"].get<std::string>());
      EXPECT_EQ(record.epoch(), expected[index]["epoch"].get<uint32_t>());
      EXPECT_EQ(absl::Base64Escape(record.token()), expected[index]["token"].get<std::string>());
      EXPECT_EQ(record.primary().version(), record.version());
      EXPECT_EQ(record.has_move(), record.move().has_destination());
      EXPECT_TRUE(record.revoked().empty() || allocator::IsBusy(record));
    }
  }
}

TEST(MergeStepsTest, ResumesAfterAnyTransactionWithTheSameResult) {
  for (auto [name, contents] : ReadFixtures()) {
    SCOPED_TRACE(name);
    // So that each step takes several transactions.
    for (uint32_t id = 1000; id < 1390 && name.ends_with("2.backup"); ++id) {
      proto::TenantPolicy policy;
      policy.mutable_tenant()->set_id(id);
      contents[fmt::format("{}policies/{}", GetCellPrefix(id % 3), id)] =
          policy.SerializeAsString();
    }
    StoreContents expected = MergeCells(contents, kFixtureCellCount).value();
    for (const auto& [key, value] : contents) {
      if (!key.starts_with("capsule/cells/") && key != kFormatKey) expected[key] = value;
    }
    for (const StoreContents& interrupted : RunMerge(contents)) {
      EXPECT_EQ(GetFormat(interrupted).version(), kFormatVersion);
      const std::vector<StoreContents> states = RunMerge(interrupted);
      StoreContents result = states.empty() ? interrupted : states.back();
      for (const char* key : {kFormatKey, "capsule/cells/1/head", "capsule/cells/2/head"}) {
        EXPECT_EQ(result.erase(key), 1);
      }
      ASSERT_TRUE(result == expected);
    }
  }
}

TEST(MergeStepsTest, NoTransactionOfAnOutdatedPlanCommits) {
  const std::vector<StoreContents> states = RunMerge(ReadFixtures().at("moving_1.backup"));
  for (size_t index = 0; index + 1 < states.size(); ++index) {
    const store::Transaction outdated = PlanMergeStep(states[index]).value().front();
    for (size_t later = index + 1; later < states.size(); ++later) {
      StoreContents contents = states[later];
      EXPECT_FALSE(CommitTransaction(outdated, contents));
    }
  }
}

TEST(MergeStepsTest, FencesEveryLeaderOrElseSeesItsWrite) {
  StoreContents contents = ReadFixtures().at("at_rest");
  const store::Transaction fence = PlanMergeStep(contents).value().front();
  for (uint32_t cell = 0; cell < kFixtureCellCount; ++cell) {
    const std::string key = GetCellPrefix(cell) + "head";
    StoreContents fenced = contents;
    ASSERT_TRUE(CommitTransaction(fence, fenced));
    EXPECT_GT(allocator::ParseHead(fenced[key])->format_version(), 1);

    proto::LedgerHead head = allocator::ParseHead(contents[key]).value();
    head.set_renewal(head.renewal() + 1);
    StoreContents renewed = contents;
    renewed[key] = head.SerializeAsString();
    EXPECT_FALSE(CommitTransaction(fence, renewed));
  }
}

TEST(MergeStepsTest, RefusesADamagedRecordBeforeTheFirstWrite) {
  StoreContents contents = ReadFixtures().at("at_rest");
  contents.at("capsule/cells/2/switches/7").pop_back();
  EXPECT_TRUE(absl::IsDataLoss(PlanMergeStep(contents).status()));
}

}  // namespace
}  // namespace capsule::migration
