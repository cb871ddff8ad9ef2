// Concurrent additions to heavy hitters, checked against exact counts.
#pragma once

#include <map>
#include <vector>

#include "capsule/services/heavy_hitters.h"
#include "services/workload.h"

namespace capsule::services {

// Keys are 0 to key_count - 1, and lower keys are more frequent.
class CountWorkload : public Workload {
 public:
  // With `expect_resets`, replies are not checked, because earlier counts may have been cleared.
  CountWorkload(const Allocation& allocation, uint32_t key_count, bool expect_resets = false);
  ~CountWorkload() override { Stop(); }

  // Call after Stop. `reports` together cover every capsule.
  void CheckReports(const std::vector<HeavyHitterReport>& reports, bool allow_duplicates) const;

 private:
  struct Addition {
    uint64_t key;
    uint32_t weight;
    // The key's acknowledged count when the capsule was submitted.
    uint64_t earlier_count;
  };

  void Submit(Channel& channel) override;
  void CheckCompletion(const Completion& completion) override;

  const HeavyHitters counter_;
  const bool expect_resets_;
  uint64_t next_tag_ = 0;
  std::map<uint64_t, Addition> additions_;
  std::vector<uint64_t> acknowledged_counts_;
  uint64_t submitted_total_ = 0;
};

}  // namespace capsule::services
