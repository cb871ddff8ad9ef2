// One lane of a switch, with its descriptors and its place in the packet thread's schedule.
#pragma once

#include "dataplane/fair_scheduler.h"
#include "lane/mapping.h"
#include "pipeline/lane_table.h"

namespace capsule::dataplane {

// Their release can block, so the packet thread never destroys them.
struct LaneResources {
  FileDescriptor connection;
  FileDescriptor doorbell;
  lane::Mapping mapping;
};

struct Lane : pipeline::SwitchLane {
  enum class Schedule : uint8_t {
    // In every scan.
    kPolled,
    // It has asked for a doorbell.
    kIdle,
    // Its next frame waits for room in a ring.
    kBlocked,
  };

  Lane(const lane::Ticket& ticket, const pipeline::AddressLease& lease,
       LaneResources lane_resources)
      : SwitchLane(ticket, lease, lane_resources.mapping.memory()),
        resources(std::move(lane_resources)) {}

  // Of the tenant.
  FairScheduler::Account* account = nullptr;
  // Since when frames have waited for a slice.
  std::optional<TimePoint> backlog_time;
  Schedule schedule = Schedule::kIdle;
  // Its next frame is malformed. The lane is blocked until it has been closed.
  bool is_malformed = false;
  // The read counts at the last ReleaseAll, doorbell request and idle check.
  uint32_t released_count = 0;
  uint32_t doorbell_count = 0;
  uint32_t checked_count = 0;
  // Of the last idle check that found a new frame, or of the start of State::kClosing.
  TimePoint activity_time;
  // For Schedule::kBlocked.
  TimePoint retry_time;
  LaneResources resources;
};

}  // namespace capsule::dataplane
