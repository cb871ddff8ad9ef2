#include "dataplane/lane_port.h"

#include <algorithm>

#include "lane/doorbell.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

using pipeline::FrameResult;
using Schedule = Lane::Schedule;
using State = Lane::State;

// A batch costs two clock readings and a fence, and until its end the tenants see no output.
constexpr size_t kMinFullBatchSize = 64;
// With this, a frame weighs about as much as its capsule would in a datagram.
constexpr size_t kFrameOverheadBytes = 160;

std::pair<uint32_t, lane::Role> GetScanOrder(const Lane* lane) {
  return {lane->tenant_id, lane->role};
}

// The private lines that a frame needs, beyond the first.
void PrefetchLane(const Lane& lane) {
  Prefetch(&lane.writer);
  Prefetch(&lane.backlog_time);
  Prefetch(&lane.schedule);
}

// Other switches share the core, so the lane's program segments are rarely in its caches or TLB.
void PrefetchInput(const Lane& lane, lane::FrameHeader header, const Word* frame,
                   const Word* next) {
  constexpr size_t kTypicalProgramBytes = 256;
  lane::PrefetchFrames(frame, next);
  if (header.type() != lane::FrameType::kCapsule) return;
  PrefetchBytes(&lane.memory.programs[header.segment_index() * lane::kSegmentWords],
                kTypicalProgramBytes);
}

}  // namespace

LanePort::LanePort(pipeline::Pipeline& pipeline, LaneServer& server, FairScheduler& scheduler,
                   const std::atomic<TimePoint>& lease_deadline,
                   port::ResidenceHistogram& residences)
    : pipeline_(pipeline),
      table_(pipeline.lanes()),
      server_(server),
      scheduler_(scheduler),
      lease_deadline_(lease_deadline),
      residences_(residences),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  CAPSULE_CHECK(epoll_.is_open(), "cannot create an epoll instance: errno {}", errno);
}

LanePort::~LanePort() {
  for (const std::unique_ptr<Lane>& lane : lanes_) table_.Close(*lane);
  SignalWrittenLanes();
}

void LanePort::AddLane(std::unique_ptr<Lane> new_lane) {
  Lane& lane = *lanes_.emplace_back(std::move(new_lane));
  for (auto* list : {&polled_lanes_, &blocked_lanes_, &closing_lanes_}) {
    list->reserve(lanes_.capacity());
  }
  cursors_.resize(lanes_.capacity() + 1);
  listed_frames_.resize(lanes_.capacity() + kMinFullBatchSize);
  table_.Add(lane, scan_time_);
  lane.account = &scheduler_.AcquireAccount(lane.tenant_id);
  lane.activity_time = scan_time_;
  StartPolling(lane);
  const auto watch = [&](const FileDescriptor& descriptor, uint32_t events) {
    epoll_event event{events, {.ptr = &lane}};
    return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
  };
  if (!watch(lane.resources.doorbell, lane::kSwitchDoorbellEvents) ||
      !watch(lane.resources.connection, EPOLLHUP | EPOLLONESHOT)) {
    table_.StartClosing(lane);
  }
  if (!lane.CanOutliveRoute()) return;
  // The address may have moved since the offer.
  lane.lease.Suspend(scan_time_);
  if (!WatchRoutes()) table_.StartClosing(lane);
}

bool LanePort::WatchRoutes() {
  if (route_watcher_) return true;
  epoll_event event{EPOLLIN, {.ptr = nullptr}};
  const int descriptor = route_watcher_.emplace().descriptor().get();
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) route_watcher_.reset();
  return route_watcher_.has_value();
}

void LanePort::ReadEvents() {
  next_event_time_ = scan_time_ + kLaneEventInterval;
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  if (count == std::ssize(events)) next_event_time_ = {};
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr == nullptr) {
      route_watcher_->ReadChanges(
          [&](Network network) { table_.RecordRouteChange(network, scan_time_); });
      continue;
    }
    Lane& lane = *static_cast<Lane*>(event.data.ptr);
    if ((event.events & EPOLLHUP) != 0) table_.StartClosing(lane);
    if (lane.schedule == Schedule::kIdle) StartPolling(lane);
  }
}

