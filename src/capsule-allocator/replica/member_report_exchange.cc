#include "replica/member_report_exchange.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// For two scans of 128 MB on a slow disk, because a request may arrive during the first.
constexpr Duration kMaxLogScanTime = std::chrono::seconds(5);

proto::MemberReport EncodeReport(const store::MemberReport& report) {
  proto::MemberReport body;
  body.set_is_running(report.is_running);
  body.set_is_failing(report.is_failing);
  body.set_log_term(report.position.term);
  body.set_log_index(report.position.index);
  body.set_is_damaged(report.is_damaged);
  body.set_cluster_id(report.cluster_id);
  body.set_member_id(report.member_id);
  body.set_ledger_progress(report.ledger_progress);
  body.set_commit_index(report.commit_index);
  body.set_compacted_term(report.compacted_position.term);
  body.set_compacted_index(report.compacted_position.index);
  body.set_needs_copy(report.needs_copy);
  body.set_trusts_copy(report.trusts_copy);
  body.set_cluster_token(report.cluster_token);
  *body.mutable_lineage() = report.lineage;
  body.mutable_voter_ids()->Assign(report.voter_ids.begin(), report.voter_ids.end());
  for (const store::LogCheckpoint& checkpoint : report.checkpoints) {
    proto::MemberReport::Checkpoint& entry = *body.add_checkpoints();
    entry.set_term(checkpoint.position.term);
    entry.set_index(checkpoint.position.index);
    entry.set_checksum(checkpoint.checksum);
    entry.set_starts_term(checkpoint.starts_term);
    entry.set_previous_term(checkpoint.previous_term);
  }
  return body;
}

store::MemberReport DecodeReport(const proto::MemberReport& body) {
  store::MemberReport report{.is_running = body.is_running(),
                             .is_failing = body.is_failing(),
                             .position = {body.log_term(), body.log_index()},
                             .is_damaged = body.is_damaged(),
                             .cluster_id = body.cluster_id(),
                             .member_id = body.member_id(),
                             .ledger_progress = body.ledger_progress(),
                             .cluster_token = body.cluster_token(),
                             .lineage = body.lineage(),
                             .voter_ids = {body.voter_ids().begin(), body.voter_ids().end()},
                             .commit_index = body.commit_index(),
                             .compacted_position = {body.compacted_term(), body.compacted_index()},
                             .needs_copy = body.needs_copy(),
                             .trusts_copy = body.trusts_copy()};
  for (const proto::MemberReport::Checkpoint& entry : body.checkpoints()) {
    report.checkpoints.push_back({{entry.term(), entry.index()},
                                  entry.checksum(),
                                  entry.starts_term(),
                                  entry.previous_term()});
  }
  return report;
}

}  // namespace

store::MemberReports MemberReportExchange::CollectReports(Duration timeout) {
  std::unique_lock lock(mutex_);
  call_id_ = GenerateRandomUint64();
  reports_.clear();
  scanning_ids_.clear();
  proto::ReplicaMessage request;
  request.set_call_id(call_id_);
  request.mutable_member_report_request();
  const auto has_all_reports = [this] { return reports_.size() + 1 >= fleet_.allocators.size(); };
  const TimePoint deadline = Clock::now() + timeout;
  while (Clock::now() < deadline + (scanning_ids_.empty() ? Duration::zero() : kMaxLogScanTime) &&
         !has_all_reports()) {
    bus_.SendToOtherReplicas(request);
    answer_condition_.wait_for(lock, kMemberReportResendInterval, has_all_reports);
  }
  return reports_;
}

void MemberReportExchange::HandleReportRequest(const store::Supervisor& supervisor,
                                               uint32_t sender_id, uint64_t call_id) {
  proto::ReplicaMessage message;
  message.set_call_id(call_id);
  message.mutable_member_report()->set_is_pending(true);
  bus_.SendToReplica(sender_id, std::move(message));
  const std::lock_guard lock(mutex_);
  if (const auto running = running_call_ids_.find(sender_id);
      running != running_call_ids_.end() && running->second == call_id) {
    return;
  }
  if (waiting_call_ids_.empty()) {
    asio::post(log_reader_, [this, &supervisor] { AnswerRequests(supervisor); });
  }
  waiting_call_ids_[sender_id] = call_id;
}

void MemberReportExchange::AnswerRequests(const store::Supervisor& supervisor) {
  std::unique_lock lock(mutex_);
  running_call_ids_ = std::exchange(waiting_call_ids_, {});
  lock.unlock();
  const absl::StatusOr<store::MemberReport> report = supervisor.GetReport();
  lock.lock();
  const std::map<uint32_t, uint64_t> call_ids = std::exchange(running_call_ids_, {});
  lock.unlock();
  if (!report.ok()) return spdlog::error("store: {}", GetMessage(report.status()));
  for (const auto& [sender_id, call_id] : call_ids) {
    proto::ReplicaMessage message;
    message.set_call_id(call_id);
    *message.mutable_member_report() = EncodeReport(*report);
    bus_.SendToReplica(sender_id, std::move(message));
  }
}

void MemberReportExchange::HandleReport(const proto::ReplicaMessage& message) {
  const std::lock_guard lock(mutex_);
  if (message.call_id() != call_id_) return;
  if (message.member_report().is_pending()) {
    if (!reports_.contains(message.sender_id())) scanning_ids_.insert(message.sender_id());
    return;
  }
  scanning_ids_.erase(message.sender_id());
  reports_[message.sender_id()] = DecodeReport(message.member_report());
  answer_condition_.notify_all();
}

}  // namespace capsule::replica
