// What every command shares: the global options, output, progress and the control client.
#pragma once

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/client.h"

namespace capsule::cli {

using Json = nlohmann::ordered_json;
using Action = std::function<absl::Status()>;

// Standard output carries only results: text, or with --json one JSON object on one line for each
// result. Progress and errors go to standard error.
class Context {
 public:
  // Adds --json, --profile and --timeout. They are accepted after any subcommand.
  void AddGlobalOptions(CLI::App& app);
  // Runs `action` after parsing when `command` is selected. An error is printed and exits with 1.
  void SetAction(CLI::App& command, Action action);
  // Does nothing if --timeout was given.
  void SetDefaultTimeout(std::chrono::duration<double> timeout);
  // Runs the selected action and returns the exit code.
  int RunAction();

  // For a command that serves until it is stopped: from now on no output waits for its reader.
  void EnableOutputQueues() { uses_output_queues_ = true; }

  bool IsJson() const { return json_; }
  // The value of --profile. Empty selects the default profile.
  const std::string& GetProfilePath() const { return profile_path_; }
  absl::StatusOr<ClientOptions> LoadClientOptions() const;
  absl::StatusOr<std::unique_ptr<Client>> Connect() const;

  // Prints `object` with --json and otherwise `text`, with a final newline.
  void PrintResult(const Json& object, std::string_view text);
  // Call it before writing the file `path`. If that is standard output, PrintResult writes to
  // standard error instead.
  void ReserveOutputPath(const std::string& path);
  // Writes `bytes` to standard output as they are, with or without --json.
  void WriteOutput(std::string_view bytes);
  // The first failure to write standard output. It fails the command. Thread-safe.
  absl::Status GetOutputStatus() const;
  void PrintProgress(std::string_view text) const;
  // With --json, also prints {"error": {"code", "message"}} unless a result has been printed.
  void PrintError(const absl::Status& status);

 private:
  void WriteStandardError(const std::string& text) const;

  bool json_ = false;
  std::atomic<bool> uses_output_queues_ = false;
  bool result_printed_ = false;
  bool is_output_reserved_ = false;
  std::atomic<int> output_errno_ = 0;
  std::string profile_path_;
  double timeout_s_ = 10;
  const CLI::Option* timeout_option_ = nullptr;
  Action action_;
};

// Aligns `rows` in columns. Control characters in a cell are escaped.
std::string FormatColumns(const std::vector<std::vector<std::string>>& rows);

// Replaces control characters, which a terminal would interpret, with \xNN.
std::string EscapeControlCharacters(std::string_view text);

}  // namespace capsule::cli
