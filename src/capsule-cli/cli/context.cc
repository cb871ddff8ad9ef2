#include "cli/context.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/file.h"
#include "base/output_queue.h"
#include "base/status.h"

namespace capsule::cli {
namespace {

// The first and last characters of ranges, in UTF-8, whose byte order is that of the code points.
constexpr auto kControlRanges = std::to_array<std::pair<std::string_view, std::string_view>>({
    {{"\0", 1}, "\x1f"},
    {"\x7f", "\x7f"},
    // U+0080 to U+009F: the C1 controls.
    {"\xc2\x80", "\xc2\x9f"},
    // U+061C, U+200E and U+200F: the direction marks.
    {"\xd8\x9c", "\xd8\x9c"},
    {"\xe2\x80\x8e", "\xe2\x80\x8f"},
    // NOLINTBEGIN(misc-misleading-bidirectional)
    // U+2028 to U+202E: line and paragraph separators, direction embeddings and overrides.
    {"\xe2\x80\xa8", "\xe2\x80\xae"},
    // U+2066 to U+2069: the direction isolates.
    {"\xe2\x81\xa6", "\xe2\x81\xa9"},
    // NOLINTEND(misc-misleading-bidirectional)
});

// Writes each byte of a control character as \xNN, except for the ASCII characters in `preserved`.
std::string EscapeText(std::string_view text, std::string_view preserved) {
  std::string escaped;
  while (!text.empty()) {
    const auto* const range = std::ranges::find_if(kControlRanges, [&](const auto& bounds) {
      const std::string_view character = text.substr(0, bounds.first.size());
      return bounds.first <= character && character <= bounds.second;
    });
    const bool is_plain =
        range == kControlRanges.end() || preserved.find(text[0]) != std::string_view::npos;
    const std::string_view bytes = text.substr(0, is_plain ? 1 : range->first.size());
    for (const char byte : bytes) {
      escaped +=
          is_plain ? std::string(1, byte) : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
    text.remove_prefix(bytes.size());
  }
  return escaped;
}

std::string EscapeLines(std::string_view text) { return EscapeText(text, "\n\t"); }

}  // namespace

void Context::AddGlobalOptions(CLI::App& app) {
  app.fallthrough();
  app.add_flag("--json", json_, "Print results and errors as JSON");
  app.add_option("--profile", profile_path_,
                 "Client profile (default: $CAPSULE_PROFILE, else ./.capsule/profile.toml)")
      ->type_name("FILE");
  timeout_option_ =
      app.add_option("--timeout", timeout_s_, "Timeout of one control call with its retries")
          ->type_name("SECONDS")
          ->check(CLI::Range(0.001, 86400.0).description(""))
          ->capture_default_str();
}

void Context::SetAction(CLI::App& command, Action action) {
  command.callback([this, action = std::move(action)] { action_ = action; });
}

void Context::SetDefaultTimeout(std::chrono::duration<double> timeout) {
  if (timeout_option_->empty()) timeout_s_ = timeout.count();
}

int Context::RunAction() {
  absl::Status status =
      action_ ? action_() : MakeInvalidArgument("a subcommand is required; run with --help");
  if (uses_output_queues_) output_errno_ = OutputQueue::GetStandardOutput().Flush();
  status.Update(GetOutputStatus());
  if (!status.ok()) {
    PrintError(status);
    OutputQueue::GetStandardOutput().Flush();
  }
  OutputQueue::GetStandardError().Flush();
  return status.ok() ? 0 : 1;
}

absl::StatusOr<ClientOptions> Context::LoadClientOptions() const {
  CAPSULE_ASSIGN_OR_RETURN(ClientOptions options, ClientOptions::FromProfile(profile_path_));
  options.timeout =
      std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(timeout_s_));
  return options;
}

absl::StatusOr<std::unique_ptr<Client>> Context::Connect() const {
  CAPSULE_ASSIGN_OR_RETURN(ClientOptions options, LoadClientOptions());
  options.on_slow_call = [this](const std::string& cause) {
    PrintProgress(
        fmt::format("no allocator has answered ({}); retrying for up to {} s", cause, timeout_s_));
  };
  return Client::Connect(std::move(options));
}

void Context::PrintResult(const Json& object, std::string_view text) {
  std::string output =
      json_ ? object.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace)
            : EscapeLines(text);
  if (!output.empty() && !output.ends_with('\n')) output += '\n';
  if (!is_output_reserved_) return WriteOutput(output);
  WriteStandardError(output);
}

void Context::ReserveOutputPath(const std::string& path) {
  is_output_reserved_ |= FindNamedDescriptor(path) == STDOUT_FILENO;
}

void Context::WriteOutput(std::string_view bytes) {
  result_printed_ = true;
  if (uses_output_queues_) return OutputQueue::GetStandardOutput().Append(std::string(bytes));
  if (output_errno_ != 0) return;
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size() ||
      std::fflush(stdout) != 0) {
    output_errno_ = errno;
  }
}

absl::Status Context::GetOutputStatus() const {
  return absl::ErrnoToStatus(output_errno_, "cannot write standard output");
}

// fmt::print would throw when standard error is closed or its disk is full.
void Context::WriteStandardError(const std::string& text) const {
  if (uses_output_queues_) return OutputQueue::GetStandardError().Append(text);
  std::fputs(text.c_str(), stderr);
}

void Context::PrintProgress(std::string_view text) const {
  WriteStandardError(EscapeLines(text) + '\n');
}

void Context::PrintError(const absl::Status& status) {
  PrintProgress("error: " + GetMessage(status));
  if (json_ && !result_printed_) {
    const std::string code = absl::AsciiStrToLower(absl::StatusCodeToString(status.code()));
    PrintResult({{"error", {{"code", code}, {"message", GetMessage(status)}}}}, "");
  }
}

std::string EscapeControlCharacters(std::string_view text) { return EscapeText(text, ""); }

std::string FormatColumns(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], EscapeControlCharacters(row[column]).size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", EscapeControlCharacters(row[column]), widths[column] + 2);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + '\n';
  }
  return text;
}

}  // namespace capsule::cli
