#include "cli/arguments.h"

#include <absl/strings/str_split.h>

#include <charconv>

#include "base/file.h"
#include "base/status.h"
#include "cli_limits/limits.h"
#include "isa/encoding.h"
#include "requests/request_id.h"

namespace capsule::cli {
namespace {

constexpr uint32_t kDefaultRowCount = 1024;

std::optional<Word> ParseDigits(std::string_view text, int base) {
  Word value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

absl::StatusOr<uint32_t> ParseCount(std::string_view text, std::string_view name) {
  CAPSULE_ASSIGN_OR_RETURN(const Word value, ParseWord(text, name));
  if (value > UINT32_MAX) return MakeInvalidArgument("{} is {}, above {}", name, value, UINT32_MAX);
  return value;
}

// "name=counts,policy=sketch,rows=4096,arrays=3". Every key is optional.
absl::StatusOr<TableSpec> ParseTable(const std::string& text) {
  TableSpec table{.row_count = kDefaultRowCount};
  for (const absl::string_view field : absl::StrSplit(text, ',')) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(field, absl::MaxSplits('=', 1));
    const auto& [key, value] = pair;
    if (key == "name") {
      table.name = value;
    } else if (key == "policy") {
      CAPSULE_ASSIGN_OR_RETURN(table.policy, ParsePolicy(value));
    } else if (key == "rows") {
      CAPSULE_ASSIGN_OR_RETURN(table.row_count, ParseCount(value, "rows"));
    } else if (key == "arrays") {
      CAPSULE_ASSIGN_OR_RETURN(table.array_count, ParseCount(value, "arrays"));
    } else {
      return MakeInvalidArgument(
          "--table has the unknown key \"{}\"; write name=NAME,policy=POLICY,rows=N,arrays=N", key);
    }
  }
  return table;
}

}  // namespace

absl::StatusOr<Word> ParseWord(std::string_view text, std::string_view name) {
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  const auto value = is_hexadecimal ? ParseDigits(text.substr(2), 16) : ParseDigits(text, 10);
  if (value) return *value;
  return MakeInvalidArgument("{} is \"{}\"; expected an unsigned 64-bit integer, decimal or 0x",
                             name, text);
}

CLI::Validator MakeUnsignedTransform(uint64_t max_value) {
  const auto transform = [max_value](std::string& text) -> std::string {
    const absl::StatusOr<Word> value = ParseWord(text, "");
    if (!value.ok() || *value > max_value) {
      return fmt::format("\"{}\" is not an integer from 0 to {}", text, max_value);
    }
    text = std::to_string(*value);
    return "";
  };
  return {transform, ""};
}

CLI::Validator MakeUtf8Validator() {
  const auto check = [](const std::string& text) -> std::string {
    const auto dump = [&](Json::error_handler_t handler) {
      return Json(text).dump(-1, ' ', false, handler);
    };
    const bool is_valid =
        dump(Json::error_handler_t::ignore) == dump(Json::error_handler_t::replace);
    return is_valid ? "" : "the text is not UTF-8; check the encoding of the terminal or script";
  };
  return {check, ""};
}

CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name,
                              std::chrono::milliseconds& value, const std::string& description) {
  const auto store = [&value, name](double seconds) {
    if (!(seconds >= 0 && seconds <= kMaxSeconds)) {
      throw CLI::ValidationError(name, fmt::format("{} is not from 0 to {}", seconds, kMaxSeconds));
    }
    value = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
  };
  return command.add_option_function<double>(name, store, description)
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; })
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", std::chrono::duration<double>(value).count()));
}

absl::StatusOr<std::string> ReadInput(const std::string& path, size_t max_bytes) {
  return path == "-" ? ReadToEnd(STDIN_FILENO, "standard input", max_bytes)
                     : ReadFile(path, max_bytes);
}

absl::StatusOr<Program> LoadProgram(const std::string& path) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string contents, ReadInput(path, kMaxProgramFileBytes));
  // The format byte is a control character, so no source text starts with it.
  absl::StatusOr<Program> program = contents.starts_with(isa::kProgramFormat)
                                        ? Program::Decode(std::as_bytes(std::span(contents)))
                                        : Program::Assemble(contents);
  if (program.ok()) return program;
  return MakeInvalidArgument("{}: {}", path, GetMessage(program.status()));
}

void TableOptions::AddTo(CLI::App& command) {
  CLI::Option* table =
      command.add_option("--table", tables_, "One of several tables; repeat the option")
          ->type_name("name=NAME,policy=POLICY,rows=N,arrays=N")
          ->allow_extra_args(false);
  command.add_option("--rows", row_count_, "Rows of the only table")
      ->transform(MakeUnsignedTransform())
      ->default_str(std::to_string(kDefaultRowCount))
      ->excludes(table);
  command.add_option("--arrays", array_count_, "Arrays of the only table")
      ->transform(MakeUnsignedTransform())
      ->excludes(table);
  command.add_option("--policy", policy_, "Resize policy of the only table")
      ->type_name("direct|sketch|keyed|or|sum")
      ->default_str("direct")
      ->excludes(table);
}

absl::StatusOr<std::vector<TableSpec>> TableOptions::MakeTables(
    uint32_t default_array_count) const {
  std::vector<TableSpec> tables;
  for (const std::string& text : tables_) {
    CAPSULE_ASSIGN_OR_RETURN(tables.emplace_back(), ParseTable(text));
  }
  if (!tables.empty()) return tables;
  CAPSULE_ASSIGN_OR_RETURN(const TablePolicy policy,
                           ParsePolicy(policy_.empty() ? "direct" : policy_));
  tables.push_back({.policy = policy,
                    .row_count = row_count_.value_or(kDefaultRowCount),
                    .array_count = array_count_.value_or(std::max(default_array_count, 1U))});
  return tables;
}

void AllocationArgument::AddTo(CLI::App& command) {
  command.add_option("ALLOCATION", reference, "ID or name")->required();
  command.add_option("--tenant", call.tenant, "Tenant in which to look up the name");
}

absl::Status CheckSingleShard(const std::string& reference, const AllocationInfo& info) {
  if (info.spec.shard_count <= 1 || reference != info.spec.name) return absl::OkStatus();
  return MakeInvalidArgument(
      "\"{}\" has {} shards, and this command applies to one; pass an ID from {} to {}", reference,
      info.spec.shard_count, FormatAllocationId(info.id),
      FormatAllocationId(info.id + info.spec.shard_count - 1));
}

absl::Status MakeRefusalAmbiguousForRepeat(const absl::Status& status, const CallOptions& call) {
  const bool may_be_repeat = !call.request_id.empty() && !call.is_request_id_unused;
  if (status.ok() || absl::IsUnavailable(status) || !may_be_repeat) return status;
  return requests::MakeAmbiguousRefusalError(status);
}

void SetAllocationAction(CLI::App& command, Context& context, const AllocationArgument& argument,
                         std::function<absl::Status(Client&, const AllocationInfo&)> action) {
  context.SetAction(command, [&context, &argument, action = std::move(action)]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    const auto info = FindAllocation(*client, argument.reference, argument.call);
    CAPSULE_RETURN_IF_ERROR(MakeRefusalAmbiguousForRepeat(info.status(), argument.call));
    if (!argument.accepts_shard_set) {
      CAPSULE_RETURN_IF_ERROR(CheckSingleShard(argument.reference, *info));
    }
    return action(*client, *info);
  });
}

}  // namespace capsule::cli
