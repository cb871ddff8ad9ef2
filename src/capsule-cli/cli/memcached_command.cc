// `capsule memcached`.
#include "base/process.h"
#include "base/status.h"
#include "cli/commands.h"
#include "memcached/allocation_keeper.h"
#include "services/tables.h"

namespace capsule::cli {
namespace {

struct MemcachedArguments {
  std::string listen_address = "127.0.0.1:11212";
  std::string origin_address;
  std::string tenant;
  uint64_t word_count = 524288;
  uint32_t item_bytes = memcached::kMaxCachedDataBytes;
  uint32_t max_age_s = memcached::FrontEndOptions().max_age.count();
  memcached::FrontEndOptions options;
};

absl::Status Serve(const memcached::FrontEnd& front_end, memcached::AllocationKeeper& keeper,
                   const sigset_t& stop_signals, Context& context) {
  keeper.Maintain();
  const std::string address = front_end.address().ToString();
  Json result = {{"address", address}, {"allocation_id", nullptr}};
  std::string cache_text = "no cache yet";
  if (!front_end.GetTunnelReason().empty()) {
    cache_text = fmt::format("no cache, because the origin {}", front_end.GetTunnelReason());
  } else if (keeper.allocation()) {
    const std::string id = FormatAllocationId(keeper.allocation().GetId());
    result["allocation_id"] = id;
    cache_text = "cache in allocation " + id;
  }
  context.PrintResult(result, fmt::format("listening on {}, {}", address, cache_text));
  constexpr timespec kMaintenanceInterval = {.tv_sec = 0, .tv_nsec = 50'000'000};
  while (sigtimedwait(&stop_signals, nullptr, &kMaintenanceInterval) < 0) {
    CAPSULE_RETURN_IF_ERROR(front_end.GetStatus());
    front_end.CloseIdleClients();
    keeper.Maintain();
  }
  return absl::OkStatus();
}

absl::Status RunMemcached(const MemcachedArguments& arguments, Context& context) {
  const sigset_t stop_signals = BlockStopSignals();
  ReserveFileDescriptors();
  context.EnableOutputQueues();
  memcached::FrontEndOptions options = arguments.options;
  options.max_age = std::chrono::seconds(arguments.max_age_s);
  CAPSULE_ASSIGN_OR_RETURN(options.listen_address, Address::Resolve(arguments.listen_address));
  CAPSULE_ASSIGN_OR_RETURN(options.origin_address, Address::Resolve(arguments.origin_address));
  const uint32_t value_bytes = std::min<uint32_t>(
      arguments.item_bytes + sizeof(memcached::ItemHeader), services::kMaxCacheValueBytes);
  CAPSULE_ASSIGN_OR_RETURN(
      options.tables,
      services::MakeCacheTables(arguments.word_count, {{.value_bytes = value_bytes}}));
  context.PrintProgress("Locking the origin, which takes 1 s");
  CAPSULE_ASSIGN_OR_RETURN(const auto front_end, memcached::FrontEnd::Start(options));
  memcached::AllocationKeeper keeper(
      *front_end,
      {options.origin_address, options.tables, arguments.tenant,
       [&] { return context.LoadClientOptions(); },
       [&](const std::string& line) { context.PrintProgress(EscapeControlCharacters(line)); }});
  absl::Status status = Serve(*front_end, keeper, stop_signals, context);
  status.Update(keeper.DeleteAllocation());
  return status;
}

}  // namespace

void AddMemcachedCommand(CLI::App& app, Context& context) {
  const auto arguments = std::make_shared<MemcachedArguments>();
  CLI::App& command = *app.add_subcommand(
      "memcached", "Serve the memcached protocol from a switch cache in front of a memcached");
  command.option_defaults()->always_capture_default();
  command
      .add_option("--origin", arguments->origin_address, "HOST:PORT of memcached 1.6.10 or later")
      ->required();
  command.add_option("--listen", arguments->listen_address, "HOST:PORT for clients");
  command.add_option("--tenant", arguments->tenant, "Owner of the cache, for an operator profile");
  command.add_option("--words", arguments->word_count, "Size of the cache in 64-bit words");
  command.add_option("--item-bytes", arguments->item_bytes, "Largest item that the switch holds")
      ->check(CLI::Range(0U, memcached::kMaxCachedDataBytes));
  command
      .add_option("--admission-probability", arguments->options.cache.admission_probability,
                  "Fraction of keys that are cached on their first read")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--max-age", arguments->max_age_s, "Seconds until an item is read again");
  command.add_option("--max-connections", arguments->options.max_connection_count, "Client limit")
      ->check(CLI::PositiveNumber);
  command.add_option("--threads", arguments->options.thread_count, "Worker thread count");
  command
      .add_option("--busy-poll-us", arguments->options.busy_poll_us,
                  "Longest poll before a worker sleeps. 0: never poll")
      ->check(CLI::Range(0, 1'000'000));
  context.SetAction(command, [arguments, &context] { return RunMemcached(*arguments, context); });
}

}  // namespace capsule::cli
