#include "fleet/fleet_file.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/file.h"
#include "fleet/toml_reader.h"

namespace capsule {
namespace {

using Path = std::filesystem::path;

constexpr int kFormatVersion = 1;
constexpr uint16_t kAllocatorPortCount = 5;
constexpr uint16_t kSwitchPortCount = 2;
constexpr uint32_t kMaxId = 1'000'000'000;

class FleetParser {
 public:
  FleetParser(TomlReader root, const Path& path)
      : root_(std::move(root)), directory_(std::filesystem::absolute(path).parent_path()) {
    fleet_.path = std::filesystem::absolute(path);
  }

  absl::StatusOr<Fleet> Parse() {
    root_.GetInteger("version", kFormatVersion, kFormatVersion, kFormatVersion);
    fleet_.secrets_directory = ReadPath(root_, "secrets_directory", "secrets");
    ReadAllowedNetworks();
    if (const TomlReader etcd = root_.GetTable("external_etcd"); root_.Has("external_etcd")) {
      ReadExternalEtcd(etcd);
    }
    for (const TomlReader& entry : root_.GetTables("allocators")) ReadAllocator(entry);
    if (fleet_.allocators.empty() || fleet_.allocators.size() > kMaxAllocatorCount) {
      root_.Fail("allocators", fmt::format("must list 1 to {} allocators", kMaxAllocatorCount));
    }
    for (const TomlReader& entry : root_.GetTables("switches")) ReadSwitches(entry);
    fleet_.cell_count =
        root_.GetInteger("cell_count", fleet_.cell_count, fleet_.cell_count, kMaxCellCount);
    CAPSULE_RETURN_IF_ERROR(root_.Finish());
    std::ranges::sort(fleet_.allocators, {}, &AllocatorConfig::id);
    std::ranges::sort(fleet_.switches, {}, &SwitchConfig::id);
    return fleet_;
  }

 private:
  Path ReadPath(const TomlReader& table, std::string_view key, const std::string& fallback) const {
    const std::string text = table.GetString(key, fallback);
    // Nodes run as different users, so a home directory is ambiguous.
    std::error_code ignored;
    if ((text == "~" || text.starts_with("~/")) && !exists(directory_ / "~", ignored)) {
      table.Fail(key, "starts with '~', which only a shell expands; write the full path");
    }
    return (directory_ / text).lexically_normal();
  }

  static uint32_t ReadIp(const TomlReader& entry, std::string_view key) {
    entry.Require(key);
    const auto address = Address::Parse(entry.GetString(key) + ":1");
    if (address.ok() && address->ip != INADDR_ANY) return address->ip;
    entry.Fail(key, "must be the IPv4 address of a host, such as \"10.0.0.1\"");
    return 0;
  }

  void ClaimAddress(const TomlReader& entry, Address address, std::string_view key = "port") {
    if (addresses_.insert(address).second) return;
    entry.Fail(key, fmt::format("gives address {} to a second node", address.ToString()));
  }

  std::optional<Address> ReadPublicDataAddress(const TomlReader& entry, Address bound_address) {
    constexpr char kKey[] = "public_data_address";
    const std::string text = entry.GetString(kKey);
    if (!entry.Has(kKey)) return std::nullopt;
    const absl::StatusOr<Address> address = Address::Parse(text);
    if (!address.ok() || address->ip == INADDR_ANY || address->port == 0) {
      entry.Fail(kKey, "must be an IPv4 address and a port, such as \"192.0.2.1:7410\"");
      return std::nullopt;
    }
    if (*address != bound_address) ClaimAddress(entry, *address, kKey);
    return *address;
  }

  void ReadAllowedNetworks() {
    constexpr char kKey[] = "default_allowed_networks";
    const std::vector<std::string> networks = root_.GetStrings(kKey);
    if (!root_.Has(kKey)) return;
    if (networks.empty() || networks.size() > kMaxAllowedNetworks) {
      root_.Fail(kKey, fmt::format("must list 1 to {} networks", kMaxAllowedNetworks));
    }
    for (const std::string& text : networks) {
      const absl::Status status = Network::Parse(text).status();
      if (!status.ok()) root_.Fail(kKey, "is invalid: " + GetMessage(status));
    }
    fleet_.default_allowed_networks = networks;
  }

