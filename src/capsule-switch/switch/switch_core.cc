#include "switch/switch_core.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/status.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

// Keeps a heartbeat within one datagram. The leader accumulates the samples.
template <typename Move>
void KeepSample(google::protobuf::RepeatedPtrField<Move>& moves, TimePoint now) {
  if (moves.size() <= kMaxSealedMovesPerHeartbeat) return;
  std::shuffle(moves.pointer_begin(), moves.pointer_end(),
               std::minstd_rand(now.time_since_epoch().count()));
  moves.erase(moves.begin() + kMaxSealedMovesPerHeartbeat, moves.end());
}

}  // namespace

SwitchCore::SwitchCore(SwitchId switch_id, uint64_t incarnation, pipeline::Memory& memory,
                       std::string secret, std::function<TimePoint()> read_clock,
                       std::function<int64_t()> read_wall_offset_us)
    : context_{switch_id,         incarnation,           memory,
               std::move(secret), std::move(read_clock), std::move(read_wall_offset_us)},
      liveness_(switch_id, incarnation) {
  liveness_.SetHeartbeat(MakeHeartbeat());
}

void SwitchCore::SetTime(TimePoint now) {
  context_.now = now;
  context_.lease_deadline = liveness_.GetLeaseDeadline();
  context_.steady_origin = liveness_.FindSteadyOrigin();
  was_without_lease_ |= !context_.HoldsLease();
}

void SwitchCore::HandleMessage(TimePoint now, Address sender, proto::NodeMessage message) {
  SetTime(now);
  switch (message.body_case()) {
    case proto::NodeMessage::kConfigure:
      if (message.configure().has_part()) return HandleConfigurePart(sender, message.configure());
      return HandleConfigure(sender, message.configure());
    case proto::NodeMessage::kTransfer:
      if (AllocationDriver* driver = ActivateDriver(message.transfer().allocation_id())) {
        driver->HandleTransfer(message.transfer());
      }
      return;
    case proto::NodeMessage::kTransferAck:
      if (AllocationDriver* driver = ActivateDriver(message.transfer_ack().allocation_id())) {
        driver->HandleTransferAck(sender, message.transfer_ack());
      } else if (message.transfer_ack().has_redirect_update() &&
                 !message.transfer_ack().confirms_redirect_update()) {
        ConfirmRedirectUpdate(context_, sender, message.transfer_ack());
      }
      return;
    case proto::NodeMessage::kMoveCancellation:
      return HandleMoveCancellation(message.move_cancellation());
    case proto::NodeMessage::kMemoryCommand:
      return HandleMemoryCommand(sender, std::move(*message.mutable_memory_command()));
    case proto::NodeMessage::kInspect:
      return HandleInspect(sender, message.inspect().call_id());
    case proto::NodeMessage::kTenantLogEntry:
      return tenant_log_.AddEntry(message);
    case proto::NodeMessage::kTenantLogHolders:
      return tenant_log_.SetHolders(now, message.tenant_log_holders());
    case proto::NodeMessage::kReadTenantLog:
      return SendTenantLog(sender, message);
    default:
      return;
  }
}

void SwitchCore::HandleFinishedJob(TimePoint now, std::unique_ptr<pipeline::Job> job) {
  SetTime(now);
  context_.effects.FinishJob(std::move(job));
}

void SwitchCore::HandleLoad() {
  if (next_traffic_time_ == TimePoint::max()) return;
  next_traffic_time_ = std::min(next_traffic_time_, sample_time_ + kBusyTrafficInterval);
}

Effects SwitchCore::Poll(TimePoint now) {
  SetTime(now);
  const TimePoint driver_time = PollDrivers();
  ReportUsage();
  context_.removed_histories.DropExpiredEntries(now);
  const TimePoint traffic_time = PollTraffic();
  const TimePoint usage_time = PollUsage();
  if (leader_ && context_.HoldsLease() != reported_holds_lease_)
    report_recipients_.insert(*leader_);
  for (const Address recipient : std::exchange(report_recipients_, {})) AddReport(recipient);
  liveness_.SetHeartbeat(MakeHeartbeat());

  if (auto part = context_.snapshot_sender.TakePart(now)) {
    *context_.effects.AddMessage(part->first).mutable_memory_result() = std::move(part->second);
  }
  Effects effects = context_.effects.TakeEffects();
  effects.next_poll_time =
      std::min({driver_time, traffic_time, usage_time, context_.snapshot_sender.GetNextPartTime()});
  return effects;
}

