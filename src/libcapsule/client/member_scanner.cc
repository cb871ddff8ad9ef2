#include "client/member_scanner.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/status.h"
#include "client_limits/limits.h"
#include "port/thread_wait.h"

namespace capsule::client {
namespace {

// For a member without a lane. No stamp is 0.
constexpr Word kNoFrameHeader = 0;
constexpr int64_t kStampMask = UINT8_MAX;

int64_t CountNanoseconds(TimePoint time) { return time.time_since_epoch().count(); }

}  // namespace

PollerMember::~PollerMember() {
  if (scanner_ != nullptr) scanner_->Remove(*this);
}

absl::StatusOr<std::unique_ptr<MemberScanner>> MemberScanner::Open() {
  std::unique_ptr<MemberScanner> scanner(new MemberScanner);
  scanner->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!scanner->epoll_.is_open()) return MakeErrnoError("cannot create a poller's epoll instance");
  scanner->wakeup_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!scanner->wakeup_.is_open()) return MakeErrnoError("cannot create a poller's eventfd");
  return scanner;
}

MemberScanner::~MemberScanner() {
  while (!members_.empty()) Remove(*members_.back());
}

absl::Status MemberScanner::Add(PollerMember& member, uint64_t tag) {
  if (member.scanner_ != nullptr) {
    return MakeError(absl::StatusCode::kAlreadyExists,
                     "the channel or endpoint at {} is already in a poller",
                     member.socket().local_address().ToString());
  }
  epoll_event event{EPOLLIN, {&member}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, member.socket().GetInputDescriptor(), &event) != 0)
    return MakeErrnoError("cannot add {} to a poller", member.socket().local_address().ToString());
  member.scanner_ = this;
  member.index_ = members_.size();
  members_.push_back(&member);
  cursors_.push_back({});
  entries_.push_back({{&member, &member.socket(), nullptr}, tag, member.kind_});
  changed_members_.push_back(&member);
  ready_indexes_.resize(members_.size() + 1);
  for (ReadyList& list : ready_lists_) list.members.resize(members_.size() + 1);
  return absl::OkStatus();
}

void MemberScanner::Remove(PollerMember& member) {
  if (member.scanner_ != this) return;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, member.socket().GetInputDescriptor(), nullptr);
  std::erase(changed_members_, &member);
  std::erase(members_with_several_rings_, &member);
  const uint32_t index = member.index_;
  const auto remove_entry = [index](auto& entries) {
    entries[index] = entries.back();
    entries.pop_back();
  };
  members_.back()->index_ = index;
  remove_entry(members_);
  remove_entry(cursors_);
  remove_entry(entries_);
  member.scanner_ = nullptr;
  member.is_scanned_ = member.has_several_rings_ = false;
}

void MemberScanner::UpdateCursors(TimePoint now) {
  if (changed_members_.empty()) return;
  lane::FenceRings();
  for (PollerMember* member : changed_members_) {
    port::Socket& socket = member->socket();
    const TimePoint deadline = member->FlushForPoller(now);
    Cursor& cursor = cursors_[member->index_];
    cursor = {&kNoFrameHeader, CountNanoseconds(deadline) | kStampMask};
    const std::span lanes = socket.lanes().lanes();
    entries_[member->index_].addresses.lane = lanes.empty() ? nullptr : lanes.front();
    if (!lanes.empty()) [[likely]] {
      const lane::RingReader& reader = lanes.front()->reader;
      cursor = {reader.frame(), (cursor.deadline_and_stamp & ~kStampMask) |
                                    lane::FrameHeader::GetStamp(reader.read_count())};
    }
    member->is_scanned_ = true;
    if (lanes.size() != 1 || !socket.HasOnlyLaneInput() || member->has_several_rings_)
        [[unlikely]] {
      RecordOtherInput(*member);
    }
  }
  changed_members_.clear();
}

[[gnu::noinline]] void MemberScanner::RecordOtherInput(PollerMember& member) {
  port::Socket& socket = member.socket();
  kernel_activity_time_ = std::max(kernel_activity_time_, socket.GetUdpActivityTime());
  const bool has_several_rings = socket.lanes().lanes().size() > 1;
  if (std::exchange(member.has_several_rings_, has_several_rings) == has_several_rings) return;
  if (has_several_rings) {
    members_with_several_rings_.push_back(&member);
  } else {
    std::erase(members_with_several_rings_, &member);
  }
}

[[gnu::noinline]] void MemberScanner::ReadKernelEvents(TimePoint now) {
  kernel_check_time_ = now + port::kKernelCheckInterval;
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    auto& member = *static_cast<PollerMember*>(event.data.ptr);
    member.socket().ExpectEvents();
    MarkDue(member);
  }
}

