// The packet thread's side of the lanes: which it polls, the order in which their frames enter the
// pipeline, the lease check before their output, their doorbells and their closing.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "dataplane/fair_scheduler.h"
#include "dataplane/lane_server.h"
#include "dataplane/queue_delay_sampler.h"
#include "dataplane/route_watcher.h"
#include "pipeline/pipeline.h"
#include "port/residence_histogram.h"

namespace capsule::dataplane {

// Not thread-safe.
class LanePort {
 public:
  // The arguments must outlive the port.
  LanePort(pipeline::Pipeline& pipeline, LaneServer& server, FairScheduler& scheduler,
           const std::atomic<TimePoint>& lease_deadline, port::ResidenceHistogram& residences);
  // Tells each tenant which of its frames are unread.
  ~LanePort();

  // Starts a turn. Returns whether SubmitSharedBatch has work.
  bool Scan();
  // These two are for Pipeline::ProcessInto, and also publish the output.
  // Submits the frames that the scheduler admits to the shared batch. The others stay in their
  // rings.
  void SubmitSharedBatch();
  // Submits one tenant's frames, and returns their charged bytes.
  size_t SubmitSlice(const FairScheduler::Slice& slice);
  // Ends a turn.
  void CheckLanes(TimePoint now) {
    if (now >= next_check_time_ || !table_.closing_lanes().empty()) CheckDueLanes(now);
  }

  // Asks for doorbells. Returns false if there is work, so that the caller must not sleep.
  bool PrepareToSleep();
  // The caller sleeps at most until then, and until this descriptor is readable.
  std::optional<TimePoint> GetWakeTime() const;
  int descriptor() const { return epoll_.get(); }
  // Required after each sleep.
  void RecordWakeup(bool is_readable);

  // The sum of the doorbells' times, which the port charges to their tenants.
  Duration charged_send_time() const { return charged_send_time_; }
  size_t polled_count() const { return polled_lanes_.size(); }
  size_t lane_count() const { return lanes_.size(); }

 private:
  // A lane with frames, and its first frame that is not in a batch yet.
  struct Cursor {
    Lane* lane;
    const Word* frame;
    uint8_t stamp;
  };
  struct ListedFrame {
    Lane* lane;
    const Word* frame;
    lane::FrameHeader header{0};
  };

  void AddLane(std::unique_ptr<Lane> lane);
  // Returns false if it fails.
  bool WatchRoutes();
  void ReadEvents();
  void StartPolling(Lane& lane);
  void Block(Lane& lane);
  // Sets `cursors_`.
  void ListReadyLanes(std::span<Lane* const> lanes);
  // Takes one frame from each cursor in turn, while `admit(lane, byte_count)` allows it, until they
  // fill a batch.
  template <typename Function>
  std::span<const ListedFrame> ListFrames(Function admit);
  // Submits batches while there are cursors, and returns the number of frames.
  template <typename Function>
  uint32_t SubmitFrames(Function admit);
  // Returns false if the lease has ended since the batch began.
  bool Commit();
  void SignalWrittenLanes();

  void CheckDueLanes(TimePoint now);
  void ReleaseReadFrames();
  void CheckIdleLanes(TimePoint now);
  void FinishClosing(TimePoint now);

  pipeline::Pipeline& pipeline_;
  pipeline::LaneTable& table_;
  LaneServer& server_;
  FairScheduler& scheduler_;
  const std::atomic<TimePoint>& lease_deadline_;
  port::ResidenceHistogram& residences_;
  // Watches the doorbells and the connections.
  const FileDescriptor epoll_;
  // From the first lane of a local endpoint whose address can move, until no lane is left.
  std::optional<RouteWatcher> route_watcher_;

  std::vector<std::unique_ptr<Lane>> lanes_;
  // By tenant ID and role, so that a slice scans only its own, and like programs run in a row.
  std::vector<Lane*> polled_lanes_;
  std::vector<Lane*> blocked_lanes_;
  std::vector<Lane*> closing_lanes_;
  // Scratch space with room for every lane. The first `cursor_count_` cursors are in use.
  std::vector<Cursor> cursors_;
  size_t cursor_count_ = 0;
  std::vector<ListedFrame> listed_frames_;

  // Of the last two scans, or of the wake-up between them.
  TimePoint scan_time_;
  TimePoint previous_scan_time_;
  TimePoint next_event_time_;
  TimePoint next_check_time_;
  TimePoint next_idle_check_time_;
  Duration charged_send_time_{0};
  QueueDelaySampler delay_sampler_;
};

}  // namespace capsule::dataplane
