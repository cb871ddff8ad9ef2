// Collects the evidence that store::DecideStart() needs, and answers the other replicas' surveys.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "replica/replica_bus.h"
#include "store/supervisor.h"

namespace capsule::replica {

// Thread-safe.
class MemberSurvey {
 public:
  MemberSurvey(const Fleet& fleet, const ReplicaBus& bus);

  // For SupervisorOptions::record_sequence.
  void RecordSequence(const std::string& key, const std::string& value,
                      store::CellSequences& sequences) const;

  // For SupervisorOptions::survey_fleet. Blocks until every node has answered, or for a timeout.
  store::Survey Run(bool include_switches);

  // Reads the member's log on a thread of its own.
  void HandleReportRequest(const store::Supervisor& supervisor, uint32_t sender_id,
                           uint64_t call_id);
  void HandleReport(const proto::ReplicaMessage& message);
  // Takes the answers to probes with term 0, which no cell sends.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);

 private:
  // Absent unless a majority of each cell's switches has been configured since it started.
  std::optional<store::CellSequences> GetSwitchSequences() const;

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  absl::flat_hash_map<std::string, uint32_t> cells_by_head_key_;
  asio::thread_pool log_reader_{1};

  std::mutex mutex_;
  std::condition_variable answer_condition_;
  // Guarded by mutex_. An answer to an earlier survey has another ID and is ignored.
  uint64_t survey_id_ = 0;
  std::map<uint32_t, store::MemberReport> reports_;
  std::map<SwitchId, proto::Heartbeat> heartbeats_;
  // The replicas whose request is waiting for log_reader_.
  std::set<uint32_t> waiting_sender_ids_;
};

}  // namespace capsule::replica
