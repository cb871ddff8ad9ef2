// The command line of an etcd member, and what its output says about a failure.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <string>
#include <vector>

#include "base/file.h"
#include "capsule/store.pb.h"
#include "fleet/child_process.h"
#include "fleet/fleet_file.h"

namespace capsule::store {

// The member's Unix socket in the data directory, which only file permissions guard. etcd
// serves it with less work than its TLS port, and requires the name to end with a port.
inline constexpr char kMemberSocketName[] = "etcd-socket:0";

// etcd's own default.
inline constexpr uint32_t kDefaultQuotaMib = 2048;

struct EtcdOptions {
  std::string program = "etcd";
  TlsFiles tls;
  // Private to this user. Gets etcd/, etcd.log and kMemberSocketName.
  std::filesystem::path data_directory;
  // The size of the database file at which etcd refuses writes.
  uint32_t quota_mib = kDefaultQuotaMib;

  std::filesystem::path GetMemberDirectory() const { return data_directory / "etcd"; }
  std::filesystem::path GetTokenPath() const { return GetMemberDirectory() / "cluster-token"; }
};

// How a member finds its cluster. A member that has a log takes these from there instead.
struct InitialCluster {
  bool is_new = false;
  // NAME=PEER_URL entries, separated by commas.
  std::string members;
  // Random for each store. etcd derives the IDs of the cluster and its first members from it, and
  // refuses the messages of another cluster. Empty: release 0.2.0 or earlier created the store.
  std::string token{};
  // That of the members which a member without data copies from.
  proto::StoreLineage lineage{};
};

std::string FormatMemberName(uint32_t allocator_id);
std::string FormatUrl(Address address);
std::string FormatMembers(const std::vector<AllocatorConfig>& allocators);

// Renames `path` to `path` + `suffix`, replacing what is there.
absl::Status MoveAside(const std::filesystem::path& path, std::string_view suffix);

// Runs the program. Returns N for etcd 3.N, and fails for a release before 3.4.
absl::StatusOr<int> ReadEtcdMinorVersion(const std::string& program);

ProcessOptions MakeEtcdCommand(const EtcdOptions& options, int minor_version,
                               const AllocatorConfig& config, const InitialCluster& cluster);

struct EtcdFailure {
  // The message that explains it best, in printable ASCII.
  std::string message;
  // etcd says that its data is damaged or has lost entries. Any failure that is not recognized,
  // such as a port in use, says nothing about the data.
  bool is_data_unusable = false;
};

// `output` is that of one run of etcd, which has ended.
EtcdFailure DiagnoseFailure(std::istream& output);

// Returns a descriptor of each socket of the child process `pid`, unless the kernel refuses that.
std::vector<FileDescriptor> DuplicateSockets(pid_t pid);

// Applies ShortenRetransmissionTimeout to each socket of the child process `pid`, because etcd has
// no flag for it. Raft messages leave through accepted connections, which inherit it.
void ShortenRetransmissionTimeouts(pid_t pid);

}  // namespace capsule::store
