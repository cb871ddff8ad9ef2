#include "replica/member_survey.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "allocator/ledger_format.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;

// The first surveys are quick because the other replicas may still be starting. Later ones leave
// time to read a full log segment on a busy machine.
constexpr Duration kQuickSurveyTimeout = milliseconds(100);
constexpr Duration kFullSurveyTimeout = milliseconds(1000);
constexpr int kSendsPerFullSurvey = 5;

}  // namespace

MemberSurvey::MemberSurvey(const Fleet& fleet, const ReplicaBus& bus) : fleet_(fleet), bus_(bus) {
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    cells_by_head_key_[allocator::GetHeadKey(cell)] = cell;
  }
}

void MemberSurvey::RecordSequence(const std::string& key, const std::string& value,
                                  store::CellSequences& sequences) const {
  const auto cell = cells_by_head_key_.find(key);
  if (cell == cells_by_head_key_.end()) return;
  if (const auto head = allocator::ParseHead(value); head.ok()) {
    sequences[cell->second] = {head->term(), head->sequence()};
  }
}

store::Survey MemberSurvey::Run(bool include_switches) {
  std::unique_lock lock(mutex_);
  survey_id_ = GenerateRandomUint64();
  reports_.clear();
  heartbeats_.clear();
  proto::ReplicaMessage request;
  request.set_call_id(survey_id_);
  request.mutable_member_report_request();
  proto::NodeMessage probe;
  probe.mutable_probe()->set_counter(survey_id_);
  const auto has_all_reports = [this] { return reports_.size() + 1 >= fleet_.allocators.size(); };
  const int send_count = include_switches ? kSendsPerFullSurvey : 1;
  const Duration timeout = include_switches ? kFullSurveyTimeout : kQuickSurveyTimeout;
  for (int send = 0; send < send_count && !has_all_reports(); ++send) {
    bus_.SendToOtherReplicas(request);
    for (const SwitchConfig& config : fleet_.switches) {
      if (include_switches && !heartbeats_.contains(config.id)) {
        bus_.SendToNode(config.node_address, probe);
      }
    }
    answer_condition_.wait_for(lock, timeout / send_count, has_all_reports);
  }
  return {reports_, include_switches ? GetSwitchSequences() : std::nullopt};
}

std::optional<store::CellSequences> MemberSurvey::GetSwitchSequences() const {
  store::CellSequences sequences;
  // By cell: the switches that remember a sequence, less those that do not.
  std::map<uint32_t, int> margins;
  for (const SwitchConfig& config : fleet_.switches) {
    const auto found = heartbeats_.find(config.id);
    store::LedgerPosition seen;
    if (found != heartbeats_.end()) seen = {found->second.term(), found->second.sequence()};
    margins[config.cell] += seen.sequence > 0 ? 1 : -1;
    sequences[config.cell] = std::max(sequences[config.cell], seen);
  }
  if (std::ranges::any_of(margins, [](const auto& entry) { return entry.second <= 0; })) {
    return std::nullopt;
  }
  return sequences;
}

void MemberSurvey::HandleReportRequest(const store::Supervisor& supervisor, uint32_t sender_id,
                                       uint64_t call_id) {
  const std::lock_guard lock(mutex_);
  if (!waiting_sender_ids_.insert(sender_id).second) return;
  asio::post(log_reader_, [this, &supervisor, sender_id, call_id] {
    const absl::StatusOr<store::MemberReport> report = supervisor.GetReport();
    {
      const std::lock_guard inner_lock(mutex_);
      waiting_sender_ids_.erase(sender_id);
    }
    if (!report.ok()) return spdlog::error("store: {}", GetMessage(report.status()));
    proto::ReplicaMessage message;
    message.set_call_id(call_id);
    proto::MemberReport& body = *message.mutable_member_report();
    body.set_is_running(report->is_running);
    body.set_is_failing(report->is_failing);
    body.set_log_term(report->position.term);
    body.set_log_index(report->position.index);
    for (const auto& [cell, position] : report->sequences) {
      (*body.mutable_cell_terms())[cell] = position.term;
      (*body.mutable_cell_sequences())[cell] = position.sequence;
    }
    bus_.SendToReplica(sender_id, std::move(message));
  });
}

void MemberSurvey::HandleReport(const proto::ReplicaMessage& message) {
  const std::lock_guard lock(mutex_);
  if (message.call_id() != survey_id_) return;
  const proto::MemberReport& body = message.member_report();
  store::CellSequences sequences;
  for (const auto& [cell, term] : body.cell_terms()) sequences[cell].term = term;
  for (const auto& [cell, sequence] : body.cell_sequences()) sequences[cell].sequence = sequence;
  reports_[message.sender_id()] = {body.is_running(),
                                   body.is_failing(),
                                   {body.log_term(), body.log_index()},
                                   std::move(sequences)};
  answer_condition_.notify_all();
}

void MemberSurvey::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  if (heartbeat.probe().counter() == survey_id_) heartbeats_[heartbeat.switch_id()] = heartbeat;
}

}  // namespace capsule::replica
