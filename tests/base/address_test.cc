#include "capsule/address.h"

#include <gmock/gmock.h>

#include <string>

namespace capsule {
namespace {

TEST(AddressTest, ResolvesAddressesAndHostNames) {
  EXPECT_EQ(Address::Resolve("10.1.2.3:80").value().ToString(), "10.1.2.3:80");
  EXPECT_EQ(Address::Resolve("localhost:7000").value().ToString(), "127.0.0.1:7000");
}

TEST(AddressTest, TakesNoMistypedAddressForAnother) {
  for (const std::string text :
       {"10.0.1:80", "127.1:80", "010.0.0.1:80", "0x7f.1:80", "10.0.0.256:80", ":80", "localhost",
        "localhost:65536", "[::1]:80"}) {
    const absl::Status status = Address::Resolve(text).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << text;
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(text));
  }
}

TEST(AddressTest, UnknownHostIsNotReportedAsAnAbsentObject) {
  // DNS cannot encode a label of 64 characters, so no query is sent.
  const absl::Status status = Address::Resolve(std::string(64, 'a') + ":7000").status();
  EXPECT_FALSE(status.ok());
  EXPECT_FALSE(absl::IsNotFound(status)) << status;
}

}  // namespace
}  // namespace capsule
