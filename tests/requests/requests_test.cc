#include <gtest/gtest.h>

#include <random>
#include <set>

#include "requests/request_history.h"
#include "requests/request_id.h"
#include "requests/retry_budget.h"

namespace capsule::requests {
namespace {

using std::chrono::milliseconds;

TEST(RequestIdTest, OnlyAVersion7UuidHasATime) {
  EXPECT_EQ(ParseRequestTime(MakeRequestId(1'800'000'000'123)), 1'800'000'000'123);
  EXPECT_NE(MakeRequestId(1), MakeRequestId(1));
  EXPECT_EQ(ParseRequestTime("00000001-00AB-7CC3-98C4-DC0C0C07398F"), 0x100ab);
  for (const char* request_id :
       {"", "r1", "00000001-00ab-4cc3-98c4-dc0c0c07398f", "-0000001-00ab-7cc3-98c4-dc0c0c07398f"}) {
    EXPECT_EQ(ParseRequestTime(request_id), std::nullopt) << request_id;
  }
}

TEST(RequestHistoryTest, RunsNoRequestTwiceWhateverItsTimeAndDelay) {
  constexpr int kCapacity = 16;
  std::mt19937 random(1);
  proto::RequestHistory history;
  std::vector<HistoryEntry> requests;
  std::set<uint64_t> executed_ids;
  int expired_count = 0;
  const auto deliver = [&](const HistoryEntry& request) {
    const auto earlier = FindEarlierCopy(history, request);
    expired_count += absl::IsUnknown(earlier.status());
    if (!earlier.ok()) return;
    EXPECT_EQ(executed_ids.insert(request.id_digest()).second, *earlier == nullptr);
    if (*earlier == nullptr) AddToHistory(request, kCapacity, history);
  };
  for (int index = 0; index < 5000; ++index) {
    // Fewer than kCapacity requests overtake a new one, so its first copy runs.
    requests.push_back(MakeHistoryEntry(std::to_string(index), index + random() % kCapacity, 0));
    deliver(requests.back());
    deliver(requests[random() % requests.size()]);
    deliver(requests[index - random() % std::min(index + 1, 2 * kCapacity)]);
  }
  EXPECT_EQ(executed_ids.size(), requests.size());
  EXPECT_EQ(history.entries_size(), kCapacity);
  EXPECT_GT(expired_count, 5000);
}

int CountWithdrawals(RetryBudget& budget, TimePoint now, int max_count) {
  int count = 0;
  while (count < max_count && budget.TryWithdraw(now)) ++count;
  return count;
}

TEST(RetryBudgetTest, BoundsRetriesInAStallAndClearsTheBacklogAfterIt) {
  RetryBudget budget;
  TimePoint now;
  int waiting_count = 10'000;
  for (int index = 0; index < waiting_count; ++index) budget.RecordAnswer(now);
  EXPECT_EQ(CountWithdrawals(budget, now, waiting_count), RetryBudget::kBurstCount);
  EXPECT_EQ(CountWithdrawals(budget, now += milliseconds(100), waiting_count), 10);
  for (int round = 0; round < 6; ++round) {
    const int count = CountWithdrawals(budget, now += milliseconds(100), waiting_count);
    for (int index = 0; index < count; ++index) budget.RecordAnswer(now);
    waiting_count -= count;
  }
  EXPECT_EQ(waiting_count, 0);
}

}  // namespace
}  // namespace capsule::requests
