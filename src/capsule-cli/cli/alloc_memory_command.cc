// capsule alloc snapshot|load|clear.
#include <algorithm>
#include <csignal>

#include "base/file.h"
#include "base/status.h"
#include "cli/alloc_command.h"
#include "cli/arguments.h"
#include "cli/formatting.h"
#include "cli/snapshot_file.h"

namespace capsule::cli {
namespace {

struct MemoryOptions : AllocationArgument {
  void AddTo(CLI::App& command) {
    AllocationArgument::AddTo(command);
    AddRequestOptions(command, call, /*may_queue=*/false);
    command.add_option("--epoch", epoch, "Fail unless this is the current epoch")
        ->transform(MakeUnsignedTransform());
  }

  std::optional<uint32_t> epoch;
  std::string path;
  bool clear = false;
  bool stored = false;
};

void PrintSummary(Context& context, AllocationId id, const MemorySnapshot& result,
                  std::string_view verb, uint64_t word_count) {
  context.PrintResult({{"id", FormatAllocationId(id)},
                       {"epoch", result.epoch},
                       {"version", result.version},
                       {"word_count", word_count}},
                      fmt::format("{} {} words of {} (epoch {}, version {})", verb, word_count,
                                  FormatAllocationId(id), result.epoch, result.version));
}

// Fails when a regular file cannot be created at `path`.
absl::Status CheckOutputPath(const std::string& path) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) {
    return MakeInvalidArgument("--output {} is a directory; name a file", path);
  }
  if (std::filesystem::is_other(path, ignored) || FindNamedDescriptor(path))
    return absl::OkStatus();
  const std::string probe_path = path + ".probe-" + GenerateRequestId();
  if (const absl::Status status = WriteFileAtomically(probe_path, ""); !status.ok()) {
    return MakeError(status.code(), "{}; nothing was cleared", GetMessage(status));
  }
  unlink(probe_path.c_str());
  return absl::OkStatus();
}

// Fails when `path` is, or will be, a regular file on a disk that may be too full for the snapshot.
absl::Status CheckFreeSpace(const std::filesystem::path& path, const AllocationInfo& info) {
  // The digits of a 64-bit number and a comma.
  constexpr uint64_t kMaxBytesPerWord = 21;
  constexpr uint64_t kMaxHeaderBytes = 65536;
  std::error_code ignored;
  const bool exists = std::filesystem::exists(path, ignored);
  if (exists && !std::filesystem::is_regular_file(path, ignored)) return absl::OkStatus();
  const auto space = std::filesystem::space(exists ? path : ("." / path).parent_path(), ignored);
  const uint64_t max_bytes = kMaxHeaderBytes + kMaxBytesPerWord * CountWords(info.spec.tables);
  // A file system without a size limit has the capacity 0.
  if (space.capacity == 0 || space.available >= max_bytes) return absl::OkStatus();
  return MakeError(
      absl::StatusCode::kResourceExhausted,
      "the disk of {} has {} free bytes, and the snapshot may need {}; nothing was cleared",
      path.string(), space.available, max_bytes);
}

// Keeps the only copy of cleared memory after `error` has prevented its output.
absl::Status SaveRecoveryFile(const absl::Status& error, const std::string& text,
                              const std::string& request_id, uint32_t epoch) {
  std::error_code ignored;
  const std::filesystem::path path = std::filesystem::temp_directory_path(ignored) /
                                     ("capsule-snapshot-" + GenerateRequestId() + ".json");
  const absl::Status status = WriteFileAtomically(path, text);
  if (status.ok()) {
    return MakeError(error.code(), "{}; the memory was cleared, and the snapshot is in {}",
                     GetMessage(error), path.string());
  }
  return MakeError(error.code(),
                   "{}; {}; the memory was cleared, and its switch keeps the snapshot for up to "
                   "60 s; repeat with another output, --request-id {} and --epoch {}",
                   GetMessage(error), GetMessage(status), request_id, epoch);
}

// The first request to stop only prints `message`. The second of the same kind ends the process.
void DeferStopSignals(const std::string& message) {
  // Never freed, because a signal can arrive during the exit.
  static const std::string* const text = new std::string(message + "\n");
  struct sigaction action = {};
  action.sa_handler = [](int) { WriteAll(STDERR_FILENO, *text); };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal_number, SIG_IGN) != SIG_IGN) sigaction(signal_number, &action, nullptr);
  }
}

absl::Status SaveSnapshot(Context& context, Client& client, const AllocationInfo& info,
                          const MemoryOptions& options) {
  const bool has_path = !options.path.empty() && options.path != "-";
  context.ReserveOutputPath(options.path);
  const bool is_only_copy = options.clear || options.stored;
  if (is_only_copy) {
    // The snapshot will be the only copy, so an unwritable path must fail before the clear, and
    // neither a closed pipe nor a limit on the file size may end the process.
    if (has_path) CAPSULE_RETURN_IF_ERROR(CheckOutputPath(options.path));
    CAPSULE_RETURN_IF_ERROR(CheckFreeSpace(has_path ? options.path : "/dev/stdout", info));
    std::signal(SIGPIPE, SIG_IGN);
    DeferStopSignals(
        fmt::format("Saving the snapshot first, because the memory may have been cleared. If you "
                    "interrupt again, repeat with --request-id {} and --epoch {}",
                    options.call.request_id, options.epoch.value_or(info.epoch)));
  }
  CAPSULE_ASSIGN_OR_RETURN(const MemorySnapshot snapshot,
                           client.AccessMemory(info.id,
                                               {.epoch = options.epoch.value_or(info.epoch),
                                                .snapshot = !options.stored,
                                                .clear = options.clear,
                                                .stored_snapshot = options.stored},
                                               options.call));
  const std::string text = FormatSnapshot(snapshot);
  if (!has_path) context.WriteOutput(text);
  const absl::Status status =
      has_path ? WriteFileAtomically(options.path, text) : context.GetOutputStatus();
  if (!status.ok() && is_only_copy) {
    return SaveRecoveryFile(status, text, options.call.request_id, snapshot.epoch);
  }
  CAPSULE_RETURN_IF_ERROR(status);
  if (has_path) PrintSummary(context, info.id, snapshot, "saved", CountWords(snapshot.tables));
  return absl::OkStatus();
}

