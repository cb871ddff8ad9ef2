#include "monitor/metrics.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <cmath>
#include <map>
#include <vector>

#include "capsule/limits.h"
#include "port/residence_histogram.h"

namespace capsule::monitor {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

Labels AppendLabel(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

class Exposition {
 public:
  // A `name` that ends in "_total" is a counter, and any other a gauge.
  void Add(const std::string& name, const char* help, Labels labels, double value) {
    prometheus::MetricFamily& family = families_[name];
    if (family.metric.empty()) {
      family.name = "capsule_" + name;
      family.help = help;
      family.type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                             : prometheus::MetricType::Gauge;
    }
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = value;
    metric.gauge.value = value;
  }

  // One series for each field of TrafficCounters.
  void AddTraffic(const std::string& name, const Labels& labels,
                  const proto::TrafficCounters& counters) {
    const auto* descriptor = proto::TrafficCounters::descriptor();
    for (int index = 0; index < descriptor->field_count(); ++index) {
      const auto* field = descriptor->field(index);
      Add(name, "Capsules by outcome.", AppendLabel(labels, "outcome", field->name()),
          proto::TrafficCounters::GetReflection()->GetUInt64(counters, field));
    }
  }

  // Each bucket's bound is four times the previous one, which keeps the series few.
  void AddResidence(const Labels& labels, std::span<const uint64_t> counts) {
    using port::ResidenceHistogram;
    if (counts.size() != ResidenceHistogram::kBucketCount) return;
    const std::string name = "switch_residence_seconds";
    Add(name, "Time of request datagrams in the switch.", labels, 0);
    families_[name].type = prometheus::MetricType::Histogram;
    prometheus::ClientMetric::Histogram& histogram = families_[name].metric.back().histogram;
    for (uint32_t index = 0; index < counts.size(); ++index) {
      const double bound_s = ResidenceHistogram::GetUpperBoundNs(index) / 1e9;
      histogram.sample_count += counts[index];
      histogram.sample_sum += counts[index] * bound_s;
      if (index % 8 == 3) histogram.bucket.push_back({histogram.sample_count, bound_s});
    }
    histogram.bucket.push_back({histogram.sample_count, INFINITY});
  }

  std::string Format() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  std::map<std::string, prometheus::MetricFamily> families_;
};

void AddCertificateExpiry(Exposition& exposition, const char* role, uint32_t id,
                          int64_t expiry_unix_s) {
  if (expiry_unix_s == 0) return;
  exposition.Add("certificate_expiry_timestamp_seconds",
                 "When the first certificate that the node has loaded expires.",
                 {{"node", fmt::format("{}:{}", role, id)}}, expiry_unix_s);
}

void AddHealth(Exposition& exposition, const FleetView& view) {
  const proto::FleetHealth& health = view.status.health();
  std::map<std::pair<std::string, bool>, int> alarm_counts;
  for (const proto::Alarm& alarm : health.alarms())
    ++alarm_counts[{alarm.kind(), alarm.is_fault()}];
  for (const auto& [key, count] : alarm_counts) {
    exposition.Add("alarms", "The alarms that `capsule status` shows.",
                   {{"kind", key.first}, {"level", key.second ? "fault" : "warning"}}, count);
  }
  if (!health.is_stale() && health.switches().has_utilization()) {
    exposition.Add("memory_utilization_ratio",
                   "Granted share of the memory of the switches that are up.", {},
                   health.switches().utilization());
  }
  for (const AllocatorState& allocator : view.allocators) {
    exposition.Add("allocator_up", "1 while this replica receives the allocator's heartbeats.",
                   {{"allocator", std::to_string(allocator.id)}}, allocator.is_up);
    AddCertificateExpiry(exposition, "allocator", allocator.id,
                         allocator.certificate_expiry_unix_s);
  }
}

void AddSwitch(Exposition& exposition, const proto::SwitchStatus& status) {
  const Labels labels = {{"switch", std::to_string(status.spec().id())},
                         {"rack", std::to_string(status.spec().rack())},
                         {"cell", std::to_string(status.spec().cell())}};
  exposition.Add("switch_up", "1 while the switch serves.", labels, IsServing(status));
  AddCertificateExpiry(exposition, "switch", status.spec().id(),
                       status.certificate_expiry_unix_s());
  exposition.Add("switch_draining", "1 while the switch is draining.", labels, status.draining());
  exposition.Add("switch_allocations", "Allocations on the switch.", labels,
                 status.allocation_count());
  exposition.Add("switch_capacity_words", "Memory of the switch.", labels,
                 kStageCount * kStageWords);
  exposition.Add("switch_requested_words", "Memory that tenants hold, before rounding to blocks.",
                 labels, status.requested_words());
  for (int stage = 0; stage < status.used_blocks_size(); ++stage) {
    exposition.Add("stage_granted_words", "Memory of the stage in granted blocks.",
                   AppendLabel(labels, "stage", std::to_string(stage)),
                   status.used_blocks(stage) * kBlockWords);
  }
  exposition.AddResidence(labels, {status.residence_counts().data(),
                                   static_cast<size_t>(status.residence_counts_size())});
  if (status.has_counters())
    exposition.AddTraffic("switch_capsules_total", labels, status.counters());
}

void AddCell(Exposition& exposition, const proto::CellStatus& cell) {
  const Labels labels = {{"cell", std::to_string(cell.cell())}};
  exposition.Add("cell_has_leader", "1 if the cell's leader answered this replica.", labels,
                 cell.has_leader_id());
  if (!cell.has_leader_id()) return;
  exposition.Add("cell_halted", "1 while the leader grants nothing.", labels,
                 !cell.halt_reason().empty());
  // A halted store may have gone back, and rate() would count all of a lower value as new.
  if (cell.halt_reason().empty()) {
    exposition.Add("cell_terms_total", "Leader elections since the last recovery.", labels,
                   cell.term() - std::min(cell.term(), cell.recovery_term()));
    exposition.Add("cell_commits_total", "Ledger commits since the last recovery.", labels,
                   cell.sequence() - std::min(cell.sequence(), cell.recovery_sequence()));
  }
  exposition.Add("cell_queued_requests", "Requests that wait for memory.", labels,
                 cell.queued_request_count());
  for (const proto::SwitchStatus& status : cell.switches()) AddSwitch(exposition, status);
}

// Counters restart when an allocation moves. A sum over a tenant would then fall without reaching
// zero, which rate() misreads, so each allocation has its own series.
void AddAllocation(Exposition& exposition, const proto::Allocation& allocation,
                   const AllocationTotals& totals) {
  const Labels labels = {{"tenant", allocation.tenant()},
                         {"allocation", fmt::format("{:016x}", allocation.id())}};
  exposition.Add("allocation_words", "Memory of the allocation.", labels, totals.word_count);
  exposition.Add("allocation_lost", "1 while a lost allocation waits for its new epoch to serve.",
                 labels, totals.lost_count);
  exposition.Add("allocation_losses_total", "Times that the contents were lost.", labels,
                 totals.loss_count);
  // rate() would take the 0 of an unknown counter for a reset.
  if (allocation.has_counters())
    exposition.AddTraffic("allocation_capsules_total", labels, allocation.counters());
}

void AddTenant(Exposition& exposition, const proto::Tenant& tenant) {
  const Labels labels = {{"tenant", tenant.name()}};
  exposition.Add("tenant_suspended", "1 while the tenant is suspended.", labels,
                 tenant.suspended());
  if (!tenant.has_usage()) return;
  exposition.Add("tenant_capsules_total", "Capsules executed since the tenant's creation.", labels,
                 tenant.usage().capsule_count());
  exposition.Add("tenant_word_seconds_total", "Memory held since the tenant's creation.", labels,
                 tenant.usage().word_hours() * 3600);
  exposition.Add("tenant_usage_gaps_total", "Events that may have left the tenant's use uncounted.",
                 labels, tenant.usage().gap_count());
}

}  // namespace

std::string FormatMetrics(const FleetView& view) {
  Exposition exposition;
  exposition.Add("store_member_up",
                 "0 while this replica's etcd is held back, down or unreachable.", {},
                 view.is_store_member_serving);
  for (const proto::CellStatus& cell : view.status.cells()) AddCell(exposition, cell);
  AddHealth(exposition, view);
  exposition.Add("allocations_listed", "0 if the allocation series are absent for lack of a list.",
                 {}, view.is_list_current);
  // Prometheus would take a last known value for a current one.
  if (view.is_list_current) {
    for (size_t index = 0; const auto& allocation : view.allocations->allocations()) {
      AddAllocation(exposition, allocation, view.allocation_totals[index++]);
    }
    for (const proto::Tenant& tenant : view.tenants->tenants()) AddTenant(exposition, tenant);
  }
  return std::move(exposition).Format();
}

}  // namespace capsule::monitor
