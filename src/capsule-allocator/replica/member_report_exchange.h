// Carries the reports that store::DecideStart() needs between the replicas.
#pragma once

#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "replica/replica_bus.h"
#include "store/supervisor.h"

namespace capsule::replica {

// Thread-safe.
class MemberReportExchange {
 public:
  MemberReportExchange(const Fleet& fleet, const ReplicaBus& bus) : fleet_(fleet), bus_(bus) {}

  // For SupervisorOptions::collect_reports. Blocks until every other replica has reported, or for
  // `timeout`. One that answers within that has kMaxLogScanTime to read its log.
  store::MemberReports CollectReports(Duration timeout);

  // Reads the member's log on a thread of its own.
  void HandleReportRequest(const store::Supervisor& supervisor, uint32_t sender_id,
                           uint64_t call_id);
  void HandleReport(const proto::ReplicaMessage& message);

 private:
  // On log_reader_. One scan answers every request that has arrived before it.
  void AnswerRequests(const store::Supervisor& supervisor);

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  asio::thread_pool log_reader_{1};

  std::mutex mutex_;
  std::condition_variable answer_condition_;
  // Guarded by mutex_. An answer to an earlier collection has another ID and is ignored.
  uint64_t call_id_ = 0;
  store::MemberReports reports_;
  // The replicas that are reading their logs for `call_id_`.
  std::set<uint32_t> scanning_ids_;
  // By sender: the call ID of its request that waits for the next scan, and for the current one.
  std::map<uint32_t, uint64_t> waiting_call_ids_;
  std::map<uint32_t, uint64_t> running_call_ids_;
};

}  // namespace capsule::replica
