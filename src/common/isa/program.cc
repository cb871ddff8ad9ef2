#include "capsule/program.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/status.h"
#include "isa/assembler.h"
#include "isa/validator.h"

namespace capsule {
namespace {

std::vector<Symbol> MakeSymbols(const char* name, uint32_t count) {
  if (count == 0) return {};
  return {{name, 0, count}};
}

}  // namespace

struct Program::Contents : isa::Assembly {};

std::optional<Symbol> FindSymbol(std::span<const Symbol> symbols, std::string_view name) {
  const auto found = std::ranges::find(symbols, name, &Symbol::name);
  if (found == symbols.end()) return std::nullopt;
  return *found;
}

Program::Program() {
  // Never destroyed, because the destructor of a static object may need it.
  static const Program& kEmptyProgram = *new Program(*Assemble("reply"));
  *this = kEmptyProgram;
}

Program::Program(Contents contents)
    : contents_(std::make_shared<const Contents>(std::move(contents))),
      bytes_(std::as_bytes(std::span(contents_->words))) {
  static std::atomic<uint64_t> program_count = 0;
  id_ = ++program_count;
  const isa::ProgramHeader& header = contents_->header();
  can_forward_ = std::ranges::count(std::span(header.instructions(), header.instruction_count),
                                    isa::Opcode::kForward, &isa::Instruction::opcode) > 0;
}

absl::StatusOr<Program> Program::Assemble(std::string_view source) {
  absl::StatusOr<isa::Assembly> assembly = isa::Assemble(source);
  if (assembly.ok()) return Program(Contents{*std::move(assembly)});
  if (source.find('\0') == std::string_view::npos) return assembly.status();
  return MakeInvalidArgument(
      "{} (the source has a zero byte, as UTF-16 text does; save it as UTF-8)",
      GetMessage(assembly.status()));
}

absl::StatusOr<Program> Program::Decode(std::span<const std::byte> bytes) {
  isa::ProgramHeader header;
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (bytes.size() != header.GetProgramBytes()) {
    return MakeInvalidArgument("the program has {} bytes, but its header implies {}", bytes.size(),
                               header.GetProgramBytes());
  }
  Contents contents;
  contents.words.resize(bytes.size() / sizeof(Word));
  std::memcpy(contents.words.data(), bytes.data(), bytes.size());
  const isa::Validation validation = isa::ValidateProgram(contents.header());
  if (validation.violation != isa::Violation::kNone) {
    return MakeInvalidArgument("instruction {}: {}", validation.instruction_index,
                               isa::DescribeViolation(validation.violation));
  }
  contents.arguments = MakeSymbols("argument", header.argument_count);
  contents.results = MakeSymbols("result", header.result_count);
  contents.locals =
      MakeSymbols("local", header.register_count - header.argument_count - header.result_count);
  contents.arrays = MakeSymbols("array", validation.required_array_count);
  return Program(std::move(contents));
}

std::string Program::Disassemble() const { return isa::Disassemble(*contents_); }

std::string Program::DisassembleInstruction(uint32_t index) const {
  return isa::DisassembleInstruction(*contents_, index);
}

uint32_t Program::instruction_count() const { return contents_->header().instruction_count; }
uint32_t Program::argument_count() const { return contents_->header().argument_count; }
uint32_t Program::result_count() const { return contents_->header().result_count; }
uint32_t Program::array_count() const { return isa::CountElements(contents_->arrays); }

const std::vector<Symbol>& Program::arguments() const { return contents_->arguments; }
const std::vector<Symbol>& Program::results() const { return contents_->results; }
const std::vector<Symbol>& Program::arrays() const { return contents_->arrays; }

}  // namespace capsule