void LanePort::StartPolling(Lane& lane) {
  lane.schedule = Schedule::kPolled;
  polled_lanes_.insert(
      std::ranges::upper_bound(polled_lanes_, GetScanOrder(&lane), {}, GetScanOrder), &lane);
}

// The tenant that has to make room sends no doorbell for that, so the retries back off.
void LanePort::Block(Lane& lane) {
  std::erase(polled_lanes_, &lane);
  blocked_lanes_.push_back(&lane);
  lane.schedule = Schedule::kBlocked;
  if (std::exchange(lane.checked_count, lane.reader.read_count()) != lane.reader.read_count() &&
      lane.state == State::kOpen) {
    lane.activity_time = scan_time_;
  }
  lane.released_count = lane.reader.read_count();
  lane.reader.ReleaseAll();
  lane.retry_time = scan_time_ + std::clamp((scan_time_ - lane.activity_time) / 4,
                                            kMinLaneRetryInterval, kMaxLaneRetryInterval);
  next_check_time_ = std::min(next_check_time_, lane.retry_time);
}

// Without a branch on the header, so that the cache misses overlap.
void LanePort::ListReadyLanes(std::span<Lane* const> lanes) {
  Cursor* next = cursors_.data();
  for (Lane* lane : lanes) {
    *next = {lane, lane->reader.frame(), lane->reader.stamp()};
    next += lane->reader.HasFrame() ? 1 : 0;
  }
  cursor_count_ = next - cursors_.data();
}

bool LanePort::Scan() {
  std::unique_ptr<Lane> new_lane = server_.TakeNewLane();
  if (lanes_.empty() && new_lane == nullptr) return false;
  previous_scan_time_ = std::exchange(scan_time_, Clock::now());
  for (; new_lane != nullptr; new_lane = server_.TakeNewLane()) AddLane(std::move(new_lane));
  if (scan_time_ >= next_event_time_) ReadEvents();
  ListReadyLanes(polled_lanes_);
  for (const Cursor& cursor : std::span(cursors_).first(cursor_count_)) PrefetchLane(*cursor.lane);
  return cursor_count_ > 0 || table_.HasHeldLanes();
}

// Every frame is in another core's cache. Taking the lanes in turn lets those misses overlap.
template <typename Function>
std::span<const LanePort::ListedFrame> LanePort::ListFrames(Function admit) {
  ListedFrame* end = listed_frames_.data();
  std::span cursors(cursors_.data(), cursor_count_);
  while (!cursors.empty() && end < listed_frames_.data() + kMinFullBatchSize) {
    Cursor* kept = cursors.data();
    for (const auto [lane, frame, stamp] : cursors) {
      const lane::FrameHeader header = lane::LoadHeader(frame);
      if (header.stamp() != stamp) {
        lane->backlog_time.reset();
        continue;
      }
      if (!admit(*lane, kFrameOverheadBytes + header.payload_size())) continue;
      const Word* const next = lane->reader.GetNextFrame(header);
      PrefetchInput(*lane, header, frame, next);
      *end++ = {lane, frame, header};
      *kept++ = {lane, next, static_cast<uint8_t>(stamp + 2)};
    }
    cursors = {cursors.data(), kept};
  }
  cursor_count_ = cursors.size();
  return {listed_frames_.data(), end};
}

template <typename Function>
uint32_t LanePort::SubmitFrames(Function admit) {
  uint32_t frame_count = 0;
  bool may_continue = true;
  do {
    const std::span<const ListedFrame> frames = ListFrames(admit);
    if (frames.empty() && !table_.HasHeldLanes()) break;
    // After the frames were seen, so that no capsule gets a time before it was sent.
    const TimePoint now = Clock::now();
    if (pipeline_.holds_lease()) {
      if (now >= lease_deadline_.load()) break;
      table_.ReleaseHeldLanes();
    }
    pipeline_.SetTime(now);
    // All at once, so that the page walks and the transfers between cores overlap.
    for (const ListedFrame& listed : frames) {
      if (listed.header.type() == lane::FrameType::kEndpointReply)
        table_.PrefetchRelay(*listed.lane, listed.frame, listed.header);
    }
    for (const ListedFrame& listed : frames) {
      Lane* const lane = listed.lane;
      if (lane->schedule != Schedule::kPolled) [[unlikely]] {
        continue;
      }
      const FrameResult result = pipeline_.SubmitFrame(*lane, listed.header);
      if (result != FrameResult::kConsumed) [[unlikely]] {
        Block(*lane);
        lane->is_malformed = result == FrameResult::kMalformed;
        continue;
      }
      lane->reader.Release();
      ++frame_count;
    }
    may_continue = Commit();
  } while (may_continue && cursor_count_ > 0);
  cursor_count_ = 0;
  return frame_count;
}

