// The `capsule` command.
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
  AddAsmCommand(app, context);
  AddRunCommand(app, context);

  // Operator calls.
  AddTenantCommands(app, context);
  AddSwitchCommands(app, context);
  AddLedgerCommands(app, context);

  // Services.
  AddMemcachedCommand(app, context);

  // Load generation.
  AddBenchCommand(app, context);
}

int Run(int argc, char** argv) {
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
    context.PrintError(
        absl::InvalidArgumentError(std::string(error.what()) + "; run with --help for the usage"));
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
