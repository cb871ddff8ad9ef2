#include "replica/event_log.h"

#include <gtest/gtest.h>

namespace capsule::replica {
namespace {

proto::EventList MakeEvents(const char* kind, int64_t first_time_ms, int64_t count) {
  proto::EventList list;
  for (int64_t index = 0; index < count; ++index) {
    proto::FleetEvent& event = *list.add_events();
    event.set_kind(kind);
    event.set_description(kind);
    event.set_unix_time_ms(first_time_ms + index);
  }
  return list;
}

TEST(EventLogTest, FullLogsConvergeAndOneKindDisplacesNoOther) {
  EventLog first;
  EventLog second;
  first.AddEvents(MakeEvents("switch_down", 1, 1));
  first.AddEvents(MakeEvents("allocation_expired", 10, 1000));
  second.AddEvents(MakeEvents("allocation_expired", 900, 200));
  EXPECT_NE(first.GetDigest(), second.GetDigest());
  second.AddEvents(first.ListEvents());
  first.AddEvents(second.ListEvents());
  EXPECT_EQ(first.GetDigest(), second.GetDigest());
  const proto::EventList list = second.ListEvents();
  ASSERT_EQ(list.events_size(), kMaxEventsPerKind + 1);
  EXPECT_EQ(list.events(0).kind(), "switch_down");
  EXPECT_EQ(list.events().rbegin()->unix_time_ms(), 1099);
}

}  // namespace
}  // namespace capsule::replica
