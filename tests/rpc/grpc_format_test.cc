#include "rpc/grpc_format.h"

#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

namespace capsule::rpc {
namespace {

using namespace std::chrono_literals;

TEST(GrpcFormatTest, TakesOnlyCompleteMessages) {
  google::protobuf::BytesValue message;
  message.set_value("abc");
  const std::string encoded = EncodeMessage(message);
  EXPECT_EQ(encoded, std::string("\0\0\0\0\x05\x0a\x03", 7) + "abc");
  const std::string two_messages = encoded + encoded;
  for (size_t length = 0; length < two_messages.size(); ++length) {
    std::string_view body(two_messages.data(), length);
    EXPECT_EQ(TakeMessage(body).has_value(), length >= encoded.size());
    EXPECT_EQ(TakeMessage(body), std::nullopt);
    EXPECT_EQ(body.size(), length % encoded.size());
  }
}

TEST(GrpcFormatTest, EncodesATimeoutInAtMostEightDigits) {
  EXPECT_EQ(EncodeTimeout(1500us), "2m");
  EXPECT_EQ(EncodeTimeout(-1s), "1m");
  EXPECT_EQ(EncodeTimeout(100'000s), "100001S");
  EXPECT_EQ(EncodeTimeout(Duration::max()), "99999999S");
}

TEST(GrpcFormatTest, DecodesValidTimeoutsOnly) {
  EXPECT_EQ(DecodeTimeout("2H"), 2h);
  EXPECT_EQ(DecodeTimeout("3M"), 3min);
  EXPECT_EQ(DecodeTimeout("99999999u"), 99'999'999us);
  for (const char* text : {"", "m", "5", "5x", "-5m", "5 m", "99999999H", "99999999999n"}) {
    EXPECT_EQ(DecodeTimeout(text), std::nullopt) << text;
  }
}

TEST(GrpcFormatTest, EscapesAStatusMessage) {
  const absl::Status status = absl::NotFoundError(" 100% \xc3\xa9\n ");
  Metadata trailers;
  AppendStatus(status, trailers);
  EXPECT_EQ(trailers, (Metadata{{"grpc-status", "5"}, {"grpc-message", "%20100%25 %C3%A9%0A%20"}}));
  EXPECT_EQ(DecodeStatus(trailers), status);
}

TEST(GrpcFormatTest, NeverDecodesAnInvalidStatusAsSuccess) {
  EXPECT_TRUE(absl::IsUnavailable(DecodeStatus({})));
  for (const char* code : {"", "x", "17", "256", "-1"}) {
    EXPECT_EQ(DecodeStatus({{"grpc-status", code}, {"grpc-message", "%zz%4"}}),
              absl::UnknownError("%zz%4"));
  }
}

}  // namespace
}  // namespace capsule::rpc