void SwitchCore::HandleConfigure(Address sender, const proto::Configure& configure) {
  report_recipients_.insert(sender);
  const bool has_base = configure.base_sequence() == 0 ? configure.digest() == digest_
                                                       : configure.base_sequence() <= sequence_;
  if (configure.incarnation() != context_.incarnation || configure.term() < term_ ||
      configure.sequence() < sequence_ || (!configure.complete() && !has_base)) {
    return;
  }
  if (!leader_) next_traffic_time_ = context_.now + kTrafficInterval;
  // The last leader may not have stored its newest counts.
  if (configure.term() != term_) context_.tenant_counters.RequestFullReport();
  configure_assembler_.Clear();
  leader_ = sender;
  term_ = configure.term();
  sequence_ = configure.sequence();
  digest_ = configure.digest();
  if (configure.complete() || configure.has_membership()) {
    liveness_.SetMembership(context_.now, configure.membership());
    DetectPeerFailures(configure.membership());
  }

  std::set<AllocationId> removed_ids(configure.removed_allocation_ids().begin(),
                                     configure.removed_allocation_ids().end());
  if (configure.complete()) {
    for (const auto& [allocation_id, driver] : drivers_) removed_ids.insert(allocation_id);
  }
  const TimePoint unix_origin = context_.EstimateUnixOrigin(configure.unix_time_ms());
  for (const proto::Placement& placement : configure.placements()) {
    const AllocationId allocation_id = placement.allocation_id();
    removed_ids.erase(allocation_id);
    drivers_.try_emplace(allocation_id, context_, allocation_id);
    ActivateDriver(allocation_id)->SetPlacement(placement, unix_origin);
  }
  for (const AllocationId allocation_id : removed_ids) {
    if (AllocationDriver* driver = ActivateDriver(allocation_id)) driver->Remove();
  }
  ApplyMoveCancellations();
  std::erase_if(move_cancellations_,
                [this](const auto& entry) { return entry.second.sequence() < sequence_; });
}

void SwitchCore::HandleConfigurePart(Address sender, const proto::Configure& envelope) {
  report_recipients_.insert(sender);
  if (envelope.incarnation() != context_.incarnation || envelope.term() < term_) return;
  if (std::optional<proto::Configure> configure = configure_assembler_.AddPart(envelope.part())) {
    configure->set_unix_time_ms(envelope.unix_time_ms());
    HandleConfigure(sender, *configure);
  }
}

void SwitchCore::HandleMoveCancellation(const proto::MoveCancellation& cancellation) {
  if (cancellation.incarnation() != context_.incarnation) return;
  proto::MoveCancellation& newest = move_cancellations_[cancellation.allocation_id()];
  if (cancellation.move_version() >= newest.move_version()) newest = cancellation;
  ApplyMoveCancellations();
}

void SwitchCore::ApplyMoveCancellations() {
  for (const auto& [allocation_id, cancellation] : move_cancellations_) {
    if (AllocationDriver* driver = ActivateDriver(allocation_id)) {
      driver->CancelIncomingMove(cancellation.move_version());
    }
  }
}

void SwitchCore::DetectPeerFailures(const proto::Membership& membership) {
  const auto previous_peers = std::exchange(grantors_, {});
  for (const proto::Peer& peer : membership.grantors())
    grantors_.emplace(peer.switch_id(), peer.incarnation());
  for (const auto& peer : previous_peers) {
    if (grantors_.contains(peer) ||
        std::ranges::count(membership.replaced_grantor_ids(), peer.first) > 0) {
      continue;
    }
    for (const auto& [poll_time, id] : poll_times_) ActivateDriver(id);
    for (const AllocationId id : active_ids_) drivers_.at(id).HandlePeerFailure(peer.first);
  }
}

void SwitchCore::HandleMemoryCommand(Address sender, proto::MemoryCommand command) {
  if (command.is_allocation_deleted()) {
    return MemoryCommands(context_).AnswerAfterDeletion(sender, std::move(command));
  }
  AllocationDriver* driver = ActivateDriver(command.request().allocation_id());
  if (driver == nullptr || command.incarnation() != context_.incarnation) {
    SendMemoryError(context_, sender, command.call_id(),
                    MakeError(absl::StatusCode::kUnavailable,
                              "switch {} has restarted, or does not hold allocation {:x}",
                              context_.switch_id, command.request().allocation_id()));
    return;
  }
  driver->HandleMemoryCommand(sender, std::move(command));
}

