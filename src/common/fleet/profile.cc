#include "fleet/profile.h"

#include <cstdlib>

#include "base/file.h"
#include "fleet/toml_reader.h"

namespace capsule {
namespace {

constexpr int kProfileFormatVersion = 1;

}  // namespace

std::filesystem::path ResolveProfilePath(const std::filesystem::path& path) {
  if (!path.empty()) return path;
  const char* variable = std::getenv("CAPSULE_PROFILE");
  if (variable != nullptr && *variable != '\0') return variable;
  return std::filesystem::path(kDefaultStateDirectory) / kProfileFileName;
}

absl::StatusOr<Profile> LoadProfile(const std::filesystem::path& path) {
  const std::filesystem::path resolved = ResolveProfilePath(path);
  const absl::StatusOr<TomlReader> reader = TomlReader::Load(resolved);
  if (absl::IsNotFound(reader.status())) {
    return MakeError(absl::StatusCode::kNotFound,
                     "no profile at {}; start a cluster with `capsule up`, or name a profile with "
                     "--profile or CAPSULE_PROFILE",
                     resolved.string());
  }
  CAPSULE_RETURN_IF_ERROR(reader.status());
  reader->GetInteger("version", kProfileFormatVersion, kFormatVersion, kFormatVersion);
  for (const char* key : {"allocators", "ca_certificate", "credential"}) reader->Require(key);
  Profile profile{reader->GetStrings("allocators"), reader->GetString("ca_certificate"),
                  reader->GetString("credential")};
  if (profile.allocator_addresses.empty()) reader->Fail("allocators", "must not be empty");
  CAPSULE_RETURN_IF_ERROR(reader->Finish());
  return profile;
}

absl::Status SaveProfile(const Profile& profile, const std::filesystem::path& path) {
  return WriteFileAtomically(
      path, fmt::format("version = {}\nallocators = {}\ncredential = {}\nca_certificate = {}\n",
                        kProfileFormatVersion, FormatTomlStrings(profile.allocator_addresses),
                        QuoteTomlString(profile.credential),
                        QuoteTomlString(profile.ca_certificate_pem)));
}

absl::StatusOr<Profile> InitializeFleet(const Fleet& fleet, const std::filesystem::path& path) {
  Profile profile;
  std::vector<uint32_t> allocator_ips;
  for (const AllocatorConfig& allocator : fleet.allocators) {
    allocator_ips.push_back(allocator.api_address.ip);
    profile.allocator_addresses.push_back(allocator.api_address.ToString());
  }
  CAPSULE_RETURN_IF_ERROR(InitializeSecrets(fleet.secrets_directory, allocator_ips));
  CAPSULE_ASSIGN_OR_RETURN(const NodeSecrets node_secrets,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kAllocator));
  CAPSULE_ASSIGN_OR_RETURN(const AllocatorSecrets allocator_secrets,
                           LoadAllocatorSecrets(fleet.secrets_directory));
  profile.ca_certificate_pem = node_secrets.tls.ca_certificate;
  profile.credential = allocator_secrets.operator_credential;
  CAPSULE_RETURN_IF_ERROR(SaveProfile(profile, path));
  return profile;
}

}  // namespace capsule