void MemberScanner::Scan(TimePoint now) {
  scan_time_ = now;
  if (now >= kernel_check_time_ ||
      (now < kernel_activity_time_ + port::kSilenceBeforeWatch && !has_waiting_members_)) {
    ReadKernelEvents(now);
  }
  for (const PollerMember* member : members_with_several_rings_) {
    if (member->socket().HasFrame()) MarkDue(*member);
  }
  // Without a branch, so that the cache misses overlap.
  const int64_t now_ns = CountNanoseconds(now);
  uint32_t* end = ready_indexes_.data();
  for (uint32_t index = 0; const Cursor& cursor : cursors_) {
    const Word header = __atomic_load_n(cursor.header, __ATOMIC_RELAXED);
    const bool has_frame =
        static_cast<uint8_t>(header) == static_cast<uint8_t>(cursor.deadline_and_stamp);
    *end = index++;
    end += static_cast<int>(has_frame) | static_cast<int>(cursor.deadline_and_stamp <= now_ns);
  }
  ready_tags_.resize(end - ready_indexes_.data());
  for (ReadyList& list : ready_lists_) list.count = 0;
  for (const uint32_t* index = ready_indexes_.data(); uint64_t& tag : ready_tags_) {
    const Entry& entry = entries_[*index];
    tag = entry.tag;
    ReadyList& list = ready_lists_[static_cast<size_t>(entry.kind)];
    list.members[list.count] = entry.addresses;
    list.count += entry.addresses.lane != nullptr ? 1 : 0;
    // The rest of a typical frame, or the header of the next.
    Prefetch(cursors_[*index++].header + lane::kLineWords);
  }
  has_waiting_members_ = false;
  const size_t lane_count = ready_lists_[0].count + ready_lists_[1].count;
  if (lane_count < ready_tags_.size() && lane_count > 0) [[unlikely]] {
    PaceUdpMembers({ready_indexes_.data(), end}, now);
  }
}

[[gnu::noinline]] void MemberScanner::PaceUdpMembers(std::span<const uint32_t> indexes,
                                                     TimePoint now) {
  ready_tags_.clear();
  udp_indexes_.clear();
  for (const uint32_t index : indexes) {
    const Entry& entry = entries_[index];
    if (entry.addresses.lane != nullptr) {
      ready_tags_.push_back(entry.tag);
    } else {
      udp_indexes_.push_back(index);
    }
  }
  for (const uint32_t index : udp_pacer_.SelectMembers(udp_indexes_, members_.size(), now))
    ready_tags_.push_back(entries_[index].tag);
  has_waiting_members_ = ready_tags_.size() < indexes.size();
}

void MemberScanner::Sleep(TimePoint deadline) {
  for (const Cursor& cursor : cursors_)
    deadline = std::min(deadline, TimePoint(Duration(cursor.deadline_and_stamp)));
  const auto request_doorbells = [](const PollerMember* member) {
    return member->socket().RequestDoorbells();
  };
  if (!std::ranges::all_of(members_, request_doorbells)) return;
  std::array<pollfd, 2> requests = {{{epoll_.get(), POLLIN, 0}, {wakeup_.get(), POLLIN, 0}}};
  wire::WaitForEvents(requests, deadline - Clock::now());
  if (requests[0].revents != 0) kernel_check_time_ = {};
  eventfd_t count = 0;
  if (requests[1].revents != 0) eventfd_read(wakeup_.get(), &count);
}

std::span<const uint64_t> MemberScanner::Wait(Duration timeout) {
  const TimePoint start = ReadPollingClock();
  UpdateCursors(start);
  Scan(start);
  if (ready_tags_.empty() && timeout > Duration::zero())
    WaitForWork(start, start + std::min<Duration>(timeout, kMaxChannelDuration));
  return ready_tags_;
}

[[gnu::noinline]] void MemberScanner::WaitForWork(TimePoint start, TimePoint deadline) {
  const auto is_done = [&](TimePoint now) {
    Scan(now);
    return !ready_tags_.empty() || now >= deadline ||
           (is_woken_.load(std::memory_order_relaxed) && is_woken_.exchange(false));
  };
  port::ThreadWait wait(start, deadline);
  if (wait.YieldUntil(is_done)) return;
  do {
    Sleep(deadline);
  } while (!is_done(Clock::now()));
}

void MemberScanner::Wake() {
  is_woken_ = true;
  eventfd_write(wakeup_.get(), 1);
}

}  // namespace capsule::client
