// capsule tenant create|update|suspend|resume|delete|show|list|export-profiles.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "base/file.h"
#include "base/status.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "fleet/profile.h"

namespace capsule::cli {
namespace {

// An update of a tenant takes about 0.3 s.
constexpr size_t kMaxConcurrentExports = 64;

struct TenantOptions {
  std::string name;
  TenantUpdate update;
  std::string output_profile_path;
};

std::string FormatTenants(const std::vector<TenantInfo>& tenants) {
  const auto format_limit = [](uint64_t limit) {
    return limit == 0 ? "unlimited" : std::to_string(limit);
  };
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "ID", "QUOTA WORDS", "MAX CAPSULES/S", "NETWORKS", "STATE"}};
  if (!tenants.empty() && tenants.front().usage) {
    rows.back().insert(rows.back().end(), {"WORDS", "WORD-HOURS", "CAPSULES", "GAPS"});
  }
  for (const TenantInfo& tenant : tenants) {
    rows.push_back({tenant.name, std::to_string(tenant.id), format_limit(tenant.quota_words),
                    format_limit(tenant.max_packets_per_s),
                    fmt::to_string(fmt::join(tenant.allowed_networks, ",")),
                    tenant.suspended ? "suspended" : "active"});
    if (!tenant.usage) continue;
    rows.back().insert(
        rows.back().end(),
        {std::to_string(tenant.usage->word_count), fmt::format("{:.3f}", tenant.usage->word_hours),
         std::to_string(tenant.usage->capsule_count), std::to_string(tenant.usage->gap_count)});
  }
  return FormatColumns(rows);
}

absl::Status CheckOutputPath(Context& context, const std::string& path) {
  std::error_code ignored;
  if (std::filesystem::equivalent(path, ResolveProfilePath(context.GetProfilePath()), ignored)) {
    return MakeInvalidArgument("{} is the operator's profile; choose another path", path);
  }
  return absl::OkStatus();
}

absl::Status SaveTenantProfile(Context& context, const std::string& credential,
                               const std::string& path) {
  CAPSULE_ASSIGN_OR_RETURN(const ClientOptions options, context.LoadClientOptions());
  context.ReserveOutputPath(path);
  return SaveProfile({options.allocator_addresses, options.ca_certificate_pem, credential}, path);
}

// A tenant's name may contain any character, so one that is no portable file name is not used.
std::string GetProfileFileName(const TenantInfo& tenant) {
  const auto is_portable = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  const bool uses_name =
      absl::ascii_isalnum(tenant.name[0]) && std::ranges::all_of(tenant.name, is_portable);
  return uses_name ? tenant.name + ".toml" : fmt::format("_{}.toml", tenant.id);
}

absl::Status ExportProfiles(Context& context, const std::filesystem::path& directory) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(const auto tenants, client->ListTenants());
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  std::vector<std::future<absl::StatusOr<TenantCredential>>> calls;
  Json paths = Json::object();
  for (size_t index = 0; index < tenants.size(); ++index) {
    while (calls.size() < std::min(index + kMaxConcurrentExports, tenants.size())) {
      const std::string& name = tenants[calls.size()].name;
      calls.push_back(std::async(std::launch::async,
                                 [&client, &name] { return client->UpdateTenant(name, {}); }));
    }
    absl::StatusOr<TenantCredential> answer = calls[index].get();
    // The tenant was deleted after the list.
    if (absl::IsNotFound(answer.status())) continue;
    CAPSULE_ASSIGN_OR_RETURN(const TenantCredential result, std::move(answer));
    const std::string path = directory / GetProfileFileName(result.tenant);
    CAPSULE_RETURN_IF_ERROR(CheckOutputPath(context, path));
    // The tenant's name chose the path, and could be that of the fleet file.
    if (std::error_code ignored;
        std::filesystem::exists(path, ignored) && !LoadProfile(path).ok()) {
      return MakeInvalidArgument("{} exists and is no profile; choose another directory", path);
    }
    CAPSULE_RETURN_IF_ERROR(SaveTenantProfile(context, result.credential, path));
    paths[result.tenant.name] = path;
  }
  context.PrintResult({{"profiles", paths}},
                      fmt::format("wrote {} profiles to {}", paths.size(), directory.string()));
  return absl::OkStatus();
}

absl::Status ChangeTenant(Context& context, const TenantOptions& options, bool is_new) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_RETURN_IF_ERROR(CheckOutputPath(context, options.output_profile_path));
  CAPSULE_ASSIGN_OR_RETURN(const TenantCredential result,
                           is_new ? client->CreateTenant(options.name, options.update.limits)
                                  : client->UpdateTenant(options.name, options.update));

  Json object = ToJson(result.tenant);
  std::string text = FormatTenants({result.tenant});
  if (!options.output_profile_path.empty()) {
    const absl::Status saved =
        SaveTenantProfile(context, result.credential, options.output_profile_path);
    if (!saved.ok()) {
      return MakeError(saved.code(),
                       "{}; the tenant is stored, so run `capsule tenant update --output-profile`",
                       GetMessage(saved));
    }
    object["profile"] = options.output_profile_path;
    text += "wrote the tenant's profile to " + options.output_profile_path;
  } else if (is_new || options.update.rotate_credential) {
    object["credential"] = result.credential;
    text += "credential: " + result.credential;
  }
  context.PrintResult(object, text);
  return absl::OkStatus();
}