  void ReadExternalEtcd(const TomlReader& table) {
    ExternalEtcd& etcd = fleet_.external_etcd.emplace();
    for (const std::string& text : table.GetStrings("endpoints")) {
      const absl::StatusOr<Address> address = Address::Parse(text);
      if (!address.ok()) table.Fail("endpoints", "is invalid: " + GetMessage(address.status()));
      etcd.endpoints.push_back(address.value_or(Address{}));
    }
    if (etcd.endpoints.empty()) table.Fail("endpoints", "must list at least one IPv4:port");
    for (const char* key : {"ca_certificate", "certificate", "private_key"}) table.Require(key);
    etcd.tls = {ReadPath(table, "ca_certificate", ""), ReadPath(table, "certificate", ""),
                ReadPath(table, "private_key", "")};
  }

  void ReadAllocator(const TomlReader& entry) {
    entry.Require("id");
    const auto id = entry.GetInteger<uint32_t>("id", 1, 1, kMaxId);
    const Address first{
        ReadIp(entry, "host"),
        entry.GetInteger("port", kDefaultAllocatorPort, 1, UINT16_MAX - kAllocatorPortCount + 1)};
    if (!allocator_ids_.insert(id).second) entry.Fail("id", fmt::format("{} is used twice", id));
    for (uint16_t index = 0; index < kAllocatorPortCount; ++index) {
      ClaimAddress(entry, {first.ip, static_cast<uint16_t>(first.port + index)});
    }
    fleet_.allocators.push_back(MakeAllocatorConfig(id, first));
  }

  // One entry describes `count` switches with consecutive IDs.
  void ReadSwitches(const TomlReader& entry) {
    entry.Require("id");
    entry.Require("rack");
    SwitchConfig config;
    config.id = entry.GetInteger<SwitchId>("id", 1, 1, kMaxId);
    config.rack = entry.GetInteger<uint32_t>("rack", 0, 0, kMaxId);
    config.cell = entry.GetInteger<uint32_t>("cell", 0, 0, kMaxCellCount - 1);
    const auto count = entry.GetInteger<uint32_t>("count", 1, 1, kMaxSwitchCount);
    const bool consecutive_hosts = entry.GetBool("consecutive_hosts", false);
    uint32_t port = entry.GetInteger<uint32_t>("port", kDefaultSwitchPort, 1, UINT16_MAX);
    uint32_t ip = ReadIp(entry, "host");
    uint32_t data_ip = entry.GetString("data_host").empty() ? ip : ReadIp(entry, "data_host");

    if (cell_by_rack_.try_emplace(config.rack, config.cell).first->second != config.cell) {
      entry.Fail("cell",
                 fmt::format("differs from that of other switches in rack {}", config.rack));
    }
    if (fleet_.switches.size() + count > kMaxSwitchCount) {
      return entry.Fail("count", fmt::format("exceeds the limit of {} switches", kMaxSwitchCount));
    }
    if (port + (consecutive_hosts ? 1 : count) * kSwitchPortCount - 1 > UINT16_MAX) {
      return entry.Fail("port", fmt::format("leaves too few ports for {} switches", count));
    }
    fleet_.cell_count = std::max(fleet_.cell_count, config.cell + 1);
    for (uint32_t index = 0; index < count; ++index, ++config.id) {
      if (!switch_ids_.insert(config.id).second) {
        entry.Fail("id", fmt::format("{} is used twice", config.id));
      }
      config.data_address = {data_ip, static_cast<uint16_t>(port)};
      config.node_address = {ip, static_cast<uint16_t>(port + 1)};
      ClaimAddress(entry, config.data_address);
      ClaimAddress(entry, config.node_address);
      config.public_data_address = ReadPublicDataAddress(entry, config.data_address);
      fleet_.switches.push_back(config);
      if (consecutive_hosts) {
        ++ip;
        ++data_ip;
      } else {
        port += kSwitchPortCount;
      }
    }
  }

