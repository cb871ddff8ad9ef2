#include "allocator/verifier.h"

#include <algorithm>
#include <set>
#include <utility>

namespace capsule::allocator {
namespace {

constexpr Duration kInspectionTimeout = std::chrono::seconds(2);
constexpr Duration kInspectionResendInterval = std::chrono::milliseconds(500);

void FindOverlaps(SwitchId switch_id, const proto::Inspection& inspection,
                  proto::VerifyResult& result) {
  std::map<placement::BlockId, AllocationId> owners;
  for (const proto::Placement& placement : inspection.placements()) {
    for (const proto::BlockMap& array : placement.layout().arrays()) {
      for (const placement::BlockId block : array.blocks()) {
        const auto [owner, is_new] = owners.emplace(block, placement.allocation_id());
        if (is_new) continue;
        result.add_problems(fmt::format("switch {}: block {} is in allocations {:x} and {:x}",
                                        switch_id, block, owner->second,
                                        placement.allocation_id()));
        return;
      }
    }
  }
  result.set_block_count(result.block_count() + owners.size());
}

}  // namespace

void Verifier::Start(RequestHandle handle) {
  Check& check = checks_.emplace_back();
  check.handle = handle;
  check.deadline = context_.now + kInspectionTimeout;
  if (state_.IsHalted()) check.result.add_problems(state_.cell().halt_reason());
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.state() != proto::SWITCH_STATE_UP) continue;
    check.unanswered.emplace(context_.options.generate_random(), MakeExpectation(record));
  }
  SendInspects(check);
}

void Verifier::HandleInspection(const proto::Inspection& inspection) {
  for (Check& check : checks_) {
    const auto node = check.unanswered.extract(inspection.call_id());
    if (!node) continue;
    const Expectation& expectation = node.mapped();
    const proto::SwitchRecord* record = state_.FindSwitch(expectation.switch_id);
    if (record == nullptr || record->generation() != expectation.generation ||
        record->incarnation() != inspection.incarnation()) {
      check.result.add_problems(
          fmt::format("switch {} failed during the check", expectation.switch_id));
      return;
    }
    check.result.set_switch_count(check.result.switch_count() + 1);
    FindOverlaps(expectation.switch_id, inspection, check.result);
    CompareAllocations(expectation, inspection, check.result);
    FindLeaks(expectation, inspection, check.result);
  }
}

void Verifier::Tick() {
  std::erase_if(checks_, [&](Check& check) {
    if (!check.unanswered.empty() && context_.now < check.deadline) {
      if (context_.now >= check.resend_time) SendInspects(check);
      return false;
    }
    for (const auto& [call_id, expectation] : check.unanswered) {
      check.result.add_problems(fmt::format("switch {} did not answer", expectation.switch_id));
    }
    proto::CellResponse response;
    *response.mutable_verify_result() = std::move(check.result);
    ledger_.RespondAfterCommit(check.handle, std::move(response));
    return true;
  });
}

Verifier::Expectation Verifier::MakeExpectation(const proto::SwitchRecord& record) {
  Expectation expectation;
  expectation.switch_id = record.spec().id();
  expectation.generation = record.generation();
  const AllocationIndex::Usage& usage = state_.allocations().GetSwitchUsage(record.spec().id());
  for (const AllocationId id : usage.ids) {
    RecordPointer allocation = state_.allocations().Find(id);
    if (!usage.waiting_ids.contains(id) && state_.IsLive(allocation->primary())) {
      expectation.idle_records.push_back(std::move(allocation));
    }
  }
  const SwitchSession* session = state_.FindCommittedSession(record.spec().id());
  if (session != nullptr && session->IsQuiescent() && usage.waiting_ids.empty()) {
    expectation.quiescent_sequence = session->last_change_sequence();
  }
  return expectation;
}

void Verifier::SendInspects(Check& check) {
  check.resend_time = context_.now + kInspectionResendInterval;
  for (const auto& [call_id, expectation] : check.unanswered) {
    const proto::SwitchRecord* record = state_.FindSwitch(expectation.switch_id);
    if (record == nullptr) continue;
    proto::NodeMessage message;
    message.mutable_inspect()->set_call_id(call_id);
    context_.Send(record->spec().node_address(), std::move(message));
  }
}

void Verifier::CompareAllocations(const Expectation& expectation,
                                  const proto::Inspection& inspection,
                                  proto::VerifyResult& result) const {
  std::map<AllocationId, const proto::Placement*> installed;
  for (const proto::Placement& placement : inspection.placements()) {
    installed[placement.allocation_id()] = &placement;
  }
  for (const RecordPointer& record : expectation.idle_records) {
    if (state_.allocations().Find(record->id()) != record) continue;
    result.set_allocation_count(result.allocation_count() + 1);
    const proto::Placement* placement = installed[record->id()];
    std::string problem;
    if (placement == nullptr) {
      problem = "is not installed";
    } else if (placement->epoch() != record->epoch() || placement->version() != record->version()) {
      problem =
          fmt::format("has epoch {} and version {}; the ledger has {} and {}", placement->epoch(),
                      placement->version(), record->epoch(), record->version());
    } else if (placement->tenant_id() != record->tenant().id()) {
      problem = fmt::format("belongs to tenant {}; the ledger has {}", placement->tenant_id(),
                            record->tenant().id());
    } else if (GetBlocks(placement->layout()) != GetBlocks(record->primary().layout()) ||
               CountWords(placement->layout().tables()) != CountWords(record->spec().tables())) {
      problem = "has other bounds than the ledger";
    } else {
      continue;
    }
    result.add_problems(
        fmt::format("switch {}: allocation {:x} {}", expectation.switch_id, record->id(), problem));
  }
}

void Verifier::FindLeaks(const Expectation& expectation, const proto::Inspection& inspection,
                         proto::VerifyResult& result) {
  const SwitchSession* session = state_.FindCommittedSession(expectation.switch_id);
  if (session == nullptr || expectation.quiescent_sequence != session->last_change_sequence()) {
    return;
  }
  for (const proto::Placement& placement : inspection.placements()) {
    if (session->placements().contains(placement.allocation_id())) continue;
    result.add_problems(fmt::format("switch {}: allocation {:x} is not in the ledger",
                                    expectation.switch_id, placement.allocation_id()));
  }
  std::set<placement::BlockId> granted;
  for (const auto& [id, placement] : session->placements()) {
    for (const proto::BlockMap& array : placement.layout().arrays()) {
      granted.insert(array.blocks().begin(), array.blocks().end());
    }
  }
  const std::set<placement::BlockId> used(inspection.used_blocks().begin(),
                                          inspection.used_blocks().end());
  if (used != granted) {
    result.add_problems(fmt::format("switch {}: its {} used blocks are not the ledger's {}",
                                    expectation.switch_id, used.size(), granted.size()));
  }
}

}  // namespace capsule::allocator