void AddChangeCommand(CLI::App& parent, Context& context, const char* name, const char* description,
                      bool is_new) {
  auto options = std::make_shared<TenantOptions>();
  TenantLimits& limits = options->update.limits;
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("NAME", options->name, "Tenant name")->check(MakeUtf8Validator())->required();
  command
      .add_option("--quota-words", limits.quota_words,
                  "Limit on all allocations; 0: none. A new "
                  "tenant's default is the memory of one switch")
      ->transform(MakeUnsignedTransform(UINT64_MAX));
  command.add_option("--max-rate", limits.max_packets_per_s, "Capsules/s on each switch")
      ->transform(MakeUnsignedTransform());
  command.add_option("--network", limits.allowed_networks, "Clients and endpoints; repeatable")
      ->type_name("CIDR")
      ->allow_extra_args(false);
  command
      .add_option("--output-profile", options->output_profile_path,
                  "Write a profile with the tenant's credential")
      ->type_name("FILE");
  if (!is_new) {
    command.add_flag("--rotate-credential", options->update.rotate_credential,
                     "Invalidate every earlier credential");
  }
  context.SetAction(
      command, [&context, options, is_new] { return ChangeTenant(context, *options, is_new); });
}

using TenantAction = std::function<absl::Status(Context&, Client&, const std::string& name)>;

void AddNamedCommand(CLI::App& parent, Context& context, const char* command_name,
                     const char* description, TenantAction action) {
  auto name = std::make_shared<std::string>();
  CLI::App& command = *parent.add_subcommand(command_name, description);
  command.add_option("NAME", *name, "Tenant name")->check(MakeUtf8Validator())->required();
  context.SetAction(command, [&context, name, action = std::move(action)]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    return action(context, *client, *name);
  });
}

absl::Status ShowTenant(Context& context, Client& client, const std::string& name) {
  CAPSULE_ASSIGN_OR_RETURN(const TenantInfo tenant, client.GetTenant(name));
  context.PrintResult(ToJson(tenant), FormatTenants({tenant}));
  return absl::OkStatus();
}

absl::Status SetSuspension(bool suspended, Context& context, Client& client,
                           const std::string& name) {
  CAPSULE_ASSIGN_OR_RETURN(const auto result, client.UpdateTenant(name, {.suspended = suspended}));
  context.PrintResult(ToJson(result.tenant), FormatTenants({result.tenant}));
  return absl::OkStatus();
}

absl::Status DeleteTenant(Context& context, Client& client, const std::string& name) {
  CAPSULE_ASSIGN_OR_RETURN(const TenantInfo tenant, client.GetTenant(name));
  const Json usage = ToJson(tenant)["usage"];
  // The deletion ends the totals, and the command may end before it learns the outcome.
  context.PrintProgress(fmt::format("Usage of tenant {}: {}", name, usage.dump()));
  absl::Status status = client.DeleteTenant(name);
  if (absl::IsUnavailable(status) || absl::IsUnknown(status)) {
    return MakeError(status.code(), "{}; if the tenant is deleted, its final usage is {}",
                     GetMessage(status), usage.dump());
  }
  CAPSULE_RETURN_IF_ERROR(status);
  context.PrintResult({{"name", name}, {"deleted", true}, {"usage", usage}},
                      FormatTenants({tenant}) + "deleted tenant " + name);
  return absl::OkStatus();
}

}  // namespace

void AddTenantCommands(CLI::App& app, Context& context) {
  CLI::App& tenant = *app.add_subcommand("tenant", "Manage tenants and their credentials");
  tenant.require_subcommand(1);
  AddChangeCommand(tenant, context, "create", "Create a tenant", /*is_new=*/true);
  AddChangeCommand(tenant, context, "update", "Change limits or the credential", /*is_new=*/false);

  AddNamedCommand(tenant, context, "suspend",
                  "Refuse a tenant's capsules and changes, and keep its memory",
                  std::bind_front(SetSuspension, true));
  AddNamedCommand(tenant, context, "resume", "End a suspension",
                  std::bind_front(SetSuspension, false));
  AddNamedCommand(tenant, context, "delete", "Delete a tenant that has no allocations",
                  DeleteTenant);
  AddNamedCommand(tenant, context, "show", "Show a tenant's limits and usage", ShowTenant);

  CLI::App& export_command = *tenant.add_subcommand(
      "export-profiles", "Write each tenant's profile, with its current credential");
  const CLI::Option* directory =
      export_command.add_option("DIRECTORY", "For the files NAME.toml")->required();
  context.SetAction(export_command, [&context, directory] {
    return ExportProfiles(context, directory->as<std::string>());
  });

  context.SetAction(*tenant.add_subcommand("list", "List tenants"), [&context]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
    CAPSULE_ASSIGN_OR_RETURN(auto tenants, client->ListTenants());
    std::ranges::sort(tenants, {}, &TenantInfo::name);
    context.PrintResult({{"tenants", ToJson(tenants)}}, FormatTenants(tenants));
    return absl::OkStatus();
  });
}

}  // namespace capsule::cli
