#include "monitor/fleet_view.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "capsule/limits.h"
#include "monitor/dashboard_api.h"
#include "monitor/metrics.h"
#include "monitor/tenant_document.h"

namespace capsule::monitor {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr int64_t kUnixTimeS = 1'800'000'000;
constexpr int64_t kDayS = 86'400;

// Two allocators, and four switches of which the first is half full.
class FleetViewTest : public testing::Test {
 protected:
  FleetViewTest() {
    observation_.unix_time_ms = kUnixTimeS * 1000;
    observation_.allocators = {{1, true}, {2, true}};
    observation_.list_time = observation_.time;
    observation_.is_list_current = true;
    cell_.set_leader_id(1);
    for (uint32_t id = 1; id <= 4; ++id) {
      proto::SwitchStatus& status = *cell_.add_switches();
      status.mutable_spec()->set_id(id);
      status.set_state(proto::SWITCH_STATE_UP);
      status.set_condition(proto::SWITCH_CONDITION_UP);
      status.mutable_used_blocks()->Resize(kStageCount, id == 1 ? kBlocksPerStage / 2 : 0);
    }
  }

  proto::Allocation& AddAllocation(const std::string& tenant, double packets_per_s = 0) {
    proto::Allocation& allocation = *list_.add_allocations();
    allocation.set_id(list_.allocations_size());
    allocation.set_tenant(tenant);
    allocation.set_state(proto::ALLOCATION_STATE_SERVING);
    allocation.set_epoch(1);
    allocation.set_switch_id(1);
    allocation.set_packets_per_s(packets_per_s);
    cell_.mutable_switches(0)->set_packets_per_s(cell_.switches(0).packets_per_s() + packets_per_s);
    return allocation;
  }

  const proto::FleetHealth& UpdateView() {
    observation_.allocations = std::make_shared<proto::AllocationList>(list_);
    view_ = BuildView(view_, observation_);
    return view_.status.health();
  }

  std::vector<std::string> ListAlarms() {
    std::vector<std::string> lines;
    for (const proto::Alarm& alarm : UpdateView().alarms()) {
      lines.push_back((alarm.is_fault() ? "fault: " : "warning: ") + alarm.description());
    }
    return lines;
  }

