// Group commit, with each outcome of a transaction.
#include "ledger/ledger.h"

#include <gmock/gmock.h>

#include "ledger/ledger_format.h"
#include "memory_store.h"

namespace capsule::allocator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Progress = Ledger::Progress;

proto::LedgerHead MakeFirstHead() {
  proto::LedgerHead head;
  head.set_format_version(kLedgerFormatVersion);
  return head;
}

class LedgerTest : public testing::Test {
 protected:
  std::vector<StoreWrite> AppendAndFlush(const std::string& key) {
    context_.now += std::chrono::milliseconds(1);
    ledger_.Append({{{key, "value"}}, {[this, key] { confirmed_keys_.push_back(key); }}});
    ledger_.Flush();
    return TakeWrites();
  }

  std::vector<StoreWrite> TakeWrites() { return std::exchange(context_.effects.store_writes, {}); }
  Progress ApplyWrite(const StoreWrite& write) {
    return ledger_.HandleStoreResult(store_.Apply(write));
  }

  Context context_{{}, TimePoint(std::chrono::hours(1))};
  MemoryStore store_{{{GetHeadKey(), MakeFirstHead().SerializeAsString()}}};
  Ledger ledger_ = [this] {
    Ledger ledger(context_);
    ledger.BeginTerm(MakeFirstHead());
    return ledger;
  }();
  std::vector<std::string> confirmed_keys_;
  const StoreWrite first_ = AppendAndFlush("a").at(0);
};

TEST_F(LedgerTest, GroupsTheMutationsThatArriveDuringATransaction) {
  EXPECT_THAT(AppendAndFlush("b"), IsEmpty());
  EXPECT_EQ(ApplyWrite(first_), Progress::kCommitted);
  EXPECT_THAT(confirmed_keys_, ElementsAre("a"));
  EXPECT_EQ(ApplyWrite(AppendAndFlush("c").at(0)), Progress::kCommitted);
  EXPECT_THAT(confirmed_keys_, ElementsAre("a", "b", "c"));
}

TEST_F(LedgerTest, ConfirmsATransactionWhoseRepetitionFindsItsHead) {
  store_.Apply(first_);
  EXPECT_EQ(ledger_.HandleStoreResult({first_.call_id, StoreResult::Outcome::kUnknown, {}}),
            Progress::kNone);
  EXPECT_THAT(AppendAndFlush("b"), IsEmpty());
  ledger_.Tick();
  EXPECT_EQ(ApplyWrite(TakeWrites().at(0)), Progress::kCommitted);
  EXPECT_THAT(confirmed_keys_, ElementsAre("a"));
}

TEST_F(LedgerTest, GivesALargeMutationItsOwnTransaction) {
  ledger_.Append({{{"b", std::string(700 << 10, 'x')}}, {}});
  ledger_.Append({{{"c", std::string(1300 << 10, 'x')}}, {}});
  ApplyWrite(first_);
  for (const char* key : {"b", "c"}) {
    ledger_.Flush();
    const StoreWrite write = TakeWrites().at(0);
    ASSERT_EQ(write.puts.size(), 2);
    EXPECT_EQ(write.puts[1].key, key);
    ApplyWrite(write);
  }
}

TEST_F(LedgerTest, IsDeposedByATakeover) {
  store_.values[GetHeadKey()] = "the head of another leader";
  EXPECT_EQ(ApplyWrite(first_), Progress::kDeposed);
  EXPECT_THAT(confirmed_keys_, IsEmpty());
}

}  // namespace
}  // namespace capsule::allocator
