#include "security/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>

#include "base/file.h"
#include "capsule/address.h"
#include "security/certificates.h"
#include "security/crypto.h"

namespace capsule {
namespace {

using Path = std::filesystem::path;

constexpr char kDatagramKeyFile[] = "datagram.key";
constexpr char kCredentialKeyFile[] = "credential.key";
constexpr char kOperatorCredentialFile[] = "operator.credential";
constexpr int64_t kMinCaExtensionS = 86'400;

Path GetRoleDirectory(const Path& directory, NodeRole role) {
  return directory / (role == NodeRole::kAllocator ? "allocator" : "switch");
}

TlsFiles GetTlsFiles(const Path& role_directory, const std::string& name) {
  return {role_directory / (name + "-ca.pem"), role_directory / (name + ".pem"),
          role_directory / (name + ".key")};
}

absl::StatusOr<std::string> ReadPrivateFile(const Path& path) {
  struct stat file_status{};
  if (stat(path.c_str(), &file_status) != 0) {
    return MakeErrnoError("cannot read {} (create the secrets with `capsule fleet init`)",
                          path.string());
  }
  if ((file_status.st_mode & S_IRWXO) != 0) {
    return MakeError(absl::StatusCode::kPermissionDenied,
                     "{} has mode {:04o} and is accessible to other users; run chmod 600 on it",
                     path.string(), file_status.st_mode & ALLPERMS);
  }
  return ReadFile(path);
}

absl::StatusOr<std::string> ReadHexKey(const Path& path) {
  CAPSULE_ASSIGN_OR_RETURN(std::string text, ReadPrivateFile(path));
  absl::StripAsciiWhitespace(&text);
  if (text.size() != 2 * kMacKeyBytes || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return MakeInvalidArgument("{} must hold {} hexadecimal digits", path.string(),
                               2 * kMacKeyBytes);
  }
  return absl::HexStringToBytes(text);
}

absl::StatusOr<std::string> GenerateHexKey() {
  return EncodeHex(GenerateRandomBytes(kMacKeyBytes)) + "\n";
}

absl::StatusOr<std::string> ReadOrCreate(
    const Path& path, const std::function<absl::StatusOr<std::string>()>& generate) {
  if (access(path.c_str(), F_OK) == 0) return ReadPrivateFile(path);
  CAPSULE_ASSIGN_OR_RETURN(std::string contents, generate());
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(path, contents));
  return contents;
}

absl::StatusOr<CertificateAuthority> CreateOrRenewAuthority(const Path& directory,
                                                            const std::string& name) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string key,
                           ReadOrCreate(directory / (name + "-ca.key"), GeneratePrivateKey));
  const auto create = [&] { return CreateCaCertificate("Capsule " + name + " CA", key); };
  const Path path = directory / (name + "-ca.pem");
  CAPSULE_ASSIGN_OR_RETURN(const std::string current, ReadOrCreate(path, create));
  // Both have the same name and key, so each verifies the certificates that the other has issued.
  CAPSULE_ASSIGN_OR_RETURN(const std::string renewed, create());
  CAPSULE_ASSIGN_OR_RETURN(const int64_t current_expiry_unix_s, FindFirstExpiry({current}));
  CAPSULE_ASSIGN_OR_RETURN(const int64_t renewed_expiry_unix_s, FindFirstExpiry({renewed}));
  if (renewed_expiry_unix_s - current_expiry_unix_s < kMinCaExtensionS) {
    return CertificateAuthority{current, key};
  }
  // Fails if the key is not the CA's.
  CAPSULE_RETURN_IF_ERROR(IssueCertificate({current, key}, {name, {name}, {}}, key).status());
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(path, renewed));
  return CertificateAuthority{renewed, key};
}

// The private key is kept, so a reader never sees a certificate and a key that do not match.
absl::Status IssueIdentity(const CertificateAuthority& authority, const CertificateSubject& subject,
                           const TlsFiles& files) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string key,
                           ReadOrCreate(files.private_key, GeneratePrivateKey));
  CAPSULE_ASSIGN_OR_RETURN(const std::string certificate,
                           IssueCertificate(authority, subject, key));
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(files.ca_certificate, authority.certificate));
  return WriteFileAtomically(files.certificate, certificate);
}

// A host that has only a copy of its role's directory must not replace the fleet's CA.
absl::Status CheckAuthorityIsPresent(const Path& directory) {
  if (access((directory / "authority" / "node-ca.key").c_str(), F_OK) == 0) return {};
  for (const NodeRole role : {NodeRole::kSwitch, NodeRole::kAllocator}) {
    const Path certificate = GetTlsFiles(GetRoleDirectory(directory, role), "node").certificate;
    if (access(certificate.c_str(), F_OK) != 0) continue;
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "{} has certificates but not the CA that issued them; initialize the fleet "
                     "on the host that has the authority directory",
                     directory.string());
  }
  return {};
}

