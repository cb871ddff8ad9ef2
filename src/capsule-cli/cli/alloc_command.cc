// capsule alloc, and its subcommands list, show and watch.
#include "cli/alloc_command.h"

#include "cli_limits/limits.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/status.h"
#include "base/timing.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/formatting.h"

namespace capsule::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

void AddListCommand(CLI::App& alloc, Context& context) {
  auto call = std::make_shared<CallOptions>();
  CLI::App& command = *alloc.add_subcommand("list", "List allocations");
  command.add_option("--tenant", call->tenant, "Only this tenant's allocations");
  context.SetAction(command, [&context, call]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    CAPSULE_ASSIGN_OR_RETURN(auto allocations, client->ListAllocations(*call));
    std::ranges::sort(allocations, {}, &AllocationInfo::id);
    if (context.IsJson()) {
      context.PrintResult({{"allocations", ToJson(allocations)}}, "");
    } else {
      context.PrintResult({}, FormatAllocations(allocations));
    }
    return absl::OkStatus();
  });
}

// "3 blocks in stage 0, 1 in stage 1".
std::string FormatStages(const std::vector<uint32_t>& blocks) {
  std::map<uint32_t, uint32_t> block_counts;
  for (const uint32_t block : blocks) ++block_counts[block / kBlocksPerStage];
  std::vector<std::string> parts;
  parts.reserve(block_counts.size());
  for (const auto& [stage, count] : block_counts) {
    parts.push_back(fmt::format("{} block{} in stage {}", count, count == 1 ? "" : "s", stage));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

Rows DescribeAllocation(const AllocationInfo& info, const Json& object) {
  Rows rows;
  for (const auto& [key, value] : object.items()) {
    if (value.is_structured() || value.is_null()) continue;
    const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
    if (!text.empty()) rows.push_back({key, text});
  }
  if (!info.spec.allowed_racks.empty()) {
    rows.push_back({"allowed_racks", fmt::to_string(fmt::join(info.spec.allowed_racks, ", "))});
  }
  for (const auto& [key, value] : object["counters"].items()) rows.push_back({key, value.dump()});
  const auto add_each = [&rows](const char* label, const auto& values, auto format) {
    for (size_t i = 0; i < values.size(); ++i) {
      rows.push_back({fmt::format("{} {}", label, i), format(values[i])});
    }
  };
  add_each("table", info.spec.tables, FormatTable);
  add_each("array", info.array_blocks, FormatStages);
  add_each("endpoint", info.spec.endpoints, std::identity());
  return rows;
}

void AddShowCommand(CLI::App& alloc, Context& context) {
  struct Options : AllocationArgument {
    bool show_token = false;
  };
  auto options = std::make_shared<Options>();
  options->call.include_layout = true;
  CLI::App& command = *alloc.add_subcommand("show", "Show tables, stages and counters");
  options->AddTo(command);
  command.add_flag("--show-token", options->show_token, "Include the secret capsule token");
  SetAllocationAction(
      command, context, *options, [&, options](Client&, const AllocationInfo& info) {
        Json object = ToJson(info);
        if (options->show_token) object["token"] = fmt::format("{:02x}", fmt::join(info.token, ""));
        context.PrintResult(object, FormatColumns(DescribeAllocation(info, object)));
        return absl::OkStatus();
      });
}

// Prints records and notices, which arrive on different threads.
class WatchPrinter {
 public:
  explicit WatchPrinter(Context& context) : context_(context) {}

  void PrintRecord(const AllocationInfo& info) {
    Print("allocation", ToJson(info),
          fmt::format("{} {} switch={} epoch={} version={} words={} tenant={} name={}",
                      FormatAllocationId(info.id), GetStateName(info.state), info.switch_id,
                      info.epoch, info.version, CountWords(info.spec.tables), info.tenant,
                      info.spec.name));
  }

  void PrintNotice(const Notice& notice) {
    Print("notice", ToJson(notice),
          fmt::format("{} NOTICE {} epoch={} {}", FormatAllocationId(notice.allocation_id),
                      GetNoticeKindName(notice.kind), notice.epoch, notice.reason));
  }

 private:
  void Print(const char* key, const Json& value, const std::string& text) {
    const auto now = std::chrono::system_clock::now();
    const int64_t unix_time_ms = now.time_since_epoch() / std::chrono::milliseconds(1);
    const std::scoped_lock lock(mutex_);
    context_.PrintResult({{"unix_time_ms", unix_time_ms}, {key, value}},
                         fmt::format("{:%H:%M:%S}.{:03} {}", fmt::localtime(unix_time_ms / 1000),
                                     unix_time_ms % 1000, EscapeControlCharacters(text)));
  }

  Context& context_;
  std::mutex mutex_;
};

// True once the reader of a pipe has exited, as `grep -m 1` does after its match.
bool IsOutputClosed() {
  pollfd output{.fd = STDOUT_FILENO, .events = 0, .revents = 0};
  return poll(&output, 1, 0) > 0;
}

struct WatchOptions {
  std::string reference;
  CallOptions call;
  std::chrono::milliseconds duration{0};
};

absl::Status Watch(Context& context, const WatchOptions& options) {
  WatchPrinter printer(context);
  // An open handle makes the client probe the switch. Used on the RPC thread only.
  std::map<AllocationId, Allocation> handles;
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  std::optional<AllocationId> only_id;
  if (options.reference.empty()) {
    // The watch retries forever, so an unusable profile is reported here.
    CAPSULE_RETURN_IF_ERROR(client->ListAllocations(options.call).status());
  } else {
    CAPSULE_ASSIGN_OR_RETURN(const auto info,
                             FindAllocation(*client, options.reference, options.call));
    only_id = info.id;
  }
  const auto on_record = [&printer, &handles, &client = *client,
                          only_id](const AllocationInfo& info) {
    if (only_id && info.id != *only_id) return;
    if (info.state == AllocationState::kDeleted) {
      handles.erase(info.id);
    } else {
      Allocation& handle = handles[info.id];
      if (!handle) handle = client.OpenAllocation(info);
      handle.AdoptEpoch(info.epoch);
    }
    printer.PrintRecord(info);
  };
  client->WatchAllocations(on_record, options.call);
  const TimePoint end = Clock::now() + options.duration;
  while ((options.duration.count() == 0 || Clock::now() < end) && !IsOutputClosed()) {
    CAPSULE_RETURN_IF_ERROR(context.GetOutputStatus());
    const auto notice = client->WaitForNotice(kInterruptCheckInterval);
    if (notice && notice->kind != NoticeKind::kDeleted) printer.PrintNotice(*notice);
  }
  return absl::OkStatus();
}

void AddWatchCommand(CLI::App& alloc, Context& context) {
  auto options = std::make_shared<WatchOptions>();
  CLI::App& command = *alloc.add_subcommand("watch", "Print changes and loss notices, one a line");
  command.add_option("ALLOCATION", options->reference, "ID or name (default: all)");
  command.add_option("--tenant", options->call.tenant, "Only this tenant's allocations");
  AddSecondsOption(command, "--duration", options->duration, "Exit after this long; 0: never");
  context.SetAction(command, [&context, options] { return Watch(context, *options); });
}

}  // namespace

void AddAllocCommands(CLI::App& app, Context& context) {
  CLI::App& alloc = *app.add_subcommand("alloc", "Create, change and inspect allocations");
  alloc.require_subcommand(1);
  AddAllocChangeCommands(alloc, context);
  AddListCommand(alloc, context);
  AddShowCommand(alloc, context);
  AddWatchCommand(alloc, context);
  AddAllocMemoryCommands(alloc, context);
}

}  // namespace capsule::cli
