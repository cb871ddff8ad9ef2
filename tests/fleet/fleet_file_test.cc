#include "fleet/fleet_file.h"

#include <gmock/gmock.h>

#include "fleet/profile.h"
#include "launcher/local_fleet.h"
#include "launcher/state_directory.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

using testing::HasSubstr;

constexpr char kPath[] = "/etc/capsule/fleet.toml";
constexpr uint32_t kSubnet = 0x7f051000;
const std::string kAllocator = "allocators = [{ id = 1, host = '10.0.0.1' }]\n";

TEST(FleetFileTest, ExpandsAHandWrittenFile) {
  ASSERT_OK_AND_ASSIGN(const Fleet fleet, ParseFleet(kAllocator + R"(
    [[switches]]
    id = 5
    count = 2
    rack = 1
    cell = 2
    host = "10.0.1.1"
    [[switches]]
    id = 1
    count = 2
    consecutive_hosts = true
    rack = 0
    host = "10.0.0.1"
    data_host = "192.168.0.1")",
                                                     kPath));
  EXPECT_EQ(fleet.secrets_directory, "/etc/capsule/secrets");
  EXPECT_EQ(fleet.cell_count, 3);
  EXPECT_EQ(fleet.allocators[0].etcd_peer_address.ToString(), "10.0.0.1:7404");
  EXPECT_EQ(fleet.FindSwitch(2)->data_address.ToString(), "192.168.0.2:7410");
  EXPECT_EQ(fleet.FindSwitch(2)->node_address.ToString(), "10.0.0.2:7411");
  EXPECT_EQ(fleet.FindSwitch(6)->node_address.ToString(), "10.0.1.1:7413");
  EXPECT_TRUE(absl::IsNotFound(fleet.FindSwitch(3).status()));
}

TEST(FleetFileTest, KeepsThePublicAddressOfASwitchBehindANat) {
  const std::string switches =
      "switches = [{ id = 1, rack = 0, host = '10.0.1.1', public_data_address = '192.0.2.1:9' }]";
  ASSERT_OK_AND_ASSIGN(const Fleet fleet, ParseFleet(kAllocator + switches, kPath));
  EXPECT_EQ(fleet.switches[0].data_address.ToString(), "10.0.1.1:7410");
  EXPECT_EQ(fleet.switches[0].GetPublicDataAddress().ToString(), "192.0.2.1:9");
  EXPECT_EQ(ParseFleet(FormatFleet(fleet, kPath), kPath).value().switches, fleet.switches);
}

TEST(FleetFileTest, RefusesInconsistentFiles) {
  const std::string first = "switches = [{ id = 1, rack = 0, host = '10.0.1.1', count = 2 },\n";
  const std::pair<std::string, const char*> kCases[] = {
      {"version = 2", "fleet.toml:2: 'version'"},
      {"swiches = []", "fleet.toml:2: unknown key 'swiches'"},
      {first + "{ id = 2, rack = 0, host = '10.0.1.2' }]", "fleet.toml:3: 'id' 2 is used twice"},
      {first + "{ id = 3, rack = 0, host = '10.0.1.1' }]", "10.0.1.1:7410 to a second node"},
      {first + "{ id = 3, rack = 0, cell = 1, host = '10.0.1.2' }]", "other switches in rack 0"},
      {first + "{ id = 3, rack = 0, host = 'node3' }]", "must be the IPv4 address"},
      {first + "{ id = 3, rack = 0, host = '0.0.0.0' }]", "must be the IPv4 address"},
      {first + "{ id = 3, host = '10.0.1.2' }]", "'rack' is required"},
      {first + "{ id = 3, rack = 0, host = '10.0.1.2', count = 40000 }]", "too few ports"},
      {first + "{ id = 3, rack = 0, host = '10.0.1.2', public_data_address = '192.0.2.1' }]",
       "must be an IPv4 address and a port"},
      {first + "{ id = 3, rack = 0, host = '10.0.1.2', public_data_address = '10.0.1.1:7410' }]",
       "10.0.1.1:7410 to a second node"},
      {"default_allowed_networks = ['10.0.0.0/33']", "'default_allowed_networks' is invalid"},
      {"[external_etcd]\nendpoints = ['10.0.0.9:2379']", "'ca_certificate' is required"},
  };
  for (const auto& [text, expected] : kCases) {
    EXPECT_THAT(GetMessage(ParseFleet(kAllocator + text, kPath).status()), HasSubstr(expected));
  }
  EXPECT_THAT(GetMessage(ParseFleet("", kPath).status()), HasSubstr("must list 1 to 9 allocators"));
}

