// Ages a simulated fleet by growth, and prints a CSV row of its refusals for each trace. The
// allocators and switches are the production cores, so requests overlap and moves take time.
// journal/one-planner.md has the results.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <list>
#include <random>

#include "allocator/requests.h"
#include "allocator/test_fleet.h"
#include "ledger/records.h"
#include "placement/trace.h"

namespace capsule::allocator {
namespace {

using std::chrono::milliseconds;

constexpr double kInitialUtilization = 0.6;
constexpr Duration kChangeInterval = milliseconds(25);

struct AgingOptions {
  placement::TraceOptions trace{.request_count = 0};
  // At 1,000 a second, directly after the first tenants have joined.
  uint32_t burst_change_count = 0;
  // At 40 a second.
  uint32_t change_count = 2400;
  uint32_t queue_timeout_ms = 0;
  // Not 0: one in so many of those changes, beginning with the first, asks for a whole switch. That
  // allocation is deleted at once.
  uint32_t whole_switch_interval = 0;
};

// Of the joins and growths.
struct AgingResult {
  uint64_t request_count = 0;
  uint64_t refusal_count = 0;
  double min_refusal_utilization = 1;
  Duration max_latency{};
  // The requests for a whole switch, which `refusal_count` omits.
  uint64_t whole_switch_count = 0;
  uint64_t whole_switch_refusal_count = 0;
};

class AgingSimulation {
 public:
  explicit AgingSimulation(const AgingOptions& options)
      : options_(options), random_(options.trace.seed) {
    placement::TraceOptions joins = options.trace;
    joins.target_utilization = kInitialUtilization;
    templates_ = placement::GenerateTrace(joins);
    fleet_.RunFor(std::chrono::seconds(2));
  }

  // Returns the results of the burst, and of the changes after it.
  std::pair<AgingResult, AgingResult> Run() {
    SendChanges(templates_.size(), kStepDuration);
    const AgingResult burst = SendChanges(options_.burst_change_count, kStepDuration);
    return {burst,
            SendChanges(options_.change_count, kChangeInterval, options_.whole_switch_interval)};
  }

  uint64_t CountConsolidationMoves() { return fleet_.event_counts["consolidation"]; }

 private:
  struct Change {
    std::shared_ptr<Call> call;
    // Without an ID for a join.
    proto::Allocation previous;
    int64_t added_word_count = 0;
    double utilization = 0;
    TimePoint start_time;
    bool is_whole_switch = false;
  };

  static int64_t CountWords(const proto::AllocationSpec& spec) {
    return static_cast<int64_t>(CountGrantedWords(spec.tables()));
  }

  double GetUtilization() const {
    return static_cast<double>(word_count_) / fleet_.switch_count() / kStageCount / kStageWords;
  }

  AgingResult SendChanges(size_t count, Duration interval, uint32_t whole_switch_interval = 0) {
    AgingResult result;
    size_t sent_count = 0;
    for (TimePoint send_time = fleet_.now(); sent_count < count || !changes_.empty();
         fleet_.Step()) {
      std::erase_if(changes_, [&](const Change& change) { return FinishChange(change, result); });
      if (sent_count == count || fleet_.now() < send_time) continue;
      if (whole_switch_interval != 0 && sent_count % whole_switch_interval == 0) {
        SendWholeSwitchRequest();
      } else {
        SendChange();
      }
      ++sent_count;
      send_time += interval;
    }
    return result;
  }

  void SendChange() {
    const bool grows = GetUtilization() < options_.trace.target_utilization;
    if (grows && tenant_count_ < templates_.size()) return SendJoin();
    std::swap(idle_allocations_[random_() % idle_allocations_.size()], idle_allocations_.back());
    const proto::Allocation allocation = std::move(idle_allocations_.back());
    idle_allocations_.pop_back();
    if (!grows && random_() % 4 == 0) {
      --tenant_count_;
      return Submit(MakeDelete(allocation), allocation, {});
    }
    const double factor = std::uniform_real_distribution(1.1, 2.0)(random_);
    proto::AllocationSpec spec = allocation.spec();
    std::vector<uint32_t> row_counts;
    for (proto::Table& table : *spec.mutable_tables()) {
      const double row_count = table.row_count() * (grows ? factor : 1 / factor);
      table.set_row_count(std::min(static_cast<uint32_t>(std::ceil(row_count)), kStageWords));
      row_counts.push_back(table.row_count());
    }
    proto::LedgerRequest request = MakeResize(allocation, row_counts);
    request.mutable_resize()->set_queue_timeout_ms(options_.queue_timeout_ms);
    Submit(request, allocation, spec);
  }

  void SendWholeSwitchRequest() {
    proto::LedgerRequest request = MakeCreate(kStageWords, kStageCount, ++last_tenant_id_);
    request.mutable_create()->set_queue_timeout_ms(options_.queue_timeout_ms);
    Submit(request, {}, {});
    changes_.back().is_whole_switch = true;
  }

