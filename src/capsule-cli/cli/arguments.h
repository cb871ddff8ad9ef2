// Options and argument syntax that several commands share.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/program.h"
#include "cli/context.h"
#include "client/allocation_lookup.h"

namespace capsule::cli {

using client::FindAllocation;

// Decimal or 0x hexadecimal. `name` is for the error message.
absl::StatusOr<Word> ParseWord(std::string_view text, std::string_view name);

// A transform for unsigned options. CLI11 alone reads 010 as octal and wraps negative values.
CLI::Validator MakeUnsignedTransform(uint64_t max_value = UINT32_MAX);

// For names. The control API carries only UTF-8.
CLI::Validator MakeUtf8Validator();

// Adds an option in seconds, with fractions.
CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name,
                              std::chrono::milliseconds& value, const std::string& description);

// Reads a file, or standard input for "-".
absl::StatusOr<std::string> ReadInput(const std::string& path, size_t max_bytes);

// Reads assembly source or the binary encoding.
absl::StatusOr<Program> LoadProgram(const std::string& path);

// The options that describe tables: --rows, --arrays and --policy for one, or --table for each.
class TableOptions {
 public:
  void AddTo(CLI::App& command);
  // `default_array_count` applies when neither --arrays nor --table is given.
  absl::StatusOr<std::vector<TableSpec>> MakeTables(uint32_t default_array_count = 1) const;

 private:
  std::optional<uint32_t> row_count_;
  std::optional<uint32_t> array_count_;
  std::string policy_;
  std::vector<std::string> tables_;
};

// The ALLOCATION argument, and --tenant to narrow a name.
struct AllocationArgument {
  void AddTo(CLI::App& command);

  std::string reference;
  CallOptions call;
  // The command accepts the name of a sharded allocation.
  bool accepts_shard_set = false;
};

// Fails if `reference`, which found `info`, is the name of several shards.
absl::Status CheckSingleShard(const std::string& reference, const AllocationInfo& info);

// For an error that precedes the change with `call`. The state may have changed since an earlier
// command with the same --request-id ran, so the error is UNKNOWN if the user has passed one.
absl::Status MakeRefusalAmbiguousForRepeat(const absl::Status& status, const CallOptions& call);

// Gives `command` an action that connects, finds the allocation and calls `action`.
void SetAllocationAction(CLI::App& command, Context& context, const AllocationArgument& argument,
                         std::function<absl::Status(Client&, const AllocationInfo&)> action);

}  // namespace capsule::cli