void SwitchCore::HandleInspect(Address sender, uint64_t call_id) {
  const auto send_inspection = [this, sender, call_id](std::unique_ptr<memory::InspectionJob> job) {
    proto::Inspection& inspection = *context_.effects.AddMessage(sender).mutable_inspection();
    inspection.set_call_id(call_id);
    inspection.set_incarnation(context_.incarnation);
    inspection.set_sequence(sequence_);
    for (const memory::InspectionJob::Entry& entry : job->entries()) {
      const auto driver = drivers_.find(entry.bounds.allocation_id);
      if (driver == drivers_.end()) continue;
      proto::Placement& placement = *inspection.add_placements();
      placement = DescribeBounds(entry.bounds);
      driver->second.CompleteDescription(placement);
    }
    const std::vector<uint32_t> used_blocks = context_.block_owners.ListUsedBlocks();
    inspection.mutable_used_blocks()->Add(used_blocks.begin(), used_blocks.end());
  };
  context_.effects.AddJob(MakeInspectionJob(/*takes_used_times=*/false), send_inspection);
}

void SwitchCore::SendTenantLog(Address recipient, const proto::NodeMessage& read) {
  proto::TenantLog& log = *context_.effects.AddMessage(recipient).mutable_tenant_log();
  log.set_call_id(read.read_tenant_log());
  log.set_incarnation(context_.incarnation);
  tenant_log_.CopyTo(context_.now, read.tenant_change_unix_us(), log);
}

AllocationDriver* SwitchCore::ActivateDriver(AllocationId allocation_id) {
  const auto found = drivers_.find(allocation_id);
  if (found == drivers_.end()) return nullptr;
  active_ids_.insert(allocation_id);
  return &found->second;
}

TimePoint SwitchCore::PollDrivers() {
  while (!poll_times_.empty() && poll_times_.begin()->first <= context_.now) {
    ActivateDriver(poll_times_.extract(poll_times_.begin()).value().second);
  }
  TimePoint next_poll_time = TimePoint::max();
  for (auto id = active_ids_.begin(); id != active_ids_.end();) {
    AllocationDriver& driver = drivers_.at(*id);
    const TimePoint poll_time = driver.Poll();
    if (driver.TakeStatusChange()) report_recipients_.insert(*leader_);
    if (driver.IsActive()) {
      next_poll_time = std::min(next_poll_time, poll_time);
      ++id;
      continue;
    }
    if (driver.IsGone()) {
      drivers_.erase(*id);
    } else if (poll_time != TimePoint::max()) {
      poll_times_.emplace(poll_time, *id);
    }
    id = active_ids_.erase(id);
  }
  return poll_times_.empty() ? next_poll_time
                             : std::min(next_poll_time, poll_times_.begin()->first);
}

TimePoint SwitchCore::PollTraffic() {
  if (const std::unique_ptr<memory::InspectionJob> job = std::move(traffic_job_)) {
    report_recipients_.erase(*leader_);
    proto::Report& report = AddReport(*leader_);
    *report.mutable_counters() = ConvertCounters(job->switch_counters());
    context_.tenant_counters.FinishReport(job->entries(), report);
    const std::vector<float> shares =
        load_meter_.ComputeCoreShares(job->entries(), sample_interval_);
    for (auto share = shares.begin(); const memory::InspectionJob::Entry& entry : job->entries()) {
      proto::AllocationTraffic& traffic = *report.add_traffic();
      traffic.set_allocation_id(entry.bounds.allocation_id);
      *traffic.mutable_counters() = ConvertCounters(entry.counters);
      traffic.set_core_share(*share++);
      traffic.set_idle_ms(SampleIdleTime(entry) / std::chrono::milliseconds(1));
      if (const auto driver = drivers_.find(traffic.allocation_id()); driver != drivers_.end())
        traffic.set_was_used_before_move(driver->second.was_used_before_move());
    }
    was_without_lease_ = !context_.HoldsLease();
  }
  if (is_reading_usage_) return TimePoint::max();
  if (context_.now + kTrafficAdvance >= next_traffic_time_) {
    next_usage_time_ = context_.now + kUsageInterval;
    next_traffic_time_ = TimePoint::max();
    context_.tenant_counters.StartReport();
    context_.effects.AddJob(
        MakeInspectionJob(/*takes_used_times=*/true),
        [this](std::unique_ptr<memory::InspectionJob> job) {
          const uint64_t executed_count = job->switch_counters().executed;
          sample_interval_ = context_.now - std::exchange(sample_time_, context_.now);
          const std::chrono::duration<double> interval = sample_interval_;
          const auto added_count = static_cast<double>(
              executed_count - std::exchange(sampled_executed_count_, executed_count));
          const bool is_busy = added_count > kBusyPacketsPerS * interval.count();
          traffic_job_ = std::move(job);
          next_traffic_time_ = context_.now + (is_busy ? kBusyTrafficInterval : kTrafficInterval);
        });
  }
  return next_traffic_time_;
}