bool LanePort::Commit() {
  pipeline_.Drain();
  if (table_.written_lanes().empty()) return true;
  // Without the lease, a batch's output is only refusals, which are always sent.
  const bool is_allowed = !pipeline_.holds_lease() || Clock::now() < lease_deadline_.load();
  table_.Commit(is_allowed);
  SignalWrittenLanes();
  return is_allowed;
}

void LanePort::SignalWrittenLanes() {
  lane::FenceRings();
  std::optional<TimePoint> start;
  for (pipeline::SwitchLane* lane : table_.written_lanes()) {
    if (lane->is_held || !lane->writer.TakeDoorbellRequest()) [[likely]] {
      continue;
    }
    if (!start) start = Clock::now();
    lane::WakeTenant(static_cast<Lane*>(lane)->resources.doorbell);
    const TimePoint end = Clock::now();
    const Duration cost = end - *std::exchange(start, end);
    scheduler_.ChargeTenant(lane->tenant_id, cost);
    charged_send_time_ += cost;
  }
  table_.ClearWrittenLanes();
}

void LanePort::SubmitSharedBatch() {
  const uint32_t frame_count = SubmitFrames([&](Lane& lane, size_t byte_count) {
    if (scheduler_.AdmitToSharedBatch(*lane.account, byte_count)) [[likely]] {
      return true;
    }
    if (!lane.backlog_time) lane.backlog_time = previous_scan_time_;
    return false;
  });
  if (frame_count == 0) return;
  // A frame has no time. On average it arrived halfway between the scans.
  residences_.Record(Clock::now() - scan_time_ + (scan_time_ - previous_scan_time_) / 2,
                     frame_count);
}

size_t LanePort::SubmitSlice(const FairScheduler::Slice& slice) {
  TimePoint backlog_time = scan_time_;
  size_t total_bytes = 0;
  uint32_t frame_count = 0;
  // Replies first. In turn with several channels they would queue up, unseen by the channels'
  // credits as long as one endpoint keeps up.
  for (const lane::Role role : {lane::Role::kEndpoint, lane::Role::kChannel}) {
    ListReadyLanes(std::ranges::equal_range(polled_lanes_, std::pair(slice.tenant_id, role), {},
                                            GetScanOrder));
    for (const Cursor& cursor : std::span(cursors_).first(cursor_count_)) {
      backlog_time = std::min(backlog_time, cursor.lane->backlog_time.value_or(scan_time_));
    }
    if (role == lane::Role::kChannel && cursor_count_ > 0)
      delay_sampler_.Start(*cursors_[0].lane, scan_time_);
    frame_count += SubmitFrames([&](const Lane& /*lane*/, size_t byte_count) {
      if (total_bytes >= slice.max_bytes) return false;
      total_bytes += FairScheduler::GetChargedBytes(byte_count);
      return true;
    });
  }
  if (frame_count == 0) return total_bytes;
  // A lane can have a backlog for much longer than any of its frames waits.
  const TimePoint now = Clock::now();
  residences_.Record(std::min((now - backlog_time) / 2, delay_sampler_.MeasureDelay(now)),
                     frame_count);
  return total_bytes;
}

void LanePort::CheckDueLanes(TimePoint now) {
  next_check_time_ = now + kLaneReleaseInterval;
  ReleaseReadFrames();
  std::erase_if(blocked_lanes_, [&](Lane* lane) {
    if (lane->is_malformed) table_.Close(*lane);
    if (now < lane->retry_time || lane->state == State::kClosed) {
      next_check_time_ = std::min(next_check_time_, lane->retry_time);
      return false;
    }
    StartPolling(*lane);
    return true;
  });
  if (now >= next_idle_check_time_) CheckIdleLanes(now);
  FinishClosing(now);
}

