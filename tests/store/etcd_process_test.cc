#include "store/etcd_process.h"

#include <gmock/gmock.h>

#include <sstream>

namespace capsule::store {
namespace {

using testing::Contains;
using testing::HasSubstr;

EtcdFailure DiagnoseText(const std::string& text) {
  std::istringstream output(text);
  return DiagnoseFailure(output);
}

TEST(EtcdProcessTest, PassesNoExperimentalFlagToAReleaseThatHasRemovedThem) {
  const EtcdOptions options{.tls = {"ca.pem", "etcd.pem", "etcd.key"}, .data_directory = "data"};
  EXPECT_THAT(MakeEtcdCommand(options, 5, {}, {}).arguments,
              Contains("--experimental-peer-skip-client-san-verification"));
  const std::vector<std::string> arguments = MakeEtcdCommand(options, 7, {}, {}).arguments;
  EXPECT_THAT(arguments, Contains("--peer-skip-client-san-verification"));
  EXPECT_THAT(arguments, Not(Contains(HasSubstr("experimental"))));
}

TEST(EtcdProcessTest, BlamesTheDataOnlyIfTheFatalMessageDoes) {
  const EtcdFailure port_in_use = DiagnoseText(
      R"({"level":"warn","msg":"failed to read a snapshot","error":"snap: crc mismatch"})"
      "\n"
      R"({"level":"fatal","msg":"discovery failed","error":"bind: address already in use"})");
  EXPECT_EQ(port_in_use.message, "discovery failed: bind: address already in use");
  EXPECT_FALSE(port_in_use.is_data_unusable);
  EXPECT_EQ(DiagnoseText("flag not defined: -\x1b\nUsage:").message, "flag not defined: -?");
  EXPECT_FALSE(DiagnoseText("panic: open db: permission denied").is_data_unusable);
  EXPECT_TRUE(DiagnoseText("a warning\npanic: invalid freelist page: 3").is_data_unusable);
}

}  // namespace
}  // namespace capsule::store
