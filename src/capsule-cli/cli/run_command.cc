// capsule run.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/status.h"
#include "capsule/channel.h"
#include "capsule/simulator.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/snapshot_file.h"

namespace capsule::cli {
namespace {

struct RunOptions {
  std::string path;
  std::vector<std::string> arguments;
  std::string reference;
  CallOptions call;
  std::string payload;
  TableOptions tables;
  std::string snapshot_path;
  uint32_t count = 1;
  bool trace = false;
};

// Stores "NAME=VALUE[,VALUE...]". Words of NAME without a value stay zero.
absl::Status AssignArgument(const Program& program, const std::string& text,
                            std::vector<Word>& words, std::vector<std::string>& missing_names) {
  const std::pair<std::string, std::string> pair = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const auto& [name, list] = pair;
  if (std::erase(missing_names, name) == 0) {
    return MakeInvalidArgument("\"{}\" is unknown or repeated; pass NAME=VALUE for each of: {}",
                               name, fmt::join(missing_names, ", "));
  }
  const Symbol symbol = *FindSymbol(program.arguments(), name);
  const std::vector<std::string> values = absl::StrSplit(list, ',');
  if (values.size() > symbol.count) {
    return MakeInvalidArgument("{} has {} values but is {} words wide", name, values.size(),
                               symbol.count);
  }
  for (size_t i = 0; i < values.size(); ++i) {
    CAPSULE_ASSIGN_OR_RETURN(words[symbol.first + i], ParseWord(values[i], name));
  }
  return absl::OkStatus();
}

// Accepts one assignment for each declared argument, or one number for each word.
absl::StatusOr<std::vector<Word>> ParseArguments(const Program& program,
                                                 const std::vector<std::string>& texts) {
  std::vector<Word> words(program.argument_count());
  std::vector<std::string> missing_names;
  for (const Symbol& symbol : program.arguments()) missing_names.push_back(symbol.name);
  if (!texts.empty() && texts[0].find('=') == std::string::npos) {
    if (texts.size() != words.size()) {
      return MakeInvalidArgument("the program takes {} argument words ({}) but got {}",
                                 words.size(), fmt::join(missing_names, ", "), texts.size());
    }
    for (size_t i = 0; i < texts.size(); ++i) {
      CAPSULE_ASSIGN_OR_RETURN(words[i], ParseWord(texts[i], fmt::format("argument {}", i)));
    }
    return words;
  }
  for (const std::string& text : texts) {
    CAPSULE_RETURN_IF_ERROR(AssignArgument(program, text, words, missing_names));
  }
  if (missing_names.empty()) return words;
  return MakeInvalidArgument("arguments are missing; pass NAME=VALUE for each of: {}",
                             fmt::join(missing_names, ", "));
}

// Prints an executed capsule. `object` holds the fields that only a cluster has.
absl::Status PrintExecution(Context& context, const Program& program, const Completion& completion,
                            bool has_trace, Json object) {
  std::string text = has_trace ? FormatTrace(program, completion.trace) : "";
  object["status"] = GetReplyStatusName(completion.status);
  text += fmt::format("status: {}\n", GetReplyStatusName(completion.status));
  object["words"] = std::vector(completion.results.begin(), completion.results.end());
  object["results"] = Json::object();
  // An endpoint's words need not follow the program's declarations.
  const bool has_names = completion.outcome != Outcome::kEndpointReplied;
  for (const Symbol& symbol : has_names ? program.results() : std::vector<Symbol>()) {
    if (symbol.first >= completion.results.size()) continue;
    const auto rest = completion.results.subspan(symbol.first);
    const std::vector words(rest.begin(),
                            rest.begin() + std::min<size_t>(symbol.count, rest.size()));
    object["results"][symbol.name] = symbol.count == 1 ? Json(words[0]) : Json(words);
    text += fmt::format("{} = {}\n", symbol.name, fmt::join(words, ","));
  }
  if (!has_names) {
    const std::string payload(completion.payload);
    object["payload_hex"] = absl::BytesToHexString(payload);
    text += fmt::format("endpoint words = {}\nendpoint payload = \"{}\"\n",
                        fmt::join(completion.results, ","), absl::CHexEscape(payload));
  }
  if (has_trace) object["trace"] = Json::array();
  for (const TraceStep& step : has_trace ? completion.trace : std::span<const TraceStep>()) {
    if (step.instruction_index >= program.instruction_count()) continue;
    object["trace"].push_back(
        {{"stage", step.stage},
         {"instruction_index", step.instruction_index},
         {"instruction", program.DisassembleInstruction(step.instruction_index)},
         {"array", step.array},
         {"row", step.row},
         {"old_value", step.old_value},
         {"new_value", step.new_value}});
  }
  context.PrintResult(object, text);
  return ToStatus(completion);
}

absl::StatusOr<Simulator> MakeSimulator(const Program& program, const RunOptions& options) {
  MemorySnapshot contents;
  if (options.snapshot_path.empty()) {
    CAPSULE_ASSIGN_OR_RETURN(contents.tables, options.tables.MakeTables(program.array_count()));
  } else {
    CAPSULE_ASSIGN_OR_RETURN(contents, LoadSnapshot(options.snapshot_path));
  }
  std::vector<SimulatedTable> tables;
  tables.reserve(contents.tables.size());
  for (const TableSpec& table : contents.tables)
    tables.push_back({table.row_count, table.array_count});
  CAPSULE_ASSIGN_OR_RETURN(Simulator simulator, Simulator::Create(tables));
  for (uint32_t array = 0; array < contents.arrays.size(); ++array) {
    for (uint32_t row = 0; row < contents.arrays[array].size(); ++row) {
      CAPSULE_RETURN_IF_ERROR(simulator.WriteWord(array, row, contents.arrays[array][row]));
    }
  }
  return simulator;
}

absl::Status RunLocally(Context& context, const Program& program, std::span<const Word> arguments,
                        const RunOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(Simulator simulator, MakeSimulator(program, options));
  for (uint32_t i = 0; i < options.count; ++i) {
    simulator.SetTime(std::chrono::system_clock::now().time_since_epoch() /
                      std::chrono::microseconds(1));
    CAPSULE_ASSIGN_OR_RETURN(const SimulationResult result, simulator.Run(program, arguments));
    if (!WasExecuted(result.status)) {
      return ToStatus({.outcome = Outcome::kInvalid, .status = result.status});
    }
    const bool is_fault = result.status >= ReplyStatus::kIndexOutOfRange;
    const Completion completion{.outcome = is_fault ? Outcome::kFaulted : Outcome::kReplied,
                                .status = result.status,
                                .instruction_index = static_cast<uint8_t>(result.instruction_index),
                                .results = result.results,
                                .trace = result.trace};
    Json object = {{"outcome", GetOutcomeName(completion.outcome)}};
    if (result.endpoint_index) object["endpoint_index"] = *result.endpoint_index;
    CAPSULE_RETURN_IF_ERROR(PrintExecution(context, program, completion, options.trace, object));
  }
  return absl::OkStatus();
}

absl::Status RunOnCluster(Context& context, const Program& program, std::span<const Word> arguments,
                          const RunOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(const AllocationInfo info,
                           FindAllocation(*client, options.reference, options.call));
  CAPSULE_RETURN_IF_ERROR(CheckSingleShard(options.reference, info));
  const Allocation allocation = client->OpenAllocation(info);
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open());
  for (uint32_t i = 0; i < options.count; ++i) {
    const Completion completion =
        channel->Call(allocation, program,
                      {.arguments = arguments, .payload = options.payload, .trace = options.trace});
    if (completion.outcome == Outcome::kTimeout && !options.trace) {
      context.PrintProgress("a drop or an unanswered forward has no reply; --trace shows both");
    }
    if (!completion.IsOk() && completion.outcome != Outcome::kFaulted) return ToStatus(completion);
    CAPSULE_RETURN_IF_ERROR(PrintExecution(context, program, completion, options.trace,
                                           {{"outcome", GetOutcomeName(completion.outcome)},
                                            {"epoch", completion.epoch},
                                            {"version", completion.version}}));
  }
  return absl::OkStatus();
}

}  // namespace