TimePoint SwitchCore::PollUsage() {
  if (is_reading_usage_ || next_traffic_time_ == TimePoint::max() || drivers_.empty()) {
    return TimePoint::max();
  }
  if (context_.now < next_usage_time_) return next_usage_time_;
  next_usage_time_ = context_.now + kUsageInterval;
  is_reading_usage_ = true;
  context_.tenant_counters.StartReport();
  context_.effects.AddJob(
      MakeInspectionJob(/*takes_used_times=*/false),
      [this](std::unique_ptr<memory::InspectionJob> job) { usage_job_ = std::move(job); });
  return TimePoint::max();
}

void SwitchCore::ReportUsage() {
  const std::unique_ptr<memory::InspectionJob> job = std::move(usage_job_);
  if (job == nullptr) return;
  is_reading_usage_ = false;
  proto::Report counts;
  context_.tenant_counters.FinishReport(job->entries(), counts);
  if (counts.tenant_traffic().empty()) return;
  report_recipients_.erase(*leader_);
  AddReport(*leader_).MergeFrom(counts);
}

Duration SwitchCore::SampleIdleTime(const memory::InspectionJob::Entry& entry) {
  const auto driver = drivers_.find(entry.bounds.allocation_id);
  if (driver == drivers_.end()) return {};
  IdleMeter& meter = driver->second.idle_meter();
  if (was_without_lease_) meter.RecordActivity();
  // Rejected capsules do not count, because they need no token.
  const CapsuleCounts& counts = entry.counters;
  return meter.AddSample(
      counts.executed + counts.faulted + counts.throttled + counts.deferred + counts.malformed,
      sample_interval_);
}

std::unique_ptr<memory::InspectionJob> SwitchCore::MakeInspectionJob(bool takes_used_times) const {
  std::vector<AllocationId> allocation_ids;
  allocation_ids.reserve(drivers_.size());
  for (const auto& [allocation_id, driver] : drivers_) allocation_ids.push_back(allocation_id);
  return std::make_unique<memory::InspectionJob>(std::move(allocation_ids), takes_used_times);
}

proto::Report& SwitchCore::AddReport(Address recipient) {
  proto::Report& report = *context_.effects.AddMessage(recipient).mutable_report();
  report.set_switch_id(context_.switch_id);
  report.set_incarnation(context_.incarnation);
  report.set_term(term_);
  report.set_sequence(sequence_);
  report.set_report_number(++report_number_);
  report.set_holds_lease(context_.HoldsLease());
  if (recipient == leader_) reported_holds_lease_ = report.holds_lease();
  context_.tenant_counters.ReportRemovals(report);
  for (const AllocationId allocation_id : active_ids_) {
    const AllocationDriver& driver = drivers_.at(allocation_id);
    if (driver.IsListed()) *report.add_statuses() = driver.status();
  }
  return report;
}

proto::Heartbeat SwitchCore::MakeHeartbeat() const {
  proto::Heartbeat heartbeat;
  heartbeat.set_switch_id(context_.switch_id);
  heartbeat.set_incarnation(context_.incarnation);
  heartbeat.set_term(term_);
  heartbeat.set_sequence(sequence_);
  heartbeat.set_configure_digest(digest_);
  configure_assembler_.ReportProgress(heartbeat);
  heartbeat.set_report_number(report_number_);
  for (const auto& [allocation_id, cancellation] : move_cancellations_) {
    const auto driver = drivers_.find(allocation_id);
    const std::optional<bool> is_activated =
        driver == drivers_.end() ? false
                                 : driver->second.HasActivatedMove(cancellation.move_version());
    if (!is_activated.has_value()) continue;
    proto::Heartbeat::CancellationResult& result = *heartbeat.add_cancellation_results();
    result.set_allocation_id(allocation_id);
    result.set_move_version(cancellation.move_version());
    result.set_is_activated(*is_activated);
  }
  auto& moves = *heartbeat.mutable_sealed_moves();
  for (const AllocationId allocation_id : active_ids_) {
    if (const std::optional<uint32_t> version = drivers_.at(allocation_id).GetSealedMoveVersion()) {
      proto::Heartbeat::SealedMove& move = *moves.Add();
      move.set_allocation_id(allocation_id);
      move.set_move_version(*version);
    }
  }
  KeepSample(moves, context_.now);
  KeepSample(*heartbeat.mutable_cancellation_results(), context_.now);
  return heartbeat;
}

}  // namespace capsule::control