  void SendJoin() {
    ++tenant_count_;
    const std::vector<uint32_t>& row_counts = templates_[random_() % templates_.size()].row_counts;
    const auto large_count = std::ranges::count(row_counts, row_counts.front());
    proto::LedgerRequest request = MakeCreate(row_counts.front(), large_count, ++last_tenant_id_);
    proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
    if (large_count < std::ssize(row_counts)) {
      proto::Table& table = *spec.add_tables();
      table.set_row_count(row_counts.back());
      table.set_array_count(row_counts.size() - large_count);
    }
    request.mutable_create()->set_queue_timeout_ms(options_.queue_timeout_ms);
    Submit(request, {}, spec);
  }

  void Submit(const proto::LedgerRequest& request, const proto::Allocation& previous,
              const proto::AllocationSpec& spec) {
    const int64_t added_word_count = CountWords(spec) - CountWords(previous.spec());
    changes_.push_back(
        {fleet_.Submit(request), previous, added_word_count, GetUtilization(), fleet_.now()});
    word_count_ += added_word_count;
  }

  // Returns false while it has no answer.
  bool FinishChange(const Change& change, AgingResult& result) {
    if (!change.call->response) return false;
    const proto::LedgerResponse& response = *change.call->response;
    if (change.added_word_count > 0 || change.is_whole_switch) {
      ++result.request_count;
      result.max_latency = std::max(result.max_latency, fleet_.now() - change.start_time);
    }
    if (change.is_whole_switch) {
      ++result.whole_switch_count;
      if (response.status_code() != 0) ++result.whole_switch_refusal_count;
      if (response.status_code() == 0) fleet_.Submit(MakeDelete(response.change().allocation()));
      return true;
    }
    if (response.status_code() == 0) {
      if (!change.call->request.has_remove())
        idle_allocations_.push_back(response.change().allocation());
      return true;
    }
    ++result.refusal_count;
    result.min_refusal_utilization = std::min(result.min_refusal_utilization, change.utilization);
    word_count_ -= change.added_word_count;
    if (change.previous.id() == 0) {
      --tenant_count_;
    } else {
      idle_allocations_.push_back(change.previous);
    }
    return true;
  }

  const AgingOptions options_;
  std::mt19937_64 random_;
  TestFleet fleet_{{.switches_per_cell = options_.trace.switch_count,
                    .switches_per_rack = 4,
                    .idle_switch_step_count = 4}};
  // The sizes that joining tenants draw from.
  std::vector<placement::TraceRequest> templates_;
  std::vector<proto::Allocation> idle_allocations_;
  std::list<Change> changes_;
  // These two count the changes in progress as granted.
  size_t tenant_count_ = 0;
  int64_t word_count_ = 0;
  uint32_t last_tenant_id_ = 0;
};

int RunAgingTraces(int argc, char** argv) {
  using placement::SizeDistribution;
  AgingOptions options;
  std::vector<uint32_t> percents = {79, 90};
  CLI::App app("Measures refusals in a simulated fleet that is aged by growth");
  app.add_option("--seed", options.trace.seed);
  app.add_option("--percents", percents, "Target utilizations")->check(CLI::Range(60, 100));
  app.add_option("--changes", options.change_count, "At 40 a second");
  app.add_option("--burst", options.burst_change_count, "Earlier changes, at 1,000 a second");
  app.add_option("--queue-timeout-ms", options.queue_timeout_ms);
  app.add_option("--whole-switch-interval", options.whole_switch_interval,
                 "One in so many changes asks for a whole switch");
  CLI11_PARSE(app, argc, argv);

  fmt::print(
      "utilization_percent,distribution,burst_requests,burst_refusals,requests,refusals,"
      "min_refusal_percent,max_latency_ms,consolidation_moves,whole_switch_requests,whole_switch_"
      "refusals\n");
  for (const uint32_t percent : percents) {
    for (const auto& [label, distribution] : {std::pair("lognormal", SizeDistribution::kLognormal),
                                              std::pair("pareto", SizeDistribution::kPareto),
                                              std::pair("bimodal", SizeDistribution::kBimodal)}) {
      options.trace.distribution = distribution;
      options.trace.target_utilization = percent / 100.0;
      AgingSimulation simulation(options);
      const auto [burst, result] = simulation.Run();
      fmt::print("{},{},{},{},{},{},{:.1f},{},{},{},{}\n", percent, label, burst.request_count,
                 burst.refusal_count, result.request_count, result.refusal_count,
                 100 * result.min_refusal_utilization, result.max_latency / milliseconds(1),
                 simulation.CountConsolidationMoves(), result.whole_switch_count,
                 result.whole_switch_refusal_count);
    }
  }
  return 0;
}

}  // namespace
}  // namespace capsule::allocator

int main(int argc, char** argv) { return capsule::allocator::RunAgingTraces(argc, argv); }
