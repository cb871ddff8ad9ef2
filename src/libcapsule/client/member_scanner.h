// The state of a Poller, and the part of a channel or an endpoint that it uses.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/fork.h"
#include "base/hot_memory.h"
#include "client/udp_pacer.h"
#include "port/socket.h"

namespace capsule::client {

class MemberScanner;

class PollerMember : public HotObject {
 public:
  enum class Kind : uint8_t { kChannel, kEndpoint };

  PollerMember(Kind kind, std::unique_ptr<port::Socket> socket)
      : socket_(std::move(socket)), kind_(kind) {}
  PollerMember(const PollerMember&) = delete;
  PollerMember& operator=(const PollerMember&) = delete;
  virtual ~PollerMember();

  port::Socket& socket() const { return *socket_; }
  // Must accompany each call that may write to a lane, read from one, or change the deadline.
  void MarkChanged();

 protected:
  // If a poller has just found no input in the kernel, returns the time of its scan.
  // Only the lanes need reading then. Must precede MarkChanged.
  std::optional<TimePoint> FindQuietScanTime() const;

  const std::unique_ptr<port::Socket> socket_;

 private:
  friend class MemberScanner;

  // Wakes the switches that have new frames. Requires lane::FenceRings after the last of those.
  // Returns when the member has work without further input.
  virtual TimePoint FlushForPoller(TimePoint now) = 0;

  MemberScanner* scanner_ = nullptr;
  // Into the scanner's arrays.
  uint32_t index_ = 0;
  // It has a scanner, whose cursor for it is up to date.
  bool is_scanned_ = false;
  // In the scanner's list of the members that one cursor does not cover.
  bool has_several_rings_ = false;
  const Kind kind_;
};

// A member that has work and a lane.
struct ReadyMember {
  const PollerMember* member;
  const port::Socket* socket;
  const port::Lane* lane;
};

// Keeps a cursor for each member in a flat array, so that the cache misses of a scan overlap.
class MemberScanner {
 public:
  static absl::StatusOr<std::unique_ptr<MemberScanner>> Open();
  ~MemberScanner();

  const ProcessOwner& owner() const { return owner_; }
  absl::Status Add(PollerMember& member, uint64_t tag);
  void Remove(PollerMember& member);
  std::span<const uint64_t> Wait(Duration timeout);
  // Those of the last Wait.
  std::span<const ReadyMember> GetReadyMembers(PollerMember::Kind kind) const {
    const ReadyList& list = ready_lists_[static_cast<size_t>(kind)];
    return std::span(list.members).first(list.count);
  }
  void Wake();

 private:
  friend class PollerMember;

  struct Cursor {
    // The first word of the next frame in the member's lane.
    const Word* header;
    // The member's deadline in nanoseconds, with the stamp of that frame as its low byte.
    int64_t deadline_and_stamp;
  };

  // What a scan needs of a member that has work, without a load from the member.
  struct Entry {
    // The lane is null if there is none.
    ReadyMember addresses;
    uint64_t tag;
    PollerMember::Kind kind;
  };
  struct ReadyList {
    // Has room for one more than all members.
    std::vector<ReadyMember> members;
    size_t count = 0;
  };

  MemberScanner() = default;

  void UpdateCursors(TimePoint now);
  // For a member that has other input than one lane, or has had.
  void RecordOtherInput(PollerMember& member);
  void MarkDue(const PollerMember& member) { cursors_[member.index_].deadline_and_stamp = 0; }
  void ReadKernelEvents(TimePoint now);
  // Sets ready_tags_.
  void Scan(TimePoint now);
  // Takes the indexes of the members with work. Removes some of those without a lane from
  // ready_tags_.
  void PaceUdpMembers(std::span<const uint32_t> indexes, TimePoint now);
  void WaitForWork(TimePoint start, TimePoint deadline);
  // May end early.
  void Sleep(TimePoint deadline);

  // These three are by PollerMember::index_.
  std::vector<Cursor> cursors_;
  std::vector<PollerMember*> members_;
  std::vector<Entry> entries_;
  std::vector<PollerMember*> changed_members_;
  std::vector<PollerMember*> members_with_several_rings_;
  // Has room for one more than the members.
  std::vector<uint32_t> ready_indexes_;
  std::vector<uint64_t> ready_tags_;
  // By PollerMember::Kind.
  std::array<ReadyList, 2> ready_lists_;
  UdpPacer udp_pacer_;
  // Of the members that have work and no lane.
  std::vector<uint32_t> udp_indexes_;
  // The last scan has left out some of them.
  bool has_waiting_members_ = false;
  TimePoint scan_time_;
  TimePoint kernel_check_time_;
  // Of the last datagram that a member has sent or received.
  TimePoint kernel_activity_time_;
  // Watches the sockets of the members.
  FileDescriptor epoll_;
  std::atomic<bool> is_woken_ = false;
  // Interrupts a sleep after `is_woken_` has been set.
  FileDescriptor wakeup_;
  const ProcessOwner owner_;
};

inline std::optional<TimePoint> PollerMember::FindQuietScanTime() const {
  if (!is_scanned_ || !socket_->HasOnlyLaneInput()) return std::nullopt;
  return scanner_->scan_time_;
}

inline void PollerMember::MarkChanged() {
  if (!is_scanned_) return;
  is_scanned_ = false;
  scanner_->changed_members_.push_back(this);
}

}  // namespace capsule::client
