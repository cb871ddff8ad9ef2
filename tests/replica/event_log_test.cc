#include "replica/event_log.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "replica/event_file.h"
#include "support/test_helpers.h"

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

TEST(EventFileTest, RestoresTheEventsAndReplacesADamagedFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "data" / "events.pb";
  EventLog log;
  EventFile file(path, log);
  EXPECT_OK(file.LoadEvents());
  log.AddEvents(MakeEvents("switch_down", 1, 3));
  EXPECT_FALSE(file.StoreEvents().ok());

  ASSERT_OK(CreatePrivateDirectory(path.parent_path()));
  ASSERT_OK(WriteFileAtomically(path, "\xff"));
  EXPECT_TRUE(absl::IsDataLoss(file.LoadEvents()));
  ASSERT_OK(file.StoreEvents());
  EventLog restored;
  ASSERT_OK(EventFile(path, restored).LoadEvents());
  EXPECT_EQ(restored.ListEvents().DebugString(), MakeEvents("switch_down", 1, 3).DebugString());
}

}  // namespace
}  // namespace capsule::replica
