#include "authority/verifier.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

void FindOverlaps(SwitchId switch_id, const proto::Inspection& inspection,
                  proto::VerifyResult& result) {
  // The last element stands for every block beyond the switch, which no ledger has.
  std::vector<AllocationId> owners(kBlocksPerSwitch + 1);
  uint64_t block_count = 0;
  for (const proto::Placement& placement : inspection.placements()) {
    for (const proto::BlockMap& array : placement.layout().arrays()) {
      block_count += array.blocks_size();
      for (const placement::BlockId block : array.blocks()) {
        const AllocationId owner =
            std::exchange(owners[std::min(block, kBlocksPerSwitch)], placement.allocation_id());
        if (owner == 0) continue;
        result.add_problems(fmt::format("switch {}: block {} is in allocations {:x} and {:x}",
                                        switch_id, block, owner, placement.allocation_id()));
        return;
      }
    }
  }
  result.set_block_count(result.block_count() + block_count);
}

// The last bit stands for every block beyond the switch.
using BlockSet = std::bitset<kBlocksPerSwitch + 1>;

void InsertBlocks(const google::protobuf::RepeatedField<uint32_t>& blocks, BlockSet& set) {
  for (const placement::BlockId block : blocks) set.set(std::min(block, kBlocksPerSwitch));
}

bool HaveEqualBlocks(const proto::Layout& layout, const placement::BlockLayout& blocks) {
  bool is_equal = std::cmp_equal(layout.arrays_size(), blocks.size());
  for (int array = 0; is_equal && array < layout.arrays_size(); ++array) {
    is_equal = std::ranges::equal(layout.arrays(array).blocks(), blocks[array]);
  }
  return is_equal;
}

}  // namespace

void Verifier::Start(RequestHandle handle) {
  waiting_handles_.push_back(handle);
  ContinueVerification();
}

void Verifier::HandleInspection(const proto::Inspection& inspection) {
  if (!check_) return;
  const auto node = check_->inspections.extract(inspection.call_id());
  if (!node) return;
  const Expectation& expectation = node.mapped().expectation;
  proto::VerifyResult& result = check_->result;
  const proto::SwitchRecord* record = state_.FindSwitch(expectation.switch_id);
  if (record == nullptr || record->generation() != expectation.generation ||
      record->incarnation() != inspection.incarnation()) {
    result.add_problems(fmt::format("switch {} failed during the check", expectation.switch_id));
  } else {
    result.set_switch_count(result.switch_count() + 1);
    FindOverlaps(expectation.switch_id, inspection, result);
    CompareAllocations(expectation, inspection, result);
    FindLeaks(expectation, inspection, result);
  }
  ContinueVerification();
}

void Verifier::Tick() {
  while (check_) {
    const auto expired = std::ranges::find_if(check_->inspections, [&](const auto& entry) {
      return context_.now >= entry.second.deadline;
    });
    if (expired == check_->inspections.end()) break;
    const PendingInspection pending = std::move(check_->inspections.extract(expired).mapped());
    const SwitchId switch_id = pending.expectation.switch_id;
    if (pending.retry_count < kMaxInspectionRetries) {
      SendInspect(switch_id, pending.retry_count + 1);
    } else {
      check_->result.add_problems(fmt::format("switch {} did not answer", switch_id));
    }
  }
  ContinueVerification();
}

void Verifier::ContinueVerification() {
  if (!check_) {
    if (waiting_handles_.empty()) return;
    // Such a switch may enforce bounds that the ledger lacks. It is a problem once it is overdue.
    const bool has_uncleared_switch = administration_.HasUnclearedSwitch();
    const std::string wait_reason = administration_.DescribeRecoveryWait();
    if (has_uncleared_switch && wait_reason.empty()) return;
    check_ = Check();
    if (has_uncleared_switch) check_->result.add_problems(wait_reason);
    check_->handles = std::exchange(waiting_handles_, {});
    if (state_.IsHalted()) check_->result.add_problems(state_.fleet().halt_reason());
    for (const auto& [id, record] : state_.switches()) check_->remaining_switch_ids.push_back(id);
    std::ranges::reverse(check_->remaining_switch_ids);
  }
  std::vector<SwitchId>& remaining = check_->remaining_switch_ids;
  for (; !remaining.empty() && check_->inspections.size() < kMaxConcurrentInspections;
       remaining.pop_back()) {
    SendInspect(remaining.back(), 0);
  }
  if (!check_->inspections.empty()) return;
  proto::LedgerResponse response;
  *response.mutable_verify_result() = std::move(check_->result);
  for (const RequestHandle handle : check_->handles) ledger_.RespondAfterCommit(handle, response);
  check_.reset();
}

void Verifier::SendInspect(SwitchId switch_id, uint32_t retry_count) {
  const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
  if (record == nullptr || record->state() != proto::SWITCH_STATE_UP) return;
  // Random, because an earlier leader on this replica may get an answer too.
  const uint64_t call_id = context_.options.generate_random();
  check_->inspections[call_id] = {MakeExpectation(*record), retry_count,
                                  context_.now + kInspectionTimeout * (retry_count + 1)};
  proto::NodeMessage message;
  message.mutable_inspect()->set_call_id(call_id);
  context_.Send(record->spec().node_address(), std::move(message));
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
    } else if (!HaveEqualBlocks(placement->layout(), DecodeBlocks(record->primary().layout())) ||
               CountWords(placement->layout().tables()) != CountWords(record->spec().tables())) {
      problem = "has other bounds than the ledger";
    } else {
      continue;
    }
    result.add_problems(fmt::format("switch {}: allocation {:016x} {}", expectation.switch_id,
                                    record->id(), problem));
  }
}

void Verifier::FindLeaks(const Expectation& expectation, const proto::Inspection& inspection,
                         proto::VerifyResult& result) {
  const SwitchSession* session = state_.FindCommittedSession(expectation.switch_id);
  if (session == nullptr || expectation.quiescent_sequence != session->last_change_sequence()) {
    return;
  }
  AllocationIdSet placed_ids;
  BlockSet granted;
  for (const proto::Placement& placement : session->ListPlacements()) {
    placed_ids.insert(placement.allocation_id());
    for (const proto::BlockMap& array : placement.layout().arrays()) {
      InsertBlocks(array.blocks(), granted);
    }
  }
  for (const proto::Placement& placement : inspection.placements()) {
    if (placed_ids.contains(placement.allocation_id())) continue;
    result.add_problems(fmt::format("switch {}: allocation {:016x} is not in the ledger",
                                    expectation.switch_id, placement.allocation_id()));
  }
  BlockSet used;
  InsertBlocks(inspection.used_blocks(), used);
  if (used != granted) {
    result.add_problems(fmt::format("switch {}: its {} used blocks are not the ledger's {}",
                                    expectation.switch_id, used.count(), granted.count()));
  }
}

}  // namespace capsule::allocator