void LanePort::ReleaseReadFrames() {
  for (Lane* lane : polled_lanes_) {
    const uint32_t read_count = lane->reader.read_count();
    if (std::exchange(lane->released_count, read_count) != read_count) lane->reader.ReleaseAll();
  }
}

void LanePort::CheckIdleLanes(TimePoint now) {
  next_idle_check_time_ = now + kLaneIdleCheckInterval;
  std::erase_if(polled_lanes_, [&](Lane* lane) {
    const uint32_t read_count = lane->reader.read_count();
    if (lane->state != State::kOpen) return false;
    if (std::exchange(lane->checked_count, read_count) != read_count) {
      lane->activity_time = now;
      return false;
    }
    lane->doorbell_count = read_count;
    lane->reader.RequestDoorbell();
    lane::FenceRings();
    if (lane->reader.HasFrame()) return false;
    lane->schedule = Schedule::kIdle;
    return true;
  });
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    table_.CloseIfUnused(*lane, lane->activity_time, now);
    table_.ChallengeIfDetached(*lane, now);
  }
}

void LanePort::FinishClosing(TimePoint now) {
  for (pipeline::SwitchLane* new_lane : table_.closing_lanes()) {
    Lane& lane = *closing_lanes_.emplace_back(static_cast<Lane*>(new_lane));
    lane.activity_time = now;
    if (lane.schedule == Schedule::kIdle) StartPolling(lane);
  }
  table_.closing_lanes().clear();
  if (closing_lanes_.empty()) return;
  next_check_time_ = std::min(next_check_time_, now + kLaneClosingCheckInterval);
  for (Lane* lane : closing_lanes_) {
    if (now >= lane->activity_time + kLaneClosingTimeout ||
        (!lane->is_held && !lane->reader.HasFrame() &&
         (!lane->is_relayed || now >= lane->activity_time + kRemoteLaneClosingDelay))) {
      table_.Close(*lane);
    }
  }
  SignalWrittenLanes();
  std::erase_if(closing_lanes_, [&](Lane* lane) {
    if (lane->state != State::kClosed) return false;
    for (const FileDescriptor* watched : {&lane->resources.doorbell, &lane->resources.connection}) {
      epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, watched->get(), nullptr);
    }
    std::erase(lane->schedule == Schedule::kPolled ? polled_lanes_ : blocked_lanes_, lane);
    table_.Remove(*lane);
    delay_sampler_.Cancel(*lane);
    FairScheduler::ReleaseAccount(*lane->account);
    const auto owner = std::ranges::find(lanes_, lane, &std::unique_ptr<Lane>::get);
    server_.ReleaseLane(std::move(*owner));
    lanes_.erase(owner);
    return true;
  });
  // Scan then reads no events.
  if (lanes_.empty()) route_watcher_.reset();
}

bool LanePort::PrepareToSleep() {
  if (!table_.closing_lanes().empty()) return false;
  ReleaseReadFrames();
  for (Lane* lane : polled_lanes_) {
    const uint32_t read_count = lane->reader.read_count();
    // The gateway writes to a relayed lane on this thread, and a scan follows.
    if (!lane->is_relayed && std::exchange(lane->doorbell_count, read_count) != read_count)
      lane->reader.RequestDoorbell();
  }
  lane::FenceRings();
  return std::ranges::none_of(polled_lanes_, [](Lane* lane) { return lane->reader.HasFrame(); });
}

std::optional<TimePoint> LanePort::GetWakeTime() const {
  if (blocked_lanes_.empty() && closing_lanes_.empty() && !table_.HasHeldLanes()) return {};
  return next_check_time_;
}

void LanePort::RecordWakeup(bool is_readable) {
  scan_time_ = Clock::now();
  next_event_time_ = is_readable ? TimePoint() : scan_time_ + kLaneEventInterval;
}

}  // namespace capsule::dataplane
