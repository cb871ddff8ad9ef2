#include "liveness/held_reports.h"

#include <utility>

#include "liveness/switch_monitor.h"

namespace capsule::allocator {
namespace {

// With kSilenceTimeout, it stays below the 2 s in which a crash is reported.
constexpr Duration kMaxStarvationReportAge = std::chrono::milliseconds(500);

}  // namespace

void HeldReports::HoldStarvationReport(const proto::NodeMessage& message) {
  starvation_reports_[message.sender()] = {context_.now, message};
}

void HeldReports::ObserveExits(const proto::NodeMessage& message, const LedgerState& state) {
  const proto::ProbeRequest& request = message.probe_request();
  if (request.has_ended_incarnation()) {
    exits_[message.sender()] = {request.switch_id(), request.ended_incarnation()};
  } else if (message.has_probe_request() && !request.has_starvation()) {
    const proto::SwitchRecord* record = state.FindSwitch(request.switch_id());
    if (IsRegisteredAt(record, message.sender()) && !IsFenced(*record)) {
      ProbeSupervisor(*record, message.sender());
    }
  } else if (message.has_exit_report()) {
    const proto::Probe& probe = message.exit_report().probe();
    const auto exit = exits_.find(message.sender());
    if (exit != exits_.end() && probe.term() == 0 &&
        exit->second.probe_counter == probe.counter()) {
      exit->second.probe_counter.reset();
    }
  }
}

void HeldReports::ProbeSupervisor(const proto::SwitchRecord& record, const std::string& address) {
  Exit& exit = exits_[address];
  if (exit.incarnation != record.incarnation()) {
    // Random, so that no replayed answer has it. The replica's other probes have 0.
    exit = {record.spec().id(), record.incarnation(), context_.options.generate_random() | 1};
  }
  if (!exit.probe_counter) return;
  proto::NodeMessage message;
  message.mutable_probe()->set_counter(*exit.probe_counter);
  context_.Send(address, std::move(message));
}

void HeldReports::DropCommittedExits(LedgerState& state) {
  // The ledger has not been read yet.
  if (state.switches().size() == 0) return;
  std::erase_if(exits_, [&state](const auto& entry) {
    const Exit& exit = entry.second;
    const proto::SwitchRecord* record = state.FindSwitch(exit.switch_id);
    return record == nullptr || (state.FindCommittedSession(exit.switch_id) != nullptr &&
                                 (record->incarnation() != exit.incarnation || IsFenced(*record)));
  });
}

std::vector<proto::NodeMessage> HeldReports::TakeMessages() {
  std::vector<proto::NodeMessage> messages;
  // A new leader would otherwise take a starved switch for dead before its next report.
  for (auto& [address, report] : std::exchange(starvation_reports_, {})) {
    auto& [arrival_time, message] = report;
    if (context_.now - arrival_time < kMaxStarvationReportAge) {
      messages.push_back(std::move(message));
    }
  }
  for (const auto& [address, exit] : exits_) {
    if (exit.probe_counter) continue;
    proto::NodeMessage& message = messages.emplace_back();
    message.set_sender(address);
    message.mutable_probe_request()->set_switch_id(exit.switch_id);
    message.mutable_probe_request()->set_ended_incarnation(exit.incarnation);
  }
  return messages;
}

}  // namespace capsule::allocator
