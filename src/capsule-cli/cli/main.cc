// The `capsule` command.
#include <fmt/format.h>

#include <csignal>

#include "base/status.h"
#include "cli/commands.h"

namespace capsule::cli {
namespace {

constexpr int kUsageExitCode = 2;

void AddCommands(CLI::App& app, Context& context) {
  // Cluster life cycle.
  AddClusterCommands(app, context);
  AddStatusCommand(app, context);
  AddFleetCommands(app, context);

  // Allocations and programs.
  AddAllocCommands(app, context);
  AddRequestIdCommand(app, context);
  AddAsmCommand(app, context);
  AddRunCommand(app, context);

  // Operator calls.
  AddTenantCommands(app, context);
  AddSwitchCommands(app, context);
  AddLedgerCommands(app, context);

  // Services.
  AddBalancerCommands(app, context);
  AddCacheCommands(app, context);
  AddMemcachedCommand(app, context);

  // Load generation.
  AddBenchCommand(app, context);
}

absl::Status MakeUsageError(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string path = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  if (names.empty()) return MakeInvalidArgument("{}; see `{} --help`", error.what(), path);
  const std::vector<std::string> unparsed = app.remaining(/*recurse=*/true);
  const bool is_unknown = !unparsed.empty() && !unparsed[0].starts_with('-');
  return MakeInvalidArgument(
      "{}; the subcommands of `{}` are {} (see --help)",
      is_unknown ? fmt::format("unknown subcommand \"{}\"", unparsed[0]) : error.what(), path,
      fmt::join(names, ", "));
}

int Run(int argc, char** argv) {
  // A write beyond the file size limit then fails with an error. Unlike SIG_IGN, a handler is not
  // inherited by the program of `capsule exec`.
  std::signal(SIGXFSZ, [](int) {});
  CLI::App app("Capsule: programmable switch memory for many tenants", "capsule");
  app.set_version_flag("--version", CAPSULE_VERSION);
  app.require_subcommand(0, 1);
  Context context;
  context.AddGlobalOptions(app);
  AddCommands(app, context);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    context.PrintError(MakeUsageError(app, error));
    return kUsageExitCode;
  }
  if (app.get_subcommands().empty()) {
    context.PrintProgress(app.help());
    return kUsageExitCode;
  }
  return context.RunAction();
}

}  // namespace
}  // namespace capsule::cli

int main(int argc, char** argv) { return capsule::cli::Run(argc, argv); }