TEST(FleetFileTest, AThousandSwitchesTakeOneLinePerRack) {
  for (const bool partitionable : {false, true}) {
    ASSERT_OK_AND_ASSIGN(Fleet fleet, MakeLocalFleet({1000, 0, 3, 0, partitionable}, kSubnet));
    fleet.secrets_directory = "/etc/capsule/my \"secrets\"";
    fleet.external_etcd = ExternalEtcd{{{0x0a000009, 2379}}, {"/ca", "/etc/capsule/pem", "/key"}};
    const std::string text = FormatFleet(fleet, kPath);
    EXPECT_LT(std::ranges::count(text, '\n'), 280);
    ASSERT_OK_AND_ASSIGN(const Fleet parsed, ParseFleet(text, kPath));
    EXPECT_EQ(parsed.cell_count, 16);
    EXPECT_EQ(parsed.switches, fleet.switches);
    EXPECT_EQ(parsed.allocators, fleet.allocators);
    EXPECT_EQ(parsed.secrets_directory, fleet.secrets_directory);
    EXPECT_EQ(parsed.external_etcd->tls.private_key, "/key");
    EXPECT_EQ(IsPartitionable(parsed), partitionable);
  }
}

TEST(LocalFleetTest, RefusesImpossibleCounts) {
  for (const LocalFleetShape shape : std::initializer_list<LocalFleetShape>{{0, 0, 3, 0},
                                                                            {4001, 0, 3, 0},
                                                                            {4, 5, 3, 0},
                                                                            {4, 2, 3, 3},
                                                                            {4, 0, 0, 0},
                                                                            {4, 0, 10, 0}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(MakeLocalFleet(shape, kSubnet).status()));
  }
}

TEST(LocalFleetTest, ASubnetHasOneOwnerAtATime) {
  ASSERT_OK_AND_ASSIGN(SubnetReservation reservation, ReserveRandomSubnet());
  ASSERT_OK_AND_ASSIGN(const Fleet fleet, MakeLocalFleet({4, 0, 3, 0}, reservation.first_ip));
  EXPECT_FALSE(ReserveSubnet(fleet).ok());
  reservation.lock = FileDescriptor();
  EXPECT_OK(ReserveSubnet(fleet));
}

TEST(ProfileTest, InitializeFleetWritesAPrivateProfile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / kProfileFileName;
  EXPECT_THAT(GetMessage(LoadProfile(path).status()), HasSubstr("capsule up"));
  ASSERT_OK_AND_ASSIGN(const Fleet fleet, ParseFleet(kAllocator, directory.path() / "fleet.toml"));
  ASSERT_OK_AND_ASSIGN(const Profile written, InitializeFleet(fleet, path));
  ASSERT_OK_AND_ASSIGN(const Profile profile, LoadProfile(path));
  EXPECT_THAT(profile.allocator_addresses, testing::ElementsAre("10.0.0.1:7400"));
  EXPECT_EQ(profile.credential, LoadAllocatorSecrets(fleet.secrets_directory)->operator_credential);
  EXPECT_EQ(profile.ca_certificate_pem, written.ca_certificate_pem);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
}

TEST(StateDirectoryTest, LeavesFilesThatItDidNotCreate) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.path() / "data");
  EXPECT_TRUE(absl::IsFailedPrecondition(PurgeStateDirectory(directory.path())));
  std::filesystem::rename(directory.path() / "data", directory.path() / "notes");
  {
    ASSERT_OK_AND_ASSIGN(const FileDescriptor lock, LockStateDirectory(directory.path()));
    std::filesystem::create_directory(directory.path() / "data");
    EXPECT_TRUE(absl::IsAlreadyExists(PurgeStateDirectory(directory.path())));
  }
  EXPECT_OK(PurgeStateDirectory(directory.path()));
  EXPECT_FALSE(std::filesystem::exists(directory.path() / "data"));
  EXPECT_TRUE(std::filesystem::exists(directory.path() / "notes"));
}

}  // namespace
}  // namespace capsule
