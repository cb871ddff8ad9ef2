#include "store/etcd_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>

#include "allocator_limits/limits.h"
#include "base/file.h"
#include "base/status.h"
#include "base/tcp.h"
#include "store/etcd_transport.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

// Parts of the messages with which etcd rejects its data.
constexpr std::array kDataErrors = {
    // Raft: the leader knows of entries that the log no longer has.
    "raft log corrupted, truncated, or lost", "is out of range [",
    // The write-ahead log.
    "crc mismatch", "wal: file not found", "wal: snapshot", "wal: slice bounds",
    "wal: max entry size",
    // The database file.
    "invalid database", "checksum error", "file size too small", "invalid freelist page",
    "invalid page type", "unexpected fault address", "snapshot file doesn't exist",
    "database file is missing", "freepages: failed to get all reachable pages"};

std::vector<std::string> BuildArguments(const EtcdOptions& options, int minor_version,
                                        const AllocatorConfig& config,
                                        const InitialCluster& cluster) {
  const std::string client_url = FormatUrl(config.etcd_client_address);
  const std::string peer_url = FormatUrl(config.etcd_peer_address);
  std::vector<std::string> arguments = {
      options.program,
      "--name=" + FormatMemberName(config.id),
      "--data-dir=" + fs::absolute(options.GetMemberDirectory()).string(),
      fmt::format("--listen-client-urls={},unix://{}", client_url, kMemberSocketName),
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      cluster.is_new ? "--initial-cluster-state=new" : "--initial-cluster-state=existing",
      fmt::format("--quota-backend-bytes={}", uint64_t{options.quota_mib} << 20),
      fmt::format("--max-txn-ops={}", kMaxTransactionOperations),
      // An election takes 200 to 400 ms. See journal/store-failover.md.
      "--heartbeat-interval=20",
      "--election-timeout=200",
      "--pre-vote",
      // Writes are durable in the Raft log. Each commit of the database stalls them for two disk
      // syncs, by default every 100 ms. The limit keeps the buffer that each read copies small.
      "--backend-batch-interval=2s",
      "--backend-batch-limit=500",
      // The default keeps 100,000 entries in memory.
      "--snapshot-count=5000",
      "--max-wals=2",
      // The check refuses membership changes for 5 s after any reconnection. The barrier is
      // stricter.
      "--strict-reconfig-check=false",
      // A source address changes under NAT and on multi-homed hosts. The certificate is still
      // checked. No spelling of this flag is common to 3.5 and 3.7.
      fmt::format("--{}peer-skip-client-san-verification",
                  minor_version < 6 ? "experimental-" : ""),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=warn",
  };
  if (!cluster.members.empty()) arguments.push_back("--initial-cluster=" + cluster.members);
  if (!cluster.token.empty()) arguments.push_back("--initial-cluster-token=" + cluster.token);
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix +
                        "trusted-ca-file=" + fs::absolute(options.tls.ca_certificate).string());
    arguments.push_back(prefix + "cert-file=" + fs::absolute(options.tls.certificate).string());
    arguments.push_back(prefix + "key-file=" + fs::absolute(options.tls.private_key).string());
  }
  return arguments;
}

}  // namespace

std::string FormatMemberName(uint32_t allocator_id) {
  return fmt::format("{}{}", kMemberNamePrefix, allocator_id);
}

std::string FormatUrl(Address address) { return "https://" + address.ToString(); }

std::string FormatMembers(const std::vector<AllocatorConfig>& allocators) {
  std::vector<std::string> entries;
  entries.reserve(allocators.size());
  for (const AllocatorConfig& allocator : allocators) {
    entries.push_back(FormatMemberName(allocator.id) + "=" +
                      FormatUrl(allocator.etcd_peer_address));
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

absl::Status MoveAside(const fs::path& path, std::string_view suffix) {
  const fs::path destination = fs::path(path).concat(suffix);
  std::error_code error;
  fs::remove_all(destination, error);
  fs::rename(path, destination, error);
  if (!error) return absl::OkStatus();
  return MakeError(absl::StatusCode::kInternal, "cannot rename {}: {}", path.string(),
                   error.message());
}

absl::StatusOr<int> ReadEtcdMinorVersion(const std::string& program) {
  ProcessOptions command;
  command.arguments = {program, "--version"};
  const std::string output = RunCommand(command).value_or(CommandResult()).output;
  constexpr std::string_view kPrefix = "etcd Version: 3.";
  int minor_version = 0;
  if (const size_t offset = output.find(kPrefix); offset != std::string::npos) {
    std::from_chars(&output[offset + kPrefix.size()], output.data() + output.size(), minor_version);
  }
  if (minor_version >= 4) return minor_version;
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "cannot run '{}' as etcd 3.4 or later: install the etcd-server package, or pass "
                   "--etcd-program",
                   program);
}

ProcessOptions MakeEtcdCommand(const EtcdOptions& options, int minor_version,
                               const AllocatorConfig& config, const InitialCluster& cluster) {
  ProcessOptions command;
  command.arguments = BuildArguments(options, minor_version, config, cluster);
  command.working_directory = options.data_directory;
  command.log_path = options.data_directory / "etcd.log";
  // Go's scheduler and garbage collector occupy every processor that etcd may use. It needs this
  // many at 2,000 changes/s.
  command.environment = {"GOMAXPROCS=4"};
  // Otherwise Go connects to the other members through the web proxy that the environment names.
  command.environment.insert(command.environment.end(), {"NO_PROXY=*", "no_proxy=*"});
  // etcd takes these as flags, and exits if one repeats a flag of its command line.
  command.excluded_environment_prefix = "ETCD_";
  return command;
}

std::vector<FileDescriptor> DuplicateSockets(pid_t pid) {
  std::vector<FileDescriptor> sockets;
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_socket(error)) continue;
    FileDescriptor socket(static_cast<int>(
        syscall(SYS_pidfd_getfd, process.get(), std::stoi(entry->path().filename()), 0)));
    if (socket.is_open()) sockets.push_back(std::move(socket));
  }
  return sockets;
}

void ShortenRetransmissionTimeouts(pid_t pid) {
  for (const FileDescriptor& socket : DuplicateSockets(pid))
    ShortenRetransmissionTimeout(socket.get());
}

EtcdFailure DiagnoseFailure(std::istream& output) {
  // The first fatal message, or else the first line that is no log record, such as a usage error.
  std::string message;
  for (std::string line; std::getline(output, line);) {
    const auto record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    const auto get_field = [&record](const char* name) {
      return record.contains(name) && record[name].is_string() ? record[name].get<std::string>()
                                                               : "";
    };
    if (get_field("level") == "fatal" || get_field("level") == "panic") {
      message = get_field("msg") + (record.contains("error") ? ": " + get_field("error") : "");
      break;
    }
    const bool is_crash = line.starts_with("panic: ") || line.starts_with("unexpected fault");
    if (is_crash || (message.empty() && !record.is_object())) message = line;
    if (is_crash) break;
  }
  const bool is_data_unusable = std::ranges::any_of(
      kDataErrors, [&](const char* text) { return absl::StrContains(message, text); });
  std::ranges::replace_if(message, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return {message.substr(0, kMaxExitMessageBytes), is_data_unusable};
}

}  // namespace capsule::store