  Observation observation_;
  proto::CellStatus& cell_ = *observation_.status.add_cells();
  proto::AllocationList list_;
  FleetView view_;
};

TEST_F(FleetViewTest, FiguresCoverOnlySwitchesThatServe) {
  AddAllocation("a", 50);
  EXPECT_THAT(ListAlarms(), IsEmpty());
  EXPECT_EQ(UpdateView().switches().utilization(), 0.125);
  for (auto& status : *cell_.mutable_switches()) {
    status.set_condition(proto::SWITCH_CONDITION_SILENT);
  }
  EXPECT_THAT(ListAlarms(),
              ElementsAre("fault: switches 1, 2, 3, 4 are not answering the leader",
                          "fault: 1 allocation on a silent or down switch: tenant 'a' (1)"));
  EXPECT_EQ(UpdateView().switches().up_switch_count(), 0);
  EXPECT_FALSE(UpdateView().switches().has_utilization());
  EXPECT_EQ(view_.tenant_totals["a"].packets_per_s, 0);
}

TEST_F(FleetViewTest, TablesShowNoRateThatThePresentSwitchHasNotMeasured) {
  AddAllocation("a", 50);
  cell_.mutable_switches(0)->set_packets_per_s(0);
  for (const bool is_rate_unknown : {true, false}) {
    cell_.mutable_switches(0)->set_is_rate_unknown(is_rate_unknown);
    UpdateView();
    const nlohmann::json expected_rate = is_rate_unknown ? nlohmann::json() : nlohmann::json(0);
    for (const auto format_table : {FormatTenants, FormatAllocations}) {
      const auto page = nlohmann::json::parse(*format_table(view_, {}));
      EXPECT_EQ(page["rows"][0]["packets_per_s"], expected_rate);
      EXPECT_EQ(page["totals"]["packets_per_s"], expected_rate);
    }
  }
}

TEST_F(FleetViewTest, KeepsLastKnownDataWithItsAgeButExportsNone) {
  AddAllocation("a");
  EXPECT_FALSE(UpdateView().is_stale());
  cell_.Clear();
  observation_.is_list_current = false;
  for (const uint64_t expected_age_ms : {5000, 10'000}) {
    observation_.time += seconds(5);
    const proto::FleetHealth& health = UpdateView();
    EXPECT_TRUE(health.is_stale() && health.is_complete());
    EXPECT_EQ(health.data_age_ms(), expected_age_ms);
    EXPECT_EQ(health.switches().up_switch_count(), 4);
    EXPECT_EQ(health.allocation_count(), 1);
  }
  const std::string metrics = FormatMetrics(view_);
  EXPECT_THAT(metrics, HasSubstr(R"(capsule_alarms{kind="cell_without_leader",level="fault"} 1)"));
  EXPECT_THAT(metrics, Not(HasSubstr("capsule_switch_up")));
  EXPECT_THAT(metrics, Not(HasSubstr("capsule_allocation_words")));
  view_ = {};
  EXPECT_FALSE(UpdateView().is_complete());
}

TEST_F(FleetViewTest, ALossIsAFaultAndThenAWarningThatEnds) {
  proto::Allocation& allocation = AddAllocation("a");
  allocation.set_state(proto::ALLOCATION_STATE_LOST);
  allocation.set_loss_unix_ms(observation_.unix_time_ms);
  EXPECT_THAT(ListAlarms(),
              ElementsAre("fault: 1 allocation lost and not serving: tenant 'a' (1)"));
  EXPECT_EQ(UpdateView().lost_allocation_count(), 1);
  allocation.set_state(proto::ALLOCATION_STATE_SERVING);
  EXPECT_THAT(ListAlarms(), ElementsAre(HasSubstr("warning: 1 allocation restarted empty")));
  observation_.unix_time_ms += std::chrono::milliseconds(kLossWarningPeriod).count();
  EXPECT_THAT(ListAlarms(), IsEmpty());
}

TEST_F(FleetViewTest, NamesTheVictimsOfTheLatestLossFirst) {
  for (int index = 0; index < 20; ++index) {
    AddAllocation(fmt::format("t{}", index / 2))
        .set_loss_unix_ms(observation_.unix_time_ms - 60'000);
  }
  AddAllocation("victim").set_loss_unix_ms(observation_.unix_time_ms);
  EXPECT_THAT(ListAlarms(), ElementsAre(HasSubstr("tenants 'victim' (1), 't0' (2)")));
}

TEST_F(FleetViewTest, NamesTheMostThrottledTenants) {
  AddAllocation("rarely", 1000).set_throttled_per_s(5);
  for (int percent = 91; percent <= 97; ++percent) {
    AddAllocation(fmt::format("t{}", percent), 100 - percent).set_throttled_per_s(percent);
  }
  EXPECT_THAT(ListAlarms(),
              ElementsAre("warning: capsules are throttled: tenants 't97' (97%), 't96' (96%), "
                          "'t95' (95%), 't94' (94%), 't93' (93%) and 2 more"));
}

TEST_F(FleetViewTest, ReportsCertificatesThatExpireSoon) {
  observation_.allocators[1].certificate_expiry_unix_s = kUnixTimeS + 91 * kDayS;
  EXPECT_THAT(ListAlarms(), IsEmpty());
  observation_.allocators[1].certificate_expiry_unix_s = kUnixTimeS + 89 * kDayS;
  EXPECT_THAT(ListAlarms(), ElementsAre(HasSubstr("warning: certificates of allocator 2 expire")));
  cell_.mutable_switches(2)->set_certificate_expiry_unix_s(kUnixTimeS + kDayS);
  EXPECT_THAT(ListAlarms(),
              ElementsAre(HasSubstr(
                  "fault: certificates of allocator 2, switch 3 expire from 2027-01-16")));
}

TEST_F(FleetViewTest, TablesAreFilteredSortedAndPagedWithTotalsOfAllPages) {
  for (int index = 1; index <= 700; ++index) AddAllocation(fmt::format("T{}", index), index);
  UpdateView();
  for (const auto format_table : {FormatTenants, FormatAllocations}) {
    const auto get_page = [&](const TableQuery& query) {
      return nlohmann::json::parse(format_table(view_, query).value());
    };
    auto page = get_page({"", "packets_per_s", true, 1});
    EXPECT_EQ(page["rows"].size(), kPageRowCount);
    EXPECT_EQ(page["rows"][0]["tenant"], "T680");
    EXPECT_EQ(page["page_count"], 35);
    EXPECT_EQ(page["totals"]["packets_per_s"], 700 * 701 / 2);
    page = get_page({"t1", "packets_per_s", false, SIZE_MAX});
    EXPECT_EQ(page["row_count"], 111);
    EXPECT_EQ(page["page_index"], 5);
    EXPECT_EQ(page["rows"].back()["tenant"], "T199");
    EXPECT_TRUE(get_page({"absent"})["rows"].empty());
    EXPECT_TRUE(absl::IsInvalidArgument(format_table(view_, {"", "color"}).status()));
  }
}

class TenantHistoryTest : public FleetViewTest {
 protected:
  TenantHistoryTest() {
    auto tenants = std::make_shared<proto::TenantList>();
    tenants->add_tenants()->set_name("alpha");
    observation_.tenants = tenants;
  }

  // Advances the time, and returns the tenant's document.
  nlohmann::json Observe(Duration elapsed = seconds(10)) {
    observation_.time += elapsed;
    UpdateView();
    const auto fail = [](uint64_t) { return absl::UnavailableError(""); };
    return nlohmann::json::parse(FormatTenant(view_, "alpha", fail).value());
  }

  // Absent `executed`: the leader has no report.
  uint64_t ObserveExecuted(std::optional<uint64_t> executed) {
    allocation_.clear_counters();
    if (executed) allocation_.mutable_counters()->set_executed(*executed);
    return Observe()["intervals"].back()["executed"];
  }

  proto::Allocation& allocation_ = AddAllocation("alpha");
};

TEST_F(TenantHistoryTest, CountsNoCapsuleTwiceAcrossFailoversAndMoves) {
  EXPECT_THAT(Observe()["intervals"], IsEmpty());
  // These may be older than the history.
  EXPECT_EQ(ObserveExecuted(1000), 0);
  EXPECT_EQ(ObserveExecuted(1100), 100);
  EXPECT_EQ(ObserveExecuted(std::nullopt), 0);
  EXPECT_EQ(ObserveExecuted(1150), 25);
  EXPECT_EQ(ObserveExecuted(20), 20);
  AddAllocation("alpha").mutable_counters()->set_executed(7);
  EXPECT_EQ(ObserveExecuted(21), 8);
}

TEST_F(TenantHistoryTest, SpreadsTheCapsulesOfAnOutageOverItsIntervals) {
  auto& counts = *cell_.mutable_switches(0)->mutable_residence_counts();
  counts.Resize(80, 0);
  allocation_.mutable_counters();
  Observe();
  ObserveExecuted(8000);
  observation_.is_list_current = false;
  Observe(seconds(50));
  observation_.is_list_current = true;
  counts.Clear();
  ObserveExecuted(std::nullopt);
  const FleetView earlier_view = view_;
  counts.Resize(80, 0);
  counts[3] = 1;
  allocation_.mutable_counters()->set_executed(8000 + 56'001);

  const nlohmann::json intervals = Observe()["intervals"];
  ASSERT_EQ(intervals.size(), 3);
  EXPECT_EQ(intervals[0]["executed"], 8000);
  EXPECT_EQ(intervals[1]["executed"], 48'001);
  EXPECT_EQ(intervals[2]["executed"], 8000);
  EXPECT_EQ(intervals[1]["switch_delay_us"], 4);
  EXPECT_THAT(earlier_view.history.intervals().back()->tenants, IsEmpty());
}

TEST_F(TenantHistoryTest, ShowsTheDelayOfTheIntervalAlone) {
  auto& counts = *cell_.mutable_switches(0)->mutable_residence_counts();
  counts.Resize(80, 0);
  counts[70] = 1000;
  allocation_.mutable_counters();
  Observe();
  counts[0] = 98;
  counts[3] = counts[50] = 1;
  allocation_.mutable_counters()->set_executed(100);
  EXPECT_EQ(Observe()["intervals"].back()["switch_delay_us"], 4);
}

TEST_F(TenantHistoryTest, KeepsFifteenMinutesAndTheLastLoss) {
  Observe();
  for (const uint32_t epoch : {2, 3}) {
    allocation_.set_epoch(epoch);
    EXPECT_EQ(Observe()["losses"].size(), epoch - 1);
  }
  for (int index = 0; index < 1000; ++index) Observe(seconds(1));
  const nlohmann::json document = Observe(seconds(1));
  EXPECT_EQ(document["intervals"].size(), 91);
  ASSERT_EQ(document["losses"].size(), 1);
  EXPECT_EQ(document["losses"][0]["epoch"], 3);
  EXPECT_EQ(document["allocations"][0]["stages"], "unknown");
}

}  // namespace
}  // namespace capsule::monitor
