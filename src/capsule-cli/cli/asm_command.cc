// capsule asm.
#include <fmt/format.h>

#include "base/file.h"
#include "cli/arguments.h"
#include "cli/commands.h"

namespace capsule::cli {
namespace {

struct AsmOptions {
  std::string path;
  std::string output_path;
  bool disassemble = false;
};

Json ConvertSymbols(const std::vector<Symbol>& symbols) {
  Json array = Json::array();
  for (const Symbol& symbol : symbols) {
    array.push_back({{"name", symbol.name}, {"first", symbol.first}, {"count", symbol.count}});
  }
  return array;
}

std::string FormatListing(const Program& program) {
  std::string text;
  for (uint32_t index = 0; index < program.instruction_count(); ++index) {
    text += fmt::format("{:3}  {}\n", index, program.DisassembleInstruction(index));
  }
  return text + fmt::format("{} bytes; instructions: {}, arrays: {}, arguments: {}, results: {}",
                            program.bytes().size(), program.instruction_count(),
                            program.array_count(), program.argument_count(),
                            program.result_count());
}

absl::Status Assemble(Context& context, const AsmOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(const Program program, LoadProgram(options.path));
  const std::string_view bytes(reinterpret_cast<const char*>(program.bytes().data()),
                               program.bytes().size());
  const std::string source = program.Disassemble();
  const std::string_view output = options.disassemble ? source : bytes;
  if (options.output_path == "-") {
    context.WriteOutput(output);
    return absl::OkStatus();
  }
  std::error_code ignored;
  if (std::filesystem::equivalent(options.path, options.output_path, ignored)) {
    return MakeInvalidArgument("--output would replace the input {}; choose another path",
                               options.path);
  }
  if (!options.output_path.empty()) {
    context.ReserveOutputPath(options.output_path);
    CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(options.output_path, output, 0644));
  }
  const bool prints_source = options.disassemble && options.output_path.empty();
  context.PrintResult({{"size_bytes", bytes.size()},
                       {"instruction_count", program.instruction_count()},
                       {"arrays", ConvertSymbols(program.arrays())},
                       {"arguments", ConvertSymbols(program.arguments())},
                       {"results", ConvertSymbols(program.results())},
                       {"hex", fmt::format("{:02x}", fmt::join(program.bytes(), ""))},
                       {"source", source}},
                      prints_source ? source : FormatListing(program));
  return absl::OkStatus();
}

}  // namespace

void AddAsmCommand(CLI::App& app, Context& context) {
  auto options = std::make_shared<AsmOptions>();
  CLI::App& command = *app.add_subcommand("asm", "Check, assemble or disassemble a program");
  command.add_option("FILE", options->path, "Source or binary, or - for standard input")
      ->required();
  command
      .add_option("-o,--output", options->output_path, "Write the binary, or with -d the source")
      ->type_name("FILE");
  command.add_flag("-d,--disassemble", options->disassemble, "Produce source text");
  context.SetAction(command, [&context, options] { return Assemble(context, *options); });
}

}  // namespace capsule::cli
