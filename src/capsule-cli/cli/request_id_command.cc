// `capsule request-id`.
#include "base/status.h"
#include "cli/commands.h"

namespace capsule::cli {

void AddRequestIdCommand(CLI::App& app, Context& context) {
  CLI::App& command = *app.add_subcommand("request-id", "Print a new ID for --request-id");
  context.SetAction(command, [&context]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    CAPSULE_ASSIGN_OR_RETURN(const std::string request_id, client->FetchRequestId());
    context.PrintResult({{"request_id", request_id}}, request_id);
    return absl::OkStatus();
  });
}

}  // namespace capsule::cli