  const TomlReader root_;
  const Path directory_;
  Fleet fleet_;
  absl::flat_hash_set<Address> addresses_;
  absl::flat_hash_set<uint32_t> allocator_ids_;
  absl::flat_hash_set<SwitchId> switch_ids_;
  std::map<uint32_t, uint32_t> cell_by_rack_;
};

template <typename Config>
absl::StatusOr<Config> FindNode(const std::vector<Config>& nodes, uint32_t id, const char* role) {
  const auto found = std::ranges::lower_bound(nodes, id, {}, &Config::id);
  if (found != nodes.end() && found->id == id) return *found;
  return MakeError(absl::StatusCode::kNotFound, "the fleet file has no {} with ID {}", role, id);
}

// Whether `next` follows `config` in an entry with consecutive_hosts.
bool IsOnNextHost(SwitchConfig config, const SwitchConfig& next) {
  ++config.id;
  ++config.data_address.ip;
  ++config.node_address.ip;
  return config == next;
}

std::string FormatSwitches(const SwitchConfig& first, size_t count) {
  std::string text = fmt::format("id = {}, cell = {}, rack = {}, host = \"{}\"", first.id,
                                 first.cell, first.rack, first.node_address.FormatIp());
  if (first.data_address.ip != first.node_address.ip) {
    text += fmt::format(", data_host = \"{}\"", first.data_address.FormatIp());
  }
  if (first.data_address.port != kDefaultSwitchPort) {
    text += fmt::format(", port = {}", first.data_address.port);
  }
  if (first.public_data_address) {
    text += fmt::format(", public_data_address = \"{}\"", first.public_data_address->ToString());
  }
  if (count > 1) text += fmt::format(", count = {}, consecutive_hosts = true", count);
  return fmt::format("  {{ {} }},\n", text);
}

}  // namespace

absl::StatusOr<AllocatorConfig> Fleet::FindAllocator(uint32_t id) const {
  return FindNode(allocators, id, "allocator");
}

absl::StatusOr<SwitchConfig> Fleet::FindSwitch(SwitchId id) const {
  return FindNode(switches, id, "switch");
}

AllocatorConfig MakeAllocatorConfig(uint32_t id, Address api_address) {
  const auto offset = [&](int index) {
    return Address{api_address.ip, static_cast<uint16_t>(api_address.port + index)};
  };
  return {id, api_address, offset(1), offset(2), offset(3), offset(4)};
}

absl::StatusOr<Fleet> LoadFleet(const Path& path) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  return ParseFleet(text, path);
}

absl::StatusOr<Fleet> ParseFleet(std::string_view text, const Path& path) {
  CAPSULE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::Parse(text, path.string()));
  return FleetParser(std::move(root), path).Parse();
}

std::string FormatFleet(const Fleet& fleet, const Path& path) {
  const Path directory = std::filesystem::absolute(path).parent_path().lexically_normal();
  const auto format_path = [&](const Path& target) {
    return QuoteTomlString(target.lexically_proximate(directory).string());
  };
  std::string text = fmt::format(
      "version = {}\nsecrets_directory = {}\ncell_count = {}\ndefault_allowed_networks = {}\n",
      kFormatVersion, format_path(fleet.secrets_directory), fleet.cell_count,
      FormatTomlStrings(fleet.default_allowed_networks));
  text += "\nallocators = [\n";
  for (const AllocatorConfig& config : fleet.allocators) {
    text += fmt::format("  {{ id = {}, host = \"{}\", port = {} }},\n", config.id,
                        config.api_address.FormatIp(), config.api_address.port);
  }
  text += "]\n\nswitches = [\n";
  const std::vector<SwitchConfig>& switches = fleet.switches;
  for (size_t first = 0, end = 1; first < switches.size(); first = end++) {
    while (end < switches.size() && IsOnNextHost(switches[end - 1], switches[end])) ++end;
    text += FormatSwitches(switches[first], end - first);
  }
  text += "]\n";
  if (const auto& etcd = fleet.external_etcd) {
    std::vector<std::string> endpoints(etcd->endpoints.size());
    std::ranges::transform(etcd->endpoints, endpoints.begin(), &Address::ToString);
    text += fmt::format(
        "\n[external_etcd]\nendpoints = {}\nca_certificate = {}\ncertificate = {}\n"
        "private_key = {}\n",
        FormatTomlStrings(endpoints), format_path(etcd->tls.ca_certificate),
        format_path(etcd->tls.certificate), format_path(etcd->tls.private_key));
  }
  return text;
}

}  // namespace capsule
