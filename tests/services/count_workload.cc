#include "services/count_workload.h"

namespace capsule::services {

CountWorkload::CountWorkload(const Allocation& allocation, uint32_t key_count, bool expect_resets)
    : counter_(HeavyHitters::Open(allocation).value()),
      expect_resets_(expect_resets),
      acknowledged_counts_(key_count) {
  Start();
}

void CountWorkload::Submit(Channel& channel) {
  const uint64_t key = DrawSkewedIndex(random_, acknowledged_counts_.size());
  const uint32_t weight = 1 + random_() % 3;
  additions_[next_tag_] = {key, weight, acknowledged_counts_[key]};
  submitted_total_ += weight;
  ASSERT_TRUE(counter_.SubmitAdd(channel, key, weight, next_tag_++));
}

void CountWorkload::CheckCompletion(const Completion& completion) {
  const Addition addition = additions_.extract(completion.tag).mapped();
  if (!completion.IsOk()) return;
  ASSERT_OK_AND_ASSIGN(const KeyCount count, HeavyHitters::ParseReply(completion));
  acknowledged_counts_[addition.key] += addition.weight;
  EXPECT_GE(count.estimate, (expect_resets_ ? 0 : addition.earlier_count) + addition.weight)
      << "undercount of key " << addition.key;
  EXPECT_LE(count.estimate, count.total);
}

void CountWorkload::CheckReports(const std::vector<HeavyHitterReport>& reports,
                                 bool allow_duplicates) const {
  uint64_t acknowledged_total = 0;
  for (uint64_t key = 0; key < acknowledged_counts_.size(); ++key) {
    uint64_t estimate = 0;
    for (const HeavyHitterReport& report : reports) estimate += report.GetEstimate(key);
    ASSERT_GE(estimate, acknowledged_counts_[key]) << "undercount of key " << key;
    acknowledged_total += acknowledged_counts_[key];
  }
  uint64_t total = 0;
  for (const HeavyHitterReport& report : reports) total += report.GetTotal();
  EXPECT_GE(total, acknowledged_total);
  EXPECT_LE(total, submitted_total_ * (allow_duplicates ? 2 : 1));
}

}  // namespace capsule::services