// These cannot be issued again, so they are created only before the node CA's key.
absl::Status CreateFleetKeys(const Path& authority_directory, const Path& allocator_directory) {
  const bool is_renewal = access((authority_directory / "node-ca.key").c_str(), F_OK) == 0;
  const std::pair<Path, absl::StatusOr<std::string> (*)()> keys[] = {
      {allocator_directory / kCredentialKeyFile, GenerateHexKey},
      {authority_directory / kDatagramKeyFile, GenerateHexKey},
      {authority_directory / "etcd-ca.key", GeneratePrivateKey}};
  for (const auto& [path, generate] : keys) {
    if (is_renewal && access(path.c_str(), F_OK) != 0) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "{} is missing, and the running fleet would not accept a new one; copy the "
                       "directory {} back to this host first",
                       path.string(), path.parent_path().string());
    }
    CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
    CAPSULE_RETURN_IF_ERROR(ReadOrCreate(path, generate).status());
  }
  return {};
}

}  // namespace

absl::Status InitializeSecrets(const Path& directory, const std::vector<uint32_t>& allocator_ips) {
  const Path authority_directory = directory / "authority";
  const Path allocator_directory = GetRoleDirectory(directory, NodeRole::kAllocator);
  CAPSULE_RETURN_IF_ERROR(CheckAuthorityIsPresent(directory));
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  CAPSULE_RETURN_IF_ERROR(CreateFleetKeys(authority_directory, allocator_directory));
  CAPSULE_ASSIGN_OR_RETURN(const auto node_ca, CreateOrRenewAuthority(authority_directory, "node"));
  CAPSULE_ASSIGN_OR_RETURN(const auto etcd_ca, CreateOrRenewAuthority(authority_directory, "etcd"));
  CAPSULE_ASSIGN_OR_RETURN(const std::string datagram_key,
                           ReadPrivateFile(authority_directory / kDatagramKeyFile));

  const std::pair<NodeRole, CertificateSubject> kSubjects[] = {
      {NodeRole::kSwitch, {kSwitchServerName, {kSwitchServerName}, {}}},
      {NodeRole::kAllocator, {kAllocatorServerName, {kAllocatorServerName}, allocator_ips}}};
  for (const auto& [role, subject] : kSubjects) {
    const Path role_directory = GetRoleDirectory(directory, role);
    CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(role_directory));
    CAPSULE_RETURN_IF_ERROR(IssueIdentity(node_ca, subject, GetTlsFiles(role_directory, "node")));
    CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(role_directory / kDatagramKeyFile, datagram_key));
  }

  // etcd compares a peer's source address with its certificate, and a connection to any address in
  // 127.0.0.0/8 has the source 127.0.0.1.
  CertificateSubject etcd_subject{"etcd.capsule", {}, allocator_ips};
  etcd_subject.ips.push_back(INADDR_LOOPBACK);
  CAPSULE_RETURN_IF_ERROR(
      IssueIdentity(etcd_ca, etcd_subject, GetTlsFiles(allocator_directory, "etcd")));
  return ReadOrCreate(allocator_directory / kOperatorCredentialFile, GenerateHexKey).status();
}

absl::StatusOr<TlsIdentity> LoadTlsIdentity(const TlsFiles& files) {
  TlsIdentity identity;
  CAPSULE_ASSIGN_OR_RETURN(identity.private_key, ReadPrivateFile(files.private_key));
  CAPSULE_ASSIGN_OR_RETURN(identity.certificate, ReadFile(files.certificate));
  CAPSULE_ASSIGN_OR_RETURN(identity.ca_certificate, ReadFile(files.ca_certificate));
  CAPSULE_ASSIGN_OR_RETURN(identity.expiry_unix_s,
                           FindFirstExpiry({identity.certificate, identity.ca_certificate}));
  return identity;
}

absl::StatusOr<NodeSecrets> LoadNodeSecrets(const Path& directory, NodeRole role) {
  const Path role_directory = GetRoleDirectory(directory, role);
  NodeSecrets secrets;
  CAPSULE_ASSIGN_OR_RETURN(secrets.tls, LoadTlsIdentity(GetTlsFiles(role_directory, "node")));
  CAPSULE_ASSIGN_OR_RETURN(secrets.datagram_key, ReadHexKey(role_directory / kDatagramKeyFile));
  return secrets;
}

absl::StatusOr<AllocatorSecrets> LoadAllocatorSecrets(const Path& directory) {
  const Path role_directory = GetRoleDirectory(directory, NodeRole::kAllocator);
  AllocatorSecrets secrets;
  CAPSULE_ASSIGN_OR_RETURN(const std::string credential,
                           ReadHexKey(role_directory / kOperatorCredentialFile));
  secrets.operator_credential = EncodeHex(credential);
  CAPSULE_ASSIGN_OR_RETURN(secrets.credential_key, ReadHexKey(role_directory / kCredentialKeyFile));
  secrets.etcd = GetTlsFiles(role_directory, "etcd");
  return secrets;
}

}  // namespace capsule
