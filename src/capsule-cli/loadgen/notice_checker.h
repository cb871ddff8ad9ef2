// Checks loss notices against the injected faults: none without a fault, and one within 2 s of a
// crash. Times are nanoseconds from the start of the run. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "capsule/allocation.h"

namespace capsule::loadgen {

inline constexpr int64_t kNoticeDeadlineNs = 2'000'000'000;

struct NoticeVerdict {
  // From a fault to the last of its notices.
  double max_delay_ms = 0;
  // The same from a crash, and only to notices of kind kLost.
  double max_lost_delay_ms = 0;
  // When each kLost notice of a first client arrived, in order.
  std::vector<int64_t> loss_times_ns;
  // When a lost allocation was first seen to serve again, in order.
  std::vector<int64_t> recovery_times_ns;
  // Allocations that are still lost at the end.
  uint64_t unrecovered_count = 0;
  // Allocations whose record shows a loss, of which a client was not told. Each is a violation.
  uint64_t unnotified_count = 0;
  // Other allocations with a loss that no client had a handle of, and that therefore needs no
  // notice.
  uint64_t lost_without_handle_count = 0;
  std::vector<std::string> violations;
};

class NoticeChecker {
 public:
  // Each allocation has `client_count` clients, and every one of them is due its notices.
  explicit NoticeChecker(uint32_t client_count = 1) : client_count_(client_count) {}

  // For each revision of an allocation.
  void RecordAllocation(const AllocationInfo& info, int64_t now_ns);
  // The clients have handles of the allocation since `epoch`. After a create with an unknown
  // outcome they have none.
  void RecordHandles(AllocationId id, uint32_t epoch);
  // A switch has handed the allocation to `switch_id`. Without a quorum, no revision may show that.
  void RecordRedirect(AllocationId id, SwitchId switch_id, int64_t now_ns);
  // Call it before the allocation is deleted. It needs no notice afterwards.
  void RecordLeave(AllocationId id, int64_t now_ns);
  void RecordNotice(const Notice& notice, int64_t now_ns, uint32_t client_index = 0);

  // Call it before the fault takes effect. `is_crash`: the switches lose their memory.
  void BeginSwitchFault(const std::vector<SwitchId>& switch_ids, bool is_crash, int64_t now_ns);
  void EndSwitchFault(const std::vector<SwitchId>& switch_ids, int64_t now_ns);
  // Whether the allocator can declare a loss: it has a quorum and most switches are up. While it
  // cannot, a kUnreachable notice meets the deadline.
  void SetAllocatorAvailable(bool is_available, int64_t now_ns);

  // Requires that the deadline of the last fault has passed. With `has_unknown_faults` a loss
  // needs no recorded fault.
  NoticeVerdict ComputeVerdict(bool has_unknown_faults) const;

 private:
  // An allocation had state on a switch during a fault.
  struct Exposure {
    int64_t start_ns;
    uint32_t epoch;
    bool requires_notice;
    SwitchId switch_id;
  };
  struct SwitchFault {
    int64_t start_ns = 0;
    // INT64_MAX while it lasts.
    int64_t end_ns = 0;
    bool is_crash = false;
  };
  struct ReceivedNotice {
    int64_t time_ns;
    uint32_t client_index;
    Notice notice;
  };
  struct History {
    SwitchId switch_id = 0;
    SwitchId move_destination = 0;
    AllocationState state = AllocationState::kServing;
    uint32_t epoch = 0;
    uint64_t revision = 0;
    int64_t leave_ns = INT64_MAX;
    std::optional<uint32_t> first_handle_epoch;
    // The last epoch that was seen to serve, or 0.
    uint32_t served_epoch = 0;
    // By each epoch that was seen to serve: when a record first showed a later one.
    std::map<uint32_t, int64_t> loss_times_ns;
    std::vector<int64_t> recovery_times_ns;
    std::vector<Exposure> exposures;
    std::vector<ReceivedNotice> notices;
  };

  bool IsSwitchFaulty(SwitchId switch_id, int64_t now_ns) const;
  // The contents of the current epoch have moved to `switch_id`.
  void RecordArrival(History& history, SwitchId switch_id, int64_t now_ns) const;
  bool WasAllocatorUnavailable(int64_t begin_ns, int64_t end_ns) const;
  std::optional<int64_t> FindClientNoticeTime(const History& history, const Exposure& exposure,
                                              uint32_t client_index) const;
  // When the last client was told. Absent if one was not.
  std::optional<int64_t> FindNoticeTime(const History& history, const Exposure& exposure) const;
  static size_t CountNotifiedClients(const History& history, uint32_t lost_epoch);
  void CountLosses(AllocationId id, const History& history, NoticeVerdict& verdict) const;
  void JudgeHistory(AllocationId id, const History& history, bool has_unknown_faults,
                    NoticeVerdict& verdict) const;

  const uint32_t client_count_;
  mutable std::mutex mutex_;
  std::map<AllocationId, History> histories_;
  // The latest of each switch.
  std::map<SwitchId, SwitchFault> faults_;
  // Alternating starts and ends.
  std::vector<int64_t> outage_edges_ns_;
};

}  // namespace capsule::loadgen
