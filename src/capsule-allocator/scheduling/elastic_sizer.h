// Resizes the elastic allocations of one switch after another toward their shares.
//
// Its state is in memory only: each step is an ordinary resize in place, so a new leader computes
// the shares again.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "ledger/job_queue.h"
#include "ledger/ledger_state.h"
#include "scheduling/elastic_shares.h"

namespace capsule::allocator {

class ElasticSizer {
 public:
  ElasticSizer(Context& context, LedgerState& state, JobQueue& jobs)
      : context_(context), state_(state), jobs_(jobs) {}

  // Starts a job that computes the shares of at most one switch.
  void Tick();

  // The allocation is idle or gone. Starts the shrink that it was too busy for.
  void Resume(AllocationId id);

 private:
  struct ClaimInput {
    AllocationId id = 0;
    uint64_t word_count = 0;
    // The words that it may have.
    uint64_t max_word_count = 0;

    bool operator==(const ClaimInput&) const = default;
  };
  // What the shares of a switch depend on.
  struct Inputs {
    placement::StageCounts free_counts{};
    // In ID order.
    std::vector<ClaimInput> claims;

    bool operator==(const Inputs&) const = default;
  };
  struct SwitchState {
    // Of the last visit, with the shrinks that it has started.
    Inputs inputs;
    // That visit had nothing left to do.
    bool is_settled = false;
    // Leaves reclaimed memory to the request that needs it.
    TimePoint growth_time;
  };
  // Growth follows every shrink, so that it takes the blocks that the shares were computed with.
  enum class Phase : uint8_t { kReadInputs, kAddClaims, kComputeShares, kShrink, kGrow };
  // Works on the records and free blocks that the switch had at its start.
  struct Visit {
    std::vector<RecordPointer> records;
    ElasticShares shares;
    Inputs inputs;
    Phase phase = Phase::kReadInputs;
    // Into `records`, within the phase.
    size_t index = 0;
    bool is_settled = true;
    // The blocks that a change of an elastic allocation is about to free are not in any share yet.
    bool has_pending_release = false;
    bool may_grow = false;
  };

  JobQueue::Step TakeStep();
  // Begins the visit of the next switch, if that accepts placements.
  void BeginVisit();
  // Handles the record at `index` in the visit's phase.
  void VisitRecord(Visit& visit, size_t index);
  // Ends the phase, and returns false if that ends the visit.
  bool FinishPhase(Visit& visit);
  void ApplyShare(Visit& visit, size_t index);
  // Grows as far toward `word_count` as the free blocks allow. Returns whether it has started.
  bool StartGrowth(Record record, uint64_t word_count);

  Context& context_;
  LedgerState& state_;
  JobQueue& jobs_;
  TimePoint next_visit_time_;
  bool has_job_ = false;
  // The switches that the job may still visit.
  size_t remaining_check_count_ = 0;
  // The switch of the last visit.
  SwitchId cursor_ = 0;
  std::optional<Visit> visit_;
  std::map<SwitchId, SwitchState> switches_;
  // The shares of busy allocations that are too large.
  std::map<AllocationId, uint64_t> pending_word_counts_;
};

}  // namespace capsule::allocator