void AddRunCommand(CLI::App& app, Context& context) {
  auto options = std::make_shared<RunOptions>();
  CLI::App& command = *app.add_subcommand("run", "Run a program on an allocation, or locally");
  command.add_option("FILE", options->path, "Source or binary, or - for standard input")
      ->required();
  command.add_option("ARGUMENT", options->arguments, "NAME=VALUE[,VALUE...], or numbers in order");
  command.add_flag("--trace", options->trace, "Show the memory access of each stage");
  command.add_option("-n,--count", options->count, "Run this many times")
      ->transform(MakeUnsignedTransform())
      ->capture_default_str();
  options->tables.AddTo(command);
  command.add_option("--snapshot", options->snapshot_path, "Start the local memory from this file")
      ->type_name("FILE")
      ->excludes("--table", "--rows", "--arrays", "--policy");
  CLI::Option* allocation =
      command
          .add_option("-a,--allocation", options->reference, "ID or name (default: run locally)")
          ->excludes("--table", "--rows", "--arrays", "--policy", "--snapshot");
  command.add_option("--tenant", options->call.tenant, "Tenant in which to look up the name")
      ->needs(allocation);
  command.add_option("--payload", options->payload, "Text for the endpoint of a forward")
      ->needs(allocation);
  context.SetAction(command, [&context, options, allocation]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const Program program, LoadProgram(options->path));
    CAPSULE_ASSIGN_OR_RETURN(const auto arguments, ParseArguments(program, options->arguments));
    return allocation->empty() ? RunLocally(context, program, arguments, *options)
                               : RunOnCluster(context, program, arguments, *options);
  });
}

}  // namespace capsule::cli
