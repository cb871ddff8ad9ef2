// The secrets directory of a fleet. Directories have mode 0700 and files 0600.
//
//   authority/   CA keys. Needed only to issue certificates; no node reads them.
//   switch/      What a switch host needs.
//   allocator/   What an allocator host needs.
//
// etcd has a CA of its own, so a switch's certificate cannot reach the store.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace capsule {

enum class NodeRole { kSwitch, kAllocator };

// The common name and DNS name in each role's certificate. A gRPC client verifies the allocator
// name (ChannelArguments::SetSslTargetNameOverride), whichever address it dials.
inline constexpr char kAllocatorServerName[] = "allocator.capsule";
inline constexpr char kSwitchServerName[] = "switch.capsule";

// PEM text. The certificate is valid for both ends of a connection.
struct TlsIdentity {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
  // The earlier of the two certificates' ends of validity.
  int64_t expiry_unix_s = 0;
};

// Paths of PEM files.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

struct NodeSecrets {
  // For the message bus and, on an allocator, the gRPC server.
  TlsIdentity tls;
  // 32 bytes.
  std::string datagram_key;
};

struct AllocatorSecrets {
  // The bearer credential of the operator. Printable ASCII.
  std::string operator_credential;
  // 32 bytes, equal on all replicas, for deriving tenant credentials with ComputeMac().
  std::string credential_key;
  // For the client and peer listeners of the supervised etcd members, and for their clients. Valid
  // for every allocator's IP address and for 127.0.0.1.
  TlsFiles etcd;
};

// Creates whatever is missing in `directory`, and issues the node and etcd certificates anew, the
// latter for `allocator_ips`. A CA that is older than a day is extended. Keys and credentials are
// kept, so nodes and clients that have earlier certificates go on working until those expire.
absl::Status InitializeSecrets(const std::filesystem::path& directory,
                               const std::vector<uint32_t>& allocator_ips);

// These fail when a private file is accessible to other users.
absl::StatusOr<NodeSecrets> LoadNodeSecrets(const std::filesystem::path& directory, NodeRole role);
absl::StatusOr<AllocatorSecrets> LoadAllocatorSecrets(const std::filesystem::path& directory);

absl::StatusOr<TlsIdentity> LoadTlsIdentity(const TlsFiles& files);

}  // namespace capsule
