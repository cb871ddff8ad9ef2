#include "simulation/memory_checker.h"

#include <algorithm>

namespace capsule::simulation {

bool MemoryChecker::SendCapsule(const proto::Allocation& allocation, uint32_t first_epoch) {
  static const Program kProgram = *Program::Assemble(R"(
      .array first, second
      .argument index, value
      .result old_first, old_second
      swap old_first, first[index], value
      swap old_second, second[index], value)");
  Random& random = world_.random;
  const uint32_t age = random.DrawChance(0.7)
                           ? 0
                           : random.DrawBetween(0, std::min(allocation.epoch() - first_epoch, 2U));
  wire::Target target{allocation.id(), allocation.tenant_id(), allocation.epoch() - age};
  std::ranges::copy(allocation.token(), target.token.begin());
  // The first word of the first or last few blocks, so that tenants meet each other's leftovers.
  const uint32_t last_block = (allocation.spec().tables(0).row_count() - 1) / kBlockWords;
  const uint32_t offset = random.DrawBetween(0, std::min(last_block, 3U));
  const uint32_t row_index = (random.DrawChance(0.5) ? offset : last_block - offset) * kBlockWords;
  const std::array<Word, 2> arguments = {row_index, ++last_value_};

  std::optional<SwitchId> server;
  for (SwitchId switch_id = 1; switch_id <= world_.fleet.switch_count(); ++switch_id) {
    TestFleet::Switch& node = world_.fleet.GetSwitch(switch_id);
    if (!node.process || node.is_paused) continue;
    const control::TestReply reply = node.process->Execute(target, kProgram, arguments);
    if (reply.status != ReplyStatus::kOk) continue;
    if (server) {
      world_.ReportViolation("P3: switches {} and {} both serve allocation {:x}", *server,
                             switch_id, allocation.id());
    }
    server = switch_id;
    CheckAnswer(allocation.id(), target.epoch, switch_id, row_index, reply.results);
  }
  return server.has_value();
}

void MemoryChecker::CheckAnswer(AllocationId id, uint32_t epoch, SwitchId switch_id,
                                uint32_t row_index, const std::vector<Word>& old_words) {
  ++answer_count_;
  Model& model = models_[id];
  if (model.is_deleted || epoch < model.epoch) {
    return world_.ReportViolation("P1: switch {} answers for epoch {} of allocation {:x} after {}",
                                  switch_id, epoch, id,
                                  model.is_deleted ? "its deletion" : "its successor did");
  }
  if (const auto watched = world_.fleet.watched_allocations.find(id);
      watched != world_.fleet.watched_allocations.end() && epoch < watched->second.epoch()) {
    return world_.ReportViolation(
        "P1: switch {} answers for epoch {} of allocation {:x} after its loss notice", switch_id,
        epoch, id);
  }
  if (epoch > model.epoch) model.rows.clear();
  model.epoch = epoch;
  Row& row = model.rows[row_index];
  if (old_words[0] != old_words[1] ||
      (old_words[0] != row.value && !(row.may_be_zero && old_words[0] == 0))) {
    world_.ReportViolation(
        "P3: row {} of allocation {:x}, epoch {}, on switch {} is ({}, {}), expected {}", row_index,
        id, epoch, switch_id, old_words[0], old_words[1], row.value);
  }
  const bool may_be_dropped =
      !model.pending_row_counts.empty() && row_index >= *model.pending_row_counts.begin();
  row = {last_value_, may_be_dropped};
}

void MemoryChecker::NoteResize(AllocationId id, uint32_t row_count, bool is_finished) {
  Model& model = models_[id];
  for (auto& [index, row] : model.rows) row.may_be_zero |= index >= row_count;
  if (is_finished) {
    model.pending_row_counts.extract(row_count);
  } else {
    model.pending_row_counts.insert(row_count);
  }
}

}  // namespace capsule::simulation
