// capsule-allocator: one replica of the allocator, or a backup of the fleet's store.
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "allocator_limits/malloc_options.h"
#include "base/output_queue.h"
#include "base/process.h"
#include "fleet/logging.h"
#include "replica/replica.h"

// NOLINTNEXTLINE(readability-identifier-naming): jemalloc defines the name.
const char* malloc_conf = capsule::allocator::kMallocOptions;

namespace capsule::replica {
namespace {

// Ends the process without destructors. See Replica.
[[noreturn]] void ExitWithStatus(const absl::Status& status) {
  OutputQueue& log = OutputQueue::GetStandardError();
  if (!status.ok()) log.Append(fmt::format("capsule-allocator: {}\n", GetMessage(status)));
  log.Flush();
  std::fflush(nullptr);
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

absl::Status BackUpStore(const Fleet& fleet, const std::filesystem::path& path) {
  CAPSULE_ASSIGN_OR_RETURN(const auto secrets, LoadAllocatorSecrets(fleet.secrets_directory));
  asio::io_context io_context;
  CAPSULE_ASSIGN_OR_RETURN(const auto store, ConnectToStore(io_context, fleet, secrets, 0));
  absl::StatusOr<size_t> record_count;
  asio::co_spawn(io_context, SaveBackup(*store, fleet, path),
                 [&](const std::exception_ptr&, absl::StatusOr<size_t> result) {
                   record_count = std::move(result);
                   io_context.stop();
                 });
  io_context.run();
  std::FILE* const output = FindNamedDescriptor(path) == STDOUT_FILENO ? stderr : stdout;
  if (record_count.ok())
    fmt::print(output, "Saved {} records to {}\n", *record_count, path.string());
  return record_count.status();
}

absl::Status PrintMonitorPassword(const Fleet& fleet) {
  CAPSULE_ASSIGN_OR_RETURN(const auto secrets, LoadAllocatorSecrets(fleet.secrets_directory));
  fmt::print("{}\n", monitor::DeriveMonitorPassword(secrets));
  return absl::OkStatus();
}

[[noreturn]] void RunReplica(ReplicaOptions options, char** arguments) {
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  Replica replica(std::move(options));
  absl::Status status = replica.Start();
  if (status.ok()) status = replica.Run();
  // See SupervisorOptions::on_exit.
  if (absl::IsAborted(status)) {
    spdlog::warn("store: {}", GetMessage(status));
    OutputQueue::GetStandardError().Flush();
    close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
    execv(program.c_str(), arguments);
  }
  ExitWithStatus(status);
}

int RunMain(int argument_count, char** arguments) {
  CLI::App app("One replica of the Capsule allocator, with its etcd member.");
  ReplicaOptions options;
  std::string fleet_path;
  std::string backup_path;
  app.add_option("--fleet", fleet_path, "The fleet file")->required();
  CLI::Option* id = app.add_option("--id", options.id, "This allocator's ID in the fleet file");
  CLI::Option* data_directory = app.add_option("--data-directory", options.data_directory,
                                               "Holds the etcd member and the audit log");
  id->needs(data_directory);
  app.add_option("--etcd-program", options.etcd_program, "The etcd server")->capture_default_str();
  app.add_option("--store-quota-mib", options.store_quota_mib,
                 "The size at which etcd's database refuses writes")
      ->check(CLI::Range(1, 65536))
      ->capture_default_str();
  app.add_flag("--trust-data-directory", options.trust_data_directory,
               "Start the store from the newest data of a majority of the allocators. Writes that "
               "only the absent ones have are lost");
  app.add_flag("--replace-successor", options.replace_successor,
               "Move this allocator back to an address at which it was replaced");
  app.add_option("--upgrade-without-switches", options.abandoned_switch_ids,
                 "Upgrade a store of release 0.2.1 or earlier although these switches are silent "
                 "or cannot be drained. Their contents can be lost")
      ->delimiter(',');
  app.add_option("--restore", options.restore_path, "Fill an empty store from this backup file");
  app.add_option("--backup", backup_path, "Save the running fleet's store to this file and exit")
      ->excludes(id);
  bool print_password = false;
  app.add_flag("--print-monitor-password", print_password,
               "Print the password of the HTTP user 'monitor' and exit")
      ->excludes(id);
  CLI11_PARSE(app, argument_count, arguments);
  if (backup_path.empty() && !print_password && id->empty()) {
    ExitWithStatus(absl::InvalidArgumentError("give --id and --data-directory, or --backup"));
  }

  ReserveFileDescriptors();
  umask(0077);
  StartLogging("allocator");
  absl::StatusOr<Fleet> fleet = LoadFleet(fleet_path);
  if (!fleet.ok()) ExitWithStatus(fleet.status());
  if (!backup_path.empty()) ExitWithStatus(BackUpStore(*fleet, backup_path));
  if (print_password) ExitWithStatus(PrintMonitorPassword(*fleet));
  options.fleet = *std::move(fleet);
  RunReplica(std::move(options), arguments);
}

}  // namespace
}  // namespace capsule::replica

int main(int argc, char** argv) { return capsule::replica::RunMain(argc, argv); }
