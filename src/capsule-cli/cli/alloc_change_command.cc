// capsule alloc create|resize|move|update|delete.
#include <fmt/format.h>

#include <csignal>
#include <future>

#include "base/status.h"
#include "cli/alloc_command.h"
#include "cli/arguments.h"
#include "cli/formatting.h"
#include "cli_limits/limits.h"

namespace capsule::cli {
namespace {

using StartFunction = std::function<void(const CallOptions&, Client::ChangeCallback)>;

constexpr int kChecksPerProgressLine = 20;

volatile std::sig_atomic_t is_interrupted = 0;

// Runs one change and prints progress while it takes long. The first SIGINT withdraws a request
// that may be in the admission queue, and the second ends the process.
absl::StatusOr<AllocationChange> AwaitChange(Context& context, Client& client, CallOptions options,
                                             const StartFunction& start) {
  CAPSULE_RETURN_IF_ERROR(AssignRequestId(client, options));
  const bool may_queue = options.queue_timeout.count() > 0;
  if (may_queue) {
    struct sigaction action = {};
    action.sa_handler = [](int) { is_interrupted = 1; };
    action.sa_flags = SA_RESETHAND;
    sigaction(SIGINT, &action, nullptr);
  }
  auto promise = std::make_shared<std::promise<absl::StatusOr<AllocationChange>>>();
  auto future = promise->get_future();
  start(options, [promise](auto result) { promise->set_value(std::move(result)); });
  for (int check_count = 1; future.wait_for(kInterruptCheckInterval) != std::future_status::ready;
       ++check_count) {
    // Fails when the request is not in the queue. Its own result then follows.
    if (is_interrupted) client.CancelRequest(options.request_id, options).IgnoreError();
    if (check_count % kChecksPerProgressLine != 0) continue;
    context.PrintProgress(fmt::format("waiting for {} ({} s)",
                                      may_queue ? "memory; Ctrl-C cancels" : "the allocator",
                                      (check_count * kInterruptCheckInterval).count() / 1000));
  }
  absl::StatusOr<AllocationChange> change = future.get();
  if (change.ok()) return change;
  return AddRetryAdvice(change.status(), options);
}

absl::Status RunChange(Context& context, Client& client, const CallOptions& options,
                       const StartFunction& start) {
  CAPSULE_ASSIGN_OR_RETURN(const AllocationChange change,
                           AwaitChange(context, client, options, start));
  Json object = ToJson(change.info);
  object["moved"] = change.moved;
  object["move_pause_us"] = change.move_pause_us;
  object["moved_neighbor_count"] = change.moved_neighbor_count;
  object["evicted_row_count"] = change.evicted_row_count;
  std::string text = FormatAllocations({change.info});
  if (change.moved) text += fmt::format("moved with a pause of {} us\n", change.move_pause_us);
  if (change.evicted_row_count > 0)
    text += fmt::format("evicted {} rows", change.evicted_row_count);
  context.PrintResult(object, text);
  return absl::OkStatus();
}

CLI::Option* AddEndpointOption(CLI::App& command, std::vector<std::string>& endpoints) {
  return command.add_option("--endpoint", endpoints, "Forward target; repeat in index order")
      ->type_name("IP:PORT")
      ->allow_extra_args(false);
}

void AddCreateCommand(CLI::App& alloc, Context& context) {
  struct Options {
    AllocationSpec spec;
    TableOptions tables;
    std::string program_path;
    CallOptions call;
  };
  auto options = std::make_shared<Options>();
  AllocationSpec& spec = options->spec;
  CLI::App& command = *alloc.add_subcommand("create", "Allocate switch memory");
  command
      .add_option("NAME,--name", spec.name, "Label that other commands accept in place of the ID")
      ->check(MakeUtf8Validator());
  command.add_option("--tenant", options->call.tenant, "Owner (operator only; default: default)");
  options->tables.AddTo(command);
  command.add_option("--program", options->program_path, "Take --arrays from this program")
      ->type_name("FILE")
      ->excludes("--arrays", "--table");
  AddEndpointOption(command, spec.endpoints);
  command.add_option("--rack", spec.allowed_racks, "Allowed rack; repeat for several")
      ->transform(MakeUnsignedTransform())
      ->allow_extra_args(false);
  command.add_option("--affinity-group", spec.affinity_group, "Share a rack with this group");
  command.add_option("--anti-affinity-group", spec.anti_affinity_group, "Avoid this group's racks");
  command.add_option("--expected-rate", spec.expected_packets_per_s, "Capsules/s, for placement")
      ->transform(MakeUnsignedTransform());
  command.add_option("--ttl", spec.ttl_s, "Delete after this many idle seconds (default: never)")
      ->transform(MakeUnsignedTransform());
  command.add_option("--shards", spec.shard_count, "Create this many, on distinct switches")
      ->transform(MakeUnsignedTransform());
  command.add_option("--max-words", spec.max_word_count, "Make it elastic, up to this size")
      ->transform(MakeUnsignedTransform());
  AddRequestOptions(command, options->call, /*may_queue=*/true);
  context.SetAction(command, [&context, options]() -> absl::Status {
    Program program;
    if (!options->program_path.empty()) {
      CAPSULE_ASSIGN_OR_RETURN(program, LoadProgram(options->program_path));
    }
    CAPSULE_ASSIGN_OR_RETURN(options->spec.tables,
                             options->tables.MakeTables(program.array_count()));
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    return RunChange(context, *client, options->call, [&](const auto& call, auto callback) {
      client->CreateAllocationAsync(options->spec, call, std::move(callback));
    });
  });
}

void AddResizeCommand(CLI::App& alloc, Context& context) {
  struct Options : AllocationArgument {
    std::vector<uint32_t> row_counts;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = *alloc.add_subcommand("resize", "Change row counts under traffic");
  options->AddTo(command);
  command.add_option("--rows", options->row_counts, "One row count for each table")
      ->transform(MakeUnsignedTransform())
      ->type_name("N[,N...]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  AddRequestOptions(command, options->call, /*may_queue=*/true);
  SetAllocationAction(command, context, *options, [&, options](Client& client, const auto& info) {
    options->call.tenant = info.tenant;
    return RunChange(context, client, options->call, [&](const auto& call, auto callback) {
      client.ResizeAllocationAsync(info.id, options->row_counts, call, std::move(callback));
    });
  });
}

void AddMoveCommand(CLI::App& alloc, Context& context) {
  struct Options : AllocationArgument {
    std::optional<SwitchId> switch_id;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = *alloc.add_subcommand("move", "Move to another switch under traffic");
  options->AddTo(command);
  command
      .add_option("--switch", options->switch_id, "Destination (default: the allocator chooses)")
      ->transform(MakeUnsignedTransform());
  AddRequestOptions(command, options->call, /*may_queue=*/false);
  SetAllocationAction(command, context, *options, [&, options](Client& client, const auto& info) {
    return RunChange(context, client, options->call, [&](const auto& call, auto callback) {
      client.MoveAllocationAsync(info.id, options->switch_id, call, std::move(callback));
    });
  });
}

void AddUpdateCommand(CLI::App& alloc, Context& context) {
  struct Options : AllocationArgument {
    std::vector<std::string> endpoints;
    bool clear_endpoints = false;
    AllocationUpdate update;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = *alloc.add_subcommand("update", "Replace the endpoints or rotate the token");
  options->AddTo(command);
  command.add_flag("--clear-endpoints", options->clear_endpoints, "Remove every endpoint")
      ->excludes(AddEndpointOption(command, options->endpoints));
  command.add_flag("--rotate-token", options->update.rotate_token, "Replace the capsule token");
  AddSecondsOption(command, "--previous-token-ttl", options->update.previous_token_ttl,
                   "How long the replaced token stays valid")
      ->needs("--rotate-token");
  command
      .add_option("--desired-words", options->update.desired_word_count,
                  "The size that an elastic allocation has a use for")
      ->transform(MakeUnsignedTransform());
  AddRequestOptions(command, options->call, /*may_queue=*/false);
  SetAllocationAction(command, context, *options, [&, options](Client& client, const auto& info) {
    AllocationUpdate& update = options->update;
    if (options->clear_endpoints || !options->endpoints.empty())
      update.endpoints = options->endpoints;
    if (!update.endpoints && !update.rotate_token && !update.desired_word_count) {
      return MakeInvalidArgument(
          "pass --endpoint, --clear-endpoints, --rotate-token or --desired-words");
    }
    return RunChange(context, client, options->call, [&](const auto& call, auto callback) {
      client.UpdateAllocationAsync(info.id, update, call, std::move(callback));
    });
  });
}

void AddDeleteCommand(CLI::App& alloc, Context& context) {
  auto options = std::make_shared<AllocationArgument>();
  CLI::App& command = *alloc.add_subcommand("delete", "Free an allocation and its contents");
  options->accepts_shard_set = true;
  options->AddTo(command);
  SetAllocationAction(command, context, *options, [&, options](Client& client, const auto& info) {
    CAPSULE_RETURN_IF_ERROR(client.DeleteAllocation(info.id));
    const std::string id = FormatAllocationId(info.id);
    context.PrintResult({{"id", id}, {"state", "deleted"}}, "deleted " + id);
    return absl::OkStatus();
  });
}

}  // namespace

void AddRequestOptions(CLI::App& command, CallOptions& call, bool may_queue) {
  command.add_option(
      "--request-id", call.request_id,
      "From `capsule request-id`. A repeat with the same ID returns the first result");
  if (!may_queue) return;
  AddSecondsOption(command, "--queue-timeout", call.queue_timeout,
                   "Wait this long for memory instead of being refused");
}

absl::Status AssignRequestId(Client& client, CallOptions& options) {
  if (!options.request_id.empty()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(options.request_id, client.FetchRequestId());
  options.is_request_id_unused = true;
  return absl::OkStatus();
}

absl::Status AddRetryAdvice(const absl::Status& error, const CallOptions& options) {
  if (!absl::IsUnavailable(error)) return error;
  return MakeError(error.code(), "{}; repeat with --request-id {} to apply it only once",
                   GetMessage(error), options.request_id);
}

void AddAllocChangeCommands(CLI::App& alloc, Context& context) {
  AddCreateCommand(alloc, context);
  AddResizeCommand(alloc, context);
  AddMoveCommand(alloc, context);
  AddUpdateCommand(alloc, context);
  AddDeleteCommand(alloc, context);
}

}  // namespace capsule::cli
