// A channel's or an endpoint's side of one lane: its descriptors, memory and program segments. The
// owner keeps the RingWriter and the RingReader wherever its poller needs them.
#pragma once

#include <memory>
#include <span>

#include "lane/connection.h"
#include "lane/doorbell.h"
#include "lane/mapping.h"

namespace capsule::lane {

// No method blocks. Not thread-safe.
class TenantLane {
 public:
  // Requires an offer whose source and secret the caller has checked. Returns null if the switch is
  // not on this host.
  static std::unique_ptr<TenantLane> Connect(const Offer& offer);

  enum class AttachResult : uint8_t { kPending, kAttached, kFailed };
  // Call it when the connection is readable, until the result is not kPending.
  AttachResult Attach();
  // Ends the lane even if a forked process holds its descriptors. The switch still reads the
  // published frames, and may then zero the memory.
  void Disconnect() const;

  // Watch it for EPOLLIN. After kAttached that means that the switch has closed the lane or ended.
  int connection_descriptor() const { return connection_.get(); }

  // The rest requires kAttached.

  // Watch it for kTenantDoorbellEvents.
  int doorbell_descriptor() const { return doorbell_.get(); }
  void WakeSwitch() const { lane::WakeSwitch(doorbell_); }

  // Construct one RingWriter from the first, and one RingReader from the second. A RingReader of
  // the first, at the position in a CloseFrame, yields the frames that the switch has not read.
  RingMemory to_switch() const { return mapping_.to_switch(); }
  RingMemory to_tenant() const { return mapping_.to_tenant(); }

  // Copies `program` into the lane, and returns its segment index. The segment never changes.
  // Returns kInlineProgram if there is no room.
  uint8_t AddProgram(std::span<const std::byte> program);
  // For ParseCapsule.
  const Word* programs() const { return mapping_.memory().programs.data(); }

 private:
  TenantLane(FileDescriptor connection, uint64_t proof)
      : connection_(std::move(connection)), proof_(proof) {}

  const FileDescriptor connection_;
  const uint64_t proof_;
  FileDescriptor doorbell_;
  Mapping mapping_;
  uint32_t next_segment_index_ = 0;
};

}  // namespace capsule::lane
