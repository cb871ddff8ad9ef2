#include "pipeline/generators.h"

#include <rapidcheck.h>

#include <set>

#include "pipeline/test_switch.h"

namespace capsule::model {
namespace {

struct Form {
  std::vector<std::string> mnemonics;
  int source_count;
};

template <typename Element>
const Element& GenerateElement(const std::vector<Element>& elements) {
  return elements[GenerateInteger(0, elements.size() - 1)];
}

// The second form of each list is drawn twice as often because it has the most mnemonics.
Statement GenerateFromForms(const std::vector<Form>& forms) {
  const size_t index = GenerateInteger(0, forms.size());
  const Form& form = forms[index == forms.size() ? 1 : index];
  Statement statement{GenerateElement(form.mnemonics)};
  for (int count = 0; count < form.source_count; ++count) {
    const bool is_constant = GenerateInteger(0, 3) == 0;
    statement.sources.push_back(
        {is_constant, is_constant ? GenerateWord() : GenerateInteger(0, kRegisterCount - 1)});
  }
  return statement;
}

Statement GenerateComputation(int array_count) {
  static const std::vector<Form> kForms = {
      {{"mov", "row"}, 1},
      {{"add", "sub", "mul", "add_sat", "sub_sat", "div", "mod", "and", "or", "xor", "min", "max"},
       2},
      {{"shl", "shr", "eq", "ne", "lt", "le", "gt", "ge", "hash", "scale"}, 2},
      {{"select"}, 3},
      {{"time", "rows"}, 0}};
  Statement statement = GenerateFromForms(kForms);
  statement.destination = GenerateInteger(0, kRegisterCount - 1);
  if (statement.mnemonic.starts_with("row")) statement.array = GenerateInteger(0, array_count - 1);
  return statement;
}

Statement GenerateAccess(int array, int array_count) {
  static const std::vector<Form> kForms = {
      {{"read"}, 1},
      {{"swap", "fetch_add", "add_fetch", "fetch_sub", "fetch_min", "fetch_max", "fetch_and",
        "fetch_or", "fetch_xor"},
       2},
      {{"write"}, 2},
      {{"cas", "swap_lt", "swap_ge"}, 3},
      {{"claim", "meter"}, 4}};
  Statement statement = GenerateFromForms(kForms);
  statement.array = array;
  const bool is_write = statement.mnemonic == "write";
  if (!is_write) statement.destination = GenerateInteger(0, kRegisterCount - 1);
  if (is_write || statement.mnemonic == "read") {
    // Registers come in groups of four, and a repeat stays within one.
    const Operand first =
        is_write ? statement.sources[1] : Operand{false, 0U + statement.destination};
    const int register_limit = first.is_constant ? 1 : 4 - first.value % 4;
    statement.count = GenerateInteger(1, std::min(register_limit, array_count - array));
  }
  return statement;
}

Statement GenerateControl(int index, int length) {
  if (GenerateInteger(0, 3) == 0) {
    Statement end = GenerateFromForms({{{"reply", "drop"}, 0}, {{"forward"}, 1}});
    if (end.mnemonic != "drop") end.count = GenerateInteger(0, kResultCount);
    return end;
  }
  Statement jump =
      GenerateFromForms({{{"jump"}, 0}, {{"jeq", "jne", "jlt", "jle", "jgt", "jge"}, 2}});
  jump.jump_target = GenerateInteger(index + 1, std::min(index + 4, length));
  return jump;
}

// Appends up to 12 statements that use `array_count` arrays from `first_array`.
void AppendBlock(Code& code, int first_array, int array_count) {
  Code block = GenerateCode(array_count, false);
  block.resize(std::min<size_t>(block.size(), 12));
  const int start = code.size();
  for (Statement& statement : block) {
    if (statement.array >= 0) statement.array += first_array;
    if (statement.jump_target >= 0) {
      statement.jump_target = start + std::min<int>(statement.jump_target, block.size());
    }
    if (IsMemoryAccess(statement.mnemonic) && GenerateInteger(0, 7) != 0) {
      statement.sources[0] = {false, 0U + GenerateInteger(0, 1)};
    }
    code.push_back(statement);
  }
}

}  // namespace

int GenerateInteger(int minimum, int maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

uint64_t GenerateWord() {
  static const std::vector<uint64_t> kWords = {0,
                                               0,
                                               1,
                                               1,
                                               2,
                                               3,
                                               5,
                                               64,
                                               kBlockWords,
                                               2 * kBlockWords + 1,
                                               uint64_t{1} << 32,
                                               uint64_t{1} << 63,
                                               0x123456789abcdef1,
                                               UINT64_MAX - 1,
                                               UINT64_MAX};
  return GenerateElement(kWords);
}

Code GenerateCode(int array_count, bool may_break_rules) {
  Code code;
  const int length = GenerateInteger(1, 30);
  const int access_weight = GenerateInteger(0, 5);
  int next_array = 0;
  for (int index = 0; index < length; ++index) {
    const int kind = GenerateInteger(0, 9);
    if (may_break_rules && GenerateInteger(0, 7) == 0) next_array = GenerateInteger(0, next_array);
    if (kind < access_weight && next_array < array_count) {
      const int array = GenerateInteger(next_array, std::min(next_array + 1, array_count - 1));
      code.push_back(GenerateAccess(array, array_count));
      next_array = array + std::max(code.back().count, 1);
    } else {
      code.push_back(kind == 9 ? GenerateControl(index, length) : GenerateComputation(array_count));
    }
  }
  while (!may_break_rules && !IsLegal(code)) {
    code.pop_back();
    for (Statement& statement : code) {
      statement.jump_target = std::min<int>(statement.jump_target, code.size());
    }
  }
  return code;
}

Code GenerateBranchingCode(int array_count) {
  constexpr int kBranchCount = 3;
  Code code;
  do {
    code = {{.mnemonic = "jlt", .sources = {{false, 2}, {false, 3}}},
            {.mnemonic = "jgt", .sources = {{false, 2}, {false, 3}}}};
    const int branch_array_count = GenerateInteger(1, array_count);
    std::vector<size_t> jump_indexes;
    for (int branch = 0; branch < kBranchCount; ++branch) {
      if (branch > 0) code[branch - 1].jump_target = code.size();
      AppendBlock(code, 0, branch_array_count);
      jump_indexes.push_back(code.size());
      code.push_back({"jump"});
    }
    for (const size_t index : jump_indexes) code[index].jump_target = code.size();
    if (branch_array_count < array_count) {
      AppendBlock(code, branch_array_count, array_count - branch_array_count);
    }
  } while (!IsLegal(code));
  return code;
}

GeneratedAllocation GenerateAllocation(AllocationId allocation_id) {
  GeneratedAllocation result{{.arrays = {}, .endpoint_count = 2},
                             pipeline::MakeBounds(allocation_id, 1, 1)};
  std::vector<uint32_t> array_counts(GenerateInteger(1, 3));
  std::vector<std::vector<pipeline::BlockNumber>> block_maps;
  int spare_stage_count = kStageCount;
  for (uint32_t& count : array_counts) spare_stage_count -= count = GenerateInteger(1, 6);
  int stage = 0;
  // Arrays of equal rotation in consecutive stages have adjacent words.
  int rotation = 0;
  for (int table = 0; table < std::ssize(array_counts); ++table) {
    const uint32_t row_count = GenerateInteger(1, GenerateElement<int>({6, 4 * kBlockWords}));
    result.bounds.row_counts[table] = row_count;
    for (uint32_t array = 0; array < array_counts[table]; ++array) {
      const int extra_stage_count = std::clamp(GenerateInteger(-3, 2), 0, spare_stage_count);
      auto& map = block_maps.emplace_back();
      if (GenerateInteger(0, 3) == 0) rotation = GenerateInteger(0, 3);
      for (uint32_t index = 0; index * kBlockWords < row_count; ++index) {
        map.push_back((stage + GenerateInteger(0, extra_stage_count)) * kBlocksPerStage +
                      (index + rotation) % 4 * 2 + allocation_id);
      }
      stage += 1 + extra_stage_count;
      spare_stage_count -= extra_stage_count;
      result.model.arrays.push_back({table, std::vector<uint64_t>(row_count)});
    }
  }
  pipeline::Access access = pipeline::MakeAccess(allocation_id);
  access.endpoints = {{pipeline::kEndpoint.ip, 0}, {pipeline::kEndpoint.ip, 1}};
  result.bounds.access = std::make_shared<pipeline::Access>(access);
  result.bounds.blocks = std::make_shared<pipeline::BlockTable>(array_counts, block_maps);
  return result;
}

}  // namespace capsule::model
