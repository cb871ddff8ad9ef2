// Client profiles: what a client needs to reach a fleet, in one self-contained TOML file.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "fleet/fleet_file.h"

namespace capsule {

inline constexpr char kDefaultStateDirectory[] = ".capsule";
inline constexpr char kProfileFileName[] = "profile.toml";
// The tenant of what an operator credential creates without naming one.
inline constexpr char kDefaultTenantName[] = "default";
// Every credential starts with it, except the operator's.
inline constexpr char kTenantCredentialPrefix[] = "tenant.";

struct Profile {
  std::vector<std::string> allocator_addresses;
  std::string ca_certificate_pem;
  std::string credential;
};

// `path` unless it is empty, else $CAPSULE_PROFILE, else ./.capsule/profile.toml.
std::filesystem::path ResolveProfilePath(const std::filesystem::path& path);

// Reads ResolveProfilePath(path).
absl::StatusOr<Profile> LoadProfile(const std::filesystem::path& path);

// The file has mode 0600.
absl::Status SaveProfile(const Profile& profile, const std::filesystem::path& path);

// Creates the fleet's secrets where they are missing, and saves the operator's profile to `path`.
absl::StatusOr<Profile> InitializeFleet(const Fleet& fleet, const std::filesystem::path& path);

}  // namespace capsule
