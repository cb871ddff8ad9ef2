#include "loadgen/faults.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>

#include "base/status.h"

namespace capsule::loadgen {
namespace {

constexpr uint64_t kFaultRandomStream = 2;
// Shows by how much a late notice missed its deadline.
constexpr int64_t kLateNoticeMarginNs = 500'000'000;

std::vector<SwitchId> ListSwitchIds(const std::vector<NodeId>& nodes) {
  std::vector<SwitchId> switch_ids;
  for (const NodeId& node : nodes) {
    if (node.role == NodeRole::kSwitch) switch_ids.push_back(node.id);
  }
  return switch_ids;
}

}  // namespace

FaultInjector::FaultInjector(RunState& state, LocalCluster& cluster, NoticeChecker& notices,
                             SwitchFaultHandler on_switch_fault)
    : state_(state),
      cluster_(cluster),
      notices_(notices),
      on_switch_fault_(std::move(on_switch_fault)),
      fleet_(cluster.GetFleet()),
      random_(state.workload.seed, kFaultRandomStream) {
  for (const FaultConfig& fault : state.workload.faults) records_.push_back({fault, {}});
}

absl::Status FaultInjector::Run() {
  if (records_.empty()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(client_, Client::Connect(cluster_.GetClientOptions()));
  const absl::Cleanup join_threads = [this] { failover_threads_.clear(); };
  // Entries with equal times stay in the order of their insertion.
  std::multimap<double, FaultRecord*> events;
  for (FaultRecord& record : records_) {
    events.emplace(record.config.at_s, &record);
    const double end_s = record.config.at_s + record.config.duration_s.value_or(INFINITY);
    events.emplace(std::min(end_s, state_.workload.duration_s), &record);
  }
  for (const auto& [time_s, record] : events) {
    state_.SleepUntil(RunState::ToNanoseconds(time_s));
    if (state_.is_cancelled()) return absl::OkStatus();
    const absl::Status status = record->is_active ? EndFault(*record) : BeginFault(*record);
    if (!status.ok()) {
      return MakeError(status.code(), "cannot apply the fault {} of {} at {} s: {}",
                       record->config.kind, record->config.target, time_s, GetMessage(status));
    }
  }
  state_.SleepUntil(last_deadline_ns_);
  return absl::OkStatus();
}

absl::Status FaultInjector::BeginFault(FaultRecord& record) {
  CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind, ParseFaultKind(record.config.kind));
  CAPSULE_ASSIGN_OR_RETURN(record.nodes, cluster_.ResolveTarget(record.config.target, random_()));
  record.is_active = true;
  UpdateAvailability();
  const int64_t now_ns = state_.GetNowNs();
  if (const std::vector<SwitchId> switch_ids = ListSwitchIds(record.nodes); !switch_ids.empty()) {
    notices_.BeginSwitchFault(switch_ids,
                              kind != FaultKind::kPause && kind != FaultKind::kPartition, now_ns);
    const double duration_s = record.config.duration_s.value_or(state_.workload.duration_s);
    on_switch_fault_(switch_ids, now_ns + RunState::ToNanoseconds(duration_s) + kRecoveryNs);
    last_deadline_ns_ = now_ns + kNoticeDeadlineNs + kLateNoticeMarginNs;
  }
  CAPSULE_RETURN_IF_ERROR(cluster_.InjectFault(kind, record.nodes));
  if (std::ranges::count(record.nodes, NodeRole::kAllocator, &NodeId::role) > 0) {
    failover_threads_.emplace_back(
        [this, &record, now_ns] { record.failover_ms = MeasureFailoverMs(now_ns); });
  }
  return absl::OkStatus();
}

// A leader answers a status call once it has loaded its cell, heard its switches and committed.
std::optional<double> FaultInjector::MeasureFailoverMs(int64_t fault_time_ns) const {
  while (!state_.is_cancelled() && state_.GetNowNs() < state_.GetEndNs()) {
    const absl::StatusOr<FleetInfo> fleet = client_->GetFleetStatus();
    if (fleet.ok() && std::ranges::all_of(fleet->cells, [](const CellInfo& cell) {
          return cell.leader_id.has_value();
        })) {
      return (state_.GetNowNs() - fault_time_ns) / 1e6;
    }
  }
  return std::nullopt;
}

absl::Status FaultInjector::EndFault(FaultRecord& record) {
  CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind, ParseFaultKind(record.config.kind));
  CAPSULE_RETURN_IF_ERROR(cluster_.RecoverFromFault(kind, record.nodes));
  record.is_active = false;
  notices_.EndSwitchFault(ListSwitchIds(record.nodes), state_.GetNowNs());
  for (const FaultRecord& other : records_) {
    if (other.is_active) notices_.BeginSwitchFault(ListSwitchIds(other.nodes), false, -1);
  }
  UpdateAvailability();
  return absl::OkStatus();
}

void FaultInjector::UpdateAvailability() {
  std::set<NodeId> faulty_nodes;
  for (const FaultRecord& record : records_) {
    if (record.is_active) faulty_nodes.insert(record.nodes.begin(), record.nodes.end());
  }
  const size_t faulty_allocator_count =
      std::ranges::count(faulty_nodes, NodeRole::kAllocator, &NodeId::role);
  // For each cell, the switches with a fault minus those without.
  std::vector<int> balances(fleet_.cell_count);
  for (const SwitchConfig& node : fleet_.switches) {
    balances[node.cell] += faulty_nodes.contains({NodeRole::kSwitch, node.id}) ? 1 : -1;
  }
  const int64_t now_ns = state_.GetNowNs();
  notices_.SetAllocatorAvailable(
      2 * faulty_allocator_count < fleet_.allocators.size() && std::ranges::max(balances) <= 0,
      now_ns);
  state_.comparison_resume_ns = faulty_nodes.empty() ? now_ns + kRecoveryNs : INT64_MAX;
}

}  // namespace capsule::loadgen
