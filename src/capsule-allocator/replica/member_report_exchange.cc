#include "replica/member_report_exchange.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {

store::MemberReports MemberReportExchange::CollectReports(Duration timeout) {
  std::unique_lock lock(mutex_);
  call_id_ = GenerateRandomUint64();
  reports_.clear();
  proto::ReplicaMessage request;
  request.set_call_id(call_id_);
  request.mutable_member_report_request();
  const auto has_all_reports = [this] { return reports_.size() + 1 >= fleet_.allocators.size(); };
  for (const TimePoint deadline = Clock::now() + timeout;
       Clock::now() < deadline && !has_all_reports();) {
    bus_.SendToOtherReplicas(request);
    answer_condition_.wait_for(lock, kMemberReportResendInterval, has_all_reports);
  }
  return reports_;
}

void MemberReportExchange::HandleReportRequest(const store::Supervisor& supervisor,
                                               uint32_t sender_id, uint64_t call_id) {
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
    body.set_is_damaged(report->is_damaged);
    bus_.SendToReplica(sender_id, std::move(message));
  });
}

void MemberReportExchange::HandleReport(const proto::ReplicaMessage& message) {
  const std::lock_guard lock(mutex_);
  if (message.call_id() != call_id_) return;
  const proto::MemberReport& body = message.member_report();
  reports_[message.sender_id()] = {
      body.is_running(), body.is_failing(), {body.log_term(), body.log_index()}, body.is_damaged()};
  answer_condition_.notify_all();
}

}  // namespace capsule::replica
