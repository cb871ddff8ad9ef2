// The fleet file: every node of a fleet and its addresses. docs/deployment.md gives the format.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/address.h"
#include "capsule/limits.h"
#include "security/secrets.h"

namespace capsule {

inline constexpr uint32_t kMaxAllocatorCount = 9;
inline constexpr uint32_t kMaxCellCount = 1024;
inline constexpr uint32_t kMaxSwitchCount = 65536;

// An allocator has five consecutive ports, in the order of AllocatorConfig's addresses. A switch
// has two: data, then node.
inline constexpr uint16_t kDefaultAllocatorPort = 7400;
inline constexpr uint16_t kDefaultSwitchPort = 7410;

struct AllocatorConfig {
  // At least 1.
  uint32_t id = 0;
  // gRPC.
  Address api_address;
  // Message bus.
  Address node_address;
  // Metrics, health and dashboard.
  Address http_address;
  // Unused with an external etcd.
  Address etcd_client_address;
  Address etcd_peer_address;

  bool operator==(const AllocatorConfig&) const = default;
};

struct SwitchConfig {
  // At least 1. Cells and racks count from 0.
  SwitchId id = 0;
  uint32_t cell = 0;
  uint32_t rack = 0;
  // The switch binds these.
  Address data_address;
  Address node_address;
  // Behind a NAT: where clients and other switches reach `data_address`.
  std::optional<Address> public_data_address{};

  Address GetPublicDataAddress() const { return public_data_address.value_or(data_address); }

  bool operator==(const SwitchConfig&) const = default;
};

struct ExternalEtcd {
  std::vector<Address> endpoints;
  TlsFiles tls;
};

struct Fleet {
  // Absolute.
  std::filesystem::path secrets_directory;
  // Every switch has cell < cell_count.
  uint32_t cell_count = 1;
  // IPv4 CIDR blocks for a tenant that the operator gave none.
  std::vector<std::string> default_allowed_networks = {"127.0.0.0/8"};
  // Both are sorted by ID. There is at least one allocator, and no address is used twice.
  std::vector<AllocatorConfig> allocators;
  std::vector<SwitchConfig> switches;
  // Absent: each allocator supervises an etcd member.
  std::optional<ExternalEtcd> external_etcd;
  // Of the fleet file. Absolute.
  std::filesystem::path path{};

  // NOT_FOUND when the fleet has no such node.
  absl::StatusOr<AllocatorConfig> FindAllocator(uint32_t id) const;
  absl::StatusOr<SwitchConfig> FindSwitch(SwitchId id) const;
};

AllocatorConfig MakeAllocatorConfig(uint32_t id, Address api_address);

// Relative paths in the text are relative to the directory of `path`.
absl::StatusOr<Fleet> LoadFleet(const std::filesystem::path& path);
absl::StatusOr<Fleet> ParseFleet(std::string_view text, const std::filesystem::path& path);

// Text for a fleet file at `path`. Each node's ports must be consecutive.
std::string FormatFleet(const Fleet& fleet, const std::filesystem::path& path);

}  // namespace capsule