absl::Status CheckShape(const std::vector<TableSpec>& saved,
                        const std::vector<TableSpec>& current) {
  if (saved.size() != current.size()) {
    return MakeInvalidArgument("the file has {} tables but the allocation has {}", saved.size(),
                               current.size());
  }
  for (size_t i = 0; i < saved.size(); ++i) {
    TableSpec renamed = saved[i];
    renamed.name = current[i].name;
    if (renamed == current[i]) continue;
    return MakeInvalidArgument(
        "table {} is ({}) in the file but ({}) in the allocation; create or resize the allocation "
        "to match the file",
        i, EscapeControlCharacters(FormatTable(saved[i])),
        EscapeControlCharacters(FormatTable(current[i])));
  }
  return absl::OkStatus();
}

absl::Status LoadFile(Context& context, Client& client, const AllocationInfo& info,
                      const MemoryOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(MemorySnapshot saved, LoadSnapshot(options.path));
  CAPSULE_RETURN_IF_ERROR(
      MakeRefusalAmbiguousForRepeat(CheckShape(saved.tables, info.spec.tables), options.call));
  uint64_t word_count = 0;
  for (const std::vector<Word>& words : saved.arrays) word_count += words.size();
  CAPSULE_ASSIGN_OR_RETURN(const MemorySnapshot result,
                           client.AccessMemory(info.id,
                                               {.epoch = options.epoch.value_or(info.epoch),
                                                .clear = options.clear,
                                                .load = std::move(saved.arrays)},
                                               options.call));
  PrintSummary(context, info.id, result, "loaded", word_count);
  return absl::OkStatus();
}

absl::Status Clear(Context& context, Client& client, const AllocationInfo& info,
                   const MemoryOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(
      const MemorySnapshot result,
      client.AccessMemory(info.id, {.epoch = options.epoch.value_or(info.epoch), .clear = true},
                          options.call));
  PrintSummary(context, info.id, result, "cleared", CountWords(info.spec.tables));
  return absl::OkStatus();
}

// The allocators hold a memory call until the allocation has a switch, which looks like their
// failure.
absl::Status ExplainTimeout(const absl::Status& status, const AllocationInfo& info) {
  if (!absl::IsUnavailable(status) || info.state != AllocationState::kLost) return status;
  return MakeError(
      status.code(),
      "allocation {} is lost and was not served within the timeout; it needs free "
      "memory within its rack constraints, and its old switch fenced; see `capsule status`",
      FormatAllocationId(info.id));
}

using MemoryAction = absl::Status (*)(Context&, Client&, const AllocationInfo&,
                                      const MemoryOptions&);

// A switch remembers a request ID only within an epoch, and the leader may lack the epoch of a
// first attempt that preceded an upgrade. So a repeat must name the same epoch.
absl::Status RunAction(MemoryAction action, Context& context, Client& client,
                       const AllocationInfo& info, MemoryOptions& options) {
  if (!options.call.request_id.empty() && !options.epoch && info.epoch > 1) {
    return MakeInvalidArgument(
        "--request-id needs --epoch, because the allocation has lost its contents before; pass "
        "the epoch of the first attempt, or {} for a new request",
        info.epoch);
  }
  CAPSULE_RETURN_IF_ERROR(AssignRequestId(client, options.call));
  absl::Status status = ExplainTimeout(action(context, client, info, options), info);
  if (!absl::IsUnavailable(status)) return status;
  return MakeError(status.code(), "{}, and with --epoch {}",
                   GetMessage(AddRetryAdvice(status, options.call)),
                   options.epoch.value_or(info.epoch));
}

}  // namespace

void AddAllocMemoryCommands(CLI::App& alloc, Context& context) {
  auto options = std::make_shared<MemoryOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = alloc.add_subcommand(name, description);
    options->AddTo(*command);
    SetAllocationAction(*command, context, *options,
                        [&context, options, action](Client& client, const AllocationInfo& info) {
                          return RunAction(action, context, client, info, *options);
                        });
    return command;
  };
  CLI::App* snapshot = add_command("snapshot", "Save a consistent copy as JSON", SaveSnapshot);
  snapshot->add_option("-o,--output", options->path, "Default: standard output")->type_name("FILE");
  snapshot->add_flag("--clear", options->clear, "Zero every word in the same atomic step");
  snapshot
      ->add_flag("--stored", options->stored,
                 "Save the snapshot of the earlier clear or load with --request-id")
      ->needs("--request-id")
      ->excludes("--clear");

  CLI::App* load = add_command("load", "Replace the contents from a snapshot", LoadFile);
  load->add_option("FILE", options->path, "Snapshot, or - for standard input")->required();
  load->add_flag("--clear", options->clear, "Zero the arrays that are empty in the file");

  add_command("clear", "Zero every word", Clear);
}

}  // namespace capsule::cli
