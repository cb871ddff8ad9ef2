// `capsule memcached`.
#include "base/process.h"
#include "base/status.h"
#include "capsule/program.h"
#include "cli/commands.h"
#include "memcached/front_end.h"

namespace capsule::cli {
namespace {

// The allocation of a front end that was killed is reclaimed after this long.
constexpr uint32_t kAllocationTtlS = 600;
constexpr std::chrono::seconds kKeepAliveInterval{30};

struct MemcachedArguments {
  std::string listen_address = "127.0.0.1:11212";
  std::string origin_address;
  std::string tenant;
  uint64_t word_count = 262144;
  uint32_t item_bytes = memcached::kMaxCachedDataBytes;
  uint32_t max_age_s = memcached::FrontEndOptions().max_age.count();
  memcached::FrontEndOptions options;
};

// A cache holds no data of its own, so every new epoch is adopted.
void HandleNotices(Client& client, const Allocation& allocation, const Context& context) {
  while (const std::optional<Notice> notice = client.WaitForNotice({})) {
    context.PrintProgress(fmt::format("cache {} in epoch {}: {}", GetNoticeKindName(notice->kind),
                                      notice->epoch, EscapeControlCharacters(notice->reason)));
    if (notice->kind == NoticeKind::kLost) allocation.AdoptEpoch(notice->epoch);
  }
}

absl::Status Serve(Client& client, const Allocation& allocation,
                   const memcached::FrontEndOptions& options, const sigset_t& stop_signals,
                   Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open());
  context.PrintProgress("Locking the origin, which takes 1 s, or 6 s after a killed front end");
  CAPSULE_ASSIGN_OR_RETURN(const auto front_end, memcached::FrontEnd::Start(allocation, options));
  const std::string address = front_end->address().ToString();
  const std::string id = FormatAllocationId(allocation.GetId());
  context.PrintResult({{"address", address}, {"allocation_id", id}},
                      fmt::format("listening on {}, cache in allocation {}", address, id));
  const Program empty_program;
  constexpr timespec kNoticeInterval = {.tv_sec = 0, .tv_nsec = 50'000'000};
  TimePoint next_keep_alive = Clock::now();
  while (sigtimedwait(&stop_signals, nullptr, &kNoticeInterval) < 0) {
    CAPSULE_RETURN_IF_ERROR(front_end->GetStatus());
    HandleNotices(client, allocation, context);
    if (Clock::now() < next_keep_alive) continue;
    channel->Call(allocation, empty_program, {});
    next_keep_alive = Clock::now() + kKeepAliveInterval;
  }
  return absl::OkStatus();
}

absl::Status RunMemcached(const MemcachedArguments& arguments, Context& context) {
  const sigset_t stop_signals = BlockStopSignals();
  ReserveFileDescriptors();
  memcached::FrontEndOptions options = arguments.options;
  options.max_age = std::chrono::seconds(arguments.max_age_s);
  CAPSULE_ASSIGN_OR_RETURN(options.listen_address, Address::Parse(arguments.listen_address));
  CAPSULE_ASSIGN_OR_RETURN(options.origin_address, Address::Parse(arguments.origin_address));
  const uint32_t value_bytes = arguments.item_bytes + sizeof(memcached::ItemHeader);
  CAPSULE_ASSIGN_OR_RETURN(
      const auto tables,
      services::Cache::MakeTables(arguments.word_count, {.value_bytes = value_bytes}));
  CAPSULE_RETURN_IF_ERROR(memcached::FrontEnd::CheckOrigin(options.origin_address));
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(
      const Allocation allocation,
      client->CreateAllocation({.name = "memcached " + arguments.origin_address,
                                .tables = tables,
                                .ttl_s = kAllocationTtlS},
                               {.tenant = arguments.tenant}));
  absl::Status status = Serve(*client, allocation, options, stop_signals, context);
  if (const absl::Status deletion = client->DeleteAllocation(allocation.GetId());
      !absl::IsNotFound(deletion)) {
    status.Update(deletion);
  }
  return status;
}

}  // namespace

void AddMemcachedCommand(CLI::App& app, Context& context) {
  const auto arguments = std::make_shared<MemcachedArguments>();
  CLI::App& command = *app.add_subcommand(
      "memcached", "Serve the memcached protocol from a switch cache in front of a memcached");
  command.option_defaults()->always_capture_default();
  command.add_option("--origin", arguments->origin_address, "IPv4:port of memcached 1.6 or later")
      ->required();
  command.add_option("--listen", arguments->listen_address, "IPv4:port for clients");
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
